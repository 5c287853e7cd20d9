package kv

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// expiryGrace is added to each TTL. It covers the offset between two correct clocks,
// each within 100 ms of the true time: one may start the TTL, and the other end it.
const expiryGrace = 200 * time.Millisecond

// deadlineSlack lets a client's estimate of cluster time run ahead.
const deadlineSlack = 10 * time.Second

const (
	// maxEffectOverheadBytes covers an effect's lengths, key prefix, version and expiry.
	maxEffectOverheadBytes = 32
	// maxLoadEffectBytes ends a load of tiny records, whose effects are mostly overhead.
	maxLoadEffectBytes = 2 * pb.MaxRequestBytes
	// MaxWriteBytes bounds what one write adds to an entry: its own keys and values,
	// the values that it keeps, their overhead, and two copies of what its gets return.
	MaxWriteBytes = pb.MaxRequestBytes + pb.MaxStoredOperandBytes + 2*pb.MaxTxnReadBytes + 64<<10
)

// TimeBounds brackets the present, unless a majority of clocks is wrong.
// Log time advances to Earliest, and a TTL counts from Latest.
type TimeBounds struct {
	Earliest, Latest ids.Timestamp
	// Estimate, if above Earliest, has been reached too, by evidence that suffices to refuse a deadline but not to expire a record.
	Estimate ids.Timestamp
	// Hybrid becomes Entry.HybridTime.
	Hybrid ids.Timestamp
	// ExpiryMark, up to the entry's log time, becomes Entry.ExpiryMark.
	ExpiryMark ids.Timestamp
}

// Base is the applied state on which a leader starts to evaluate.
type Base struct {
	Range       keys.Range
	LogTime     ids.Timestamp
	LastVersion ids.Version
	// RecoveryEpoch is pb.Shard.GetRecoveryEpoch.
	RecoveryEpoch uint64
	// ReceiptStarts are the ascending former boundaries inside Range at which load sessions have receipts.
	ReceiptStarts [][]byte
	// Retries and Txns, which may be nil, become the Evaluator's own.
	Retries *RetryTable
	Txns    *txntable.Table
	// RetryPool is charged for all retry tables of the node. It may be nil.
	RetryPool *budget.Pool
	// LockPool is charged for all the node's tables of transactions, and LockAccount for the Evaluator's. Both may be nil.
	LockPool    *budget.Pool
	LockAccount *budget.Account
	// OnExpiringRecord, if set, learns of each record with a TTL that the Evaluator writes, and when to check it.
	OnExpiringRecord func(userKey []byte, expiry, checkTime ids.Timestamp)
}

// Evaluator builds one leader's log entries, in order. Its state assumes that
// every entry it has built will commit, so it must be discarded when the term
// ends or a proposal is dropped. It is not safe for concurrent use.
type Evaluator struct {
	keyRange       keys.Range
	clusterVersion ids.ClusterVersion
	retries        *RetryTable
	txns           *txntable.Table
	lockMemory     lockMemory
	// largeKeys has some of the keys whose values were large when a write last copied them.
	largeKeys map[keyHash]bool
	// maxRetryBytes is zero if retries has no limit.
	maxRetryBytes int
	retryPool     *budget.Pool
	// The limiters count the bytes of conflicts that are logged with their values, and run on log time.
	conflictValueLimiter, inlineValueLimiter *rate.Limiter
	conflictValues                           conflictValueCache
	readValues                               readValueIndex
	decisionResults                          decisionResults
	// records is keyed by user key, and idempotency by store key.
	records, idempotency overlay
	loadFences           loadFences
	receiptStarts        [][]byte
	// answeredVersion is at least that of every write whose response has left.
	answeredVersion     ids.Version
	deadlineCommitIndex ids.Index
	// waitingReleases is keyed by partition, and ascends by the versions of the intents.
	waitingReleases map[string][]waitingRelease
	// The overlays lack the effects through releasedIndex.
	releasedIndex ids.Index
	// missingResultsExpiry caches the deadline of missingResultsClient in retries.
	missingResultsExpiry ids.Timestamp
	recoveryEpoch        uint64
	onExpiringRecord     func(userKey []byte, expiry, checkTime ids.Timestamp)

	// The entry being built.
	entry entryBuilder
	index ids.Index
	// latestTime is an upper bound of the present.
	latestTime, ttlBase ids.Timestamp
	// A deadline before deadlineTime has passed. shardTime equals it, unless the clocks have since been set back before it.
	deadlineTime, shardTime ids.Timestamp

	// Scratch space.
	storeKey []byte
	detail   detailBuffer
	counters counterChunk
	// emptyResponse is nil, or ready for the next evaluation.
	emptyResponse *pb.Response
	// staged holds the outcome of each mutation, while a later one may still conflict.
	staged []record
	// deferred takes the records of the write that is being evaluated, if defersRecords is set.
	deferred      []deferredRecord
	defersRecords bool
	// postponed takes the events of the write that is being evaluated, unless it is nil.
	postponed *statepb.PostponedWrite
}

