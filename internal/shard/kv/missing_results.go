package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// missingResultsClient is a reserved client ID. Until the deadline of its session, an idempotency key
// without a result may have been used before a restore or a recovery. The retry table holds that time because
// every child of a split inherits it, and every replica stores it.
var missingResultsClient = clientID{0x6d697373696e672d, 0x726573756c747321}

// GetMissingResultsExpiry returns when the idempotency results that a restore lacked expire, or zero.
func (t *RetryTable) GetMissingResultsExpiry() ids.Timestamp {
	if s, _ := t.findSession(missingResultsClient); s != nil {
		return s.deadline
	}
	return 0
}

// encodedMissingResultsClient is in the results of each entry that names missingResultsClient, in every format.
var encodedMissingResultsClient = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, missingResultsClient.high), missingResultsClient.low)

// ReadMissingResultsExpiry returns the RetryTable.GetMissingResultsExpiry that the entry sets, or zero.
func (e *Entry) ReadMissingResultsExpiry() (ids.Timestamp, error) {
	if !bytes.Contains(e.results, encodedMissingResultsClient) {
		return 0, nil
	}
	var table RetryTable
	err := e.ApplyResults(&table, e.LogTime)
	return table.GetMissingResultsExpiry(), err
}

// EncodeMissingResults encodes a table that holds only GetMissingResultsExpiry, which is all that a backup needs.
func (t *RetryTable) EncodeMissingResults() []byte {
	var table RetryTable
	if expiry := t.GetMissingResultsExpiry(); expiry != 0 {
		table.add(missingResultsClient, 0, storedResult{deadline: expiry})
	}
	return table.NewEncoder()()
}

// MarkResultsMissing records that the shard may have lost the results of any write before now.
func (t *RetryTable) MarkResultsMissing(now ids.Timestamp) {
	t.add(missingResultsClient, 0, storedResult{deadline: now.Add(pb.IdempotencyWindow)})
}

// recordMissingResults applies the missing_results_ms of a session's probe.
func (e *Evaluator) recordMissingResults(write *Write) {
	if duration := time.Duration(write.request.Load.Session.MissingResultsMs) * time.Millisecond; duration > 0 {
		e.missingResultsExpiry = max(e.missingResultsExpiry, e.getTTLBase(write).Add(duration))
		stored := storedResult{deadline: e.missingResultsExpiry}
		e.retries.add(missingResultsClient, 0, stored)
		e.entry.addResult(missingResultsClient, 0, stored)
	}
}

// checkNewIdempotencyKey returns nil if the absence of a result proves that its idempotency key is unused.
func (e *Evaluator) checkNewIdempotencyKey() *pb.Failure {
	if e.missingResultsExpiry <= e.entry.LogTime {
		return nil
	}
	delay := e.missingResultsExpiry.Sub(e.entry.LogTime).Truncate(time.Second) + time.Second
	return &pb.Failure{
		Reason: pb.Failure_REASON_RESULTS_MISSING, RetryDelayMs: uint32(delay.Milliseconds()),
		Message: fmt.Sprintf("the shard was recovered, or restored from a backup that lacks its idempotency keys, so this one may have been used; "+
			"idempotency keys are accepted again in %v", delay),
	}
}

var lostCommit = &pb.Failure{
	Reason:  pb.Failure_REASON_RESULTS_MISSING,
	Message: "the shard was recovered, and may have lost the commit of an earlier attempt of this transaction",
}

// mayRepeatLostCommit reports whether an earlier attempt of write may have committed before MarkResultsMissing.
// Any other write loses its effects together with its result, but a transaction keeps those in other shards.
func (e *Evaluator) mayRepeatLostCommit(write *Write) bool {
	return write.phase != nil && write.id.isInDoubt &&
		write.id.deadline <= e.missingResultsExpiry.Add(pb.MaxWriteDeadline+deadlineSlack-pb.IdempotencyWindow)
}

// mayHaveLostCommit reports whether the shard could have accepted the commit of attempt before MarkResultsMissing; see checkAttempt.
// An attempt that names the shard's recovery epoch began after the last recovery, whatever the clocks say.
func (e *Evaluator) mayHaveLostCommit(attempt *pb.TxnAttempt) bool {
	return attempt.HomeRecoveryEpoch < e.recoveryEpoch && e.missingResultsExpiry > e.entry.LogTime && e.clusterVersion.Allows(ids.FeatureExactCounters) &&
		attempt.StartTime() <= e.missingResultsExpiry.Add(expiryGrace+deadlineSlack-pb.IdempotencyWindow)
}
