package driver

import "time"

// region measures the write pauses of one key range: the intervals in which
// some write was waiting and none applied.
type region struct {
	lastApplied time.Duration
	// firstFailed is the start of the first write that failed since lastApplied, or zero.
	firstFailed time.Duration
	// The longest recent interval without an applied write. The write that
	// ended it need not be the one that had waited longest.
	gapStart, gapEnd time.Duration
}

// addWrite returns the longest pause that the write is known to have waited through.
func (r *region) addWrite(write *sample) time.Duration {
	waitStart := write.start
	if r.firstFailed != 0 {
		waitStart = min(waitStart, r.firstFailed)
	}
	pause := max(write.end-max(waitStart, r.lastApplied), r.gapEnd-max(waitStart, r.gapStart))
	if write.class != classApplied {
		r.firstFailed = waitStart
		return pause
	}
	if write.end-r.gapEnd > r.gapEnd-r.gapStart {
		r.gapStart, r.gapEnd = r.lastApplied, write.end
	}
	r.lastApplied, r.firstFailed = max(r.lastApplied, write.end), 0
	return pause
}
