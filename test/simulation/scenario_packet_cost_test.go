package simulation

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node"
)

// With these counts, two nodes share about one shard, so few messages share a packet.
const (
	sparseNodeCount  = 9
	sparseShardCount = 12
	// A write's four messages are each sent and received once, so the machines can carry writeCapacity writes a second.
	sparsePacketsPerSecond = 200
	writeCapacity          = sparseNodeCount * sparsePacketsPerSecond / 8
)

func withSparseShards(o *Options) {
	o.NodeCount, o.HasUniformDisks = sparseNodeCount, true
	for index := 1; index < sparseShardCount; index++ {
		o.SplitKeys = append(o.SplitKeys, []byte(formatPartition(index)))
	}
	withNodeOptions(func(options *node.Options) { options.Storage.TableBytes = 1 << 20 })(o)
}

// offerHolds sends holds to the leaders of random shards, and returns how many a second applied within timeout.
func (s *scenario) offerHolds(writesPerSecond float64, duration, timeout time.Duration) (goodput float64) {
	var holds []*Operation
	routes := s.Routes()
	for end := s.Elapsed() + duration; s.Elapsed() < end; {
		client, key := s.NewClient(), fmt.Sprintf("p%02d/%d#", s.Rand().IntN(sparseShardCount), s.Elapsed())
		client.Gateway = s.FindMachine(ids.NodeID(routes.Lookup([]byte(key)).LeaderNodeId))
		holds = append(holds, client.Submit(newPutIfAbsent(key, "held", time.Hour)))
		s.RunFor(time.Duration(s.Rand().ExpFloat64() / writesPerSecond * float64(time.Second)))
	}
	s.RunFor(timeout)
	for _, hold := range holds {
		if isDecided(hold.Response) && hold.result.elapsed-hold.call.elapsed <= timeout {
			goodput += 1 / duration.Seconds()
		}
	}
	return goodput
}

var isVoteRequest = matcher(func(*Packet) bool { return true }).ofType(raftpb.MsgVote)

func TestPacketLimitCausesNoCollapse(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.SetPacketCost(PacketCost{PacketsPerSecond: sparsePacketsPerSecond, ConnectionDelay: 300 * time.Millisecond})
		s.RunFor(3 * time.Second)
		s.forgetPackets()
		// Arrivals are random, so the goodput is compared with the rate that was in fact offered.
		offerLightLoad := func() (goodput float64) {
			const duration = 5 * time.Second
			initialCount := len(s.History.operations)
			goodput = s.offerHolds(0.4*writeCapacity, duration, 500*time.Millisecond)
			s.Greater(goodput, 0.85*float64(len(s.History.operations)-initialCount)/duration.Seconds())
			return goodput
		}
		light := offerLightLoad()
		overloaded := s.offerHolds(2*writeCapacity, 6*time.Second, 5*time.Second)
		recovered := offerLightLoad()
		s.t.Logf("goodput: %.0f, %.0f and %.0f writes/s", light, overloaded, recovered)
		s.Greater(overloaded, 0.8*writeCapacity)
		s.Nil(s.findPacket(isVoteRequest), "the overload caused an election")
	}, withSparseShards)
}

// The overload outlasts every timeout, and automation may react to it.
func TestLongOverloadCausesNoElectionAndNoRepair(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.SetPacketCost(PacketCost{PacketsPerSecond: sparsePacketsPerSecond, ConnectionDelay: 300 * time.Millisecond})
		s.RunFor(3 * time.Second)
		s.forgetPackets()
		const lightLoad, duration, timeout = 0.4 * writeCapacity, 20 * time.Second, 5 * time.Second
		// The holds that apply after the load has ended count for that time too.
		overloaded := s.offerHolds(2*writeCapacity, duration, timeout) * float64(duration) / float64(duration+timeout)
		s.RunFor(10*time.Second - timeout)
		recovered := s.offerHolds(lightLoad, 5*time.Second, 500*time.Millisecond)
		s.t.Logf("goodput: %.0f and %.0f writes/s", overloaded, recovered)
		s.Greater(overloaded, 0.8*writeCapacity)
		s.Greater(recovered, 0.85*lightLoad)
		// Only the request that follows a transfer has a context.
		s.Nil(s.findPacket(func(packet *Packet) bool {
			return isVoteRequest(packet) && len(packet.Message.Replica.Raft.Context) == 0
		}), "the overload caused an election")
		for _, route := range s.Routes().List(keys.Range{}) {
			s.EqualValues(1, route.Shard.Generation, "the overload caused a move")
		}
	}, withSparseShards, func(o *Options) { o.Automation = true })
}

func TestConfirmationOnQueueingNetworkPingsOnlyAMajority(t *testing.T) {
	runScenarios(t, nameVariants("follower", "other"), func(s *scenario, pausedRole string) {
		const holdCount = 20
		s.delayAllLinks(10 * time.Millisecond)
		pingCount := 0
		s.Network.Drop(func(p *Packet) bool {
			if p.From == s.leader && p.Message.Ping != nil {
				pingCount++
			}
			return false
		})
		for index := range 2 * holdCount {
			if index == holdCount {
				s.Less(pingCount, 2*holdCount)
				map[string]*Machine{"follower": s.follower, "other": s.other}[pausedRole].Pause()
			}
			start := s.Elapsed()
			s.executeOnce(s.leader, newPutIfAbsent(fmt.Sprint(seatKey, index), "held", time.Hour))
			s.Less(s.Elapsed()-start, 300*time.Millisecond)
		}
	}, withUniformDisks)
}
