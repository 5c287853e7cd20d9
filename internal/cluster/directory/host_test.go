package directory

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/shard/peers"
)

// testNode is a Host whose shards are the cluster's models.
type testNode struct {
	cluster     *testCluster
	record      *pb.Node
	state       []byte
	diskVersion ids.ClusterVersion
	logs        bytes.Buffer

	process *sim.Process
	service *Service
	routes  *routing.Table
	leaders sortedMap[ids.ShardID, *modelShard]
	// side is the node's side of a network partition.
	side int
	// faultTime is when the node was last killed, or changed sides.
	faultTime       time.Duration
	queueingDelay   time.Duration
	captureReplyIDs []ids.NodeID

	usage usage
	cost  packetCost
}

// usage is what a node's Service has cost since the last reset.
type usage struct {
	cpu                      time.Duration
	sentBytes, receivedBytes int
	// contactTimes holds the time of the last message to or from each peer.
	contactTimes map[ids.NodeID]time.Duration
}

// meteredRuntime measures the real CPU time of a node's tasks while it leads the system shard.
type meteredRuntime struct {
	*sim.Process
	node *testNode
}

func (r meteredRuntime) Go(task func()) {
	r.Process.Go(func() {
		if r.node.cluster.sharesMemory && r.node.GetSystemLeaderTerm() != 0 {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			defer func(start time.Duration) { r.node.usage.cpu += readThreadCPU() - start }(readThreadCPU())
		}
		task()
	})
}

func readThreadCPU() time.Duration {
	var value unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value); err != nil {
		panic(err)
	}
	return time.Duration(value.Nano())
}

func (n *testNode) getID() ids.NodeID { return ids.NodeID(n.record.Id) }

func (n *testNode) isUp() bool { return !n.process.IsKilled() && !n.process.IsPaused() }

func (n *testNode) canReach(other *testNode) bool {
	return n.isUp() && other.isUp() && n.side == other.side
}

func (n *testNode) newOptions(routes *routing.Table) Options {
	n.process, n.routes = n.cluster.scheduler.NewProcess(fmt.Sprint("node ", n.record.Id)), routes
	n.cost = packetCost{connectTimes: map[*packetCost]time.Duration{}, deliveryTimes: map[*packetCost]time.Duration{}}
	n.usage = usage{contactTimes: map[ids.NodeID]time.Duration{}}
	return Options{
		Runtime:   meteredRuntime{n.process, n},
		Logger:    slog.New(slog.NewTextHandler(&n.logs, &slog.HandlerOptions{Level: slog.LevelWarn})),
		Host:      n,
		Self:      n.record,
		ClusterID: "test",
		Routes:    routes,
		State:     n.state,
		Config:    n.cluster.config,
	}
}

// Send delivers payload only if the sender knows the receiver's address, and
// then tells the receiver the sender's, as the transport's handshake does.
func (n *testNode) Send(to ids.NodeID, payload []byte) {
	n.transmit(to, len(payload), func(receiver *Service) { receiver.Receive(n.getID(), payload) })
}

// sendShared replaces Send in a large cluster. Nodes share decoded messages,
// or 5,000 copies of the directory would not fit in memory. The leader still
// pays for encoding and decoding.
func (n *testNode) sendShared(to ids.NodeID, message *directorypb.Message) {
	if n.cluster.getNode(to).service.leader != nil {
		n.Send(to, encode(message))
		return
	}
	if n.service.leader != nil {
		encode(message)
	}
	n.transmit(to, message.SizeVT(), func(receiver *Service) {
		receiver.post(func() { receiver.dispatch(n.getID(), message) })
	})
}

func (n *testNode) transmit(to ids.NodeID, size int, deliver func(*Service)) {
	c := n.cluster
	receiver := c.getNode(to)
	n.usage.sentBytes += size
	if receiver == nil || n.service.GetAddress(to) != receiver.record.Address || c.draw(c.faultRate) {
		return
	}
	address := n.record.Address
	for isDue := true; isDue; isDue = c.draw(c.faultRate) {
		delay := c.drawDelay()
		if c.hasPacketCost {
			delay = n.cost.orderDelivery(&receiver.cost, delay+c.chargeMessage(&n.cost, &receiver.cost)) - c.scheduler.Elapsed()
		}
		c.scheduler.After(delay, func() {
			if n.canReach(receiver) {
				receiver.usage.receivedBytes += size
				n.usage.contactTimes[to], receiver.usage.contactTimes[n.getID()] = c.scheduler.Elapsed(), c.scheduler.Elapsed()
				receiver.service.LearnAddress(n.getID(), address)
				deliver(receiver.service)
			}
		})
	}
}

// ExecuteSystem injects each kind of unknown outcome: applied, not applied, and applied much later.
func (n *testNode) ExecuteSystem(request *pb.Request, done func(*pb.Response)) {
	c := n.cluster
	c.scheduler.After(c.drawDelay(), func() {
		if err := request.Validate(); err != nil {
			panic(err)
		}
		switch leader := c.getSystemLeader(); {
		case leader == nil || !n.canReach(leader) || !c.shards.get(ids.SystemShard).hasQuorum(leader):
			done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED})
		case c.draw(c.faultRate):
			if c.draw(0.7) {
				c.scheduler.After(c.scheduler.DrawDuration(0, 3*time.Second)*time.Duration(c.scheduler.Rand().IntN(2)), func() {
					c.system.execute(request)
				})
			}
			done(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN})
		default:
			done(c.system.execute(request))
		}
	})
}

