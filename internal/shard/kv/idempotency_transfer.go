package kv

import (
	"bytes"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// fingerprintBytes of a request's digest precede its result in an idempotency row.
const fingerprintBytes = pb.FingerprintBytes

// maxIdempotencyRowBytes bounds what a transaction can store: a conflict with the largest
// record, or as many bytes in the records of its gets, each with a version and an expiry, and the name of its home.
const maxIdempotencyRowBytes = pb.MaxTxnReadBytes + 8<<10 + pb.MaxKeyBytes

// ScanIdempotencyResults visits, in order, the unexpired results of the
// partitions from start, a partition boundary, to the end of the shard. Among them are those of encodeUndoneWrites.
func (s *ShardReader) ScanIdempotencyResults(start []byte, visit func(*pb.IdempotencyResult) (more bool)) error {
	scanned, more := s.Shard.Range().Intersect(keys.Range{Start: start}), true
	undone := s.listUndoneResults(scanned)
	err := s.scanStoredResults(scanned, func(stored *pb.IdempotencyResult) bool {
		for ; more && len(undone) > 0 && pb.CompareIdempotencyResults(undone[0], stored) <= 0; undone = undone[1:] {
			more = pb.CompareIdempotencyResults(undone[0], stored) == 0 || visit(undone[0])
		}
		more = more && visit(stored)
		return more
	})
	for ; more && err == nil && len(undone) > 0; undone = undone[1:] {
		more = visit(undone[0])
	}
	return err
}

func (s *ShardReader) scanStoredResults(scanned keys.Range, visit func(*pb.IdempotencyResult) (more bool)) error {
	return s.scanIdempotencyRows(scanned.IdempotencySpan(), func(storeKey []byte, stored record) bool {
		if stored.isExpired(s.Reader.LogTime) {
			return true
		}
		if stored.expiry == loadRowExpiry {
			return true // An import does not continue in another cluster.
		}
		if !isIdempotencyRowValid(stored.value) {
			return true // Earlier releases let a load store such a row. It is no transaction's result.
		}
		partition, idempotencyKey := keys.DecodeIdempotencyKey(storeKey)
		return visit(&pb.IdempotencyResult{
			Partition: partition, IdempotencyKey: idempotencyKey, Result: bytes.Clone(stored.value),
			ExpiresAtMicros: int64(stored.expiry),
		})
	})
}

// loadIdempotencyResults stores the prefix of results that the shard owns.
func (e *Evaluator) loadIdempotencyResults(results []*pb.IdempotencyResult, response *pb.Response) {
	effectBytes := 0
	for index, loaded := range results {
		effectBytes += maxEffectOverheadBytes + 2*len(loaded.Partition) + len(loaded.IdempotencyKey) + len(loaded.Result)
		if !e.keyRange.Contains(loaded.Partition) || index > 0 && effectBytes > maxLoadEffectBytes {
			results = results[:index]
			break
		}
		// A stored row that does not decode counts as corruption of the store.
		if IsUndoneWrites(loaded) && ids.Timestamp(loaded.ExpiresAtMicros) > e.entry.LogTime {
			setRejection(undoneWritesLoaded, response)
			return
		}
		if !isIdempotencyRowValid(loaded.Result) {
			response.Outcome, response.Failure = pb.Outcome_OUTCOME_REJECTED, &pb.Failure{
				Reason:  pb.Failure_REASON_INVALID,
				Message: fmt.Sprintf("the result of idempotency key %q is malformed, or exceeds %d bytes", loaded.IdempotencyKey, maxIdempotencyRowBytes),
			}
			return
		}
	}
	version := e.assignVersion()
	for _, loaded := range results {
		storeKey := keys.AppendIdempotencyKey(nil, loaded.Partition, loaded.IdempotencyKey)
		window := pb.IdempotencyWindow
		// checkUndoneResult derives the time of an applied write from its expiry, so that must not move back.
		if first, _ := decodeIdempotencyRow(loaded.Result); first.Outcome == pb.Outcome_OUTCOME_APPLIED {
			window = maxIdempotencyWindow
		}
		expiry := min(ids.Timestamp(loaded.ExpiresAtMicros), e.ttlBase.Add(window))
		e.putIdempotencyRow(hashKey(storeKey), record{version: version, expiry: expiry, value: ReplaceOldResult(loaded.Result, e.entry.LogTime)})
	}
	response.Outcome, response.Version, response.LoadedCount = pb.Outcome_OUTCOME_APPLIED, uint64(version), uint32(len(results))
}

func decodeIdempotencyRow(value []byte) (*pb.Response, error) {
	response := &pb.Response{}
	return response, fillFromIdempotencyRow(value, response)
}

func fillFromIdempotencyRow(value []byte, response *pb.Response) error {
	stored, err := readIdempotencyRow(value)
	if err != nil {
		return err
	}
	return stored.fillResponse(response)
}

func readIdempotencyRow(value []byte) (result, error) {
	d := decoder{data: value}
	d.readBytes(fingerprintBytes)
	stored := d.readResult()
	return stored, d.err
}
