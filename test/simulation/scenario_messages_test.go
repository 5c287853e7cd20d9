package simulation

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// matcher selects packets.
type matcher func(*Packet) bool

func (m matcher) and(other matcher) matcher {
	return func(p *Packet) bool { return m(p) && other(p) }
}

func (m matcher) from(machines ...*Machine) matcher {
	return m.and(func(p *Packet) bool { return slices.Contains(machines, p.From) })
}

func (m matcher) to(machines ...*Machine) matcher {
	return m.and(func(p *Packet) bool { return slices.Contains(machines, p.To) })
}

func (m matcher) ofType(types ...raftpb.MessageType) matcher {
	return m.and(func(p *Packet) bool {
		raft := p.Message.Replica.GetRaft()
		return raft != nil && slices.Contains(types, raftpb.MessageType(raft.Type))
	})
}

func (m matcher) ofTerm(term uint64) matcher {
	return m.and(func(p *Packet) bool { return p.Message.Replica.GetRaft().GetTerm() == term })
}

// matchShards selects the replica and snapshot messages of the given shards.
func matchShards(shardIDs ...uint64) matcher {
	return func(p *Packet) bool {
		return slices.Contains(shardIDs, p.Message.Replica.GetShardId()) ||
			slices.Contains(shardIDs, p.Message.Snapshot.GetOffer().GetShard().GetId())
	}
}

func matchChildren(split *pb.Split) matcher { return matchShards(split.LeftId, split.RightId) }

func matchReport(phase pb.SplitPhase) matcher {
	return func(p *Packet) bool { return p.Message.Replica.GetSplitReport().GetProgress().GetPhase() == phase }
}

// matchControl selects the messages that carry a control entry of type T.
func matchControl[T any]() matcher {
	return func(p *Packet) bool {
		return slices.ContainsFunc(p.Message.Replica.GetRaft().GetEntries(), func(logged *peerpb.Entry) bool {
			entry, err := kv.DecodeEntry(logged.Data)
			control := &statepb.Control{}
			if err != nil || control.UnmarshalVT(entry.Control) != nil {
				return false
			}
			_, isMatch := control.Command.(T)
			return isMatch
		})
	}
}

var (
	isCommitEntry = matchControl[*statepb.Control_SplitCommit]()
	isAbortEntry  = matchControl[*statepb.Control_SplitAbort]()

	hasEntries  matcher = func(p *Packet) bool { return len(p.Message.Replica.GetRaft().GetEntries()) > 0 }
	isRejection matcher = func(p *Packet) bool { return p.Message.Replica.GetRaft().GetReject() }
	isGranted   matcher = func(p *Packet) bool { return !isRejection(p) }
	isSnapshot  matcher = func(p *Packet) bool { return p.Message.Snapshot != nil }
)

// findPacket returns the first replica message sent so far that matches, or nil.
func (s *scenario) findPacket(match matcher) *Packet {
	if index := slices.IndexFunc(s.packets, match); index >= 0 {
		return s.packets[index]
	}
	return nil
}

// waitForPacket is findPacket, and waits for one. A packet that has just been sent is still in flight.
func (s *scenario) waitForPacket(description string, match matcher) *Packet {
	index := 0
	s.WaitUntil(description, func() bool {
		for index < len(s.packets) && !match(s.packets[index]) {
			index++
		}
		return index < len(s.packets)
	})
	return s.packets[index]
}

// forgetPackets hides the messages sent so far from findPacket and waitForPacket.
func (s *scenario) forgetPackets() { s.packets = nil }

func (s *scenario) waitForInterception(filter *Filter) {
	s.WaitUntil("the filter intercepts a packet", func() bool { return len(filter.Packets) > 0 })
}

// injectMessage delivers a Raft message that from's replica did not send.
func (s *scenario) injectMessage(from, to *Machine, shardID uint64, raft *peerpb.Raft) {
	s.injectReplicaMessage(from, to, &peerpb.ReplicaMessage{ShardId: shardID, Raft: raft})
}

func (s *scenario) injectReplicaMessage(from, to *Machine, message *peerpb.ReplicaMessage) {
	shard := s.FindRoute(splitKey).Shard // children keep the parent's replica IDs
	message.FromReplicaId = shard.FindReplicaOnNode(from.ID).ReplicaId
	message.ToReplicaId = shard.FindReplicaOnNode(to.ID).ReplicaId
	to.Call(func(n *node.Node) {
		n.Receive(from.ID, []*peerpb.Message{{DiskEpoch: getDiskEpoch(from), Replica: message}})
	})
}

// getDiskEpoch returns the epoch without which a message from m is dropped.
func getDiskEpoch(m *Machine) uint64 {
	epoch, _, _ := m.detector.Load()
	return epoch
}

// beginHeldSplit begins a link split that cannot cut over until release is called.
func (s *scenario) beginHeldSplit() (split *pb.Split, release func()) {
	readyReports := s.Network.Drop(matchReport(pb.SplitPhase_SPLIT_PHASE_READY))
	return s.Split(splitKey, pb.Cut_CUT_LINK), readyReports.Release
}

// prepareSplit is beginHeldSplit, and returns once both followers are ready.
func (s *scenario) prepareSplit() (split *pb.Split, release func()) {
	split, release = s.beginHeldSplit()
	for _, m := range []*Machine{s.follower, s.other} {
		s.waitForPacket(m.Name+" is ready", matchReport(pb.SplitPhase_SPLIT_PHASE_READY).from(m))
	}
	return split, release
}

// holdFrom holds every packet that matches, from the first one that also matches isFirst.
func (s *scenario) holdFrom(isFirst, match matcher) *Filter {
	hasStarted := false
	return s.Network.Hold(match.and(func(p *Packet) bool {
		hasStarted = hasStarted || isFirst(p)
		return hasStarted
	}))
}

// silenceAppointedLeaders drops what the children's first leaders send, so that the children hold elections.
func (s *scenario) silenceAppointedLeaders(split *pb.Split) *Filter {
	return s.Network.Drop(matchChildren(split).ofType(raftpb.MsgApp, raftpb.MsgHeartbeat).ofTerm(s.FindRoute(splitKey).Term))
}

// keepParent keeps the frozen parent from retiring.
func (s *scenario) keepParent() *Filter {
	return s.Network.Drop(matchReport(pb.SplitPhase_SPLIT_PHASE_CUT_OVER))
}

// waitForChildren returns once each child has a leader among candidates, or among all machines.
func (s *scenario) waitForChildren(split *pb.Split, candidates ...*Machine) {
	if len(candidates) == 0 {
		candidates = s.Machines
	}
	for _, child := range split.ListChildIDs() {
		s.waitForLeader(uint64(child), candidates...)
	}
}

func (s *scenario) completeSplit() *pb.Split {
	split := s.Split(splitKey, pb.Cut_CUT_LINK)
	s.waitForChildren(split)
	return split
}

func (s *scenario) waitForParentDeletion(machines ...*Machine) {
	for _, m := range machines {
		s.WaitUntil(m.Name+" deletes the parent", func() bool { return len(s.listStores(m, s.parentID)) == 0 })
	}
}
