package kv

import (
	"bytes"
	"cmp"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/scangarbage"
)

// targetSkippedRows ends a page at the next partition, to bound its work among absent rows.
const targetSkippedRows = 20_000

// getScanCost returns the work of passing a row, in small rows.
func getScanCost(key []byte, stored record) int {
	const smallRowBytes = 512
	return 1 + (len(key)+len(stored.value))/smallRowBytes
}

// scanPage collects the records of one page. Transactions are atomic within a
// partition, so the pages of one need a pinned snapshot. A page therefore divides
// a partition only if that alone reaches a limit.
type scanPage struct {
	// The page ends between partitions from targetCount records on, and never exceeds maxCount.
	targetCount, maxCount int
	omitsValues           bool

	records                 []*pb.Record
	byteCount, skippedCount int
	counts                  scangarbage.Counts
	nextStart               []byte
	// The unused parts of the blocks from which records are allocated.
	spareRecords []pb.Record
	spareBytes   []byte

	// partition is that of the last row, and partitionOffset the number of records before it.
	partition           []byte
	partitionOffset     int
	hasEarlierPartition bool
}

func newScanPage(request *pb.ScanRequest) *scanPage {
	return &scanPage{
		targetCount: int(cmp.Or(request.Limit, pb.DefaultScanLimit)), maxCount: int(cmp.Or(request.Limit, pb.MaxScanLimit)),
		omitsValues: request.KeysOnly,
	}
}

// addRow takes the next row in key order, and returns false if the page ends before it.
func (p *scanPage) addRow(key []byte, stored record) (more bool) {
	if partition := keys.Partition(key); !bytes.Equal(partition, p.partition) {
		if len(p.records) >= p.targetCount || p.skippedCount >= targetSkippedRows {
			// Not key: a transaction may add an earlier key to the partition before the next page.
			p.nextStart = bytes.Clone(partition)
			return false
		}
		p.hasEarlierPartition = p.partition != nil
		p.partition, p.partitionOffset = append(p.partition[:0], partition...), len(p.records)
	}
	isFull := len(p.records) == p.maxCount || p.byteCount >= maxResponseBytes || p.skippedCount > pb.MaxSnapshotSkippedRows
	switch {
	case isFull && p.hasEarlierPartition:
		p.records, p.nextStart = truncateRecords(p.records, p.partitionOffset), p.partition
	case isFull:
		p.nextStart = bytes.Clone(key)
	case stored.isPresent():
		if p.omitsValues { // The store has read the value anyway.
			p.skippedCount, stored.value = p.skippedCount+getScanCost(nil, stored)-1, nil
		}
		p.records = append(p.records, p.copyRecord(key, stored))
		p.byteCount += len(key) + len(stored.value)
	default:
		cost := getScanCost(key, stored)
		if p.skippedCount += cost; len(stored.value) > 0 {
			p.counts.ExpiredCount += cost
		} else {
			p.counts.DeletedCount += cost
		}
	}
	return !isFull
}

// copyRecord allocates from blocks that grow with the page, so a short page wastes little.
func (p *scanPage) copyRecord(key []byte, stored record) *pb.Record {
	const minBlockRecords, maxBlockRecords, maxBlockBytes = 4, 256, 32 << 10
	size, blockCount := len(key)+len(stored.value), min(max(len(p.records), minBlockRecords), maxBlockRecords)
	if len(p.spareRecords) == 0 {
		p.spareRecords = make([]pb.Record, blockCount)
	}
	if len(p.spareBytes) < size {
		p.spareBytes = make([]byte, size*max(1, min(blockCount, maxBlockBytes/size)))
	}
	copied, buffer := &p.spareRecords[0], p.spareBytes
	p.spareRecords, p.spareBytes = p.spareRecords[1:], buffer[size:]
	copy(buffer[copy(buffer, key):], stored.value)
	copied.Key, copied.Value = buffer[:len(key):len(key)], buffer[len(key):size:size]
	copied.Version, copied.ExpiresAtMicros = uint64(stored.version), int64(stored.expiry)
	return copied
}
