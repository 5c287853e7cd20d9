package transactions

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// While a prepare waits for a lock, the home's part is checked at once, and then at intervals that double from
// firstCheckInterval. Otherwise each of many buyers would take one free seat in turn, to find the other sold.
const firstCheckInterval = 10 * time.Millisecond

// After maxTimeRefusalCount refusals of its attempts' deadlines, a transaction's shards evidently disagree on the time.
const maxTimeRefusalCount = 16

// maxIntentBytes is half of a shard's table, so that a transaction's intents fit wherever its partitions lie.
const maxIntentBytes = 16 << 20

var oversizedIntents = &pb.Failure{
	Reason:  pb.Failure_REASON_INVALID,
	Message: fmt.Sprintf("the records that the transaction writes, with those whose TTL it changes, exceed %d bytes; use fewer keys", maxIntentBytes),
}

type attemptStage int

const (
	// stageTrying lasts until every prepare has answered without waiting for a lock.
	stageTrying attemptStage = iota
	// stageWaiting lasts until the blocked prepares have all applied, or one has failed.
	stageWaiting
	stageCommitting
	stageReleasing
)

// attempt is one run of two-phase commit. It sends no prepare again unless the last one certainly had
// no effect, and only one commit. The sender's queue owns it.
type attempt struct {
	*transaction
	plan
	sender     *sender
	descriptor *pb.TxnAttempt
	stage      attemptStage
	startTime  time.Duration

	// prepared has a summary of the last response of each part. It is nil for the home, and for a prepare in flight.
	prepared               []*pb.Response
	readBytes, intentBytes int
	// failed is the earliest known conflict, or a rejection that no retry can change.
	failed               *pb.Response
	failedOperationIndex int
	// refusal is why a prepare did not run.
	refusal *pb.Failure
	// hasDroppedRecords implies a refusal, and means that failed may not be the earliest conflict.
	hasDroppedRecords bool
	// commitMayBeLost is that of the decision about an unanswered commit.
	commitMayBeLost bool
}

func startAttempt(s *sender, t *transaction) { startAttemptAt(s, t, s.GetClusterTime()) }

func startAttemptAt(s *sender, t *transaction, now ids.Timestamp) {
	a := &attempt{transaction: t, plan: t.plan, sender: s, startTime: s.Runtime.Elapsed(), prepared: make([]*pb.Response, len(t.parts)), descriptor: &pb.TxnAttempt{
		IdHigh: s.Runtime.Uint64(), IdLow: s.Runtime.Uint64(), Home: t.parts[t.homeIndex].partition,
		PriorityMicros: int64(t.priority), DeadlineMicros: int64(now.Add(pb.TxnAttemptLifetime)),
	}}
	if t.homeIndex != firstIndex {
		a.descriptor.HomeRecoveryEpoch = s.FindRecoveryEpoch(a.descriptor.Home)
	}
	t.setCharge(t.byteCount)
	for index := range t.iterateParticipants {
		a.sendPrepare(index)
	}
	a.advanceStage()
}

func (a *attempt) sendPhase(request *pb.Request, receive func(*pb.Response)) {
	request.Txn.Phase.Attempt, request.RemainingMs = a.descriptor, a.deadline.GetRemainingMs(a.sender.Runtime.Elapsed())
	request.Txn.Phase.NeedsExactCounters = a.needsExactCounters
	a.sender.sendRequest(request, responseHandler{receive: receive})
}

func (a *attempt) sendPrepare(index int) {
	a.prepared[index] = nil
	prepare := a.newPhase(index, &pb.TxnPhase{Kind: pb.TxnPhase_KIND_PREPARE, NoWait: a.stage == stageTrying})
	prepare.Phase.AcceptsCommitDeadline = a.sender.lateCommits.acceptsDeadline(a.sender.Runtime.Elapsed()) &&
		a.sender.GetClusterVersion().Allows(ids.FeatureCommitDeadlines)
	request := &pb.Request{Txn: prepare}
	if index == firstIndex {
		prepare.Phase.ResultLock, request.Generation = a.newResultLock(), a.generation
	}
	a.sendPhase(request, func(response *pb.Response) { a.receivePrepared(index, response) })
}

