package kv

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// A transaction across partitions first prepares every partition but its home. Its commit is then an ordinary
// transaction of the home, with the caller's write ID and idempotency key, which also logs the decision.
// So the rules that make one write exactly-once let at most one attempt commit, and keep the whole result.
// If the home is not the first partition, that has a result lock instead; see result_locks.go.

const (
	// maxTxnTableBytes bounds what each flush stores and each split divides. One large intent can pass it.
	maxTxnTableBytes = 32 << 20
	// pendingVersion stands for the commit's version in the records that a get returns after the transaction's own write.
	pendingVersion = math.MaxUint64
)

var (
	attemptAborted = &pb.Failure{
		Reason: pb.Failure_REASON_OVERLOADED, Transient: true,
		Message: "the transaction was aborted in favor of an earlier one, or because it held its locks for too long",
	}
	txnTableFull = &pb.Failure{
		Reason: pb.Failure_REASON_OVERLOADED, Transient: true, RetryDelayMs: 100,
		Message: "the shard holds too many locks and decisions of unfinished transactions",
	}
)

// evaluatePhase takes a write whose operands are complete.
func (e *Evaluator) evaluatePhase(write *Write, response *pb.Response) {
	phase := write.phase
	if failed := phase.Prepared; failed != nil && failed.Outcome != pb.Outcome_OUTCOME_APPLIED {
		if e.stagePhase(write, response); response.Outcome != pb.Outcome_OUTCOME_CONFLICT || response.ConflictIndex >= phase.PrecedingCount {
			*response = pb.Response{Outcome: failed.Outcome, Current: failed.Current, Failure: failed.Failure}
		}
		return
	}
	if failure := e.checkAttempt(write); failure != nil {
		if setRejection(failure, response); isAbort(failure) {
			response.TxnState = pb.TxnState_TXN_STATE_ABORTED
		}
		return
	}
	if deadline := ids.Timestamp(phase.CommitDeadlineMicros); deadline != 0 && deadline < e.latestTime {
		// Unlike log time, latestTime can fall. So the abort is logged, or a duplicate of the commit could still apply.
		// It is needed only until log time has passed this deadline, even if a fast clock has set the attempt's.
		aborted := phase.Attempt.CloneVT()
		aborted.DeadlineMicros = min(aborted.DeadlineMicros, phase.CommitDeadlineMicros)
		e.logTxnChange(&statepb.TxnChange{Decision: &statepb.TxnDecision{Attempt: aborted}})
		setRejection(attemptAborted, response)
		response.TxnState, response.CommitDeadlineMicros = pb.TxnState_TXN_STATE_ABORTED, phase.CommitDeadlineMicros
		return
	}
	reservations := e.stagePhase(write, response)
	switch {
	case response.Outcome != pb.Outcome_OUTCOME_APPLIED:
	case phase.Kind == pb.TxnPhase_KIND_PREPARE && !e.hasRoomForStaged(write), phase.HasParticipantResult() && !e.hasRoomForResult(write, response):
		setRejection(txnTableFull, response)
	case phase.Kind == pb.TxnPhase_KIND_PREPARE:
		e.lockStaged(write, reservations, response)
	case phase.Kind == pb.TxnPhase_KIND_COMMIT && !e.refuseUnorderedMutations(write, response):
		e.commitStaged(write, reservations, response)
	}
}

func (e *Evaluator) checkAttempt(write *Write) *pb.Failure {
	attempt := write.phase.Attempt
	switch deadline := ids.Timestamp(attempt.DeadlineMicros); {
	// An abort is forgotten once log time has passed the deadline, so a distant one would keep it in the table.
	case deadline < e.entry.LogTime || deadline > e.ttlBase.Add(pb.TxnAttemptLifetime+deadlineSlack):
		return &pb.Failure{
			Reason: pb.Failure_REASON_OVERLOADED, Transient: true, ShardTimeMicros: int64(e.shardTime),
			Message: fmt.Sprintf("the transaction's start time differs from a shard's log time by %v; check the nodes' clocks",
				attempt.StartTime().Sub(e.entry.LogTime).Round(time.Second)),
		}
	case e.txns.FindDecision(attempt.ID()) != nil, e.txns.FindIntent(write.getFirstKey(), attempt.ID()) != nil:
		return attemptAborted
	case e.txns.GetStats().ByteCount >= maxTxnTableBytes:
		return txnTableFull
	}
	return nil
}

// isAbort reports whether failure, from checkAttempt, ends the attempt but not its transaction.
func isAbort(failure *pb.Failure) bool {
	return failure == attemptAborted || failure.Reason == pb.Failure_REASON_OVERLOADED && failure.ShardTimeMicros != 0
}

func (w *Write) getFirstKey() []byte {
	if len(w.mutations) == 0 {
		return w.conditions[0].key
	}
	return w.mutations[0].key
}

// stagePhase is stageMutations with the rules of locks. It returns the reservations, by the index of their mutations.
func (e *Evaluator) stagePhase(write *Write, response *pb.Response) (reservations map[int]*statepb.TxnLock) {
	reservations = e.findReservations(write)
	if failure := e.checkTxnLocks(write, reservations); failure != nil {
		setRejection(failure, response)
		return nil
	}
	if response.ConflictIndex = uint32(e.stageMutations(write, pendingVersion, response)); response.Outcome != pb.Outcome_OUTCOME_APPLIED {
		return nil
	}
	if pb.CountRecordBytes(response.Records)+pb.CountRecordBytes(write.phase.Prepared.GetRecords()) > pb.MaxTxnReadBytes {
		setRejection(pb.NewOversizedReadsFailure(), response)
		return nil
	}
	if failure := e.checkReadRoom(write, response.Records, write.phase.Prepared.GetRecords()); failure != nil {
		setRejection(failure, response)
		return nil
	}
	e.estimateReservedCounters(write, reservations, response.Counters)
	return reservations
}

