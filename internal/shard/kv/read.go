package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/txntable"
	"github.com/finchline/splitkv/internal/storage/scangarbage"
)

// A response ends with the record that takes it to maxResponseBytes.
const maxResponseBytes = pb.MaxSnapshotReadBytes

// ErrExpiryPending means that a read found, or may find in a later response, a record whose expiry
// has passed by the clock but not in log time. The caller advances log time and reads again.
var ErrExpiryPending = errors.New("record is due to expire")

// Reader answers reads from one snapshot of a shard.
type Reader struct {
	Source  RowSource
	Range   keys.Range
	LogTime ids.Timestamp
	// Locks is the table at the index of Source. It may be nil.
	Locks *txntable.Table
	// Now is a lower bound on the present; zero disables ErrExpiryPending.
	Now ids.Timestamp
	// LatestExpiry is at least the expiry of every record in Source.
	LatestExpiry ids.Timestamp
	// PinSource keeps Source for the request that continues a partition, and returns its ID.
	PinSource func() (snapshotID uint64)
	// SnapshotID is the ID under which an earlier request pinned Source, or zero.
	SnapshotID uint64
	// CopiedBytes grows by the rows that Read copies, including those that its response omits.
	CopiedBytes int
	// OnSkippedRows, if set, receives each page of a scan whose counts are significant.
	OnSkippedRows func(keys.Span, scangarbage.Counts)
	// OnExpiredRecord, if set, receives the key of each stored record that a scan omits as expired.
	OnExpiredRecord func(key []byte)

	storeKey []byte
}

// Read answers the part of a get or scan that the shard owns. The part ends between
// partitions if it can. Otherwise a get, or a scan that asks for it, names Source for the next request.
// A request that continues a snapshot reads only one partition, because the snapshot may be old.
func (r *Reader) Read(request *pb.Request) (*pb.Response, error) {
	response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	var err error
	switch request.Kind() {
	case pb.KindGet:
		err = r.get(request.Get, response)
	case pb.KindScan:
		err = r.scan(request.Scan, response)
	default:
		rejectKind(request, response)
	}
	if locked, isLocked := errors.AsType[lockedError](err); isLocked {
		setRejection(locked.NewFailure(), response)
		return response, nil
	}
	if fenced, isFenced := errors.AsType[FencedError](err); isFenced {
		setRejection(fenced.Fence.NewFailure(), response)
		return response, nil
	}
	return response, err
}

func rejectKind(request *pb.Request, response *pb.Response) {
	setRejection(&pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: "a shard serves no request of kind " + request.Kind().Name}, response)
}

func (r *Reader) decodeVisible(row []byte) (record, error) {
	stored, err := decodeRecord(row)
	if stored = stored.asOf(r.LogTime); stored.isExpired(r.Now) {
		return record{}, ErrExpiryPending
	}
	return stored, err
}

// pinSource returns ErrExpiryPending if any record may be due, because a pinned snapshot's log time cannot advance.
func (r *Reader) pinSource(nextKey []byte) (snapshotID uint64, _ error) {
	if err := r.checkPartitionLocks(nextKey); err != nil {
		return 0, err
	}
	if min(r.Now, r.LatestExpiry) > r.LogTime {
		return 0, ErrExpiryPending
	}
	return r.PinSource(), nil
}

func (r *Reader) get(request *pb.BatchGetRequest, response *pb.Response) error {
	if request.SnapshotId != r.SnapshotID {
		rejectLostSnapshot(response, request.Keys[0])
		return nil
	}
	userKeys, err := r.trimLockedKeys(request.Keys)
	if err != nil {
		return err
	}
	response.SnapshotId = r.SnapshotID
	isInFirstPartition := func(key []byte) bool { return bytes.Equal(keys.Partition(key), keys.Partition(request.Keys[0])) }
	size := 0
	for _, key := range userKeys {
		if !r.Range.Contains(key) || r.SnapshotID != 0 && !isInFirstPartition(key) {
			break
		}
		if size >= maxResponseBytes {
			if whole := trimPartition(response.Records, keys.Partition(key)); len(whole) > 0 {
				response.Records = whole
				break
			}
			response.SnapshotId, err = r.pinSource(key)
			return err
		}
		r.storeKey = keys.AppendRecordKey(r.storeKey[:0], key)
		row, err := r.Source.Get(r.storeKey)
		if err != nil {
			return err
		}
		r.CopiedBytes += len(row)
		stored, err := r.decodeVisible(row)
		if err != nil {
			return err
		}
		response.Records = append(response.Records, stored.toProto(key))
		size += len(key) + len(stored.value)
	}
	return nil
}

// trimPartition removes the trailing records of partition.
func trimPartition(records []*pb.Record, partition []byte) []*pb.Record {
	for count := len(records); count > 0; count-- {
		if !bytes.Equal(keys.Partition(records[count-1].Key), partition) {
			return truncateRecords(records, count)
		}
	}
	return nil
}