func (a *attempt) receivePrepared(index int, response *pb.Response) {
	if a.prepared[index] = summarizeResponse(response); index == firstIndex {
		a.recordFirstPrepared(response)
	}
	switch {
	case a.stage == stageReleasing: // The prepare may have followed its release.
		a.abortPart(index)
		return
	case isApplied(response):
		if a.readBytes += pb.CountRecordBytes(response.Records); a.readBytes > pb.MaxTxnReadBytes {
			a.recordFailure(index, newRejection(pb.NewOversizedReadsFailure()))
		} else if a.intentBytes += int(response.IntentBytes); a.intentBytes > maxIntentBytes {
			a.recordFailure(index, newRejection(oversizedIntents))
		} else {
			a.prepared[index].Records = a.retainRecords(response.Records...)
		}
	case isFinalFailure(response) || response.TxnState == pb.TxnState_TXN_STATE_RESULT_REFUSED: // The commit of any failure then gets the stored result.
		a.recordFailure(index, response)
	case response.TxnState == pb.TxnState_TXN_STATE_ABORTED && a.failed == nil:
		a.restartTransaction(response)
		return
	case !response.Failure.IsLocked():
		a.refusal = cmp.Or(a.refusal, a.prepared[index].Failure, admission.ExpiredFailure) // never nil, or the attempt would commit
	}
	a.advanceStage()
}

func (a *attempt) recordFailure(index int, response *pb.Response) {
	operationIndex := a.findFailedOperation(index, response)
	if a.failed != nil && operationIndex >= a.failedOperationIndex {
		return
	}
	failed := summarizeResponse(response)
	if response.Current != nil {
		retained := a.retainRecords(response.Current)
		if retained == nil {
			return
		}
		failed.Current = retained[0]
	}
	a.failed, a.failedOperationIndex = failed, operationIndex
}

func (a *attempt) advanceStage() {
	isPending := slices.Contains(a.prepared[:a.homeIndex], nil) || slices.Contains(a.prepared[a.homeIndex+1:], nil)
	// The head of a standing queue, for a lock or a window, has always just expired, so none of them would commit.
	// The expiry of a prepare that has waited for a lock leaves time for the commit.
	mayCommitLate := !isPending && !slices.ContainsFunc(a.prepared, isLocked) && (a.stage == stageWaiting || a.hasTimeToCommit())
	switch {
	case isPending && a.stage == stageTrying:
	case a.failed != nil && !a.hasDroppedRecords:
		a.abortParts()
		a.reportFailure()
	case a.refusal != nil || a.isExpired() && !mayCommitLate:
		a.abortParts()
		a.setAnswer(newRejection(cmp.Or(a.refusal, admission.ExpiredFailure)))
	case isPending:
	case slices.ContainsFunc(a.prepared, isLocked):
		a.waitForLocks()
	default:
		a.stage = stageCommitting
		a.sender.Runtime.HitFailpoint("txn.commit.before")
		phase := a.mergeResults(a.prepared)
		a.sendCommit(a.homeIndex, phase, func(response *pb.Response) { a.receiveCommitted(phase.Participants, response) })
	}
}

// isFinalFailure is true of a part's failure that ends its transaction. Only the first partition's log can make that hold for all attempts.
func isFinalFailure(response *pb.Response) bool {
	return response.Outcome == pb.Outcome_OUTCOME_CONFLICT || response.Failure.GetReason() == pb.Failure_REASON_INVALID
}

func isLocked(response *pb.Response) bool { return response.GetFailure().IsLocked() }

func (a *attempt) isExpired() bool { return a.sender.Runtime.Elapsed() > a.deadline.GetExpiry() }

// hasTimeToCommit reports whether the caller waits for as long again as the attempt has taken.
func (a *attempt) hasTimeToCommit() bool {
	now := a.sender.Runtime.Elapsed()
	return a.deadline.Arrival+a.deadline.Timeout-now > now-a.startTime
}

func (a *attempt) waitForLocks() {
	a.stage = stageWaiting
	for index, response := range a.prepared {
		if isLocked(response) {
			a.sendPrepare(index)
		}
	}
	a.checkHome(firstCheckInterval)
}

