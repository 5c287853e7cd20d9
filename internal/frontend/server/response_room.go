package server

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// Fair parts leave less free than a scan needs once a few connections read slowly, and concurrent gets
// exceed them. So a connection with minBacklogBytes of unsent responses leaves a reserve to the others.
const (
	minBacklogBytes = 512 << 10
	// reservedResponseBytes still has room for a scan after one largest response.
	reservedResponseBytes = 2*pb.MaxSnapshotReadBytes + pb.MaxValueBytes
)

// hasResponseRoom reports whether a read with a response of about byteCount bytes may run.
func (c *connection) hasResponseRoom(byteCount int) bool {
	return c.applyReserve(c.unsent.HasRoom(byteCount), max(byteCount, pb.MaxValueBytes))
}

// canKeepResponse reports whether a finished response of byteCount bytes may be queued.
func (c *connection) canKeepResponse(byteCount int) bool {
	return c.applyReserve(c.unsent.CanKeep(byteCount), 0)
}

// applyReserve returns hasRoom, unless c has a backlog and byteCount would come from the reserve. It records the starvation of any other c.
func (c *connection) applyReserve(hasRoom bool, byteCount int) bool {
	if c.unsent.GetUsedBytes() >= minBacklogBytes {
		usedBytes, limitBytes := c.set.budget.Responses.GetUsage()
		return hasRoom && limitBytes-usedBytes >= int64(reservedResponseBytes+byteCount)
	}
	if !hasRoom && !c.isClosed.Load() {
		c.set.isStarving.Store(true)
	}
	return hasRoom
}
