package splitkvv1

import "time"

// MaxStoredOperandBytes bounds the stored values that one transaction tests or
// keeps, counted once for each condition, increment and change of TTL. Validate
// cannot check it, so the shard's leader does.
const MaxStoredOperandBytes = 8 << 20

// MaxTxnReadBytes bounds the keys and values that the gets of one transaction return, because a retry needs them again.
const MaxTxnReadBytes = MaxValueBytes + MaxKeyBytes

// A response to a scan or a batch ends once it has MaxSnapshotReadBytes of keys and values.
// A page also ends once it has passed MaxSnapshotSkippedRows deleted or expired rows, or fewer large ones.
const (
	MaxSnapshotReadBytes   = 2 << 20
	MaxSnapshotSkippedRows = 200_000
)

// SettleDelay is how long after its WriteID's deadline a write is settled: a read
// that begins later, and succeeds, sees the write unless it never applies.
const SettleDelay = 3 * time.Second
