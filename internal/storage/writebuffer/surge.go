package writebuffer

import "time"

// A surge adds surgeBytes within surgeWindow, after a window with less than a quarter of that rate.
const (
	surgeBytes  = 24 << 20
	surgeWindow = 2 * time.Second
)

// surgeDetector makes the first flush of a surge early. A node learns its disk's
// bandwidth only from a flush, and a whole table fills only after many seconds.
type surgeDetector struct {
	isInSurge   bool
	windowStart time.Duration
	startBytes  int64
}

func (d *surgeDetector) hasBegun(totalBytes int64, now time.Duration) bool {
	// Half a window is short enough to fit into any quiet period of a whole one.
	if age := now - d.windowStart; age > surgeWindow || d.isInSurge && age > surgeWindow/2 {
		isQuiet := d.windowStart > 0 && 4*float64(totalBytes-d.startBytes)/age.Seconds() < surgeBytes/surgeWindow.Seconds()
		d.isInSurge, d.windowStart, d.startBytes = d.isInSurge && !isQuiet, now, totalBytes
	}
	if d.isInSurge || totalBytes-d.startBytes < surgeBytes {
		return false
	}
	d.isInSurge = true
	return true
}
