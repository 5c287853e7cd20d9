package retry

import "github.com/finchline/splitkv/internal/protocol/rpc"

const (
	// slotBytes is the least charge of an attempt, so that one sum bounds both of a node's limits.
	slotBytes = rpc.MaxWindowBytes / rpc.MaxWindowRequests
	// The rest of the node's window is for pings, queries and attempts that the client has abandoned.
	maxConnectionBytes = rpc.MaxWindowBytes / 32 * 31
	// A flow may hold freeMultiple times the free part of sharedBytes. So one alone gets three quarters, and several equal parts.
	sharedBytes, freeMultiple = rpc.MaxWindowBytes / 8 * 7, 3
	// A flow below allowanceBytes may also use the rest of maxConnectionBytes, which many stalled flows therefore leave free.
	allowanceBytes = 16 * slotBytes
)

// GetChargeBytes returns what a request of byteCount bytes takes of limits that count both requests and bytes.
func GetChargeBytes(byteCount int) int { return max(byteCount, slotBytes) }

// ConnectionWindow keeps a connection's attempts below the limits at which its node stops reading. A
// backlog beyond those would wait in the sockets, ahead of the pings and of all other flows' requests.
type ConnectionWindow struct{ chargedBytes int }

// HasRoom reports whether flow may add an attempt of byteCount bytes.
func (w *ConnectionWindow) HasRoom(flow *InFlightLimit, byteCount int) bool {
	return w.chargedBytes+GetChargeBytes(byteCount) <= maxConnectionBytes &&
		flow.chargedBytes < max(allowanceBytes, freeMultiple*(sharedBytes-w.chargedBytes))
}

// BeginAttempt counts an attempt of byteCount bytes.
func (w *ConnectionWindow) BeginAttempt(byteCount int) { w.chargedBytes += GetChargeBytes(byteCount) }

// EndAttempt follows BeginAttempt.
func (w *ConnectionWindow) EndAttempt(byteCount int) { w.chargedBytes -= GetChargeBytes(byteCount) }
