package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// A home takes no lock, so a hot counter is fast and exact only there. But a transaction's result belongs to its first
// partition, where every retry and every other use of its idempotency key looks for it. If the home is another one, the first
// partition's prepare locks that result. The decision holds the result, and the release stores it as a commit there would have.
// So the attempts of one transaction may choose different homes, and at most one commits.

var resultExists = &pb.Failure{Reason: pb.Failure_REASON_OVERLOADED, Transient: true, Message: "the result of an earlier attempt has just expired"}

// missingResult stands for a result that a backup's capture had no room for, or that a recovery of the home may have lost. Its encoding must not change.
var missingResult = newResult(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{
	Reason: pb.Failure_REASON_RESULTS_MISSING, RetryDelayMs: uint32(pb.IdempotencyWindow.Milliseconds()),
	Message: "the transaction with this idempotency key may have applied, but a recovery or a restore has lost its result",
}})

// getResultWrite returns write, or for a prepare with a result lock, a copy that has the caller's write ID.
func getResultWrite(write *Write) *Write {
	id := write.phase.GetResultLock().GetWriteId()
	if id == nil {
		return write
	}
	prepared := *write.PreparedWrite
	prepared.id = newWriteID(id)
	return &Write{PreparedWrite: &prepared}
}

// refuseResultLock refuses a prepare with a result lock if a commit in its place would be replayed or refused.
// The coordinator then sends that commit, with this failure.
func (e *Evaluator) refuseResultLock(prepare *Write, response *pb.Response) bool {
	if prepare.phase.GetResultLock() == nil {
		return false
	}
	if write := getResultWrite(prepare); write.id.client.isReserved() {
		response.Failure = reservedClientID
	} else if write.id.sequence != 0 {
		if stored, isAcknowledged := e.findRetryResult(&write.id); stored != nil {
			response.Failure = resultExists
		} else {
			e.refuseWriteID(write, isAcknowledged, response)
		}
	}
	if prepare.idempotency != nil && response.Failure == nil {
		if response.Failure = e.checkNewIdempotencyKey(); e.isReplay(prepare) {
			response.Failure = resultExists
		}
	}
	if response.Failure == nil {
		return false
	}
	response.Outcome, response.TxnState = pb.Outcome_OUTCOME_REJECTED, pb.TxnState_TXN_STATE_RESULT_REFUSED
	return true
}

// checkResultLocks returns nil unless another attempt locks a result that write could store or lock.
// An attempt sends a commit to its own lock only to log its failure, after which its home cannot commit it.
func (e *Evaluator) checkResultLocks(write *Write) *pb.Failure {
	if write.phase == nil && write.idempotency == nil || !e.txns.HasLocks() {
		return nil
	}
	var holders [2]*statepb.TxnIntent
	if write.idempotency != nil && e.txns.HasIdempotencyLocks() {
		holders[0] = e.txns.FindIdempotencyLock(keys.DecodeIdempotencyKey(write.idempotency.key))
	}
	if id := write.phase.GetResultLock().GetWriteId(); id != nil {
		holders[1] = e.txns.FindWriteIDLock(write.getFirstKey(), id)
	} else if id := &write.id; write.phase != nil && id.sequence != 0 && !write.phase.HasParticipantResult() {
		holders[1] = e.txns.FindWriteIDLock(write.getFirstKey(), &pb.WriteID{ClientHigh: id.client.high, ClientLow: id.client.low, Sequence: id.sequence})
	}
	for _, holder := range holders {
		if holder != nil && holder.Attempt.ID() != write.phase.GetAttempt().ID() {
			return txntable.Blockers{holder}.NewFailure()
		}
	}
	return nil
}

func newCommittedResponse(commit pb.TxnCommit) *pb.Response {
	return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: commit.Version, Counters: commit.Result.GetCounters(), Records: commit.Result.GetRecords()}
}

// newLockedIdempotencyRow returns the row, without a version, that the release of intent stores.
func newLockedIdempotencyRow(intent *statepb.TxnIntent, commit pb.TxnCommit) (hashedKey, record) {
	response, lock := newCommittedResponse(commit), intent.ResultLock
	response.TxnHome = intent.Attempt.Home
	return getIdempotencyRowKey(intent.Locks[0].Key, lock.IdempotencyKey), record{
		expiry: ids.Timestamp(commit.Time.GetTtlBaseMicros()).Add(pb.IdempotencyWindow),
		value:  newResult(response).appendTo(slices.Clip(lock.Fingerprint)),
	}
}

