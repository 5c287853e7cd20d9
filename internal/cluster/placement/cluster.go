// Package placement decides which nodes hold and lead each shard.
//
// One leader serves a hot shard, and a dead node leaves its shards one failure
// from an outage. Placement fixes both with three actions: a split, a leader
// transfer, which is nearly free, and a replica move, which copies the shard.
//
// The decisions are pure functions of a Cluster value. In order of priority:
//
//  1. Repair: replace replicas on dead or draining nodes, reach three voters,
//     and separate voters that share a machine or zone.
//  2. Relief: split the hot shards of saturated nodes, and spread the work.
//  3. Merge: undo the automatic splits whose children are small and cold.
//  4. Balance: even out bytes, replica counts, and then leader counts.
//
// The rules cannot oscillate under a steady load, because no rule worsens the
// measure of a rule above it and each improves its own: the number of defects,
// then the sum of squares of each node's work, the number of shards, and those sums for bytes, replicas and leaders.
//
// Controller adds what needs memory: operations in flight, back-off, the capacity
// of saturated nodes, the budget of commands, and shards that an operator has placed.
package placement

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// maxConcurrentMoves bounds the learners that relief and repair seed for one shard.
const maxConcurrentMoves = 3

// Health is the directory's classification of a node.
type Health int

const (
	// Live nodes report on time.
	Live Health = iota
	// Suspect nodes are silent, but keep their replicas.
	Suspect
	// Dead nodes have their replicas rebuilt elsewhere.
	Dead
)

// Cluster is the input to a round of decisions. Nodes holds the IDs from 1 up
// without a gap, removed nodes included, and Shards ascends by ID.
type Cluster struct {
	Nodes  []Node
	Shards []Shard
	// Frozen stops everything except drains, scatters and the cancellation of stuck moves.
	Frozen bool
	// IsPartial means that some silent nodes may only have had no time to report. It stops everything except relief.
	IsPartial bool
	// Replication gives the number of voters that each shard has, given enough nodes. It may be nil.
	Replication *pb.ReplicationPolicy
	Merge       MergePolicy

	// mergePairs, which the Controller fills in, are due, in key order.
	mergePairs []mergePair
	// hasBulkLoad, likewise, means that the sizes of shards are still changing quickly.
	hasBulkLoad bool
}

// Node is one node as last reported.
type Node struct {
	*pb.Node
	Health Health
	// LiveDuration is how long the node has been live without interruption.
	LiveDuration time.Duration
	Load         *pb.NodeLoad

	// The Controller fills in the rest.

	// saturatedResource also covers the shards that the node leads.
	saturatedResource  pb.Resource
	saturatedDimension dimension
	// needsRelief means that the node is saturated, and not merely slow.
	needsRelief bool
	overload    *overload
	// isAvoided means that a recent move to the node failed.
	isAvoided         bool
	hasFailedTransfer bool
	// hasSnapshotLoad means that its signals still include the work of a snapshot.
	hasSnapshotLoad bool
	// leadsSurge means that it leads a shard that may be replacing a starved voter, and whose demand far exceeds what is served.
	leadsSurge bool
	// wasRelieved means that relief has recently taken work off it.
	wasRelieved bool
	// isLagging means that it has long been behind in every busy shard that it follows.
	isLagging bool
	// starvedCPUShare is getCPUShare of a starved node, and otherwise zero.
	starvedCPUShare float64
	starvedDuration time.Duration
	// wasUnhealthy holds for unhealthyMemory after the node's recovery.
	wasUnhealthy bool
	// isInCutover means that its work is not known, because a shard has split, and not all children have reported.
	isInCutover bool
}

// isAvailable reports whether n may take replicas and leaders.
func (n *Node) isAvailable() bool { return n.Health == Live && n.State == pb.Node_STATE_ACTIVE }

// acceptsReplicas excludes a node to which a move would probably fail.
func (n *Node) acceptsReplicas() bool {
	return n.isAvailable() && !n.isAvoided && !n.Load.GetUnreachable()
}

func (n *Node) isHealthy() bool { return n.Load.GetUnhealthyReason() == "" }

// Shard is one shard as its leader last reported it.
type Shard struct {
	*pb.Shard
	// Leader is zero unless a live node claims to lead the shard.
	Leader    ids.NodeID
	Load      *pb.ShardLoad
	Splitting bool
	// LastSplit may be the one that created the shard.
	LastSplit *pb.Split
	Progress  []*pb.ReplicaStatus
	// StartIsAutomatic is that of pb.ShardStatus.
	StartIsAutomatic bool

	// The Controller fills in the rest.

	// inFlight holds one action, or several moves for relief and repair.
	inFlight []Action
	// isStalled means that the shard has had no leader for stallDuration, so that its moves cannot end.
	isStalled bool
	// hasOverdueMove means that the shard has been moving for longer than getOverdueDuration.
	hasOverdueMove bool
	// awaitsSiblings means that its split's other children, and so its nodes' work, are not all known yet.
	awaitsSiblings bool
	// backingOff means that the last action failed recently.
	backingOff bool
	// mayHaveSlowLeader means that it is too early to blame the shard's load for its backlog.
	mayHaveSlowLeader bool
	// needsStarvedFollower means that the shard commits nothing without one.
	needsStarvedFollower bool
	// maySplit means that the shard is busy enough, and that its last split has had its effect.
	maySplit bool
	// isNewChild means that splitHistory still has an ancestor.
	isNewChild bool
	// mayHaveBacklog holds for drainDuration after the split that made the shard.
	mayHaveBacklog bool
	// pinned exempts the shard from everything but a scatter and mandatory repair.
	pinned bool
	// vacated lists nodes to which relief and balance must not return the shard yet.
	vacated []ids.NodeID
}

