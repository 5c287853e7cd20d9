package kv

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// An idempotency key replays its conflict's value for the whole window. So that many such conflicts
// log and store one version once, their rows may omit it, and refer to a value row. That is an idempotency
// row of the same partition which holds the conflict and expires no earlier, so splits and backups keep both.
const (
	valueRowKeyPrefix = pb.ReservedIdempotencyKeyPrefix
	// inlineValueBurstBytes lets a light load keep any conflict in its own row, whose replay needs no second read.
	inlineValueBurstBytes = pb.MaxValueBytes
)

func checksumValue(value []byte) uint64 { return uint64(crc32.ChecksumIEEE(value)) }

// getValueRowKey includes checksum, because a restored row may have another value for the same key and version.
func getValueRowKey(conflict *pb.Record, checksum uint64) hashedKey {
	digest := sha256.Sum256(conflict.Key)
	storeKey := append(keys.AppendIdempotencyKey(nil, keys.Partition(conflict.Key), []byte(valueRowKeyPrefix)), digest[:16]...)
	return hashKey(binary.AppendUvarint(binary.AppendUvarint(storeKey, conflict.Version), checksum))
}

// newIdempotencyResult returns the result for a row that lasts until expiry, and writes its value row if it needs one.
func (e *Evaluator) newIdempotencyResult(write *Write, response *pb.Response, expiry ids.Timestamp) result {
	if write.request.DeleteRange != nil {
		return newDeleteRangeResult(write.id.computeDigest(), response)
	}
	valueBytes := len(response.Current.GetValue())
	// The conflict of a phase may lie in another partition, which cannot hold the value row.
	if valueBytes <= smallConflictBytes || write.phase != nil || e.inlineValueLimiter.AllowN(e.entry.LogTime.Time(), valueBytes) {
		return newResult(response)
	}
	checksum := checksumValue(response.Current.Value)
	if key := getValueRowKey(response.Current, checksum); e.getValueRow(write, key).expiry < expiry {
		e.putIdempotencyRow(key, record{
			version: e.assignVersion(),
			expiry:  expiry.Add(pb.IdempotencyWindow),
			value:   newResult(response).appendTo(make([]byte, fingerprintBytes)),
		})
	}
	return newResultWithoutValue(response, valueRowUnread, checksum)
}

// valueRowUnread lacks conflict_value_lost, because a new sequence would get the same answer.
var valueRowUnread = &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: "conflicted; only a later release can replay the value"}

// getValueRow returns the absent record if the row is neither fetched nor in the overlay.
func (e *Evaluator) getValueRow(write *Write, key hashedKey) record {
	var fetched record
	if row := write.idempotency.valueRow; row != nil && bytes.Equal(row.key, key.key) {
		fetched = row.stored
	}
	return e.idempotency.get(key, &fetched)
}

// replayIdempotencyRow fills in the first result from the value of write's idempotency row.
func (e *Evaluator) replayIdempotencyRow(write *Write, value []byte, response *pb.Response) error {
	if err := fillFromIdempotencyRow(value, response); err != nil || !isValueOmitted(response) {
		return err
	}
	current := response.Current
	if row := e.getValueRow(write, getValueRowKey(current, response.Id)); row.isPresent() {
		conflict, err := decodeIdempotencyRow(row.value)
		if err != nil {
			return err
		}
		current.Value = conflict.Current.GetValue()
	} else { // The fetch preceded the apply of the idempotency row.
		current.Value = e.findOperandValue(write, current)
	}
	if len(current.Value) == 0 || checksumValue(current.Value) != response.Id {
		*response = pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: staleOperands}
	} else {
		response.Id, response.Outcome, response.Failure = 0, pb.Outcome_OUTCOME_CONFLICT, nil
	}
	return nil
}

// readValueRow reads the value row that a transaction's stored result refers to, or else that of its expected conflict.
func (f *fetcher) readValueRow(write *Write, logTime ids.Timestamp) (err error) {
	row := write.idempotency
	if row.stored.asOf(logTime).isPresent() {
		// Evaluation reports a malformed row.
		if first, err := decodeIdempotencyRow(row.stored.value); err == nil && isValueOmitted(first) {
			row.valueRow = &idempotencyRow{hashedKey: getValueRowKey(first.Current, first.Id)}
		}
	} else if conflict := write.predictConflict(logTime); len(conflict.GetValue()) > smallConflictBytes {
		row.valueRow = &idempotencyRow{hashedKey: getValueRowKey(conflict, checksumValue(conflict.Value))}
	}
	if row.valueRow != nil {
		row.valueRow.stored, err = f.readRecord(row.valueRow.key)
	}
	return err
}

// predictConflict returns a transaction's conflict with its fetched rows, or nil.
// If evaluation finds another, it may log a value row that the store already has.
func (w *Write) predictConflict(logTime ids.Timestamp) *pb.Record {
	mutations := w.mutations
	for index, operand := range w.operands {
		current := operand.asOf(logTime)
		if index < len(w.conditions) {
			if c := &w.conditions[index]; !c.isMetBy(current) {
				return current.toProto(c.key)
			}
			continue
		}
		for !mutations[0].readsRecord() {
			mutations = mutations[1:]
		}
		if !mutations[0].modifyRecord(current, &record{}, &pb.Response{}, new(make(counterChunk, 0, maxCounterBytes))) {
			return current.toProto(mutations[0].key)
		}
		mutations = mutations[1:]
	}
	return nil
}
