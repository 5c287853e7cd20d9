package tablefile

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/finchline/splitkv/internal/base/keys"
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

// NewPebbleOptions returns the options that shape the files.
func NewPebbleOptions() *pebble.Options {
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
			IndexBlockSize: 4 << 10, // a compressed one can only be read whole
			FilterPolicy:   tableindex.FilterPolicy{},
			Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
	}
	return options
}

var (
	// RowSpan holds every key of a store but those of its state.
	RowSpan = keys.Span{Start: []byte{0}, End: keys.StateKey()}
	// StateSpan holds only the state row.
	StateSpan = keys.Span{Start: keys.StateKey(), End: keys.Successor(keys.StateKey())}
	// StatePartSpan holds the parts of the state that have rows of their own.
	StatePartSpan = keys.Span{Start: keys.StatePartKey(nil), End: keys.PrefixEnd(keys.StatePartKey(nil))}
	// WholeStateSpan holds the state row and those parts.
	WholeStateSpan = keys.Span{Start: StateSpan.Start, End: StatePartSpan.End}
)
