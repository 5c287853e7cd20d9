package database

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// minMeasuredSpanBytes is the least estimate that counts, because any span gets a block of each table that it overlaps.
const minMeasuredSpanBytes = 256 << 10

// CompactDeletedSpans compacts the range of each table whose range tombstones hide a tenth of that range, the share
// from which Pebble rewrites a table of the last level. It has one caller at a time, which must keep d open.
func (d *DB) CompactDeletedSpans(ctx context.Context) error {
	if d.Deterministic {
		return nil
	}
	levels, err := d.pebble.SSTables()
	if err == nil {
		err = d.measureLevelZeroDeletions(levels[0])
	}
	getHiddenBytes := func(table pebble.SSTableInfo) int64 {
		return max(int64(table.TableStats.RangeDeletionsBytesEstimate), d.levelZeroHiddenBytes[table.FileNum])
	}
	tables, totalBytes := slices.Concat(levels...), int64(0)
	for _, table := range tables {
		totalBytes += getHiddenBytes(table)
	}
	if totalBytes < max(d.Compactions.GetSurgeBytes(), compaction.MinGarbageBytes) {
		return err
	}
	getTableBytes := d.NewOverlapEstimator()
	for _, table := range tables {
		span, hiddenBytes := keys.Span{Start: table.Smallest.UserKey, End: table.Largest.UserKey}, getHiddenBytes(table)
		if err == nil && hiddenBytes > 0 && 10*hiddenBytes >= getTableBytes(span) && !span.IsEmpty() {
			err = d.CompactSpan(ctx, span)
		}
	}
	return err
}

// measureLevelZeroDeletions renews levelZeroHiddenBytes. Pebble's own estimate omits the older tables of level 0.
func (d *DB) measureLevelZeroDeletions(tables []pebble.SSTableInfo) error {
	measured := make(map[pebble.TableNum]int64, len(tables))
	for _, table := range tables {
		hiddenBytes, isKnown := d.levelZeroHiddenBytes[table.FileNum]
		if !isKnown {
			file, err := d.openTable(table)
			if errors.Is(err, fs.ErrNotExist) { // A compaction has replaced it.
				continue
			} else if err != nil {
				return err
			}
			var estimateErr error
			if err := tableindex.VisitTombstones(file, table, func(start, end []byte) {
				if byteCount, err := d.EstimateBytes(keys.Span{Start: start, End: end}); err != nil {
					estimateErr = err
				} else if byteCount >= minMeasuredSpanBytes {
					hiddenBytes += int64(byteCount)
				}
			}); err != nil || estimateErr != nil {
				return errors.Join(err, estimateErr)
			}
		}
		measured[table.FileNum] = hiddenBytes
	}
	d.levelZeroHiddenBytes = measured
	return nil
}
