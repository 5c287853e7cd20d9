package retry

import "time"

// minQueuedDownlinkBytes replaces minInFlightBytes while responses queue on the client's link.
const minQueuedDownlinkBytes = 16 << 10

// HasRoomOnQueuedDownlink is a further condition of HasRoom while the client's link cannot carry its responses. More attempts
// would only make that link drop packets, until connections fall silent and all their writes are in doubt.
func (l *InFlightLimit) HasRoomOnQueuedDownlink(now time.Duration) bool {
	l.decay(now)
	return float64(l.inFlightBytes-minQueuedDownlinkBytes) < l.answeredBytes
}