// NewEvaluator returns an Evaluator for the leader of term.
func NewEvaluator(term ids.Term, base Base) *Evaluator {
	return &Evaluator{
		keyRange:      base.Range,
		receiptStarts: base.ReceiptStarts,
		retries:       base.Retries,
		txns:          base.Txns.Clone(),
		lockMemory:    lockMemory{base.LockPool, base.LockAccount},
		retryPool:     base.RetryPool,
		records:       newOverlay(),
		idempotency:   newOverlay(),
		entry: entryBuilder{
			Entry: Entry{Format: EntryFormatPlain, Term: term, LogTime: base.LogTime, LastVersion: base.LastVersion},
		},
		conflictValueLimiter: rate.NewLimiter(conflictValueBytesPerSecond, conflictValueBurstBytes),
		inlineValueLimiter:   rate.NewLimiter(conflictValueBytesPerSecond, inlineValueBurstBytes),
		conflictValues:       conflictValueCache{creditTime: base.LogTime},
		onExpiringRecord:     base.OnExpiringRecord,
		loadFences:           loadFences{shardVersion: base.LastVersion},
		answeredVersion:      base.LastVersion,
		missingResultsExpiry: base.Retries.GetMissingResultsExpiry(),
		recoveryEpoch:        base.RecoveryEpoch,
	}
}

// SetClusterVersion selects the format of the entries that begin afterwards.
func (e *Evaluator) SetClusterVersion(version ids.ClusterVersion) {
	e.clusterVersion = version
	e.entry.Format = selectEntryFormat(version)
}

// SetCompression spends CPU on fewer bytes of log, where the values allow.
func (e *Evaluator) SetCompression(isEnabled bool) { e.entry.compressor.isEnabled = isEnabled }

// BeginEntry starts the entry that will have the given index.
func (e *Evaluator) BeginEntry(index ids.Index, now TimeBounds) {
	e.index = index
	e.entry.LogTime = max(e.entry.LogTime, now.Earliest)
	e.latestTime = max(e.entry.LogTime, now.Latest)
	e.ttlBase = e.latestTime.Add(expiryGrace)
	e.deadlineTime = max(e.entry.LogTime, now.Estimate)
	if e.shardTime = e.deadlineTime; e.shardTime > now.Latest {
		e.shardTime = max(now.Earliest, now.Estimate)
	}
	if e.entry.HybridTime, e.entry.ExpiryMark = now.Hybrid, 0; e.clusterVersion.Allows(ids.FeatureExpiryMarks) {
		e.entry.ExpiryMark = min(now.ExpiryMark, e.entry.LogTime)
	}
	e.entry.begin()
	e.retries.prune(e.entry.LogTime)
}

// ReserveEntry makes room for writes of byteCount, which saves a large entry some twenty steps of growth.
// Conflicts log almost nothing, so the last entry's size bounds the room too.
func (e *Evaluator) ReserveEntry(byteCount int) {
	e.entry.effects = slices.Grow(e.entry.effects, min(byteCount, 2*e.entry.lastEncodingBytes))
}

// EntryBytes returns the size of the entry so far, without the savings of its encoding.
func (e *Evaluator) EntryBytes() int { return e.entry.byteCount }

// FinishEntry returns the entry's encoding, which is valid until BeginEntry.
// The responses of its writes may be sent once it has committed, which also
// confirms everything that they read.
// control must be nil unless the entry has no write.
func (e *Evaluator) FinishEntry(control []byte) []byte { return e.entry.finish(control) }

