package storage

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

const (
	// pebbleFormat is the last format with row-oriented blocks. The columnar
	// writer passes each block to a goroutine, which costs a quarter more CPU
	// and makes file boundaries nondeterministic.
	pebbleFormat = pebble.FormatFlushableIngestExcises
	// bytesPerSync spreads a file's write-back, so that the Raft log's fsync
	// never queues behind a whole file.
	bytesPerSync = 512 << 10
)

// newTuningOptions returns the options that shape the files.
func newTuningOptions() *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion:         pebbleFormat,
		DisableWAL:                 true,
		MemTableSize:               32 << 10, // never written
		BytesPerSync:               bytesPerSync,
		MaxManifestFileSize:        1 << 20,                 // a checkpoint copies the manifest
		L0CompactionThreshold:      2 * compaction.MinDepth, // Pebble compacts at half as many sublevels
		L0StopWritesThreshold:      1 << 20,                 // Pressure limits writes instead
		LBaseMaxBytes:              1 << 30,
		CompactionConcurrencyRange: func() (int, int) { return compaction.MaxRunningCount, compaction.MaxRunningCount },
	}
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.Levels {
		options.TargetFileSizes[level] = 32 << 20
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      4 << 10,
			IndexBlockSize: 256 << 10,
			FilterPolicy:   tableindex.FilterPolicy{},
			Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
	}
	return options
}

func newWriterOptions() sstable.WriterOptions {
	options := newTuningOptions()
	options.EnsureDefaults()
	return options.MakeWriterOptions(0, tableindex.TableFormat)
}

// chooseCompression spends CPU only where the disk is the limit. A block that does not shrink is stored as it is.
func (e *Engine) chooseCompression() *sstable.CompressionProfile {
	if isContended := e.options.IsDiskContended; isContended != nil && isContended() {
		return sstable.SnappyCompression
	}
	return sstable.NoCompression
}

func (e *Engine) getWriterOptions() sstable.WriterOptions {
	options := e.writerOptions
	options.Compression = e.chooseCompression()
	return options
}

func (s *Store) newPebbleOptions(create bool) *pebble.Options {
	e := s.engine
	options := newTuningOptions()
	options.FS, options.Cache, options.FileCache = bufferedFS{e.fs}, e.blockCache, e.fileCache
	options.ErrorIfExists, options.ErrorIfNotExists = create, !create
	options.Logger = pebbleLogger{s}
	for level := range options.Levels {
		options.Levels[level].Compression = e.chooseCompression
	}
	s.compactions.Configure(options)
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			s.health.hasBadBlock.Store(true)
			// Pebble may hold its locks here.
			err := newTableError(info.Path, info.Details)
			e.options.Runtime.Go(func() { s.health.reportCorruption(err) })
		},
		CompactionEnd: func(info pebble.CompactionInfo) {
			if !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
				e.options.Runtime.Go(func() { _ = s.health.observeResult(&s.health.compactionFailures, info.Err) }) // Pebble logs it
			}
			if info.Err != nil {
				s.compactions.CountFailure()
			} else if info.Reason != "move" {
				for _, table := range info.Output.Tables {
					e.compactedBytes.Add(table.Size)
				}
			}
		},
	}
	if e.options.Deterministic {
		options.Experimental.FileCacheShards = 1 // the core count would change the size of the OPTIONS file
		options.DisableAutomaticCompactions, options.DisableTableStats = true, true
		options.Cleaner = newRetainingCleaner(pebble.DeleteCleaner{}.Clean)
	}
	return options
}

// findDamagedOptionsFile explains a failed Open. Pebble's OPTIONS file has no
// checksum, so Pebble reports damage to it as a mismatch of settings.
func (e *Engine) findDamagedOptionsFile(directory string) error {
	options := newTuningOptions()
	options.EnsureDefaults()
	names, _ := e.fs.List(directory) // the caller has an error to report already
	for _, name := range names {
		if !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		if text, err := diskio.ReadFile(e.fs, e.fs.PathJoin(directory, name)); err == nil {
			if err := options.CheckCompatibility(directory, string(text)); err != nil {
				return fmt.Errorf("%w: %s: %w", errCorruption, name, err)
			}
		}
	}
	return nil
}

type pebbleLogger struct{ store *Store }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.store.engine.options.Logger.Debug("pebble", "directory", l.store.directory, "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.store.engine.options.Logger.Warn("pebble", "directory", l.store.directory, "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.store.engine.fs.halt(fmt.Errorf("store %s: %s", l.store.directory, fmt.Sprintf(format, arguments...)))
}

// retainingCleaner keeps obsolete files, because Pebble would delete them on
// a goroutine that a simulation does not control. It is generic only because
// Pebble does not export the file type.
type retainingCleaner[FileType any] struct{}

func newRetainingCleaner[FileType any](func(vfs.FS, FileType, string) error) retainingCleaner[FileType] {
	return retainingCleaner[FileType]{}
}

func (retainingCleaner[FileType]) Clean(vfs.FS, FileType, string) error { return nil }
