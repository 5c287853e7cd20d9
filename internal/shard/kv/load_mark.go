package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// A mark is an idempotency row in the partition of its range's first key, so it
// follows that key through any change of shards. Its requests are routed by that key too.
const markKeyPrefix = "\x00load-mark/"

// loadRowExpiry identifies the rows of marks and receipts. It is later than that of any transaction's result.
const loadRowExpiry ids.Timestamp = pb.MaxExpiryMicros

func newMarkRow(mark *pb.LoadMarkRequest) *idempotencyRow {
	storeKey := keys.AppendIdempotencyKey(nil, keys.Partition(mark.Start), []byte(markKeyPrefix))
	return &idempotencyRow{hashedKey: hashKey(append(storeKey, mark.Id...))}
}

// evaluateMarkedLoad writes the records and their mark in one entry, or neither.
func (e *Evaluator) evaluateMarkedLoad(write *Write, response *pb.Response) error {
	load, row := write.request.Load, write.idempotency
	feature, _ := write.request.GetRequiredFeature()
	if failure := e.checkFeature(feature); failure != nil {
		response.Outcome, response.Failure = pb.Outcome_OUTCOME_REJECTED, failure
		return nil
	}
	stored, err := decodeLoadRow(e.idempotency.get(row.hashedKey, &row.stored))
	if err != nil {
		return err
	}
	mark, isChanged := cmp.Or(stored.GetMark(), &pb.LoadMark{}), false
	switch request := load.Mark; {
	case request.Action == pb.LoadMarkRequest_ACTION_CREATE && mark.Generation == 0:
		mark.Generation, isChanged = uint64(e.assignVersion()), true
	case request.Action == pb.LoadMarkRequest_ACTION_DELETE && mark.Generation != 0 && mark.Generation == request.Generation:
		mark = &pb.LoadMark{}
		e.putIdempotencyRow(row.hashedKey, record{})
	case !mark.CanContinueWith(load):
	case request.Action == pb.LoadMarkRequest_ACTION_DIVIDE:
		mark.ChildStarts, isChanged = request.CloneVT().ChildStarts, true
	case !e.keyRange.Contains(load.GetFirstMarkedKey()):
		mark.ChildStarts, isChanged = [][]byte{bytes.Clone(load.GetFirstMarkedKey())}, true
	case !e.loadFences.isFenced(load.ListRecords(), ids.Version(request.ShardVersion)):
		if isChanged = e.advanceMark(write, mark, response); !isChanged {
			return nil
		}
	}
	if isChanged {
		e.putLoadRow(row.hashedKey, &pb.Response{Mark: mark})
	}
	response.Outcome, response.Version, response.Mark = pb.Outcome_OUTCOME_APPLIED, uint64(e.entry.LastVersion), mark
	return nil
}

// advanceMark returns false if it has rejected the load.
func (e *Evaluator) advanceMark(write *Write, mark *pb.LoadMark, response *pb.Response) bool {
	records, version := e.beginLoad(write.request.Load, write, response)
	if response.Outcome == pb.Outcome_OUTCOME_REJECTED {
		return false
	}
	mark.LastKey = bytes.Clone(records[len(records)-1].Key)
	isExpired := func(loaded *pb.Record) bool { return newLoadedRecord(loaded, version).isExpired(e.entry.LogTime) }
	isGuarded := slices.ContainsFunc(e.txns.ListWriteGuards(getLoadedRange(records)), (*statepb.WriteGuard).GetIsWritten)
	if len(write.operands) == 0 && !isGuarded && !slices.ContainsFunc(records, isExpired) && e.records.tryPutLoad(e.index, records, version) {
		for _, loaded := range records {
			e.logRecord(loaded.Key, newLoadedRecord(loaded, version))
		}
		return true
	}
	for index, loaded := range records {
		key, next := hashKey(loaded.Key), newLoadedRecord(loaded, version)
		var current record
		if len(write.operands) > 0 {
			current = e.getRecord(key, &write.operands[index])
		} else if write.hasOnlyAbsentOperands {
			current = e.getRecord(key, &record{})
		}
		switch {
		case next.isExpired(e.entry.LogTime):
			mark.ExpiredCount++
		case !current.isPresent() && !e.txns.IsWrittenSinceGuard(loaded.Key, write.request.Load.Mark.Id):
			e.putUnguardedRecord(key, next)
		// Release 7744f2b stored later expiries than an export can express.
		case !current.isPresent() || min(current.expiry, pb.MaxExpiryMicros) != next.expiry || !bytes.Equal(current.value, next.value):
			if mark.ConflictCount++; mark.ConflictCount == 1 {
				mark.FirstConflictingKey = bytes.Clone(loaded.Key)
			}
		}
	}
	return true
}

func newLoadedRecord(loaded *pb.Record, version ids.Version) record {
	return record{version, ids.Timestamp(loaded.ExpiresAtMicros), loaded.Value}
}

// checkLoadedRange sets hasOnlyAbsentOperands. An import usually fills an empty range, which one scan proves.
func (w *Write) checkLoadedRange(source FetchSource) (err error) {
	if load := w.request.GetLoad(); load.GetMark() != nil && len(load.ConditionalRecords) > 0 {
		w.hasOnlyAbsentOperands, err = source.IsSpanEmpty(getLoadedRange(load.ConditionalRecords).RecordSpan(), len(load.ConditionalRecords))
	}
	return err
}

func getLoadedRange(records []*pb.Record) keys.Range {
	return keys.Range{Start: records[0].Key, End: keys.Successor(records[len(records)-1].Key)}
}

// decodeLoadRow returns the content of a mark's or a receipt's row, or nil if stored is absent.
func decodeLoadRow(stored record) (*pb.Response, error) {
	if !stored.isPresent() {
		return nil, nil
	}
	return decodeIdempotencyRow(stored.value)
}

func (e *Evaluator) putLoadRow(storeKey hashedKey, content *pb.Response) {
	// With loadRowExpiry as its LatestExpiry, the shard would sweep, and confirm the time of conditional writes, permanently.
	latestExpiry := e.entry.LatestExpiry
	e.putIdempotencyRow(storeKey, record{e.entry.LastVersion, loadRowExpiry, newResult(content).appendTo(make([]byte, fingerprintBytes))})
	e.entry.LatestExpiry = latestExpiry
}