// Trim frees the buffers that a burst of writes has grown.
func (e *Evaluator) Trim() {
	e.largeKeys = nil
	e.entry.effects, e.entry.results, e.staged, e.conflictValues.index = nil, nil, nil, nil
	if e.records.isEmpty() {
		e.records = newOverlay()
	}
}

// Release forgets the effects of entries through index. Every write that is
// evaluated afterwards must have been fetched at that index or a later one.
func (e *Evaluator) Release(index ids.Index) {
	e.releasedIndex = max(e.releasedIndex, index)
	e.records.release(index)
	e.idempotency.release(index)
}

// Evaluate adds write to the entry and fills in the empty response. An error
// means that a stored result is corrupt.
func (e *Evaluator) Evaluate(write *Write, response *pb.Response) error {
	if write.phase != nil {
		defer e.reportCommit(write.phase.Attempt, response) // after the result has been stored
	}
	if write.request.GetDeleteRange() != nil {
		return e.evaluateDeleteRange(write, response)
	}
	id := &write.id
	if id.sequence != 0 {
		if id.client.isReserved() {
			setRejection(reservedClientID, response)
			return nil
		}
		stored, acknowledged := e.findRetryResult(id)
		if stored != nil {
			return e.replayResult(write, stored, response)
		}
		if e.refuseWriteID(write, acknowledged, response) {
			return nil
		}
	}
	if e.refuseResultLock(write, response) {
		return nil
	}
	if failure := e.checkResultLocks(write); failure != nil {
		response.Failure = failure
	} else if failure := e.checkOrderBeforeEvaluation(write); failure != nil {
		response.Failure = failure
	} else if !e.logReplacedExpiries(write) {
		response.Failure = staleExpiries
	} else if err := e.evaluateOperation(write, response); err != nil {
		return err
	}
	if e.logPostponedWrite(); response.Failure != nil && isPostponed(response.Failure) {
		setRefusalOutcome(id.isInDoubt, response)
		return nil
	}
	if id.sequence != 0 && response.Outcome == pb.Outcome_OUTCOME_CONFLICT && !e.hasConflictRoom(write) {
		*response = pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: retryTableFull}
	}
	// A rejection holds only for its attempt, unless another attempt may
	// be in flight: that one must not apply after the caller has heard this one.
	if id.sequence != 0 && (response.Outcome != pb.Outcome_OUTCOME_REJECTED || id.isInDoubt) {
		e.storeRetryResult(write, response)
	}
	return nil
}

func (e *Evaluator) storeRetryResult(write *Write, response *pb.Response) {
	id := &write.id
	stored := storedResult{id.sequence, id.deadline, e.newBoundedResult(write, response)}
	e.retries.add(id.client, id.watermark, stored)
	e.entry.addResult(id.client, id.watermark, stored)
}

// isPostponed reports whether the write may succeed later, so that failure must not be stored as its result.
func isPostponed(failure *pb.Failure) bool {
	return failure == staleOperands || failure == staleExpiries || isAbort(failure) || failure == txnTableFull ||
		failure == versionUnknown || failure == noRoomForReads || failure.IsLocked()
}

func (e *Evaluator) evaluateOperation(write *Write, response *pb.Response) error {
	if e.defersRecords = write.mayRepeatKey(); e.defersRecords {
		defer e.logDeferredRecords()
	}
	if write.request == nil {
		e.evaluateTxn(write, response)
		return nil
	}
	switch kind, load := write.request.Kind(), write.request.Load; {
	case kind == pb.KindTxn:
		return e.evaluateIdempotent(write, response)
	case kind == pb.KindResolution:
		e.evaluateResolution(write, response)
	case kind == pb.KindRestoreStep:
		e.evaluateRestoreStep(write, response)
	case kind != pb.KindLoad:
		rejectKind(write.request, response)
	case e.refuseLockedLoad(load, response):
	case len(load.IdempotencyResults) > 0:
		e.loadIdempotencyResults(load.IdempotencyResults, response)
	case load.Mark != nil:
		return e.evaluateMarkedLoad(write, response)
	case load.Session != nil:
		return e.evaluateSessionLoad(write, response)
	default:
		e.evaluateLoad(write, response)
	}
	return nil
}

