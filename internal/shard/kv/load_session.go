package kv

import (
	"bytes"
	"cmp"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// A session's receipt is an idempotency row, which every release stores and no scan returns. Its
// partition is the shard's first key. If a merge removes that boundary, probes still find a shard that begins there.
const (
	receiptKeyPrefix = "\x00load-receipt/"
	// maxConflictingKeyBytes bounds a receipt, which a probe's result repeats in the retry table.
	maxConflictingKeyBytes = 64 << 10
)

func newReceiptRow(session *pb.LoadSession) *idempotencyRow {
	partition := []byte(cmp.Or(string(session.ShardStart), "\x00"))
	return &idempotencyRow{hashedKey: hashKey(append(keys.AppendIdempotencyKey(nil, partition, []byte(receiptKeyPrefix)), session.Id...))}
}

// HasReceipt reports whether any session has a receipt for the shard that begins at start, which is not empty.
func HasReceipt(rows RowSource, start []byte) (isFound bool, err error) {
	prefix := keys.AppendIdempotencyKey(nil, start, []byte(receiptKeyPrefix))
	err = rows.Scan(keys.Span{Start: prefix, End: keys.PrefixEnd(prefix)}, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound, err
}

// findSessionRange returns the shard's range as load must see it.
func (e *Evaluator) findSessionRange(load *pb.LoadRequest) keys.Range {
	owned := e.keyRange
	for _, start := range e.receiptStarts {
		switch {
		case !load.IsProbe():
		case bytes.Compare(start, load.ConditionalRecords[0].Key) > 0:
			return keys.Range{Start: owned.Start, End: start}
		default:
			owned.Start = start
		}
	}
	return owned
}

// evaluateSessionLoad writes the records and their receipt in one entry, or neither.
func (e *Evaluator) evaluateSessionLoad(write *Write, response *pb.Response) error {
	load, row := write.request.Load, write.idempotency
	owned := e.findSessionRange(load)
	status := &pb.LoadSessionStatus{ShardStart: owned.Start, ShardEnd: owned.End}
	isFenced := !load.IsProbe() && e.loadFences.isFenced(load.ConditionalRecords, ids.Version(load.ExpectedVersions[len(load.ConditionalRecords)]))
	if isFenced || !bytes.Equal(load.Session.ShardStart, owned.Start) {
		response.Outcome, response.Version, response.Session = pb.Outcome_OUTCOME_APPLIED, uint64(e.entry.LastVersion), status
		return nil
	}
	stored, err := decodeLoadRow(e.idempotency.get(row.hashedKey, &row.stored))
	if err != nil {
		return err
	}
	receipt := stored.GetSession().GetReceipt()
	switch e.evaluateLoad(write, response); {
	case response.LoadedCount == 0:
	case load.IsProbe():
		status.Receipt, response.Session = receipt, status
		if load.Session.DeleteReceipt && receipt != nil {
			e.putIdempotencyRow(row.hashedKey, record{})
		}
		e.recordMissingResults(write)
	default:
		status = &pb.LoadSessionStatus{Receipt: extendReceipt(receipt, load.ConditionalRecords[:response.LoadedCount])}
		status.Receipt.ConflictingKeys = listConflictingKeys(load.ConditionalRecords, response.ConflictingIndexes)
		e.putLoadRow(row.hashedKey, &pb.Response{Session: status})
	}
	return nil
}

func listConflictingKeys(records []*pb.Record, indexes []uint32) (conflictingKeys [][]byte) {
	byteCount := 0
	for _, index := range indexes {
		if byteCount += len(records[index].Key); byteCount > maxConflictingKeyBytes {
			break
		}
		conflictingKeys = append(conflictingKeys, records[index].Key)
	}
	return conflictingKeys
}

// extendReceipt returns the receipt after a load of records. previous may be nil.
func extendReceipt(previous *pb.LoadReceipt, records []*pb.Record) *pb.LoadReceipt {
	next := &pb.LoadReceipt{FirstKey: records[0].Key, LastKey: records[len(records)-1].Key}
	for _, loaded := range records {
		next.Version = max(next.Version, loaded.Version)
	}
	if previous == nil || previous.Version < next.Version {
		return next
	}
	return &pb.LoadReceipt{
		Version:  previous.Version,
		FirstKey: []byte(min(string(previous.FirstKey), string(next.FirstKey))),
		LastKey:  []byte(max(string(previous.LastKey), string(next.LastKey))),
	}
}