// ExecuteCommand charges the messages to and from the shard's leader.
func (n *testNode) ExecuteCommand(command *peerpb.Command, done func(*peerpb.CommandResult)) {
	c, delay := n.cluster, n.cluster.drawDelay()
	c.commandCount++
	if s := c.shards.get(ids.ShardID(command.ShardId)); c.hasPacketCost && s != nil && s.leader != nil && s.leader != n {
		c.chargeMessage(&n.cost, &s.leader.cost)
		delay += c.chargeMessage(&s.leader.cost, &n.cost) - c.scheduler.Elapsed()
	}
	c.scheduler.After(delay, func() {
		code := codes.Unavailable
		if s := c.shards.get(ids.ShardID(command.ShardId)); s != nil && s.leader != nil && n.canReach(s.leader) {
			code = s.execute(command)
		}
		done(&peerpb.CommandResult{Code: uint32(code)})
	})
}

// ReceiveCapture answers a request, and notes who has replied.
func (n *testNode) ReceiveCapture(from ids.NodeID, message *peerpb.CaptureMessage) {
	if message.IsReply {
		n.captureReplyIDs = append(n.captureReplyIDs, from)
	} else {
		n.service.RelayCapture(from, &peerpb.CaptureMessage{IsReply: true})
	}
}

func (n *testNode) GetSystemLeaderTerm() ids.Term {
	if system := n.cluster.shards.get(ids.SystemShard); system.leader == n {
		return system.term
	}
	return 0
}

// GetLoad models a node that can lead 100,000 writes/s, or follow three times as many.
func (n *testNode) ListUnavailable() []*pb.ShardStatus { return nil }

func (n *testNode) GetLoad() *pb.NodeLoad {
	load := &pb.NodeLoad{CpuUtilization: 0.01, DiskFreeBytes: 900 << 30, DiskTotalBytes: 1000 << 30}
	for _, s := range n.cluster.hotShards {
		if s.leader == n {
			load.CpuUtilization += s.writesPerSecond / 100_000
		} else if s.descriptor.FindReplicaOnNode(n.getID()) != nil {
			load.CpuUtilization += s.writesPerSecond / 300_000
		}
	}
	load.CpuUtilization, load.QueueingDelaySeconds = min(load.CpuUtilization, 1), n.queueingDelay.Seconds()
	if load.CoreUtilization = load.CpuUtilization; load.CpuUtilization >= 0.9 {
		load.SaturatedResource = pb.Resource_RESOURCE_CPU
	}
	return load
}

func (n *testNode) ListLeaders() []*pb.ShardStatus {
	var statuses []*pb.ShardStatus
	for _, s := range n.leaders.values {
		statuses = append(statuses, (*s).getStatus())
	}
	return statuses
}

// ListPeerSilences lists only the peers of the shards that n leads, which is enough to cover every member.
func (n *testNode) ListPeerSilences() (silences []peers.Silence) {
	for _, s := range n.leaders.values {
		for _, peer := range (*s).listVoters() {
			silence := peers.Silence{Node: peer.getID()}
			if !n.canReach(peer) {
				silence.Duration = n.cluster.scheduler.Elapsed() - max(n.faultTime, peer.faultTime)
			}
			silences = append(silences, silence)
		}
	}
	return silences
}

func (n *testNode) SaveState(state []byte) {
	if !n.cluster.sharesMemory {
		n.state = state
	}
}

func (*testNode) GetPendingSyncDuration() time.Duration { return 0 }

func (n *testNode) RaiseDiskVersion(version ids.ClusterVersion) {
	n.diskVersion = max(n.diskVersion, version)
}

func (n *testNode) GetDiskVersion() ids.ClusterVersion {
	return max(n.diskVersion, ids.ClusterVersion1)
}

// systemShard is the key-value content of the system shard.
type systemShard struct {
	values   map[string][]byte
	txnCount int
}

func (s *systemShard) execute(request *pb.Request) *pb.Response {
	response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	if scan := request.Scan; scan != nil {
		pageLength := max(7, len(s.values)/10)
		for _, key := range slices.Sorted(maps.Keys(s.values)) {
			if !(keys.Range{Start: scan.Start, End: scan.End}).Contains([]byte(key)) {
				continue
			}
			if len(response.Records) == pageLength {
				response.NextStart = []byte(key)
				break
			}
			response.Records = append(response.Records, &pb.Record{Key: []byte(key), Value: s.values[key]})
		}
		return response
	}
	for _, condition := range request.Txn.Conditions {
		if value, exists := s.values[string(condition.Key)]; exists == (condition.Kind == pb.Condition_KIND_ABSENT) ||
			!bytes.Equal(value, condition.Value) {
			return &pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: &pb.Record{Key: condition.Key, Value: value}}
		}
	}
	s.txnCount++
	for _, mutation := range request.Txn.Mutations {
		if s.values[string(mutation.Key)] = mutation.Value; mutation.Kind == pb.Mutation_KIND_DELETE {
			delete(s.values, string(mutation.Key))
		}
	}
	return response
}