func (e *Evaluator) refuseWriteID(write *Write, acknowledged bool, response *pb.Response) bool {
	id := &write.id
	switch deadline := id.deadline; {
	case acknowledged:
		response.Failure = &pb.Failure{
			Reason:  pb.Failure_REASON_INVALID,
			Message: fmt.Sprintf("write sequence %d is below the client's watermark", id.sequence),
		}
	case deadline < e.deadlineTime:
		response.Failure = &pb.Failure{
			Reason:          pb.Failure_REASON_DEADLINE_PASSED,
			Message:         fmt.Sprintf("write deadline passed %v ago", e.deadlineTime.Sub(deadline)),
			ShardTimeMicros: int64(e.shardTime),
		}
	case deadline > e.ttlBase.Add(pb.MaxWriteDeadline+deadlineSlack):
		response.Failure = &pb.Failure{
			Reason:  pb.Failure_REASON_INVALID,
			Message: fmt.Sprintf("write deadline is more than %v ahead of cluster time", pb.MaxWriteDeadline),
		}
	case e.mayRepeatLostCommit(write):
		response.Failure = lostCommit
	case !e.hasRetryRoom(write):
		response.Failure = retryTableFull
	default:
		return false
	}
	setRefusalOutcome(id.isInDoubt || acknowledged, response)
	return true
}

// setRefusalOutcome is for a refusal that is not logged, and so says nothing about other attempts.
func setRefusalOutcome(mayHaveApplied bool, response *pb.Response) {
	response.Outcome = pb.Outcome_OUTCOME_REJECTED
	if mayHaveApplied {
		response.Outcome = pb.Outcome_OUTCOME_UNKNOWN
	}
}

// evaluateIdempotent keeps the result of a transaction or a range delete in
// a row of its partition, after a fingerprint of the request.
func (e *Evaluator) evaluateIdempotent(write *Write, response *pb.Response) error {
	row := write.idempotency
	if stored := e.idempotency.get(row.hashedKey, &row.stored).asOf(e.entry.LogTime); stored.isPresent() {
		if !row.matchesFingerprint(stored.value) {
			_, idempotencyKey := keys.DecodeIdempotencyKey(row.key)
			response.Outcome = pb.Outcome_OUTCOME_REJECTED
			response.Failure = &pb.Failure{
				Reason:  pb.Failure_REASON_INVALID,
				Message: fmt.Sprintf("idempotency key %q was used for a different request", idempotencyKey),
			}
			return nil
		}
		if err := e.replayFirstResult(write, stored.value, response); err != nil {
			return err
		}
		if failure := e.checkUndoneResult(write, stored, response); failure != nil {
			setRejection(failure, response)
		}
		return nil
	}
	if failure := e.checkNewIdempotencyKey(); failure != nil && !write.request.DeleteRange.GetIsNewKey() {
		response.Outcome, response.Failure = pb.Outcome_OUTCOME_REJECTED, failure
		return nil
	}
	if write.request.Txn != nil {
		e.evaluateTxn(write, response)
	} else {
		e.deleteOwnedPart(write, response)
	}
	if response.Outcome == pb.Outcome_OUTCOME_REJECTED {
		return nil
	}
	expiry := e.getTTLBase(write).Add(write.getIdempotencyWindow())
	e.putIdempotencyRow(row.hashedKey, record{
		version: e.assignVersion(),
		expiry:  expiry,
		value:   e.newIdempotencyResult(write, response, expiry).appendTo(row.selectFingerprint(e.clusterVersion)),
	})
	return nil
}

