// Package reshard decides how a set of parent shards is replaced by children.
//
// A record (pb.Split) names M parents and the N children that take over their
// keys. Three entries in the log of one parent decide it: Begin at index S,
// then Commit at index C or Abort, whichever comes first. Transition applies
// them, so every replica, and every later leader, reaches the same verdict. A
// Coordinator tells the leader which to propose, from the replicas' reports.
// A record with one parent is a split. For one with two, see merge.go.
//
// The package does no I/O. Package split builds the children's stores.
package reshard

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// IsRunning reports whether record is a split that has begun and not ended.
func IsRunning(record *pb.Split) bool { return record.GetState() == pb.Split_STATE_RUNNING }

// IsFrozen reports whether shard, whose latest split is record, has cut over.
// A frozen shard owns no key, and nothing reopens it.
func IsFrozen(shard *pb.Shard, record *pb.Split) bool {
	return record.GetState() == pb.Split_STATE_COMPLETED && record.HasParent(shard.ShardID())
}

// Transition returns shard's split record after the control entry at index.
// It returns current itself if the entry has no effect.
func Transition(shard *pb.Shard, current *pb.Split, control *statepb.Control, index ids.Index, logTime ids.Timestamp) *pb.Split {
	end := func(id uint64, state pb.Split_State, reason string) *pb.Split {
		if !IsRunning(current) || current.Id != id {
			return current
		}
		next := current.CloneVT()
		next.State, next.AbortReason = state, reason
		if next.EndIndex, next.EndTimeMicros = uint64(index), int64(logTime); next.IsMerge() {
			next.ChildIndex = max(next.ChildIndex, next.EndIndex)
		}
		return next
	}
	switch command := control.Command.(type) {
	case *statepb.Control_SplitBegin:
		begin := command.SplitBegin
		if !matchesShard(begin, shard) || CheckBegin(shard, current) != nil {
			return current
		}
		next := begin.CloneVT()
		next.State, next.BeginIndex = pb.Split_STATE_RUNNING, uint64(index)
		// The log time of an idle shard is that of its last write. The begin time is only displayed.
		next.BeginTimeMicros = max(begin.BeginTimeMicros, int64(logTime))
		return next
	case *statepb.Control_SplitCommit:
		return end(command.SplitCommit.SplitId, pb.Split_STATE_COMPLETED, "")
	case *statepb.Control_SplitAbort:
		if command.SplitAbort.IsRelease != current.HasRightParent(shard.ShardID()) {
			return current
		}
		return end(command.SplitAbort.SplitId, pb.Split_STATE_ABORTED, command.SplitAbort.Reason)
	case *statepb.Control_SetCopyRate:
		if !IsRunning(current) || current.Id != command.SetCopyRate.SplitId {
			return current
		}
		next := current.CloneVT()
		next.CopyBytesPerSecond = command.SetCopyRate.CopyBytesPerSecond
		return next
	default:
		return current
	}
}

// matchesShard reports whether begin was made for shard as it is now.
func matchesShard(begin *pb.Split, shard *pb.Shard) bool {
	if begin.IsMerge() {
		return slices.ContainsFunc(begin.Parents, func(parent *pb.Split_Parent) bool { return parent.Shard.EqualVT(shard) })
	}
	return begin.ParentGeneration == shard.Generation && len(begin.Parents) <= 1 && CheckKeys(shard.Range(), begin.ListKeys()...) == nil
}

// CheckBegin returns why shard, whose latest split is current, cannot begin another.
func CheckBegin(shard *pb.Shard, current *pb.Split) error {
	switch {
	case shard.ShardID() == ids.SystemShard:
		return errors.New("the system shard cannot split")
	case IsRunning(current):
		return fmt.Errorf("shard %d is already in %s %d", shard.Id, current.GetNoun(), current.Id)
	case IsFrozen(shard, current):
		return fmt.Errorf("shard %d has split into shards %v", shard.Id, current.ListChildIDs())
	case shard.IsMoving():
		return fmt.Errorf("shard %d is moving a replica", shard.Id)
	}
	return nil
}

// CheckRequest returns, as a gRPC status, why no shard can split as request asks at the given cluster version.
func CheckRequest(request *pb.SplitShardRequest, version ids.ClusterVersion) error {
	if err := request.Validate(); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if request.CountChildren() > pb.GetMaxSplitChildren(version) {
		return newVersionError(fmt.Sprintf("a split into %d children", request.CountChildren()), ids.FeatureMultiwaySplits, version)
	}
	return nil
}

