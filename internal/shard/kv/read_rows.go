package kv

import (
	"encoding/binary"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// The records of gets may fill a part of the retry table, so that they alone cause the refusal of no write. Beyond that, a result
// keeps them in a read row: an idempotency row of the transaction's first partition, where every retry goes. A refusal instead
// can deadlock, because the refused write holds its client's watermark below the results that fill the table.

const (
	readRowKeyPrefix = pb.ReservedIdempotencyKeyPrefix + "records-of-gets/"
	// A read row outlasts the deadline of its write by readRowGraceDuration.
	readRowGraceDuration = time.Second
	// A table's limit falls as other tables grow, so the records of gets also stop at maxReadPoolShare of the node's pool.
	maxReadPoolShare = 0.25
	// The pool is charged only when an entry applies, so many leaders can fill their tables at once. Each takes a small share.
	readShareDivisor = 32
)

var noRoomForReads = &pb.Failure{
	Reason: pb.Failure_REASON_OVERLOADED, Transient: true, RetryDelayMs: 100,
	Message: "the shard holds too many results for retries to keep the records of this transaction's gets; read large or many records outside the transaction",
}

func newReadRow(firstKey []byte, id *writeID) *idempotencyRow {
	storeKey := keys.AppendIdempotencyKey(nil, keys.Partition(firstKey), []byte(readRowKeyPrefix))
	for _, number := range [...]uint64{id.client.high, id.client.low, id.sequence} {
		storeKey = binary.BigEndian.AppendUint64(storeKey, number)
	}
	return &idempotencyRow{hashedKey: hashKey(storeKey)}
}

// fetchReadRow sets write.readRow if the write's result can have records. A failed prepare hides the gets of its partition.
func (f *fetcher) fetchReadRow(write *Write) (err error) {
	if write.phase == nil || write.id.sequence == 0 {
		return nil
	}
	if prepared := write.phase.Prepared; write.copiesValue || prepared != nil && (len(prepared.Records) > 0 || prepared.Outcome != pb.Outcome_OUTCOME_APPLIED) {
		write.readRow = newReadRow(write.getFirstKey(), &write.id)
		write.readRow.stored, err = f.readRecord(write.readRow.key)
	}
	return err
}

func countReadBytes(reads []*pb.Record) (byteCount int) {
	for _, read := range reads {
		byteCount += read.SizeVT()
	}
	return byteCount
}

// needsReadRow reports whether the retry table lacks room for reads, the records of write's result.
func (e *Evaluator) needsReadRow(write *Write, reads []*pb.Record) bool {
	byteCount := countReadBytes(reads)
	return e.maxRetryBytes > 0 && byteCount > maxInlineReadBytes && write.readRow != nil && e.clusterVersion.Allows(ids.FeatureSharedReadValues) &&
		(e.retries.ownBytes+byteCount > e.maxRetryBytes/readShareDivisor || e.getRetryPoolShare() > maxReadPoolShare)
}

func (e *Evaluator) putReadRow(write *Write, reads []*pb.Record) {
	e.putIdempotencyRow(write.readRow.hashedKey, record{
		version: e.assignVersion(),
		expiry:  write.id.deadline.Add(readRowGraceDuration),
		value:   newResult(&pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: reads}).appendTo(make([]byte, fingerprintBytes)),
	})
}

// getReadRowRecords returns nil if the row is absent or malformed. A load can supply its content.
func (e *Evaluator) getReadRowRecords(write *Write) []*pb.Record {
	if write.readRow == nil {
		return nil
	}
	row, err := decodeIdempotencyRow(e.idempotency.get(write.readRow.hashedKey, &write.readRow.stored).value)
	if err != nil {
		return nil
	}
	return row.Records
}

// checkReadRoom returns nil if the shard can keep the records of write's gets. Only a cluster version without read rows refuses them,
// and only for a client with no result from its watermark on, because the refusal would keep those in the table.
func (e *Evaluator) checkReadRoom(write *Write, reads ...[]*pb.Record) *pb.Failure {
	if write.id.sequence == 0 || e.clusterVersion.Allows(ids.FeatureSharedReadValues) || e.maxRetryBytes == 0 || e.retries.ownBytes <= e.maxRetryBytes/2 {
		return nil
	}
	addedBytes := countReadBytes(slices.Concat(reads...))
	if s, holder := e.retries.findSession(write.id.client); s != nil && !holder.isShared() {
		acknowledgedCount, _, freedBytes := s.measureAcknowledged(write.id.watermark)
		if acknowledgedCount < len(s.results) {
			return nil
		}
		addedBytes -= freedBytes
	}
	if addedBytes > maxInlineReadBytes {
		return noRoomForReads
	}
	return nil
}
