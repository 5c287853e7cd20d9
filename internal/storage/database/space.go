package database

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// reclaimStepBytes of the last level are compacted at a time, which bounds the
// extra space, and how long other stores and Close wait.
const reclaimStepBytes = 256 << 20

// fileStats is the latest reading of the files.
type fileStats struct {
	mu        sync.Mutex // keeps an older reading from replacing a newer one
	byteCount atomic.Int64
	depth     atomic.Int64
}

// GetFileBytes returns the size of the live table files.
func (d *DB) GetFileBytes() int64 { return d.stats.byteCount.Load() }

// GetDepth returns the number of level-0 sublevels. It is 0 if Deterministic, where no compaction would reduce it.
func (d *DB) GetDepth() int { return int(d.stats.depth.Load()) }

// UpdateStats reads the sizes of the files, and reports them to Compactions. It must follow each ingestion.
func (d *DB) UpdateStats() {
	d.stats.mu.Lock()
	defer d.stats.mu.Unlock()
	metrics := d.pebble.Metrics()
	d.stats.byteCount.Store(metrics.Total().TablesSize)
	if d.Deterministic {
		return
	}
	levelZero := metrics.Levels[0]
	d.stats.depth.Store(int64(levelZero.Sublevels))
	files := compaction.Files{
		Depth: int(levelZero.Sublevels), TotalBytes: d.GetFileBytes(), LevelZeroBytes: levelZero.TablesSize,
		DeletedBytes: int64(metrics.Table.Garbage.PointDeletionsBytesEstimate),
	}
	for _, level := range metrics.Levels[1:] {
		files.BaseLevelBytes = cmp.Or(files.BaseLevelBytes, level.TablesSize)
		files.LargestLevelBytes = max(files.LargestLevelBytes, level.TablesSize)
	}
	d.Compactions.SetFiles(files)
}

// EstimateBytes returns the size of the rows of span. It blocks on I/O, and the caller must keep d open.
func (d *DB) EstimateBytes(span keys.Span) (uint64, error) {
	return d.pebble.EstimateDiskUsage(span.Start, span.End)
}

// CompactGarbage moves every row to the last level, if that frees enough space.
func (d *DB) CompactGarbage(ctx context.Context) error {
	return d.Use(func() error { return d.compactGarbage(ctx) })
}

func (d *DB) compactGarbage(ctx context.Context) error {
	d.UpdateStats() // Pebble estimates a flush's deletions some time after it
	if !d.Compactions.BeginReclaim() {
		return nil
	}
	defer d.Compactions.EndReclaim()
	levels, err := d.pebble.SSTables()
	if err != nil {
		return err
	}
	start, stepBytes := tablefile.RowSpan.Start, uint64(0)
	for _, table := range levels[len(levels)-1] {
		if stepBytes += table.Size; stepBytes >= reclaimStepBytes && tablefile.RowSpan.Contains(table.Largest.UserKey) {
			if err := d.pebble.Compact(ctx, start, table.Largest.UserKey, false); err != nil {
				return err
			}
			start, stepBytes = keys.Successor(table.Largest.UserKey), 0
		}
	}
	return d.pebble.Compact(ctx, start, tablefile.StateSpan.End, false)
}
