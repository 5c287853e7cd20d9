package writebuffer

import "time"

// A surge adds surgeBytes within surgeWindow, after quietDuration without a Seal.
const (
	surgeBytes    = 24 << 20
	surgeWindow   = 2 * time.Second
	quietDuration = time.Minute
)

// surgeDetector makes the first flush of a surge early. A node learns its disk's
// bandwidth only from a flush, and a whole table fills only after many seconds.
type surgeDetector struct {
	hasSealed   bool // since the last call of hasBegun
	quietTime   time.Duration
	windowStart time.Duration
	startBytes  int64
}

func (d *surgeDetector) hasBegun(totalBytes int64, now time.Duration) bool {
	if d.hasSealed {
		d.hasSealed, d.quietTime = false, now+quietDuration
	}
	if now-d.windowStart > surgeWindow {
		d.windowStart, d.startBytes = now, totalBytes
	}
	return now >= d.quietTime && totalBytes-d.startBytes >= surgeBytes
}
