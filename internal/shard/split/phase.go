// Package split divides a shard in two while it keeps taking writes.
//
// Three entries in the parent's log decide a split: Begin at index S, then
// Commit at index C or Abort, whichever comes first. Transition applies them,
// so every replica, and every later leader, reaches the same verdict.
//
// Between S and C each replica prepares both children on its own disk, in a
// Staging: it cuts its store, records later effects as sorted runs, and
// replays the runs. Decide tells the leader when enough replicas are ready.
// That work only shortens the pause: a replica that reaches C unprepared cuts
// the frozen parent instead.
package split

import (
	"bytes"
	"errors"
	"fmt"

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
	return record.GetState() == pb.Split_STATE_COMPLETED && record.ParentId == shard.Id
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
		next.EndIndex, next.EndTimeMicros = uint64(index), int64(logTime)
		return next
	}
	switch command := control.Command.(type) {
	case *statepb.Control_SplitBegin:
		begin := command.SplitBegin
		if begin.ParentGeneration != shard.Generation || CheckBegin(shard, current) != nil ||
			CheckKey(shard.Range(), begin.Key) != nil {
			return current
		}
		next := begin.CloneVT()
		next.State, next.BeginIndex, next.BeginTimeMicros = pb.Split_STATE_RUNNING, uint64(index), int64(logTime)
		return next
	case *statepb.Control_SplitCommit:
		return end(command.SplitCommit.SplitId, pb.Split_STATE_COMPLETED, "")
	case *statepb.Control_SplitAbort:
		return end(command.SplitAbort.SplitId, pb.Split_STATE_ABORTED, command.SplitAbort.Reason)
	default:
		return current
	}
}

// CheckBegin returns why shard, whose latest split is current, cannot begin another.
func CheckBegin(shard *pb.Shard, current *pb.Split) error {
	switch {
	case shard.ShardID() == ids.SystemShard:
		return errors.New("the system shard cannot split")
	case IsRunning(current):
		return fmt.Errorf("shard %d is already in split %d", shard.Id, current.Id)
	case IsFrozen(shard, current):
		return fmt.Errorf("shard %d has split into shards %d and %d", shard.Id, current.LeftId, current.RightId)
	case shard.IsMoving():
		return fmt.Errorf("shard %d is moving a replica", shard.Id)
	}
	return nil
}

// CheckKey returns why key cannot be the first key of parent's right child.
func CheckKey(parent keys.Range, key []byte) error {
	if err := pb.ValidateSplitKey(key); err != nil {
		return err
	}
	if !parent.Contains(key) || bytes.Equal(key, parent.Start) {
		return fmt.Errorf("split key %q is not strictly inside the shard's range %v", key, parent)
	}
	return nil
}

// DescribeChildren returns the left and right child of parent. They keep the
// parent's members and replica IDs.
func DescribeChildren(parent *pb.Shard, record *pb.Split) []*pb.Shard {
	left, right := parent.CloneVT(), parent.CloneVT()
	left.Id, left.End, left.Generation = record.LeftId, record.Key, parent.Generation+1
	right.Id, right.Start, right.Generation = record.RightId, record.Key, parent.Generation+1
	return []*pb.Shard{left, right}
}
