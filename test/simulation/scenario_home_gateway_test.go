package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/node/fanin"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	saleClientCount = 40
	// The clients send 400 requests a second during the surge, and 40 otherwise.
	surgeInterval, calmInterval = 100 * time.Millisecond, time.Second
)

// relayedSale is a surge of increments on seven nodes, from too many clients for direct connections.
type relayedSale struct {
	*Cluster
	clients    []*Client
	interval   time.Duration
	maxLatency time.Duration
}

func startRelayedSale(t *testing.T) *relayedSale {
	s := &relayedSale{interval: calmInterval, Cluster: NewCluster(t, Options{
		Seed: *firstSeed, NodeCount: 7, HasUniformDisks: true, Log: getLogWriter(),
		Configure: func(options *node.Options) {
			options.FanInConfig, options.Storage.TableBytes = fanin.Config{MaxDirectClients: 2, SurgeRate: 150}, 1<<20
		},
	})}
	for index := range saleClientCount {
		s.clients = append(s.clients, s.NewSelectingClient())
		s.scheduleIncrement(s.clients[index], fmt.Sprint(formatPartition(index%partitionCount), index))
	}
	s.RunFor(3 * time.Second)
	s.interval = surgeInterval
	require.Zero(t, s.measure(4*time.Second).dialCount, "dials in the surge")
	return s
}

func (s *relayedSale) scheduleIncrement(client *Client, key string) {
	s.After(s.DrawDuration(0, 2*s.interval), func() {
		if start := s.Elapsed(); !s.isQuiescing {
			begun := s.History.Begin(NewIncrement(key))
			client.retry(begun.Request, requestTimeout, func(response *pb.Response) {
				begun.Finish(response)
				s.maxLatency = max(s.maxLatency, s.Elapsed()-start)
			})
			s.scheduleIncrement(client, key)
		}
	})
}

type saleCounts struct{ dialCount, relayedCount int }

func (s *relayedSale) measure(duration time.Duration) (counts saleCounts) {
	for _, client := range s.clients {
		client.DialCount = 0
	}
	s.RelayedAttemptCount, s.maxLatency = 0, 0
	s.RunFor(duration)
	for _, client := range s.clients {
		counts.dialCount += client.DialCount
	}
	counts.relayedCount = s.RelayedAttemptCount
	return counts
}

func (s *relayedSale) findGateway() *Machine {
	shard := s.FindRoute(splitKey).Shard
	return s.Machines[slices.IndexFunc(s.Machines, func(m *Machine) bool { return shard.FindReplicaOnNode(m.ID) == nil })]
}

func TestRelayedSaleSurvivesFault(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		inject       func(*relayedSale)
		maxLatency   time.Duration
		maxDialCount int
	}{
		"split":               {func(s *relayedSale) { s.Split(splitKey, pb.Cut_CUT_LINK) }, 250 * time.Millisecond, 0},
		"leader killed":       {func(s *relayedSale) { s.FindLeader(splitKey).Kill() }, 250 * time.Millisecond, 0},
		"leader loses power":  {func(s *relayedSale) { s.FindLeader(splitKey).LosePower(false) }, time.Second, saleClientCount / 2},
		"gateway killed":      {func(s *relayedSale) { s.findGateway().Kill() }, 300 * time.Millisecond, saleClientCount * 2},
		"gateway loses power": {func(s *relayedSale) { s.findGateway().LosePower(false) }, 500 * time.Millisecond, saleClientCount},
		"gateway is cut off":  {func(s *relayedSale) { s.Network.Isolate(s.findGateway()) }, 500 * time.Millisecond, saleClientCount},
	} {
		runParallel(t, name, func(t *testing.T) {
			s := startRelayedSale(t)
			test.inject(s)
			require.LessOrEqual(t, s.measure(3*time.Second).dialCount, test.maxDialCount)
			require.Less(t, s.maxLatency, test.maxLatency)
			require.Greater(t, s.measure(time.Second).relayedCount, 300, "the clients have left their gateways")
			s.Check()
		})
	}
}

// countWritesTo returns how many writes the clients send to m within duration.
func (s *relayedSale) countWritesTo(m *Machine, duration time.Duration) (writeCount int) {
	for _, client := range s.clients {
		client.GetRequestDelay = func(target *Machine, request *pb.Request) time.Duration {
			if target == m && request.IsWrite() {
				writeCount++
			}
			return 0
		}
	}
	s.RunFor(duration)
	return writeCount
}

func TestHomeClientsLeaveLeaderOnlyDuringSurge(t *testing.T) {
	t.Parallel()
	s := startRelayedSale(t)
	leader := s.FindLeader(splitKey)
	require.Less(t, s.countWritesTo(leader, 5*time.Second), 20, "of 2,000")
	s.interval = calmInterval
	require.Zero(t, s.measure(10*time.Second).dialCount)
	require.Greater(t, s.countWritesTo(leader, 10*time.Second), 5, "of 400; each home client sends about 10")
	s.Check()
}

// SURGE-4: every other node still reaches the gateway and the leader, so no election ends the wait.
func TestGatewayThatIsCutOffFromLeaderPausesCutoverBriefly(t *testing.T) {
	t.Parallel()
	s := startRelayedSale(t)
	gateway, leader := s.findGateway(), s.FindLeader(splitKey)
	s.maxLatency = 0
	blocked := s.Network.Drop(func(p *Packet) bool {
		return p.From == gateway && p.To == leader && p.Message.Forward != nil && p.Message.Forward.Command == nil
	})
	s.Split(splitKey, pb.Cut_CUT_LINK)
	s.RunFor(3 * promisedWritePause)
	require.NotEmpty(t, blocked.Packets)
	require.Less(t, s.maxLatency, 1200*time.Millisecond)
	blocked.Release()
	s.Check()
}

