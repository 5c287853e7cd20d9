package database

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// deleteOnlyReason names a compaction that drops the tables inside a range tombstone.
// It needs no space, and Pebble starts it without asking the scheduler, even a paused one.
const deleteOnlyReason = "delete-only"

// compactionIndexBlockBytes hold three of the longest keys. With one, a table's top-level
// index is as large as its data, and Pebble's writer has three copies of it in memory.
const compactionIndexBlockBytes = 12 << 10

func (d *DB) newPebbleOptions(create bool) *pebble.Options {
	options := tablefile.NewPebbleOptions()
	options.FS = tablefile.BufferedFS{FS: &tablefile.CheckedFS{FS: d.FS, OnReadError: d.handleReadError}}
	options.Cache, options.FileCache = d.BlockCache, d.FileCache
	options.ErrorIfExists, options.ErrorIfNotExists = create, !create
	options.Logger = pebbleLogger{d.Shared, d.directory}
	for level := range options.Levels {
		options.Levels[level].Compression, options.Levels[level].IndexBlockSize = d.chooseCompactionCompression, compactionIndexBlockBytes
	}
	d.Compactions.Configure(options)
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			d.Health.HasBadBlock.Store(true)
			// Pebble may hold its locks here.
			err := health.NewTableError(info.Path, info.Details)
			d.Runtime.Go(func() { d.Health.ReportCorruption(err) })
			d.reportSharedTable(info.Path)
		},
		CompactionBegin: func(info pebble.CompactionInfo) {
			if info.Reason == deleteOnlyReason {
				for _, level := range info.Input {
					d.droppedTableCount.Add(int64(len(level.Tables)))
				}
			}
		},
		CompactionEnd: func(info pebble.CompactionInfo) {
			if info.Reason == deleteOnlyReason {
				d.Runtime.Go(d.Compactions.ReportDone)
			}
			if !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
				d.Health.RecordResult(health.Compaction, info.Err) // Pebble logs it
			}
			if pebble.IsCorruptionError(info.Err) { // only its reads have such errors
				d.Runtime.Go(func() { d.Health.ReportCorruption(info.Err) })
			}
			if info.Err != nil {
				d.Compactions.CountFailure(info.Err)
			} else if info.Reason != "move" {
				d.Compactions.CountSuccess()
				for _, table := range info.Output.Tables {
					d.CompactedBytes.Add(table.Size)
				}
			}
		},
	}
	if d.Deterministic {
		options.Experimental.FileCacheShards = 1 // the core count would change the size of the OPTIONS file
		options.DisableAutomaticCompactions, options.DisableTableStats = true, true
		options.Cleaner = newRetainingCleaner(pebble.DeleteCleaner{}.Clean)
	}
	return options
}

// chooseCompactionCompression runs for each output table. On a short disk it always compresses:
// the inputs may be compressed, and uncompressed output could then use more space than it frees.
func (d *DB) chooseCompactionCompression() *sstable.CompressionProfile {
	if d.Compactions.IsDiskShort() {
		return sstable.SnappyCompression
	}
	return d.Tables.ChooseCompression()
}

// classifyOpenError marks the damage for which pebble.Open returns a plain error: a table
// of the wrong size, and a mismatch of the settings in the OPTIONS file, which has no checksum.
func (s *Shared) classifyOpenError(directory string, openErr error) error {
	if strings.Contains(openErr.Error(), "object size mismatch") {
		return fmt.Errorf("%w: %w", health.ErrCorruption, openErr)
	}
	options := tablefile.NewPebbleOptions()
	options.EnsureDefaults()
	names, _ := s.FS.List(directory) // the caller has an error to report already
	for _, name := range names {
		if !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		if text, err := diskio.ReadFile(s.FS, s.FS.PathJoin(directory, name)); err == nil {
			if err := options.CheckCompatibility(directory, string(text)); err != nil {
				return fmt.Errorf("%w: %s: %w", health.ErrCorruption, name, err)
			}
		}
	}
	return openErr
}

type pebbleLogger struct {
	*Shared
	directory string
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.Logger.Debug("pebble", "directory", l.directory, "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.Logger.Warn("pebble", "directory", l.directory, "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.FS.Halt(fmt.Errorf("store %s: %s", l.directory, fmt.Sprintf(format, arguments...)))
}

// retainingCleaner keeps obsolete files, because Pebble would delete them on
// a goroutine that a simulation does not control. It is generic only because
// Pebble does not export the file type.
type retainingCleaner[FileType any] struct{}

func newRetainingCleaner[FileType any](func(vfs.FS, FileType, string) error) retainingCleaner[FileType] {
	return retainingCleaner[FileType]{}
}

func (retainingCleaner[FileType]) Clean(vfs.FS, FileType, string) error { return nil }
