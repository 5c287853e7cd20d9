package splitkvv1

import "time"

// MaxStoredOperandBytes bounds the stored values that one transaction tests or
// keeps, counted once for each condition, increment and change of TTL. Validate
// cannot check it, so the shard's leader does.
const MaxStoredOperandBytes = 8 << 20

// A scan or a batch reads a partition from one snapshot if it returns fewer than
// MaxScanLimit records and MaxSnapshotReadBytes of keys and values from it. A page that has
// passed MaxSnapshotSkippedRows deleted or expired rows leaves any partition but its first to the next page.
const (
	MaxSnapshotReadBytes   = 2 << 20
	MaxSnapshotSkippedRows = 200_000
)

// SettleDelay is how long after its WriteID's deadline a write is settled: a read
// that begins later, and succeeds, sees the write unless it never applies.
const SettleDelay = 3 * time.Second