// beginLoad sets the load's outcome. It returns the prefix of the records that the shard handles, and their version.
func (e *Evaluator) beginLoad(load *pb.LoadRequest, write *Write, response *pb.Response) ([]*pb.Record, ids.Version) {
	records, effectBytes, highestVersion := load.ListRecords(), 0, uint64(0)
	if len(load.ConditionalRecords) > 0 && !write.hasOnlyAbsentOperands {
		records = load.ConditionalRecords[:len(write.operands)]
	}
	for index, loaded := range records {
		effectBytes += maxEffectOverheadBytes + len(loaded.Key) + len(loaded.Value)
		if !e.keyRange.Contains(loaded.Key) || effectBytes > maxLoadEffectBytes || e.isLocked(loaded.Key) {
			records = records[:index]
			break
		}
		highestVersion = max(highestVersion, loaded.Version)
	}
	if err := pb.ValidateLoadedVersion(highestVersion, e.ttlBase.Time()); err != nil {
		response.Outcome = pb.Outcome_OUTCOME_REJECTED
		response.Failure = &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: err.Error()}
		return nil, 0
	}
	e.entry.LastVersion = max(e.entry.LastVersion, ids.Version(highestVersion))
	version := e.assignLoadVersion(load)
	response.Outcome = pb.Outcome_OUTCOME_APPLIED
	response.Version, response.LoadedCount = uint64(version), uint32(len(records))
	return records, version
}

func (e *Evaluator) evaluateLoad(write *Write, response *pb.Response) {
	load := write.request.Load
	records, version := e.beginLoad(load, write, response)
	isConditional := len(load.ConditionalRecords) > 0 && !load.Session.GetUnconditional()
	for index, loaded := range records {
		key := hashKey(loaded.Key)
		if isConditional && e.getRecord(key, &write.operands[index]).version != ids.Version(load.ExpectedVersions[index]) {
			response.ConflictingIndexes = append(response.ConflictingIndexes, uint32(index))
			continue
		}
		e.putRecord(key, newLoadedRecord(loaded, version))
	}
}

// Purge deletes those of the expired rows that have not been written since
// FindExpired saw them. Readers cannot tell.
func (e *Evaluator) Purge(storeKeys [][]byte) {
	for _, storeKey := range storeKeys {
		// Other writes see the row as absent either way, so the overlay needs no deletion.
		if !e.records.has(keys.UserKey(storeKey)) && !e.idempotency.has(storeKey) && !e.isExpiryLocked(keys.UserKey(storeKey)) {
			e.entry.addEffect(storeKey, record{})
		}
	}
}

func (e *Evaluator) getNextVersion() ids.Version {
	return ids.Version(pb.GetNextVersion(uint64(e.entry.LastVersion)))
}

func (e *Evaluator) assignVersion() ids.Version {
	e.entry.LastVersion = e.getNextVersion()
	return e.entry.LastVersion
}

func (e *Evaluator) assignLoadVersion(load *pb.LoadRequest) ids.Version {
	switch {
	case load.IsProbe():
		e.loadFences.addProbe(load, e.assignVersion())
	case load.Session != nil:
		e.entry.LastVersion = ids.Version(pb.GetNextTaggedVersion(uint64(e.entry.LastVersion), uint16(load.Session.VersionTag)))
	default:
		e.assignVersion()
	}
	return e.entry.LastVersion
}

func (e *Evaluator) putRecord(userKey hashedKey, r record) {
	if e.txns.HasWriteGuards() {
		e.noteGuardedKey(userKey.key)
	}
	e.putUnguardedRecord(userKey, r)
}

func (e *Evaluator) putUnguardedRecord(userKey hashedKey, r record) {
	if e.records.put(e.index, userKey, r); e.defersRecords {
		e.deferred = append(e.deferred, deferredRecord{userKey.key, r})
	} else {
		e.logRecord(userKey.key, r)
	}
}

// logRecord is the part of putRecord that leaves out the overlay.
func (e *Evaluator) logRecord(userKey []byte, r record) {
	e.storeKey = keys.AppendRecordKey(e.storeKey[:0], userKey)
	if e.postponed != nil {
		e.postponeEvent(userKey, r)
	}
	e.entry.addEffect(e.storeKey, r)
	if r.expiry != 0 && e.onExpiringRecord != nil {
		e.entry.ExpiryMark = min(e.entry.ExpiryMark, r.expiry)
		e.onExpiringRecord(userKey, r.expiry, r.expiry)
	}
	e.conflictValues.creditBytes += float64(len(r.value))
}

func (e *Evaluator) putIdempotencyRow(storeKey hashedKey, r record) {
	e.entry.addEffect(storeKey.key, r)
	e.idempotency.put(e.index, storeKey, r)
}
