package snapshot

import (
	"sync/atomic"
	"time"
)

const (
	// A receiver is bound by its disk if it waits for that for minDiskWaitShare of an interval.
	minDiskWaitShare = 0.75
	// Those of a higher rank then pull only waitingBytesPerSecond, so that their leaders still see progress.
	waitingBytesPerSecond = 1 << 20
)

// waitCause is what a receiver waits for between two tasks.
type waitCause int

const (
	// otherWait is for its pace, or for the installation.
	otherWait waitCause = iota
	senderWait
	diskWait
)

// waitMeter divides a receiver's time among the causes. Its tasks count as diskWait.
type waitMeter struct {
	cause       waitCause
	lastTaskEnd time.Duration
	// diskDuration is the diskWait since intervalStart.
	diskDuration, intervalStart time.Duration
	// Other receivers read isDiskBound. lacksDiskTurn means that it is set for one of a lower rank.
	isDiskBound   atomic.Bool
	lacksDiskTurn bool
}

func (r *receiver) findWaitCause() waitCause {
	hasAllOffered := r.nextWrite == r.getChunkCount()
	switch {
	case !r.isAccepted || r.isTimerSet || hasAllOffered && r.early != nil && !r.offer.IsProvisional:
		return otherWait
	case r.nextWrite < r.nextPull || hasAllOffered:
		return senderWait
	default: // maxUnverifiedCount holds the pulls back.
		return diskWait
	}
}

func (r *receiver) recordTask(start time.Duration) {
	w, now := &r.waits, r.Runtime.Elapsed()
	if w.diskDuration += now - start; w.cause == diskWait {
		w.diskDuration += start - w.lastTaskEnd
	} else if w.cause == senderWait {
		r.senderWait.Add(int64(start - w.lastTaskEnd))
	}
	w.cause, w.lastTaskEnd = r.findWaitCause(), now
}

// updateDiskTurn lets the snapshots that share a slow disk end one after another.
func (r *receiver) updateDiskTurn() {
	w, now := &r.waits, r.Runtime.Elapsed()
	// The next in turn takes up to two intervals to resume, in which the disk must not idle.
	isEnding := r.totalBytes.Load() <= r.byteCount.Load()+2*r.intervalBytes
	w.isDiskBound.Store(!isEnding && w.diskDuration.Seconds() > minDiskWaitShare*(now-w.intervalStart).Seconds())
	w.diskDuration, w.intervalStart, w.lacksDiskTurn = 0, now, false
	r.manager.mu.Lock()
	defer r.manager.mu.Unlock()
	for _, other := range r.manager.transfers { // The iterations are independent, so map order has no effect.
		if other, isIncoming := other.end.(*receiver); isIncoming && other.getRank().compare(r.getRank()) < 0 && other.waits.isDiskBound.Load() {
			w.lacksDiskTurn = true
		}
	}
}
