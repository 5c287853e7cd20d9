package driver

import (
	"slices"
	"time"
)

// interval is the time from start to end.
type interval struct{ start, end time.Duration }

func (i interval) getDuration() time.Duration { return i.end - i.start }

// region measures the write pauses of one key range: the intervals in which
// some write was waiting and none applied.
type region struct {
	lastApplied time.Duration
	// firstFailed is the start of the first write that failed since lastApplied, or zero.
	firstFailed time.Duration
	// gaps holds, oldest first, each interval without an applied write that is
	// longer than all later ones. The write that ended a gap need not be the one
	// that had waited longest.
	gaps []interval
}

// addWrite returns the longest pause that the write is known to have waited through.
func (r *region) addWrite(write *sample) interval {
	waitStart := write.start
	if r.firstFailed != 0 {
		waitStart = min(waitStart, r.firstFailed)
	}
	pause := interval{max(waitStart, r.lastApplied), write.end}
	for _, gap := range slices.Backward(r.gaps) {
		if gap.end <= waitStart {
			break
		}
		if gap.start = max(gap.start, waitStart); gap.getDuration() > pause.getDuration() {
			pause = gap
		}
	}
	if write.class != classApplied {
		r.firstFailed = waitStart
		return pause
	}
	if gap := (interval{r.lastApplied, write.end}); gap.getDuration() > 0 {
		for len(r.gaps) > 0 && r.gaps[len(r.gaps)-1].getDuration() <= gap.getDuration() {
			r.gaps = r.gaps[:len(r.gaps)-1]
		}
		r.gaps, r.lastApplied = append(r.gaps, gap), write.end
	}
	r.firstFailed = 0
	return pause
}