// lockStaged logs the intent of a prepare.
func (e *Evaluator) lockStaged(write *Write, reservations map[int]*statepb.TxnLock, response *pb.Response) {
	intent := &statepb.TxnIntent{Attempt: write.phase.Attempt, Version: uint64(e.assignVersion()), LogTimeMicros: int64(e.entry.LogTime)}
	intent.UnansweredVersionCount = intent.Version - 1 - uint64(e.answeredVersion)
	addLock := func(key []byte, mode statepb.TxnLock_Mode, value []byte, expiry ids.Timestamp) {
		if !slices.ContainsFunc(intent.Locks, func(lock *statepb.TxnLock) bool { return bytes.Equal(lock.Key, key) }) {
			lock := &statepb.TxnLock{Key: key, Mode: mode, Value: value}
			setLockExpiry(lock, expiry)
			intent.Locks = append(intent.Locks, lock)
		}
	}
	for index, staged := range slices.Backward(e.staged) { // A key's last write counts.
		switch m := &write.mutations[index]; {
		case m.kind == pb.Mutation_KIND_GET:
		case reservations[index] != nil:
			intent.Locks = append(intent.Locks, reservations[index])
		case staged.isPresent():
			addLock(m.key, statepb.TxnLock_MODE_PUT, staged.value, staged.expiry)
			// The leader of the release must know that writes which follow it depend on the time. For a pending expiry, it asks Table.HasTTL.
			e.entry.LatestExpiry = max(e.entry.LatestExpiry, staged.expiry)
		default:
			addLock(m.key, statepb.TxnLock_MODE_DELETE, nil, 0)
		}
	}
	for index, key := range write.listOperandKeys() {
		addLock(key.key, statepb.TxnLock_MODE_SHARED, nil, e.getRecord(key, &write.operands[index]).expiry)
	}
	intent.ResultLock = write.phase.ResultLock
	intent.IsUnwatched = !write.isPartitionWatched && e.clusterVersion.Allows(ids.FeaturePostponedEvents)
	if write.isPartitionWatched && write.phase.AcceptsCommitDeadline && write.changesRecords() {
		intent.CommitDeadlineMicros = int64(e.entry.LogTime.Add(txntable.CommitTimeout))
	}
	response.Version, response.Participant = intent.Version, txntable.DescribeHolder(intent).Participant
	response.CommitDeadlineMicros, response.CommitTime = intent.CommitDeadlineMicros, e.newCommitTime(write, response.Participant.HasTtl)
	intent.TtlBaseMicros = response.CommitTime.GetTtlBaseMicros()
	response.IntentBytes = uint32(intent.SizeVT())
	e.logTxnChange(&statepb.TxnChange{Intent: intent})
}

// commitStaged writes the home's records, and logs the decision.
func (e *Evaluator) commitStaged(write *Write, reservations map[int]*statepb.TxnLock, response *pb.Response) {
	phase := write.phase
	version := max(e.assignVersion(), ids.Version(phase.MinVersion))
	if e.entry.LastVersion, response.Version = version, uint64(version); phase.CommitDeadlineMicros != 0 {
		e.deadlineCommitIndex = e.index
	}
	for index, staged := range e.staged {
		if m := &write.mutations[index]; m.kind != pb.Mutation_KIND_GET {
			if lock := reservations[index]; lock != nil && !bytes.Equal(lock.Value, staged.value) {
				staged.version = e.assignVersion() // see commitLock
			} else if staged.isPresent() {
				staged.version = version
			}
			e.putRecord(m.hashedKey, staged)
		}
	}
	response.Counters = insertElements(response.Counters, phase.Prepared.GetCounters(), phase.CounterIndexes)
	response.Records = insertElements(response.Records, phase.Prepared.GetRecords(), phase.RecordIndexes)
	for index, read := range response.Records {
		if read.Version == pendingVersion { // The request may own read.
			expiry := resolveExpiry(ids.Timestamp(read.ExpiresAtMicros), e.getTTLBase(write))
			response.Records[index] = record{version, expiry, read.Value}.toProto(read.Key)
		}
	}
	if len(phase.Participants) == 0 { // Shared locks need no decision: a commit releases them as an abort does.
		return
	}
	decision := &statepb.TxnDecision{
		Attempt: phase.Attempt, CommitVersion: uint64(version), CommitTime: e.newCommitTime(write, phase.HasParticipantTTL()), Participants: phase.Participants,
	}
	if phase.HasParticipantResult() {
		e.setDecisionResult(decision, response)
	}
	e.logTxnChange(&statepb.TxnChange{Decision: decision, LinkVersion: uint64(version)})
}

// GetDeadlineCommitIndex returns the index of the last entry that commits an attempt with a commit deadline, or zero.
func (e *Evaluator) GetDeadlineCommitIndex() ids.Index { return e.deadlineCommitIndex }

func insertElements[T any](list, elements []T, ascendingIndexes []uint32) []T {
	for position, index := range ascendingIndexes {
		list = slices.Insert(list, int(index), elements[position])
	}
	return list
}

// reportCommit tells a coordinator whether the applied result, which may be a stored one, is that of its own attempt.
func (e *Evaluator) reportCommit(attempt *pb.TxnAttempt, response *pb.Response) {
	if commit := e.txns.FindDecision(attempt.ID()).GetCommit(); commit.Version != 0 {
		response.TxnState, response.CommitTime = pb.TxnState_TXN_STATE_COMMITTED, commit.Time
	}
}

func (e *Evaluator) logTxnChange(change *statepb.TxnChange) {
	e.txns.ApplyChange(change)
	e.chargeLocks()
	e.entry.addTxnChange(change)
}
