package reshard

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// A merge has the same three entries as a split, in the logs of both parents. spec/merge.pml models it.
//
//	left:   Begin ................ Commit              or Abort, whichever is first
//	right:        Begin (a claim) ........ Commit      or, after an Abort, a release
//
// The left parent decides, and commits only after it has seen the claim. A claim pins the right parent's
// members and excludes other splits and merges, so that parent can always follow. It serves until it does,
// and so no parent ever freezes and reopens. The child exists only once both have frozen.
//
// A node is ready once it has applied both Begins, has flushed what preceded them, and holds little of each parent
// in memory. The child has the higher log time and version counter, and the union of the parents' retry results,
// locks, decisions and fences. A node that lacks a parent, or whose build fails, gets a snapshot.
//
// The child must survive one failure at once. So the claim and the commit each wait for their parent's members that
// are behind, and the commit for every node that is flushing. A merge is never urgent: it aborts rather than leave those.
//
// An abort raises the generation. Any newer route of the left parent's keys so proves the abort to
// a parent that has not frozen, however often those keys have since split or moved.

// childIndexGap separates the child's log from its parents' as they were at the start. Watches and the archive
// follow each parent to that index, and the left one freezes before it knows where the right one will. If a parent
// passes it, which takes minutes of a busy shard's entries, they report a gap. It is far below a recovery's stride.
const childIndexGap = 1 << 22

// CheckMerge returns why left and right, whose latest records are given, cannot begin a merge now.
func CheckMerge(left, right *pb.Shard, leftRecord, rightRecord *pb.Split) error {
	if err := cmp.Or(CheckMergeable(left, right), CheckBegin(left, leftRecord), CheckBegin(right, rightRecord)); err != nil {
		return err
	}
	if leftNodes, rightNodes := listNodeIDs(left), listNodeIDs(right); !slices.Equal(leftNodes, rightNodes) {
		return fmt.Errorf("shard %d is on nodes %v, but shard %d is on nodes %v", left.Id, leftNodes, right.Id, rightNodes)
	}
	return nil
}

// CheckMergeable returns why no change of members would let left and right merge.
func CheckMergeable(left, right *pb.Shard) error {
	switch {
	case left.ShardID() == ids.SystemShard || right.ShardID() == ids.SystemShard:
		return errors.New("the system shard cannot merge")
	case len(left.End) == 0 || !bytes.Equal(left.End, right.Start):
		return fmt.Errorf("shard %d has %v, and shard %d has %v, which does not follow it", left.Id, left.Range(), right.Id, right.Range())
	}
	return nil
}

func listNodeIDs(shard *pb.Shard) (nodeIDs []uint64) {
	for _, member := range shard.Replicas {
		nodeIDs = append(nodeIDs, member.NodeId)
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// NewMergeRecord returns the record, without IDs, of a merge of shards whose logs end at about lastIndex or before.
func NewMergeRecord(left, right *pb.Shard, lastIndex ids.Index) *pb.Split {
	return &pb.Split{
		ParentId: left.Id, ParentGeneration: left.Generation, Key: right.Start, NodeIds: listNodeIDs(left), Cut: pb.Cut_CUT_LINK,
		Parents: []*pb.Split_Parent{
			{Id: left.Id, Generation: left.Generation, Shard: left}, {Id: right.Id, Generation: right.Generation, Shard: right},
		},
		ChildIndex: uint64(lastIndex) + childIndexGap,
	}
}

// AdvanceGeneration returns shard's descriptor after a Transition from previous to next.
func AdvanceGeneration(shard *pb.Shard, previous, next *pb.Split) *pb.Shard {
	if next == previous || !next.IsMerge() || next.State != pb.Split_STATE_ABORTED {
		return shard
	}
	advanced := shard.CloneVT()
	advanced.Generation++
	return advanced
}