func TestGatewayRepeatsWriteWithIDInDoubt(t *testing.T) {
	for expected, inject := range map[pb.Outcome]func(s *relayedSale, leader *Machine){
		pb.Outcome_OUTCOME_APPLIED: func(_ *relayedSale, leader *Machine) { leader.Kill() },
		pb.Outcome_OUTCOME_UNKNOWN: func(s *relayedSale, _ *Machine) {
			for _, replica := range s.FindRoute(splitKey).Shard.Replicas {
				s.FindMachine(replica.NodeID()).Kill()
			}
		},
	} {
		runParallel(t, expected.String(), func(t *testing.T) {
			s := &relayedSale{Cluster: NewCluster(t, Options{Seed: *firstSeed, NodeCount: 4, Log: getLogWriter()})}
			forwarder, leader := s.findGateway(), s.FindLeader(splitKey)
			replies := s.Network.Drop(func(p *Packet) bool { return p.To == forwarder && len(p.Message.ForwardReply.GetResponses()) > 0 })
			request := NewIncrement(leftKey)
			request.Txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: 1, Watermark: 1, DeadlineMicros: int64(s.Now().Add(time.Minute))}
			var response *pb.Response
			forwarder.Send(request, func(received *pb.Response) { response = received })
			s.WaitUntil("the leader answers", func() bool { return len(replies.Packets) > 0 })
			replies.Release()
			unmarked := s.Network.Drop(func(p *Packet) bool {
				return slices.ContainsFunc(listRequests(p.Message.Forward), func(r *pb.Request) bool {
					return r.WriteID().GetClientLow() == 1 && !r.WriteID().InDoubt
				})
			})
			inject(s, leader)
			s.WaitUntil("the gateway answers", func() bool { return response != nil })
			require.Empty(t, unmarked.Packets)
			require.Equal(t, expected, response.Outcome)
			if expected == pb.Outcome_OUTCOME_APPLIED {
				require.Equal(t, replies.Packets[0].Message.ForwardReply.Responses[0].Version, response.Version)
			}
		})
	}
}

// This write has no ID, so a second attempt could apply it twice.
func TestGatewayDoesNotRepeatWriteWhoseReplyIsLost(t *testing.T) {
	t.Parallel()
	s := &relayedSale{Cluster: NewCluster(t, Options{Seed: *firstSeed, NodeCount: 4, Log: getLogWriter()})}
	forwarder, leader := s.findGateway(), s.FindLeader(splitKey)
	replies := s.Network.Drop(func(p *Packet) bool { return p.To == forwarder && len(p.Message.ForwardReply.GetResponses()) > 0 })
	var response *pb.Response
	forwarder.Send(NewIncrement(leftKey), func(received *pb.Response) { response = received })
	s.WaitUntil("the leader answers", func() bool { return len(replies.Packets) > 0 })
	replies.Release()
	leader.Kill()
	s.WaitUntil("the gateway answers", func() bool { return response != nil })
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, response.Outcome)
}

func TestGatewayReturnsToSuspectLeaderWhoseFirstProbeWasLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeThrough(s.spare, NewGet(leftKey))
		s.Network.Block(s.leader, s.spare)
		s.spare.Send(NewGet(leftKey), func(*pb.Response) {})
		s.RunFor(350 * time.Millisecond)
		s.spare.Node().NotifyRequestsLost(s.leader.ID)
		s.Network.Heal()
		start := s.Elapsed()
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.executeOnce(s.spare, NewIncrement(leftKey)).Outcome)
		s.Less(s.Elapsed()-start, 500*time.Millisecond)
	}, withNodeCount(4))
}

// The isolated node's routes still name itself as the leader.
func TestNewClientsLeaveLeaderThatHasLongBeenIsolated(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Isolate(s.leader)
		isStopped := false
		s.repeat(100*time.Millisecond, &isStopped, func() { s.NewSelectingClient().Submit(NewIncrement(leftKey)) })
		s.RunFor(8 * time.Second)
		isStopped = true
		s.requireWritePause(maxWritePause)
	}, withUniformDisks)
}

func listRequests(forward *peerpb.Forward) (requests []*pb.Request) {
	for _, encoded := range forward.GetRequests() {
		request := &pb.Request{}
		if err := request.UnmarshalVTUnsafe(encoded); err != nil {
			panic(err)
		}
		requests = append(requests, request)
	}
	return requests
}

func TestHomeClientsLeaveVoterWhileItIsStarvedOfCPU(t *testing.T) {
	t.Parallel()
	s := startRelayedSale(t)
	voter := s.ListFollowers(splitKey)[0]
	s.SetCapacity(Capacity{CPUBytesPerSecond: 1 << 30})
	initialCount := s.countWritesTo(voter, 2*time.Second)
	voter.ForeignCPUShare = 0.7
	require.Zero(t, s.measure(time.Second).dialCount)
	require.Less(t, s.countWritesTo(voter, 6*time.Second), initialCount/4, "in three times as long")
	voter.ForeignCPUShare, s.interval = 0, calmInterval
	require.Zero(t, s.measure(9*time.Second).dialCount)
	require.Positive(t, s.countWritesTo(voter, 2*time.Second))
	require.Zero(t, voter.Node().FanIn().GetAdvice().LeaderRate)
	s.Check()
}
