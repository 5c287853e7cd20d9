package kv

import (
	"bytes"
	"cmp"
	"errors"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// A response ends with the record that takes it to maxResponseBytes.
const maxResponseBytes = pb.MaxSnapshotReadBytes

// ErrExpiryPending means that a read found a record whose expiry has passed by the clock
// but not in log time. The caller advances log time and reads again.
var ErrExpiryPending = errors.New("record is due to expire")

// Reader answers reads from one snapshot of a shard.
type Reader struct {
	Source  RowSource
	Range   keys.Range
	LogTime ids.Timestamp
	// Now is a lower bound on the present; zero disables ErrExpiryPending.
	Now ids.Timestamp

	storeKey []byte
}

// Read answers the part of a get or scan that the shard owns. The caller reads
// the rest from a later snapshot, so the part ends between partitions if it can.
func (r *Reader) Read(request *pb.Request) (*pb.Response, error) {
	response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	if request.Get != nil {
		return response, r.get(request.Get, response)
	}
	return response, r.scan(request.Scan, response)
}

func (r *Reader) decodeVisible(row []byte) (record, error) {
	stored, err := decodeRecord(row)
	if stored = stored.asOf(r.LogTime); stored.isExpired(r.Now) {
		return record{}, ErrExpiryPending
	}
	return stored, err
}

func (r *Reader) get(request *pb.BatchGetRequest, response *pb.Response) error {
	size := 0
	for _, key := range request.Keys {
		if !r.Range.Contains(key) {
			break
		}
		if size >= maxResponseBytes {
			response.Records = trimPartition(response.Records, keys.Partition(key))
			break
		}
		r.storeKey = keys.AppendRecordKey(r.storeKey[:0], key)
		row, err := r.Source.Get(r.storeKey)
		if err != nil {
			return err
		}
		stored, err := r.decodeVisible(row)
		if err != nil {
			return err
		}
		response.Records = append(response.Records, stored.toProto(key))
		size += len(key) + len(stored.value)
	}
	return nil
}

// trimPartition removes the trailing records of partition, unless no others precede them.
func trimPartition(records []*pb.Record, partition []byte) []*pb.Record {
	for count := len(records); count > 0; count-- {
		if !bytes.Equal(keys.Partition(records[count-1].Key), partition) {
			return records[:count]
		}
	}
	return records
}

func (r *Reader) scan(request *pb.ScanRequest, response *pb.Response) error {
	scanned := r.Range.Intersect(keys.Range{Start: request.Start, End: request.End})
	page := newScanPage(request)
	if !bytes.Equal(scanned.End, request.End) {
		page.nextStart = scanned.End
	}
	err := r.scanRecords(scanned, page.addRow)
	response.Records, response.NextStart = page.records, page.nextStart
	return err
}

// scanRecords visits each stored row of scanned. An expired row is absent.
func (r *Reader) scanRecords(scanned keys.Range, visit func(key []byte, stored record) bool) error {
	if !scanned.Contains(scanned.Start) {
		return nil
	}
	var decodeErr error
	err := r.Source.Scan(scanned.RecordSpan(), func(storeKey, row []byte) bool {
		var stored record
		stored, decodeErr = r.decodeVisible(row)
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

// ShardReader streams one snapshot of a whole shard, for a backup.
type ShardReader struct {
	Shard *pb.Shard
	Index ids.Index
	// LastVersion is at least the version of every record that the shard has held.
	LastVersion ids.Version
	Reader      Reader
	// Close releases the snapshot.
	Close func()
	// Revoked is closed once the node waits for Close, to replace or delete the files.
	Revoked <-chan struct{}
}

// Scan visits, in order, the records from start to the end of the shard.
func (s *ShardReader) Scan(start []byte, visit func(*pb.Record) (more bool)) error {
	return s.Reader.scanRecords(s.Shard.Range().Intersect(keys.Range{Start: start}), func(key []byte, stored record) bool {
		return !stored.isPresent() || visit(copyRecord(key, stored))
	})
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
