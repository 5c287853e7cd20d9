package diskio

import (
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

const (
	// A piece is pieceDuration of the bandwidth, in whole multiples of
	// minPieceBytes. A disk may cap operations as well as bytes, so no background
	// operation counts for less than minPieceBytes.
	pieceDuration = 4 * time.Millisecond
	minPieceBytes = 64 << 10
	maxPieceBytes = 512 << 10
	// Each batch of the log waits for the pieces of every file that is being written. So beside a log of
	// busyBytesPerSecond, a piece has busyPieceBytes, and grows to maxPieceBytes only with the urgency.
	busyBytesPerSecond = 48 << 20
	busyPieceBytes     = 128 << 10
	// A piece is booked bookingDuration at a time, so that the log waits behind no more.
	bookingDuration = time.Millisecond
	// burstDuration is the budget that an idle disk saves. It absorbs timer overshoot.
	burstDuration = 10 * time.Millisecond
	// foregroundReserve is a further budget that background I/O may not spend. Without
	// it, a flush would make each batch of the log wait for its own bytes.
	foregroundReserve = 10 * time.Millisecond
	// maxDebtDuration bounds how long a piece waits for foreground I/O.
	maxDebtDuration = 100 * time.Millisecond

	// No piece starts while foreground operations take longer than twice the fastest, plus a tolerance
	// that grows with the urgency. That ends maxYieldDuration after the last fast one, or sooner by the urgency.
	minTolerance, urgentTolerance = minStall / 2, 2 * minStall
	maxYieldDuration              = 2 * time.Second
	// A disk is shared by the bytes that each program has queued. If foreground operations wait for deepQueueWait,
	// one piece at a time gets too little, and urgent writes may queue up to maxQueueDuration of the throughput.
	maxQueueDuration = 100 * time.Millisecond
	deepQueueWait    = 50 * time.Millisecond
)

// limiter shares the bandwidth of one direction between foreground and background I/O.
type limiter struct {
	start time.Time
	// turn admits background I/O in arrival order.
	turn chan struct{}
	// yielder lets requests use the cores between two pieces.
	yielder env.Yielder

	mu        sync.Mutex
	bandwidth bandwidthEstimator
	// busyUntil is when the disk will have transferred all that was admitted.
	busyUntil time.Duration
	// queuedBytes of pieces were sent since one last waited for those before it.
	queuedBytes int
	// runningCount foreground operations have made no progress since progressTime.
	runningCount int
	progressTime time.Duration
	// wasSlow describes the last foreground operation, and fastTime is the end of the last that was not.
	wasSlow  bool
	fastTime time.Duration
}

func newLimiter(fixedBytesPerSecond int64) *limiter {
	return &limiter{
		start: time.Now(), turn: make(chan struct{}, 1),
		bandwidth: bandwidthEstimator{rate: float64(fixedBytesPerSecond), isFixed: fixedBytesPerSecond > 0},
	}
}

// lockAndAdvance locks mu, brings the bandwidth estimate up to date, and returns the time.
func (l *limiter) lockAndAdvance() time.Duration {
	l.mu.Lock()
	now := time.Since(l.start)
	l.bandwidth.endIntervalIfDue(now)
	return now
}

// reserveLocked books byteCount, and returns how long the disk needs for all that is booked.
func (l *limiter) reserveLocked(now time.Duration, byteCount int) time.Duration {
	rate := l.bandwidth.rate
	if rate == 0 {
		return 0
	}
	l.busyUntil = max(l.busyUntil, now-burstDuration) + time.Duration(float64(byteCount)/rate*float64(time.Second))
	return l.busyUntil - now
}

// admitAtOnce books byteCount ahead of the pieces that wait. Only a fixed rate delays it.
func (l *limiter) admitAtOnce(byteCount int, isForeground bool) {
	now := l.lockAndAdvance()
	if isForeground {
		l.bandwidth.current.foregroundBytes += byteCount
	}
	delay := l.reserveLocked(now, byteCount) - foregroundReserve
	if !l.bandwidth.isFixed {
		delay, l.busyUntil = 0, min(l.busyUntil, now+maxDebtDuration)
	}
	l.mu.Unlock()
	time.Sleep(delay)
}

// beginForeground starts an operation that requests wait for, and returns the time for endForeground.
func (l *limiter) beginForeground() time.Duration {
	now := l.lockAndAdvance()
	defer l.mu.Unlock()
	if l.runningCount++; l.runningCount == 1 {
		l.progressTime = now
	}
	return now
}

func (l *limiter) endForeground(start time.Duration) {
	now := l.lockAndAdvance()
	defer l.mu.Unlock()
	l.runningCount--
	l.progressTime = now
	l.bandwidth.observeOperation(start, now)
	if l.wasSlow = l.isSlowLocked(now - start); !l.wasSlow {
		l.fastTime = now
	}
}

func (l *limiter) isSlowLocked(latency time.Duration) bool {
	return latency > 2*l.bandwidth.minLatency+l.bandwidth.runQueueDelay+minTolerance+time.Duration(l.bandwidth.urgency*float64(urgentTolerance-minTolerance))
}

// shouldYield reports whether the disk is too slow, at this moment, for foreground I/O and a piece.
// The bandwidth estimate takes half a second to follow such a change.
func (l *limiter) shouldYield() bool {
	now := l.lockAndAdvance()
	defer l.mu.Unlock()
	switch {
	case l.fastTime == 0 || (now-l.fastTime).Seconds() >= (1-l.bandwidth.urgency)*maxYieldDuration.Seconds():
		return false
	case l.isSlowLocked(now - l.progressTime):
		return l.runningCount > 0
	default:
		return l.wasSlow
	}
}

func (l *limiter) getWait() time.Duration {
	now := l.lockAndAdvance()
	defer l.mu.Unlock()
	if l.runningCount > 0 {
		return max(l.bandwidth.wait, now-l.progressTime)
	}
	return l.bandwidth.wait
}

// queuePiece counts a piece, and reports whether those before it must arrive at the disk first.
func (l *limiter) queuePiece(byteCount int) (shouldWait bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &l.bandwidth
	l.queuedBytes += byteCount
	if e.rate == 0 && e.wait >= deepQueueWait && float64(l.queuedBytes) < e.urgency*e.throughput*maxQueueDuration.Seconds() {
		return false
	}
	l.queuedBytes = 0
	return true
}

func (l *limiter) getPieceBytes() int {
	l.lockAndAdvance()
	defer l.mu.Unlock()
	if e := &l.bandwidth; e.foregroundRate >= busyBytesPerSecond {
		return min(l.getPacedPieceBytesLocked(), busyPieceBytes+int(e.urgency*(maxPieceBytes-busyPieceBytes))/minPieceBytes*minPieceBytes)
	}
	return l.getPacedPieceBytesLocked()
}

func (l *limiter) getPacedPieceBytesLocked() int {
	if rate := l.bandwidth.rate; rate > 0 {
		// A rate far below the peak suggests a cap of operations, of which smaller pieces would save none.
		rate = max(rate, urgentPeakShare*l.bandwidth.peakRate)
		return min(max(int(rate*pieceDuration.Seconds())/minPieceBytes, 1)*minPieceBytes, maxPieceBytes)
	}
	return maxPieceBytes
}

// getLargePieceBytes returns the size of a piece of a whole file's transfer. While the disk needs no pacing,
// it is large: each piece leaves the disk idle for a moment, and on a saturated core also costs its task a turn.
func (l *limiter) getLargePieceBytes() int {
	const pacedPieceCount, unpacedPieceCount = 2, 8
	l.lockAndAdvance()
	defer l.mu.Unlock()
	if l.bandwidth.rate > 0 {
		return pacedPieceCount * l.getPacedPieceBytesLocked()
	}
	return unpacedPieceCount * l.getPacedPieceBytesLocked()
}

func (l *limiter) yieldDisk() {
	for l.shouldYield() {
		time.Sleep(bookingDuration)
	}
}

// admitPiece is bookPiece, after the requests have had the disk and the cores.
func (l *limiter) admitPiece(byteCount, turnCount int) {
	l.yieldDisk()
	l.yielder.Yield()
	l.bookPiece(byteCount, turnCount)
}

// bookPiece waits until byteCount may be transferred in the background. The piece
// queues turnCount times, and each turn pays for an equal part of it.
func (l *limiter) bookPiece(byteCount, turnCount int) {
	for ; turnCount > 0; turnCount-- {
		turnBytes := byteCount / turnCount
		byteCount -= turnBytes
		l.turn <- struct{}{}
		for turnBytes > 0 {
			turnBytes -= l.bookBackground(turnBytes)
		}
		<-l.turn
	}
}

// bookBackground books the first part of byteCount, waits for its time, and returns its size.
func (l *limiter) bookBackground(byteCount int) int {
	now := l.lockAndAdvance()
	if rate := l.bandwidth.rate; rate > 0 {
		byteCount = min(byteCount, int(rate*bookingDuration.Seconds())+1)
	}
	delay, current := l.reserveLocked(now, byteCount), &l.bandwidth.current
	current.backgroundBytes += byteCount
	current.isLimited = current.isLimited || delay > 0
	l.mu.Unlock()
	time.Sleep(delay)
	return byteCount
}

// countOperation books an operation that transfers no data. A fixed rate caps only bytes.
func (l *limiter) countOperation() {
	if !l.bandwidth.isFixed {
		l.admitAtOnce(minPieceBytes, false)
	}
}
