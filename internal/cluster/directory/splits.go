package directory

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// maxSplitHistory bounds the split records, not counting running splits beyond it.
	maxSplitHistory = 2048
	// maxSplitListBytes keeps a listing within the payload limit of Host.Send.
	maxSplitListBytes = 3 << 20
	// beginTimeout is how long an allocated split counts as running before its beginning is reported.
	beginTimeout = 5 * time.Second
)

// splitHistory allocates split and shard IDs, and keeps the outcome of recent splits.
type splitHistory struct {
	store   *store
	records sortedMap[ids.SplitID, splitState]
	// onEnd is called when a split has completed or aborted.
	onEnd func(*pb.Split)
}

type splitState struct {
	split *pb.Split
	// beginDeadline is zero for a split that an earlier leader allocated.
	beginDeadline time.Duration
}

// allocate returns a new split, whose IDs are valid once the store has synced.
// Its children's IDs are consecutive.
func (h *splitHistory) allocate(parent ids.ShardID, term ids.Term, childCount int, automatic bool, now time.Duration) *pb.Split {
	head := h.store.head
	head.LastSplitId++
	split := &pb.Split{
		Id: head.LastSplitId, ParentId: uint64(parent), LeftId: head.LastShardId + 1, RightId: head.LastShardId + 2,
		Automatic: automatic, AllocationTerm: uint64(term),
	}
	head.LastShardId += uint64(childCount)
	*h.records.getOrCreate(ids.SplitID(split.Id)) = splitState{split: split, beginDeadline: now + beginTimeout}
	h.store.putSplit(split)

	excess := len(h.records.keys) - maxSplitHistory
	h.records.retain(func(id ids.SplitID, state *splitState) bool {
		if excess <= 0 || state.split.State == pb.Split_STATE_RUNNING {
			return true
		}
		excess--
		h.store.delete(recordID{splitRecord, uint64(id)})
		return false
	})
	return split
}

// countAutomatic counts the shards, other than excluded, with an automatic split running or about to.
func (h *splitHistory) countAutomatic(excluded ids.ShardID, now time.Duration) int {
	parents := map[uint64]bool{}
	for _, state := range h.records.values {
		split := state.split
		isRunning := split.State == pb.Split_STATE_RUNNING ||
			split.State == pb.Split_STATE_UNSPECIFIED && now < state.beginDeadline
		if isRunning && split.Automatic && !split.IsMerge() && ids.ShardID(split.ParentId) != excluded {
			parents[split.ParentId] = true
		}
	}
	return len(parents)
}

// record applies a reported split. A record only moves forward, and an evicted one stays evicted.
func (h *splitHistory) record(split *pb.Split) {
	state := h.records.get(ids.SplitID(split.GetId()))
	if state == nil || split.State <= state.split.State || state.split.State > pb.Split_STATE_RUNNING {
		return
	}
	state.split = split
	h.store.putSplit(split)
	if split.State > pb.Split_STATE_RUNNING {
		h.onEnd(split)
	}
	// A shard runs one split at a time, so an earlier one was aborted, even if that report was lost.
	h.finishRunning(ids.ShardID(split.ParentId), split.BeginIndex, pb.Split_STATE_ABORTED)
}

// resolve returns split as aborted if its beginning was never reported, and that of a later split of its parent was.
func (h *splitHistory) resolve(split *pb.Split) *pb.Split {
	if split.State != pb.Split_STATE_UNSPECIFIED {
		return split
	}
	for _, state := range h.records.values {
		if other := state.split; other.ParentId == split.ParentId && other.Id > split.Id && other.State != pb.Split_STATE_UNSPECIFIED {
			return MarkAbandoned(split)
		}
	}
	return split
}

// MarkAbandoned returns an aborted copy of split, whose beginning was never reported, and which can no longer run.
func MarkAbandoned(split *pb.Split) *pb.Split {
	split = split.CloneVT()
	split.State, split.AbortReason = pb.Split_STATE_ABORTED, "it never began, or was aborted before any leader reported it"
	return split
}

// finishRunning sets the outcome of the running splits of parent that began before index limit.
func (h *splitHistory) finishRunning(parent ids.ShardID, limit uint64, outcome pb.Split_State) {
	for _, state := range h.records.values {
		if ids.ShardID(state.split.ParentId) == parent && state.split.State == pb.Split_STATE_RUNNING &&
			state.split.BeginIndex < limit {
			state.split = state.split.CloneVT()
			state.split.State = outcome
			h.store.putSplit(state.split)
			h.onEnd(state.split)
		}
	}
}

// list returns the splits that have begun, newest first.
func (h *splitHistory) list() []*pb.Split {
	var splits []*pb.Split
	size := 0
	for _, state := range slices.Backward(h.records.values) {
		if state.split.State != pb.Split_STATE_UNSPECIFIED && size < maxSplitListBytes {
			splits = append(splits, state.split)
			size += state.split.SizeVT()
		}
	}
	return splits
}