func (a *attempt) checkHome(interval time.Duration) {
	if a.stage != stageWaiting {
		return
	}
	a.sendCheck(func(response *pb.Response) {
		if response.Outcome != pb.Outcome_OUTCOME_CONFLICT {
			a.sender.postAfter(interval, func() { a.checkHome(2 * interval) })
		} else if a.stage == stageWaiting {
			a.recordFailure(a.homeIndex, response)
			a.advanceStage()
		}
	})
}

func (a *attempt) sendCheck(receive func(*pb.Response)) {
	a.sendPhase(&pb.Request{Txn: a.newPhase(a.homeIndex, &pb.TxnPhase{Kind: pb.TxnPhase_KIND_CHECK, NoWait: true})}, receive)
}

// reportFailure answers with a.failed, or with the conflict of an earlier operation in a part that has not been prepared.
func (a *attempt) reportFailure() {
	if a.homeIndex == firstIndex || !slices.Contains(a.partIndexes[:min(a.failedOperationIndex, len(a.partIndexes))], a.homeIndex) {
		a.logFailure()
		return
	}
	a.sendCheck(func(response *pb.Response) {
		if response.Outcome == pb.Outcome_OUTCOME_CONFLICT {
			a.recordFailure(a.homeIndex, response)
		}
		a.logFailure()
	})
}

// logFailure has the first partition log a.failed, so that it is final. If another attempt has committed, and so caused it, the answer is a replay.
func (a *attempt) logFailure() {
	if a.hasDroppedRecords {
		a.setAnswer(newRejection(a.refusal))
		return
	}
	a.sendCommit(firstIndex, a.describeFailure(a.failed, a.failedOperationIndex), a.setAnswer)
}

func (a *attempt) sendCommit(partIndex int, phase *pb.TxnPhase, receive func(*pb.Response)) {
	phase.Kind = pb.TxnPhase_KIND_COMMIT
	phase.Fingerprint, phase.NormalizedFingerprint = a.getFingerprints()
	request := &pb.Request{Txn: a.newPhase(partIndex, phase)}
	finish := ignoreResponse
	if partIndex == firstIndex {
		if request.Generation = a.generation; !a.txn.IsReadOnly() {
			request.Txn.WriteId, request.Txn.IdempotencyKey = a.txn.WriteId, a.txn.IdempotencyKey
		}
	} else if a.txn.WriteId != nil {
		request.Txn.WriteId, finish = a.sender.homeSessions.beginCommit(a.txn.WriteId, a.descriptor, a.sender.FindShard(a.descriptor.Home))
	}
	a.sendPhase(request, func(response *pb.Response) {
		finish(response)
		receive(response)
	})
}

// getFingerprints returns nil twice without an idempotency key.
func (a *attempt) getFingerprints() (fingerprint, normalized []byte) {
	if len(a.txn.IdempotencyKey) > 0 && a.fingerprint == nil {
		if a.fingerprint = a.txn.ComputeFingerprint(); a.sender.GetClusterVersion().Allows(ids.FeatureNormalizedFingerprints) {
			a.normalizedFingerprint = a.txn.ComputeNormalizedFingerprint()
		}
	}
	return a.fingerprint, a.normalizedFingerprint
}

func (a *attempt) receiveCommitted(participants []*pb.TxnParticipant, response *pb.Response) {
	if isApplied(response) && !response.Replayed {
		a.sender.counters.Commits.Add(1)
	}
	switch {
	case response.TxnState == pb.TxnState_TXN_STATE_COMMITTED && isApplied(response):
		a.commitParts(participants, response.GetCommit())
	case response.TxnState == pb.TxnState_TXN_STATE_COMMITTED: // No answer may abort a participant of a committed attempt.
		a.releaseOnceDecided(participants)
	case a.mayCommitAfterRefusal(response):
		a.setInDoubt()
		a.releaseOnceDecided(participants)
		a.startNextAttempt(response)
		return
	case response.TxnState == pb.TxnState_TXN_STATE_ABORTED:
		if response.CommitDeadlineMicros != 0 {
			a.sender.lateCommits.recordCommit(a.startTime, a.sender.Runtime.Elapsed())
		}
		a.restartTransaction(response)
		return
	case a.homeIndex != firstIndex && response.Outcome != pb.Outcome_OUTCOME_UNKNOWN && isFinalFailure(response):
		a.abortParts()
		a.recordFailure(a.homeIndex, response)
		a.logFailure()
		return
	case a.homeIndex != firstIndex && response.Failure.GetConflictValueLost(): // That says nothing about the attempts with other homes.
		a.restartInFirstPartition(newRejection(admission.ExpiredFailure))
		return
	case response.Outcome == pb.Outcome_OUTCOME_UNKNOWN:
		a.releaseOnceDecided(participants)
	default: // The result, if it applied, is another attempt's, or needs no decision.
		a.abortParts()
	}
	a.setAnswer(response)
}

