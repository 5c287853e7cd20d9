package database

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/tablefile"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// reclaimStepBytes of the last level are compacted at a time, which bounds the
// extra space, and how long other stores and Close wait. A short disk takes one table at a time.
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
		DeletedBytes: int64(metrics.Table.Garbage.PointDeletionsBytesEstimate + metrics.Table.Garbage.RangeDeletionsBytesEstimate),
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

// CompactGarbage moves every row to the last level, if that frees enough space. The caller must keep d open.
//
// On a short disk it starts at a random one of garbageKeys, and wraps around. A step that
// does not fit therefore cannot keep blocking the others, which may free the space that it needs.
func (d *DB) CompactGarbage(ctx context.Context, measured compaction.Garbage, garbageKeys [][]byte) error {
	if !d.Compactions.BeginReclaim(measured) {
		return nil
	}
	defer d.Compactions.EndReclaim()
	return d.compactInSteps(ctx, keys.Span{Start: tablefile.RowSpan.Start, End: tablefile.StateSpan.End}, garbageKeys)
}

// CompactSpan removes the deletions in span, and the rows that they hide. The caller must keep d open.
// It leaves a short disk to CompactGarbage, which picks the ranges that fit.
func (d *DB) CompactSpan(ctx context.Context, span keys.Span) error {
	if d.Deterministic || d.Compactions.IsDiskShort() {
		return nil
	}
	d.Compactions.ForceReclaim()
	defer d.Compactions.EndReclaim()
	if err := d.compactInSteps(ctx, span, nil); err != nil {
		return err
	}
	// A table that overlaps no other reaches the last level with its deletions. No manual compaction
	// rewrites it, but an automatic one does if they exceed a tenth of its entries.
	levels, err := d.pebble.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End), pebble.WithProperties())
	if err == nil && slices.ContainsFunc(levels[len(levels)-1], func(table pebble.SSTableInfo) bool {
		return 10*table.Properties.NumDeletions > table.Properties.NumEntries || table.Properties.NumRangeDeletions > 0
	}) {
		d.Compactions.PermitTemporarily()
	}
	return err
}

// NewOverlapEstimator returns a function that sums the sizes of the tables that overlap a span. The caller must keep d open.
func (d *DB) NewOverlapEstimator() func(keys.Span) int64 {
	listTables := sync.OnceValue(func() []pebble.SSTableInfo {
		levels, _ := d.pebble.SSTables() // fails only with options
		return slices.Concat(levels...)
	})
	return func(span keys.Span) (byteCount int64) {
		tables := listTables()
		for index := range tables {
			if table := &tables[index]; bytes.Compare(table.Smallest.UserKey, span.End) < 0 && bytes.Compare(table.Largest.UserKey, span.Start) >= 0 {
				byteCount += int64(table.Size)
			}
		}
		return byteCount
	}
}

func (d *DB) compactInSteps(ctx context.Context, span keys.Span, garbageKeys [][]byte) error {
	levels, err := d.pebble.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End))
	if err != nil {
		return err
	}
	start, stepBytes := span.Start, uint64(0)
	isDiskShort := d.Compactions.IsDiskShort()
	var firstKeys, lastKeys [][]byte // of each step
	for _, table := range levels[len(levels)-1] {
		last := table.Largest.UserKey
		stepBytes += table.Size
		isInside := tablefile.RowSpan.Contains(last) && bytes.Compare(start, last) < 0 && span.Contains(keys.Successor(last))
		if (isDiskShort || stepBytes >= reclaimStepBytes) && isInside {
			firstKeys, lastKeys = append(firstKeys, start), append(lastKeys, last)
			start, stepBytes = keys.Successor(last), 0
		}
	}
	firstKeys, lastKeys = append(firstKeys, start), append(lastKeys, span.End)
	firstStep := 0
	if isDiskShort && len(garbageKeys) > 0 {
		firstStep, _ = slices.BinarySearchFunc(lastKeys, garbageKeys[d.Runtime.Uint64()%uint64(len(garbageKeys))], bytes.Compare)
	}
	for offset := range lastKeys {
		step := (firstStep + offset) % len(lastKeys)
		if err := d.pebble.Compact(ctx, firstKeys[step], lastKeys[step], false); err != nil {
			return err
		}
	}
	return nil
}

// ListBaseSpans returns the key range of each table in the level that level 0 is compacted into. The caller must keep d open.
func (d *DB) ListBaseSpans() (spans []keys.Span, err error) {
	levels, err := d.pebble.SSTables()
	for level := 1; level < len(levels) && spans == nil; level++ {
		for _, table := range levels[level] {
			spans = append(spans, keys.Span{Start: table.Smallest.UserKey, End: keys.Successor(table.Largest.UserKey)})
		}
	}
	return spans, err
}

func (d *DB) openTable(table pebble.SSTableInfo) (vfs.File, error) {
	return d.FS.Open(d.FS.PathJoin(d.directory, table.BackingSSTNum.String()+".sst"))
}

// SampleRows visits the rows at sampleCount evenly spaced bytes of the tables, whether or not
// newer rows hide them. Each stands for byteCount. It blocks on I/O, and the caller must keep d open.
func (d *DB) SampleRows(sampleCount int, visit func(key, value []byte, byteCount int64)) error {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return err
	}
	strideBytes := uint64(d.GetFileBytes())/uint64(sampleCount) + 1
	// Each sample has a random offset in its stride, which could otherwise match a period of the rows.
	var strideStart, tableStart uint64
	offset := d.Runtime.Uint64() % strideBytes
	for _, table := range slices.Concat(levels...) {
		var positions []float64
		for offset < tableStart+table.Size {
			positions = append(positions, float64(offset-tableStart)/float64(table.Size))
			strideStart += strideBytes
			offset = strideStart + d.Runtime.Uint64()%strideBytes
		}
		// A table of the state has no row to visit, and each sample would read its whole block.
		if tableStart += table.Size; positions == nil || tablefile.WholeStateSpan.Contains(table.Smallest.UserKey) {
			continue
		}
		file, err := d.openTable(table)
		if err == nil {
			err = tableindex.SampleRows(file, table, positions, func(key, value []byte) {
				if tablefile.RowSpan.Contains(key) {
					visit(key, value, int64(strideBytes))
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