// storeLockedResult takes an intent that has committed. A release cannot be refused, so its prepare has checked the room.
func (e *Evaluator) storeLockedResult(release *pb.Request, intent *statepb.TxnIntent, commit pb.TxnCommit) {
	if len(intent.ResultLock.GetIdempotencyKey()) > 0 {
		key, row := newLockedIdempotencyRow(intent, commit)
		row.version = e.assignVersion()
		e.putIdempotencyRow(key, row)
	}
	e.storeLockedRetryResult(release, intent, newCommittedResponse(commit))
}

func (e *Evaluator) storeLockedRetryResult(release *pb.Request, intent *statepb.TxnIntent, response *pb.Response) {
	id := intent.ResultLock.GetWriteId()
	if id == nil {
		return
	}
	write := &Write{PreparedWrite: &PreparedWrite{id: newWriteID(id), request: release}}
	write.readRow = newReadRow(intent.Locks[0].Key, &write.id)
	switch _, isAcknowledged := e.retries.find(&write.id); {
	case write.id.deadline < e.entry.LogTime:
	case isAcknowledged: // The session's watermark must refuse the write's delayed attempts until its deadline.
		deadline := storedResult{deadline: write.id.deadline}
		e.retries.add(write.id.client, 0, deadline)
		e.entry.addResult(write.id.client, 0, deadline)
	default:
		e.storeRetryResult(write, response)
	}
}

// storeLostResult keeps a retry from applying twice in the partitions that were released before the home was lost. It may choose another home.
func (e *Evaluator) storeLostResult(release *Write, intent *statepb.TxnIntent) {
	if lock := intent.ResultLock; len(lock.GetIdempotencyKey()) > 0 {
		e.putIdempotencyRow(getIdempotencyRowKey(intent.Locks[0].Key, lock.IdempotencyKey), record{
			version: e.assignVersion(), expiry: e.getTTLBase(release).Add(pb.IdempotencyWindow), value: missingResult.appendTo(slices.Clip(lock.Fingerprint)),
		})
	}
	e.storeLockedRetryResult(release.request, intent, &pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: lostCommit})
}

// CommitResults makes ScanIdempotencyResults include the results that the intents of table lock, if commits has their attempts.
func (s *ShardReader) CommitResults(table *txntable.Table, commits map[pb.TxnAttemptID]pb.TxnCommit) {
	for intent := range table.Intents {
		commit := commits[intent.Attempt.ID()]
		if len(intent.ResultLock.GetIdempotencyKey()) == 0 || !isCommitted(intent, commit.Version) {
			continue
		}
		key, row := newLockedIdempotencyRow(intent, boundUnreleasedCommit(intent, commit))
		if commit.Result == nil {
			row.value = missingResult.appendTo(slices.Clip(intent.ResultLock.Fingerprint))
		}
		s.lockedResults = append(s.lockedResults, lockedResult{key.key, row})
	}
	slices.SortFunc(s.lockedResults, func(a, b lockedResult) int { return bytes.Compare(a.storeKey, b.storeKey) })
}

// lockedResult is an idempotency row that no release has stored yet.
type lockedResult struct {
	storeKey []byte
	row      record
}

// scanIdempotencyRows visits the stored rows of span and the locked results, which replace expired rows, in order.
func (s *ShardReader) scanIdempotencyRows(span keys.Span, visit func(storeKey []byte, stored record) (more bool)) error {
	locked, more := slices.DeleteFunc(slices.Clone(s.lockedResults), func(other lockedResult) bool { return !span.Contains(other.storeKey) }), true
	visitLocked := func(lastKey []byte) (hasLastKey bool) {
		for ; more && len(locked) > 0 && bytes.Compare(locked[0].storeKey, lastKey) <= 0; locked = locked[1:] {
			hasLastKey, more = bytes.Equal(locked[0].storeKey, lastKey), visit(locked[0].storeKey, locked[0].row)
		}
		return hasLastKey
	}
	var decodeErr error
	err := s.Reader.Source.Scan(span, func(storeKey, row []byte) bool {
		if !visitLocked(storeKey) && more {
			var stored record
			stored, decodeErr = decodeRecord(row)
			more = decodeErr == nil && visit(storeKey, stored)
		}
		return more
	})
	if err == nil {
		visitLocked(span.End)
	}
	return cmp.Or(err, decodeErr)
}