// mayCommitAfterRefusal reports whether the home has refused a commit in doubt because the attempt's deadline is too far ahead.
// That refusal is not logged and ends with time, so it does not stop an earlier forward of the commit that the gateway has lost.
func (a *attempt) mayCommitAfterRefusal(response *pb.Response) bool {
	shardTime := response.Failure.GetShardTimeMicros()
	return response.TxnState == pb.TxnState_TXN_STATE_ABORTED && response.Outcome == pb.Outcome_OUTCOME_UNKNOWN &&
		shardTime != 0 && shardTime < a.descriptor.DeadlineMicros
}

// releaseOnceDecided follows a commit that may yet apply, so even shared locks must stay until it has been decided.
func (a *attempt) releaseOnceDecided(participants []*pb.TxnParticipant) {
	if len(a.parts) == 1 {
		return
	}
	a.sender.decideUnansweredCommit(a.descriptor, func(decided *pb.Response) {
		if isApplied(decided) && decided.Version != 0 {
			a.commitParts(participants, decided.GetCommit())
		} else if isApplied(decided) {
			a.commitMayBeLost = decided.CommitMayBeLost
			a.abortParts()
		}
	})
}

func (a *attempt) restartTransaction(aborted *pb.Response) {
	a.abortParts()
	a.startNextAttempt(aborted)
}

func (a *attempt) startNextAttempt(aborted *pb.Response) {
	if a.isExpired() {
		a.setAnswer(aborted)
		return
	}
	a.sender.counters.Restarts.Add(1)
	// The node's time may be wrong. So may the shard's, which therefore serves only the next attempt.
	if shardTime := ids.Timestamp(aborted.Failure.GetShardTimeMicros()); shardTime == 0 {
		startAttempt(a.sender, a.transaction)
	} else if a.timeRefusalCount++; a.timeRefusalCount <= maxTimeRefusalCount {
		startAttemptAt(a.sender, a.transaction, shardTime)
	} else {
		a.setAnswer(aborted)
	}
}

func (a *attempt) commitParts(participants []*pb.TxnParticipant, commit pb.TxnCommit) {
	a.sender.finishDecision(a.descriptor, participants, commit, ignoreResponse)
	for index := range a.iterateParticipants {
		if !a.needsCommitRelease(index, a.prepared[index]) {
			a.abortPart(index)
		}
	}
}

// abortParts releases the locks of an attempt that can no longer commit.
func (a *attempt) abortParts() {
	a.stage = stageReleasing
	for index := range a.iterateParticipants {
		a.abortPart(index)
	}
}

func (a *attempt) abortPart(index int) {
	if outcome := a.prepared[index].GetOutcome(); outcome == pb.Outcome_OUTCOME_CONFLICT || outcome == pb.Outcome_OUTCOME_REJECTED {
		return
	}
	a.sender.releaseLocks(a.descriptor, &pb.TxnParticipant{Key: a.newPhase(index, &pb.TxnPhase{}).GetFirstKey()}, pb.TxnCommit{MayBeLost: a.commitMayBeLost}, ignoreResponse)
}

func (a *attempt) setAnswer(response *pb.Response) {
	if response.Outcome == pb.Outcome_OUTCOME_UNKNOWN && a.txn.IsReadOnly() {
		response.Outcome = pb.Outcome_OUTCOME_REJECTED
	}
	a.respond(response)
}
