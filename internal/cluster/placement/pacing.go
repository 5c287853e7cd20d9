package placement

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// A node sends at most moveSlots' worth of snapshots at once, and receives as
// many: two large shards or eight small ones. The nodes of one machine share
// its cores, disk and network, and together have machineMoveSlots.
const (
	moveSlots        = 8
	machineMoveSlots = 2 * moveSlots
	largeShardSlots  = 4
	largeShardBytes  = 64 << 20
	// maxTransfers bounds the concurrent leader transfers from or to a node.
	maxTransfers = 8

	// A machine whose queueing delay is n times targetQueueingDelay has 1/n of
	// its slots. Moves compete with requests and Raft's messages as equals, so
	// their number sets their share of a saturated machine. minMachineMoveSlots
	// keeps a repair going where the delay has another cause.
	targetQueueingDelay = 2 * time.Millisecond
	minMachineMoveSlots = largeShardSlots
)

type machine struct {
	nodes                   []*node
	receiveSlots, sendSlots int
	slotLimit               int
	// nodeSendSlotLimit applies to each of nodes.
	nodeSendSlotLimit int
	work              work
}

// getYieldingSlotLimit uses the mean delay of the machine's live nodes. A machine without
// headroom, as after the loss of a zone, sends one snapshot at a time, and receives one.
func (m *machine) getYieldingSlotLimit() int {
	if !slices.ContainsFunc(m.nodes, func(n *node) bool { return n.Health == Live && n.hasHeadroom() }) {
		return 1
	}
	var totalSeconds, liveCount float64
	for _, n := range m.nodes {
		if n.Health == Live {
			totalSeconds, liveCount = totalSeconds+n.Load.GetQueueingDelaySeconds(), liveCount+1
		}
	}
	if targetSeconds := liveCount * targetQueueingDelay.Seconds(); totalSeconds > targetSeconds {
		return max(int(machineMoveSlots*targetSeconds/totalSeconds), minMachineMoveSlots)
	}
	return machineMoveSlots
}

// setSlotLimits applies to the actions that follow. Relief keeps many receivers
// busy from few senders, so one node may use all of its machine's slots.
func (p *planner) setSlotLimits(isRelief bool) {
	p.targets = nil // Its order depends on isFull.
	for _, n := range p.nodes {
		if m := n.machine; isRelief {
			m.slotLimit, m.nodeSendSlotLimit = machineMoveSlots, machineMoveSlots
		} else if n == m.nodes[0] {
			m.slotLimit, m.nodeSendSlotLimit = m.getYieldingSlotLimit(), moveSlots
		}
		n.isFull = !n.hasReceiveSlot()
	}
}

func (n *node) hasReceiveSlot() bool {
	return n.receiveSlots < moveSlots && n.machine.receiveSlots < n.machine.slotLimit
}

// getMaxSendCount allows one snapshot for a saturated link, and one for each saturated core. A snapshot
// is paced, so their number sets what they take from the requests. More would also all end late.
// Urgent moves all start at once: the requests of a child that waited for a second wave would time out.
func (n *node) getMaxSendCount() int {
	switch {
	case n.overload == nil || n.overload.resource == pb.Resource_RESOURCE_DISK || n.needsUrgentMoves():
		return machineMoveSlots
	case n.overload.resource == pb.Resource_RESOURCE_CPU:
		return max(int(n.Load.GetCoreCount()), 1)
	default:
		return 1
	}
}

func (n *node) hasSendSlot() bool {
	return n.sendCount < n.getMaxSendCount() && n.sendSlots < n.machine.nodeSendSlotLimit && n.machine.sendSlots < n.machine.slotLimit
}

// hasStrongerSource reports whether n is starved, and a voter other than excluded is not. A move then waits for that one's
// slots: a starved node sends a snapshot several times slower, and it delays every commit whose quorum needs the node.
func (s *shard) hasStrongerSource(n, excluded *node) bool {
	return n.isStarved() && slices.ContainsFunc(slices.Concat(s.voters, s.leavingVoters), func(other *node) bool {
		return other != excluded && other.Health == Live && !other.isStarved() && !other.isLagging && !s.isMovingTo(other) &&
			(other.getID() == s.Leader || s.hasCurrentReplica(other.getID()))
	})
}

func (s *shard) hasCapacity(kind Kind, to *node) bool {
	switch {
	case kind == TransferLeader:
		return s.leader.transferCount < maxTransfers && to.transferCount < maxTransfers
	case kind == MoveReplica && to != nil:
		return s.leader.hasSendSlot() && !to.isFull
	default:
		return true
	}
}

// slotUse is what one snapshot takes of its sender and its receiver. source is nil while the shard has no leader.
type slotUse struct {
	source, to *node
	slotCount  int
}

func newSlotUse(s *shard, source, to *node) slotUse {
	if s.Load.GetDiskBytes() >= largeShardBytes {
		return slotUse{source: source, to: to, slotCount: largeShardSlots}
	}
	return slotUse{source: source, to: to, slotCount: 1}
}

// addSlotUse takes the slots if sign is 1, and releases them if it is -1.
func (p *planner) addSlotUse(use slotUse, sign int) {
	source, to, slotCount := use.source, use.to, sign*use.slotCount
	if source != nil {
		source.sendCount += sign
		source.sendSlots += slotCount
		source.machine.sendSlots += slotCount
	}
	to.receiveSlots += slotCount
	to.machine.receiveSlots += slotCount
	for _, n := range to.machine.nodes {
		if n.isFull == n.hasReceiveSlot() {
			p.targets.remove(n)
			n.isFull = !n.isFull
			p.targets.insert(n)
		}
	}
}

// getOverdueDuration returns the age from which a move of s is so slow that it uses little of what its slots stand for.
func (s *Shard) getOverdueDuration() time.Duration {
	const minBytesPerSecond = 32 << 20
	return startTimeout + time.Duration(s.Load.GetDiskBytes()/minBytesPerSecond)*time.Second
}