// CheckCopyRate returns, as a gRPC status, why request cannot change record at the given cluster version.
func CheckCopyRate(record *pb.Split, request *pb.SetCopyRateRequest, version ids.ClusterVersion) error {
	switch rate := request.CopyBytesPerSecond; {
	case rate == 0 || rate > math.MaxInt64:
		return status.Errorf(codes.InvalidArgument, "copy_bytes_per_second is %d; expected 1 to %d", rate, int64(math.MaxInt64))
	case !IsRunning(record) || record.Id != request.SplitId || record.Cut != pb.Cut_CUT_COPY:
		return status.Errorf(codes.FailedPrecondition, "split %d is not running a copy cut", request.SplitId)
	case !version.Allows(ids.FeatureCopyRateChanges):
		return newVersionError("a change of the copy rate", ids.FeatureCopyRateChanges, version)
	}
	return nil
}

func newVersionError(subject string, feature ids.Feature, version ids.ClusterVersion) error {
	return status.Errorf(codes.FailedPrecondition, "%s needs cluster version %d, and the cluster is at version %d",
		subject, feature, version)
}

// CheckKeys returns why splitKeys cannot be the first keys of all but the first of parent's children.
func CheckKeys(parent keys.Range, splitKeys ...[]byte) error {
	byteCount := 0
	for index, key := range splitKeys {
		if err := pb.ValidateSplitKey(key); err != nil {
			return err
		}
		if !parent.Contains(key) || bytes.Equal(key, parent.Start) {
			return fmt.Errorf("split key %q is not strictly inside the shard's range %v", key, parent)
		}
		if index > 0 && bytes.Compare(splitKeys[index-1], key) >= 0 {
			return fmt.Errorf("split key %q does not sort after the previous key %q", key, splitKeys[index-1])
		}
		byteCount += len(key)
	}
	if byteCount > pb.MaxSplitKeyBytes {
		return fmt.Errorf("the split keys have %d bytes in all; the limit is %d", byteCount, pb.MaxSplitKeyBytes)
	}
	return nil
}

// NewRecord returns the record, without IDs, of a split of parent at splitKeys.
// Below cluster version 2 it has only the fields that every release knows.
func NewRecord(parent *pb.Shard, splitKeys [][]byte, version ids.ClusterVersion) *pb.Split {
	record := &pb.Split{ParentId: parent.Id, ParentGeneration: parent.Generation, Key: bytes.Clone(splitKeys[0])}
	for _, member := range parent.Replicas {
		record.NodeIds = append(record.NodeIds, member.NodeId)
	}
	if version.Allows(ids.FeatureMultiwaySplits) {
		record.Parents = []*pb.Split_Parent{{Id: parent.Id, Generation: parent.Generation}}
		for _, start := range append([][]byte{parent.Start}, splitKeys...) {
			record.Children = append(record.Children, &pb.Split_Child{Start: bytes.Clone(start)})
		}
	}
	return record
}

// SetLoadShares takes each child's fraction of the parent's load, or nil.
func SetLoadShares(record *pb.Split, shares []float64) {
	for index := range min(len(record.Children), len(shares)) {
		record.Children[index].LoadShare = shares[index]
	}
}

// AssignIDs completes a record of NewRecord. The children's IDs are consecutive.
func AssignIDs(record *pb.Split, id ids.SplitID, firstChild ids.ShardID) {
	record.Id, record.LeftId, record.RightId = uint64(id), uint64(firstChild), uint64(firstChild+1)
	for index, child := range record.Children {
		child.Id = uint64(firstChild) + uint64(index)
	}
	if record.IsMerge() {
		record.RightId = 0
	}
}

// DescribeChildren returns, in key order, the children that record makes of parent. They
// keep the first parent's members and replica IDs, in a generation above every parent's.
func DescribeChildren(record *pb.Split, parent *pb.Shard) (children []*pb.Shard) {
	first, last := parent, parent
	if record.IsMerge() {
		first, last = record.Parents[0].Shard, record.Parents[1].Shard
	}
	bounds := slices.Concat([][]byte{first.Start}, record.ListKeys(), [][]byte{last.End})
	for index, id := range record.ListChildIDs() {
		child := first.CloneVT()
		child.Id, child.Start, child.End = uint64(id), bounds[index], bounds[index+1]
		child.Generation = max(first.Generation, last.Generation) + 1
		children = append(children, child)
	}
	return children
}
