package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/partitionread"
)

// Record is a key with its value.
type Record struct {
	Key   string
	Value []byte
	// Version never repeats for the key. Zero means that the key is absent.
	Version uint64
	// ExpiresAt is the zero Time if the record has no TTL.
	ExpiresAt time.Time
	// DividesPartition marks the last record of a Page that has it set.
	DividesPartition bool
}

// convertRecord copies the value, which aliases a whole batch of responses.
func convertRecord(record *pb.Record) Record {
	converted := Record{Key: string(record.GetKey()), Value: bytes.Clone(record.GetValue()), Version: record.GetVersion()}
	if micros := record.GetExpiresAtMicros(); micros != 0 {
		converted.ExpiresAt = time.UnixMicro(micros)
	}
	return converted
}

// Get returns the key's current record, or ErrNotFound. It is linearizable.
func (c *Client) Get(ctx context.Context, key string) (Record, error) {
	records, err := c.BatchGet(ctx, key)
	if err != nil {
		return Record{}, err
	}
	if records[0].Version == 0 {
		return Record{}, ErrNotFound
	}
	return records[0], nil
}

// BatchGet returns one record for each key, in order, with Version 0 for an
// absent key. Each read is linearizable. The keys of one partition are read from one
// snapshot; different partitions are not.
func (c *Client) BatchGet(ctx context.Context, keys ...string) ([]Record, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	sorted := make([][]byte, len(keys))
	order := sortByKey(len(keys), func(index int) string { return keys[index] })
	for position, index := range order {
		sorted[position] = []byte(keys[index])
	}
	if err := (&pb.Request{Get: &pb.BatchGetRequest{Keys: sorted}}).Validate(); err != nil {
		return nil, newInvalidError(err)
	}
	records := make([]Record, len(keys))
	err := c.executeByShard(ctx, sorted, func(start, end int, timeout time.Duration) (int, error) {
		deadline := readClock() + timeout
		prefix, err := partitionread.ReadBatch(sorted[start:end], func(get *pb.BatchGetRequest) (*pb.Response, error) {
			return c.executeWithin(ctx, &pb.Request{Get: get}, deadline-readClock())
		}, func() {})
		for offset, record := range prefix {
			index := order[start+offset]
			records[index] = convertRecord(record)
			records[index].Key = keys[index]
		}
		return len(prefix), err
	})
	if err != nil {
		return nil, err
	}
	return records, nil
}

// Page is one part of a scan.
type Page struct {
	Records []Record
	// NextStart continues the scan, and is empty after the last page. A page
	// ends at a shard's or a partition's boundary, so it can be short or empty before then.
	NextStart string
	// Cursor is set by ScanSnapshotPage if NextStart is inside a partition.
	Cursor string
	// DividesPartition means that NextStart is inside a partition and Cursor is empty. The last record, if any, has it set too.
	DividesPartition bool
}

// ScanPage is one linearizable read of the first records of [start, end), at most limit of them.
// An empty end means no upper bound, and a zero limit means 1,000 plus the rest of the last partition.
// With a zero limit, it fails if the first partition exceeds one page.
// Two calls share no snapshot, like two calls of Get. To page through a range, use Scan or ScanSnapshotPage.
func (c *Client) ScanPage(ctx context.Context, start, end string, limit int) (Page, error) {
	return c.readPage(ctx, &pb.ScanRequest{Start: []byte(start), End: []byte(end)}, limit)
}

// ScanSnapshotPage pages through a range, with the arguments of ScanPage. cursor is empty for the
// first page; afterwards, start and cursor are the NextStart and Cursor of the previous one.
// All pages of a partition show it as of the first, or fail with ErrSnapshotLost.
func (c *Client) ScanSnapshotPage(ctx context.Context, start, end, cursor string, limit int) (Page, error) {
	return c.readPage(ctx, &pb.ScanRequest{Start: []byte(start), End: []byte(end), PinSnapshot: true, Cursor: []byte(cursor)}, limit)
}

func (c *Client) readPage(ctx context.Context, request *pb.ScanRequest, limit int) (Page, error) {
	if limit < 0 || limit > pb.MaxScanLimit {
		return Page{}, newInvalidError(fmt.Errorf("scan limit is %d; it must be 0 to %d", limit, pb.MaxScanLimit))
	}
	request.Limit, request.FailAtStuckLock = uint32(limit), partitionread.FailsAtStuckLock(ctx)
	scan := &pb.Request{Scan: request}
	if err := scan.Validate(); err != nil {
		return Page{}, newInvalidError(err)
	}
	response, err := c.execute(ctx, scan)
	if err != nil {
		return Page{}, err
	}
	page := Page{
		Records: slices.Grow([]Record(nil), len(response.Records)), NextStart: string(response.NextStart), Cursor: string(response.Cursor),
		DividesPartition: !keys.IsPartitionBoundary(response.NextStart) && len(response.Cursor) == 0,
	}
	for _, record := range response.Records {
		page.Records = append(page.Records, convertRecord(record))
	}
	if count := len(page.Records); count > 0 {
		page.Records[count-1].DividesPartition = page.DividesPartition
	}
	return page, nil
}

// Scan yields the records of [start, end) in key order, and stops after an
// error. Each partition is read linearizably from one snapshot, so the scan sees
// all of a transaction or none. The whole scan is not one snapshot.
//
// It reads about 64 MiB of a partition before it yields the first record. Within
// that, it starts again if the snapshot is lost; later, it may yield ErrSnapshotLost.
func (c *Client) Scan(ctx context.Context, start, end string) iter.Seq2[Record, error] {
	return c.scanRecords(ctx, start, end, false)
}

// ScanKeys is Scan without the records' values.
func (c *Client) ScanKeys(ctx context.Context, start, end string) iter.Seq2[Record, error] {
	return c.scanRecords(ctx, start, end, true)
}

func (c *Client) scanRecords(ctx context.Context, start, end string, keysOnly bool) iter.Seq2[Record, error] {
	readPage := func(position partitionread.Position, limit int) ([]Record, partitionread.Position, error) {
		page, err := c.readPage(ctx, &pb.ScanRequest{
			Start: []byte(position.Start), End: []byte(end), PinSnapshot: true, Cursor: []byte(position.Cursor), KeysOnly: keysOnly,
		}, limit)
		return page.Records, partitionread.Position{Start: page.NextStart, Cursor: page.Cursor}, err
	}
	return func(yield func(Record, error) bool) {
		for position := (partitionread.Position{Start: start}); ; {
			records, next, err := partitionread.JoinPages(position, 0, readPage)
			if err != nil {
				yield(Record{}, err)
				return
			}
			for _, record := range records {
				if !yield(record, nil) {
					return
				}
			}
			if position = next; next.Start == "" {
				return
			}
		}
	}
}

// PrefixEnd returns the end of the scan that covers the keys starting with prefix.
func PrefixEnd(prefix string) string { return string(keys.PrefixEnd([]byte(prefix))) }
