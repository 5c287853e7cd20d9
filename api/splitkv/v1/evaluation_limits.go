package splitkvv1

// MaxStoredOperandBytes bounds the stored values that one transaction tests or
// keeps, counted once for each condition, increment and change of TTL. Validate
// cannot check it, so the shard's leader does.
const MaxStoredOperandBytes = 8 << 20
