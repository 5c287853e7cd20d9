package database

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

func (d *DB) newPebbleOptions(create bool) *pebble.Options {
	options := tablefile.NewPebbleOptions()
	options.FS, options.Cache, options.FileCache = tablefile.BufferedFS{FS: d.FS}, d.BlockCache, d.FileCache
	options.ErrorIfExists, options.ErrorIfNotExists = create, !create
	options.Logger = pebbleLogger{d.Shared, d.directory}
	for level := range options.Levels {
		options.Levels[level].Compression = d.Tables.ChooseCompression
	}
	d.Compactions.Configure(options)
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			d.Health.HasBadBlock.Store(true)
			// Pebble may hold its locks here.
			err := health.NewTableError(info.Path, info.Details)
			d.Runtime.Go(func() { d.Health.ReportCorruption(err) })
		},
		CompactionEnd: func(info pebble.CompactionInfo) {
			if !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
				d.Runtime.Go(func() { _ = d.Health.ObserveResult(&d.compactionFailures, info.Err) }) // Pebble logs it
			}
			if info.Err != nil {
				d.Compactions.CountFailure()
			} else if info.Reason != "move" {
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

// findDamagedOptionsFile explains a failed Open. Pebble's OPTIONS file has no
// checksum, so Pebble reports damage to it as a mismatch of settings.
func (s *Shared) findDamagedOptionsFile(directory string) error {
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
	return nil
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
