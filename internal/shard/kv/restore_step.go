package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// maxFenceCount bounds what each flush stores.
const maxFenceCount = 1024

var tooManyFences = &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: fmt.Sprintf("a shard restores at most %d ranges at once", maxFenceCount)}

// FencedError ends a read of keys that are being restored.
type FencedError struct{ Fence *pb.RestoreFence }

func (e FencedError) Error() string { return e.Fence.NewFailure().Message }

// CheckRestored returns a FencedError if a restore has deleted records of keyRange, and may not have replaced them.
func CheckRestored(table *txntable.Table, keyRange keys.Range) error {
	if fence := findClearedFence(table, keyRange); fence != nil {
		return FencedError{fence}
	}
	return nil
}

func findClearedFence(table *txntable.Table, keyRange keys.Range) *pb.RestoreFence {
	fences := table.ListFences(keyRange)
	if index := slices.IndexFunc(fences, (*pb.RestoreFence).GetIsCleared); index >= 0 {
		return fences[index]
	}
	return nil
}

// checkFences returns nil if no key of the transaction is fenced.
func (e *Evaluator) checkFences(write *Write) *pb.Failure {
	if !e.txns.HasFences() {
		return nil
	}
	var fence *pb.RestoreFence
	for index := range write.conditions {
		fence = cmp.Or(fence, e.txns.FindKeyFence(write.conditions[index].key))
	}
	for index := range write.mutations {
		fence = cmp.Or(fence, e.txns.FindKeyFence(write.mutations[index].key))
	}
	return fence.NewFailure()
}

func (e *Evaluator) evaluateRestoreStep(write *Write, response *pb.Response) {
	step := write.request.RestoreStep
	part := step.Fence.Range().Intersect(e.keyRange)
	failure := e.checkFeature(step.GetRequiredFeature())
	switch response.Outcome = pb.Outcome_OUTCOME_APPLIED; {
	case failure != nil:
	case !isStepAllowed(step, part, e.txns.ListFences(part)):
		response.Outcome = pb.Outcome_OUTCOME_CONFLICT
	case step.Action == pb.RestoreStep_ACTION_LOAD:
		e.loadRestored(write, response)
		return
	case step.Action == pb.RestoreStep_ACTION_RECORD_REPLACEMENT:
		e.recordReplacement(step, part)
	case step.Action == pb.RestoreStep_ACTION_RECORD_UNDONE_WRITES:
		e.recordRestoredUndoneWrites(step, part)
	case step.Action == pb.RestoreStep_ACTION_CHECK_REPLAY:
		failure = e.checkReplayedWrite(step.ReplayedWrite, part)
	case step.Action == pb.RestoreStep_ACTION_GUARD || step.Action == pb.RestoreStep_ACTION_UNGUARD:
		failure = e.changeWriteGuards(step, part)
	default:
		failure = e.changeFences(write, part)
	}
	if failure != nil {
		setRejection(failure, response)
		return
	}
	response.RestoreStatus = &pb.RestoreStatus{Fences: e.txns.ListFences(part)}
	if step.Action <= pb.RestoreStep_ACTION_FENCE && response.Outcome == pb.Outcome_OUTCOME_APPLIED {
		response.RestoreStatus.Links = e.txns.ListLinks(part)
	}
	if !bytes.Equal(part.End, step.Fence.End) {
		response.NextStart = part.End
	}
}

// isStepAllowed takes the fences that overlap part.
func isStepAllowed(step *pb.RestoreStep, part keys.Range, fences []*pb.RestoreFence) bool {
	switch step.Action {
	case pb.RestoreStep_ACTION_TAKE_OVER, pb.RestoreStep_ACTION_FENCE:
		return !slices.ContainsFunc(fences, func(fence *pb.RestoreFence) bool {
			// Only a run that was told to resume may end one that has changed records, since it may yet be refused itself.
			isProtected := step.Action == pb.RestoreStep_ACTION_FENCE && fence.IsCleared && fence.RunId != step.Fence.RunId
			return fence.RestoreId != step.Fence.RestoreId || fence.RunId > step.Fence.RunId || isProtected
		})
	case pb.RestoreStep_ACTION_CLEAR, pb.RestoreStep_ACTION_LOAD, pb.RestoreStep_ACTION_MARK_LOADED, pb.RestoreStep_ACTION_RECORD_REPLACEMENT:
		var owned keys.RangeSet
		for _, fence := range fences {
			if fence.RunId == step.Fence.RunId && (fence.IsCleared || step.Action == pb.RestoreStep_ACTION_CLEAR) {
				owned = append(owned, fence.Range())
			}
		}
		return len(owned.ListGaps(part)) == 0
	}
	return true
}

func (e *Evaluator) changeFences(write *Write, part keys.Range) (failure *pb.Failure) {
	step, fenced := write.request.RestoreStep, keys.RangeSet{}
	switch step.Action {
	case pb.RestoreStep_ACTION_READ:
		return nil
	case pb.RestoreStep_ACTION_CLEAR:
		failure = e.deleteRange(write, part)
	case pb.RestoreStep_ACTION_MARK_LOADED:
		e.recordUnreportedReplacement(step.Fence, part)
	case pb.RestoreStep_ACTION_FENCE:
		if failure = e.txns.FindRangeBlockers(part).NewFailure(); len(e.txns.ListFences(keys.Range{}))-len(e.txns.ListFences(part)) >= maxFenceCount {
			failure = tooManyFences
		}
	}
	if failure != nil {
		return failure
	}
	for _, current := range e.txns.ListFences(part) {
		next := current.WithRange(current.Range().Intersect(part))
		switch fenced = append(fenced, next.Range()); {
		case step.Action == pb.RestoreStep_ACTION_CLEAR:
			next.IsCleared, next.IsLoaded, next.Source = true, false, strings.Clone(step.Fence.Source)
			next.RecoveryEpoch = step.Fence.RecoveryEpoch
		case step.Action == pb.RestoreStep_ACTION_MARK_LOADED:
			next.IsLoaded = true
		case step.Action != pb.RestoreStep_ACTION_RELEASE:
			next.RunId = step.Fence.RunId
		case next.RunId == step.Fence.RunId:
			next.RunId = 0
		}
		e.logTxnChange(&statepb.TxnChange{Fence: next})
	}
	if step.Action == pb.RestoreStep_ACTION_FENCE {
		for _, gap := range fenced.ListGaps(part) {
			e.logTxnChange(&statepb.TxnChange{Fence: step.Fence.WithRange(gap)})
		}
	}
	return nil
}

// loadRestored skips the records that have expired, whose expiries a watch has reported before.
func (e *Evaluator) loadRestored(write *Write, response *pb.Response) {
	records, version := e.beginLoad(write.request.RestoreStep.ToLoad(), write, response)
	for _, loaded := range records {
		if restored := (record{version, ids.Timestamp(loaded.ExpiresAtMicros), loaded.Value}); !restored.isExpired(e.entry.LogTime) {
			e.putRecord(hashKey(loaded.Key), restored)
		}
	}
}
