package kv

import (
	"bytes"
	"slices"
	"strconv"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

func (e *Evaluator) evaluateResolution(write *Write, response *pb.Response) {
	resolution := write.request.Resolution
	attempt := resolution.Attempt
	response.Outcome = pb.Outcome_OUTCOME_APPLIED
	switch resolution.Kind {
	case pb.TxnResolution_KIND_DECIDE:
		decision := e.txns.FindDecision(attempt.ID())
		if decision == nil && e.isBeforeDeadline(attempt) {
			e.logTxnChange(&statepb.TxnChange{Decision: &statepb.TxnDecision{Attempt: attempt}})
		}
		response.SetCommit(decision.GetCommit())
		response.CommitMayBeLost = response.Version == 0 && e.mayHaveLostCommit(attempt)
	case pb.TxnResolution_KIND_QUERY:
		response.SetCommit(e.txns.FindDecision(attempt.ID()).GetCommit())
	case pb.TxnResolution_KIND_RELEASE:
		e.evaluateRelease(write, response)
	default:
		// An abort must outlast every commit that it could have to refuse.
		if decision := e.txns.FindDecision(attempt.ID()); decision != nil && (decision.CommitVersion != 0 || !e.isBeforeDeadline(attempt)) {
			e.logTxnChange(&statepb.TxnChange{Forget: txntable.NewReference(attempt, nil)})
		}
	}
}

func (e *Evaluator) isBeforeDeadline(attempt *pb.TxnAttempt) bool {
	return e.entry.LogTime <= ids.Timestamp(attempt.DeadlineMicros)
}

func (e *Evaluator) evaluateRelease(write *Write, response *pb.Response) {
	release := write.request.Resolution
	intent := e.txns.FindIntent(release.Participant.Key, release.Attempt.ID())
	if intent == nil {
		return
	}
	failure := e.releaseIntent(write, intent)
	if failure == nil {
		e.resumeWaitingReleases(release.Participant.Key)
		return
	}
	if setRejection(failure, response); failure.Order != nil {
		e.addWaitingRelease(write, intent)
	}
}

// releaseIntent changes nothing if it fails.
func (e *Evaluator) releaseIntent(write *Write, intent *statepb.TxnIntent) *pb.Failure {
	release, hasWritten := write.request.Resolution, false
	if isCommitted(intent, release.CommitVersion) {
		counterKeys := release.Participant.CounterKeys[:len(write.operands)]
		if !slices.EqualFunc(counterKeys, txntable.DescribeHolder(intent).Participant.CounterKeys, bytes.Equal) {
			return staleOperands
		}
		if failure := e.checkReleaseOrder(write, intent); failure != nil {
			return failure
		}
		e.notePostponedRelease(intent)
		operands, commit := write.operands, boundCommit(intent, release.GetCommit(), e.getLatestTime(write))
		for _, lock := range intent.Locks {
			var current record
			key := hashKey(lock.Key)
			if lock.Mode == statepb.TxnLock_MODE_RESERVED {
				current, operands = e.getRecord(key, &operands[0]), operands[1:]
			}
			if lock.Mode != statepb.TxnLock_MODE_SHARED {
				e.putRecord(key, commitLock(lock, current, commit, &e.entry.LastVersion))
				hasWritten = true
			}
		}
		e.storeLockedResult(write.request, intent, commit)
	} else if release.CommitMayBeLost {
		e.storeLostResult(write, intent)
	}
	change := &statepb.TxnChange{Release: txntable.NewReference(intent.Attempt, release.Participant.Key)}
	if hasWritten { // The commit's version may precede a backup that lacks these writes.
		change.LinkVersion = uint64(e.assignVersion())
	}
	e.logTxnChange(change)
	e.logPostponedWrite()
	e.reportPostponedWrites(release.Participant.Key)
	return nil
}

// isCommitted is false for the intent of a prepare that was repeated after its release, which has raised the shard's last version.
func isCommitted(intent *statepb.TxnIntent, commitVersion uint64) bool {
	return intent.Version <= commitVersion
}

// commitLock returns the record that a lock other than a shared one leaves, and raises lastVersion. Only a reservation reads current.
func commitLock(lock *statepb.TxnLock, current record, commit pb.TxnCommit, lastVersion *ids.Version) record {
	version := ids.Version(commit.Version)
	*lastVersion = max(*lastVersion, version)
	switch lock.Mode {
	case statepb.TxnLock_MODE_PUT:
		return record{version, getCommittedExpiry(lock, commit), lock.Value}
	case statepb.TxnLock_MODE_RESERVED:
		counter, _ := current.parseCounter() // Only increments have changed it since the prepare.
		value := strconv.AppendInt(nil, counter+lock.Delta, 10)
		// The caller takes the commit's version to stand for the value that it was told.
		if current.version >= version || !bytes.Equal(value, lock.Value) {
			version = ids.Version(pb.GetNextVersion(uint64(*lastVersion)))
			*lastVersion = version
		}
		return record{version: version, value: value}
	}
	return record{}
}
