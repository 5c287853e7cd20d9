package replica

import (
	"cmp"
	"time"
)

// Config holds the limits that an operator or a test may set. A zero field
// means its default.
type Config struct {
	// SplitBufferDiskBytes caps one replica's change buffer on disk.
	SplitBufferDiskBytes int64
	// AutoSplitBytes is the size at which a shard splits by itself.
	AutoSplitBytes int64
	// MinDeferredCutBytes is the size from which a saturated leader leaves the cut before a cutover to its followers.
	MinDeferredCutBytes int64
	// DiskReserveBytes is the free space below which a node refuses writes.
	DiskReserveBytes int64
	// LogRetainBytes is how much of the node's log stays without a hold, and LogHoldBytes the most that holds keep.
	LogRetainBytes, LogHoldBytes int64
	// LogFlushBytes is how much of the node's log may follow a row before its store is flushed.
	LogFlushBytes int64
	// SnapshotBytesPerSecond caps each incoming snapshot.
	SnapshotBytesPerSecond int64
	// RetireTimeout is the longest that a frozen parent waits for its last replica.
	RetireTimeout time.Duration
	// SweepInterval is the least time between two purges of expired rows.
	SweepInterval time.Duration
	// WatchRetention is how long a watch's cursor stays valid, unless the log reaches a limit.
	WatchRetention time.Duration
	// ScrubInterval is the time between two verifications of all of a node's files.
	ScrubInterval time.Duration
	// SpreadsAllReads reports every shard as busy with reads, so that tests reach follower reads without
	// load. It is off because those take one more round trip. See journal/follower-reads.md.
	SpreadsAllReads bool
}

// WithDefaults fills in the zero fields.
func (c Config) WithDefaults() Config {
	return Config{
		SpreadsAllReads: c.SpreadsAllReads,
		// An eight-minute cut at 60,000 writes/s records about 10 GiB.
		SplitBufferDiskBytes:   cmp.Or(c.SplitBufferDiskBytes, 32<<30),
		AutoSplitBytes:         cmp.Or(c.AutoSplitBytes, 50<<30),
		MinDeferredCutBytes:    cmp.Or(c.MinDeferredCutBytes, 1<<30),
		DiskReserveBytes:       cmp.Or(c.DiskReserveBytes, 512<<20),
		LogFlushBytes:          cmp.Or(c.LogFlushBytes, c.LogRetainBytes, 512<<20),
		LogRetainBytes:         cmp.Or(c.LogRetainBytes, 512<<20),
		SnapshotBytesPerSecond: cmp.Or(c.SnapshotBytesPerSecond, 4<<30),
		RetireTimeout:          cmp.Or(c.RetireTimeout, 5*time.Minute),
		SweepInterval:          cmp.Or(c.SweepInterval, 5*time.Minute),
		ScrubInterval:          cmp.Or(c.ScrubInterval, 7*24*time.Hour),
		// A watched on-sale logs about 10 GiB in this time.
		WatchRetention: cmp.Or(c.WatchRetention, 15*time.Minute),
		// 16 replicas with 2,000 writes/s each log about 34 GiB an hour. A start reads the whole log.
		LogHoldBytes: cmp.Or(c.LogHoldBytes, 48<<30),
	}
}