// hasLaggingReplica reports whether the leader says that the replica on n could not take over now.
func (s *Shard) hasLaggingReplica(n *Node) bool {
	return slices.ContainsFunc(s.Progress, func(replica *pb.ReplicaStatus) bool { return replica.NodeId == n.Id && !replica.Current })
}

func (s *Shard) isDisconnectedFrom(n *Node) bool {
	return slices.ContainsFunc(s.Progress, func(replica *pb.ReplicaStatus) bool { return replica.NodeId == n.Id && replica.Disconnected })
}

func (s *Shard) hasInFlight(kind Kind) bool {
	return slices.ContainsFunc(s.inFlight, func(action Action) bool { return action.Kind == kind })
}

// Kind is the type of an Action.
type Kind string

// The kinds of Action.
const (
	// MoveReplica adds a voter on To and removes the one on From. Either may be zero.
	// If From leads, To takes the leadership.
	MoveReplica    Kind = "move"
	CancelMove     Kind = "cancel"
	TransferLeader Kind = "transfer"
	SplitShard     Kind = "split"
	MergeShards    Kind = "merge"
)

// Reason names the rule that chose an Action.
type Reason string

// The reasons for an Action.
const (
	ReasonStuckMove    Reason = "stuck move"
	ReasonNodeReturned Reason = "node returned"
	ReasonDeadNode     Reason = "dead node"
	ReasonDrain        Reason = "drain"
	ReasonVoterCount   Reason = "voter count"
	ReasonDiversity    Reason = "shared machine or zone"
	ReasonCPU          Reason = "saturated CPU"
	ReasonDisk         Reason = "saturated disk"
	ReasonNetwork      Reason = "saturated network"
	ReasonOrderedStep  Reason = "saturated ordered step"
	ReasonDiskSpace    Reason = "disk space"
	ReasonBalance      Reason = "balance"
	ReasonScatter      Reason = "scatter"
	ReasonCold         Reason = "small and cold"
)

// Action is one decision about one shard.
type Action struct {
	Kind     Kind
	Shard    ids.ShardID
	From, To ids.NodeID
	Reason   Reason
	// PartCount is the number of children of a split.
	PartCount int
	// Next is the right parent of a merge.
	Next ids.ShardID
	// Source sends a move's snapshot. If it is zero, the leader chooses.
	Source ids.NodeID
	// IsUrgent means that a backlog grows until the move has ended.
	IsUrgent bool
	// ConcurrentTargets holds To of the shard's other moves, and then zeros.
	ConcurrentTargets [maxConcurrentMoves - 1]ids.NodeID
}

// Describe says what the action does to its shard.
func (a Action) Describe() string {
	switch {
	case a.Kind == SplitShard:
		return fmt.Sprintf("split into %d", a.PartCount)
	case a.Kind == MergeShards:
		return fmt.Sprintf("merge with shard %d", a.Next)
	case a.Kind == TransferLeader:
		return fmt.Sprintf("change the leader from node %d to node %d", a.From, a.To)
	case a.Kind == CancelMove:
		return "cancel the move"
	case a.From == 0:
		return fmt.Sprintf("add a replica on node %d", a.To)
	case a.To == 0:
		return fmt.Sprintf("remove the replica on node %d", a.From)
	default:
		return fmt.Sprintf("move a replica from node %d to node %d", a.From, a.To)
	}
}

// Command returns the request that makes the shard's leader perform the action.
func (a Action) Command() *peerpb.Command {
	command := &peerpb.Command{ShardId: uint64(a.Shard)}
	switch a.Kind {
	case MoveReplica:
		move := &peerpb.Move{FromNodeId: uint64(a.From), ToNodeId: uint64(a.To), SourceNodeId: uint64(a.Source), Urgent: a.IsUrgent}
		for _, target := range a.ConcurrentTargets {
			if target != 0 {
				move.ConcurrentNodeIds = append(move.ConcurrentNodeIds, uint64(target))
			}
		}
		command.Action = &peerpb.Command_Move{Move: move}
	case SplitShard:
		command.Action = &peerpb.Command_AutomaticSplitPartCount{AutomaticSplitPartCount: uint32(a.PartCount)}
	case MergeShards:
		command.Action = &peerpb.Command_Merge{Merge: &peerpb.Merge{RightShardId: uint64(a.Next), Automatic: true}}
	case CancelMove:
		command.Action = &peerpb.Command_Move{Move: &peerpb.Move{Cancel: true}}
	case TransferLeader:
		command.Action = &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: uint64(a.To)}
	}
	return command
}

func (c *Cluster) findShard(id ids.ShardID) *Shard {
	index, found := slices.BinarySearchFunc(c.Shards, id, func(s Shard, id ids.ShardID) int { return int(s.ShardID()) - int(id) })
	if !found {
		return nil
	}
	return &c.Shards[index]
}

func (c *Cluster) findNode(id ids.NodeID) *Node {
	if index := uint64(id) - 1; index < uint64(len(c.Nodes)) {
		return &c.Nodes[index]
	}
	return nil
}
