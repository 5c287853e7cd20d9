package rpc

// A node reads no further requests of a stream, not even a ping, while this many or their bytes are unanswered.
// Nodes of every release have these limits.
const (
	MaxWindowRequests = 16 << 10
	MaxWindowBytes    = 32 << 20
)