// truncateRecords returns records[:count]. It resets the others, which stay reachable
// through the backing array or a shared block, although no response is charged for them.
func truncateRecords(records []*pb.Record, count int) []*pb.Record {
	for _, dropped := range records[count:] {
		dropped.Reset()
	}
	return records[:count]
}

func (r *Reader) scan(request *pb.ScanRequest, response *pb.Response) error {
	requested := keys.Range{Start: request.Start, End: request.End}
	cursor, isContinued := keys.DecodeCursor(request.Cursor, request.Start)
	if isContinued {
		response.SnapshotId = cursor.SnapshotID
		requested = requested.Intersect(keys.Range{End: keys.PrefixEnd(keys.Partition(request.Start))})
	}
	if isContinued && r.SnapshotID == 0 {
		if err := r.checkPartitionLocks(request.Start); err != nil {
			return err
		}
		if matches, err := r.matchesCursor(cursor, request.Start); err != nil || !matches {
			rejectLostSnapshot(response, request.Start)
			return err
		}
	}
	scanned, err := r.trimFencedRange(r.Range.Intersect(requested))
	if err == nil {
		scanned, err = r.trimLockedRange(scanned)
	}
	if err != nil {
		return err
	}
	page := newScanPage(request)
	if !bytes.Equal(scanned.End, request.End) {
		page.nextStart = scanned.End
	}
	err = r.scanRecords(scanned, page.addRow)
	if r.CopiedBytes += page.byteCount; err != nil {
		return err
	}
	if page.counts.LiveCount = len(page.records); r.OnSkippedRows != nil && page.counts.IsSignificant() {
		r.OnSkippedRows(scanned.Intersect(keys.Range{End: page.nextStart}).RecordSpan(), page.counts)
	}
	response.Records, response.NextStart = page.records, page.nextStart
	if keys.IsPartitionBoundary(page.nextStart) {
		return nil
	}
	if !request.PinSnapshot && !isContinued {
		// A caller that has set neither field expects pages that it can join. A watch, which has no PinSource, joins them through the log.
		if response.DividesPartition = true; request.Limit == 0 && r.PinSource != nil {
			setRejection(&pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: fmt.Sprintf(
				"partition %.100q exceeds one page; set pin_snapshot and pass the cursor back, use Scan or ScanSnapshotPage in Go, "+
					"or set a limit to read only its first records", page.partition)}, response)
		}
		return nil
	}
	snapshotID, err := r.pinSource(page.nextStart)
	if err != nil {
		return err
	}
	if !isContinued {
		cursor.Start = scanned.Intersect(keys.Range{Start: page.partition}).Start
	}
	digest := recordDigest{sum: cursor.Digest}
	for _, record := range page.records {
		digest.addRecord(record.Key, record.Version)
	}
	cursor.Digest, cursor.SnapshotID = digest.sum, snapshotID
	response.Cursor = cursor.Encode(page.nextStart)
	return nil
}

// scanRecords visits each stored row of scanned. An expired row is absent, and its value is the whole row, for getScanCost.
func (r *Reader) scanRecords(scanned keys.Range, visit func(key []byte, stored record) bool) error {
	if !scanned.Contains(scanned.Start) {
		return nil
	}
	var decodeErr error
	err := r.Source.Scan(scanned.RecordSpan(), func(storeKey, row []byte) bool {
		var stored record
		if stored, decodeErr = r.decodeVisible(row); !stored.isPresent() {
			if stored.value = row; len(row) > 0 && r.OnExpiredRecord != nil {
				r.OnExpiredRecord(keys.UserKey(storeKey))
			}
		}
		return decodeErr == nil && visit(keys.UserKey(storeKey), stored)
	})
	return cmp.Or(err, decodeErr)
}

// copyRecord copies key and value in one allocation.
func copyRecord(key []byte, stored record) *pb.Record {
	buffer := append(append(make([]byte, 0, len(key)+len(stored.value)), key...), stored.value...)
	stored.value = buffer[len(key):]
	return stored.toProto(buffer[:len(key):len(key)])
}

// FindExpired reads about byteLimit bytes of span, and returns the keys of the
// rows that had expired at logTime, and the rest of span, or nil at its end.
func FindExpired(
	source RowSource, span keys.Span, logTime ids.Timestamp, byteLimit int,
) (expired [][]byte, rest *keys.Span, err error) {
	var decodeErr error
	err = source.Scan(span, func(storeKey, row []byte) bool {
		if byteLimit <= 0 {
			rest = &keys.Span{Start: bytes.Clone(storeKey), End: span.End}
			return false
		}
		byteLimit -= len(storeKey) + len(row)
		var stored record
		if stored, decodeErr = decodeRecord(row); stored.isExpired(logTime) {
			expired = append(expired, bytes.Clone(storeKey))
		}
		return decodeErr == nil
	})
	return expired, rest, cmp.Or(err, decodeErr)
}
