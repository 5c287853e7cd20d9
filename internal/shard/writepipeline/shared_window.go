package writepipeline

import (
	"math"
	"time"
)

const (
	// A shared window starts at initialSharedBytes, because a child's leader may start with a full queue.
	// It grows to at most sharedGrowthFactor times what has committed at once, or to what has committed within
	// about throughputDuration, because a capped disk serves a small burst at any speed.
	initialSharedBytes = 512 << 10
	sharedGrowthFactor = 2
	throughputDuration = 2 * minTargetDuration
	// Other nodes' windows shrink too while commits are slow, so their queue is gone after drainRoundCount commit durations.
	drainRoundCount = 3
)

// sharedWindow is a replicationWindow for all of a node's leaders that have the same voters, such as the children
// of a split. Their entries wait in the same logs and links. Each one's own window would take the others' queue for
// the distance to its followers, and grow.
type sharedWindow struct {
	key                      string
	memberCount, waiterCount int
	target                   commitTarget
	// proposedBytes is cumulative, and committedBytes is its value at the latest entry that has committed. Logs and
	// links serve in order, so an earlier entry is no longer in their queues, even if its own shard is stalled.
	proposedBytes, committedBytes int
	// reservedBytes are granted to entries that are being evaluated.
	reservedBytes, limitBytes int
	grantTime                 time.Duration
	// largeTime is that of the last commit that found the window above minWindowBytes.
	largeTime time.Duration
	// recentBytes is what has committed, decayed with throughputDuration as of commitTime.
	recentBytes float64
	commitTime  time.Duration
	// hasShrunk is whether limitBytes follows from a slow commit, and not only from initialSharedBytes.
	hasShrunk bool
}

// windowEntry is an entry's record in a sharedWindow.
type windowEntry struct {
	window *sharedWindow
	// endBytes and usedBytes are the window's proposed and uncommitted bytes just after the proposal.
	byteCount, endBytes, usedBytes int
	// limitBytes is the window's at the proposal.
	limitBytes int
}

func (w *sharedWindow) getFreeBytes() int {
	return w.limitBytes - w.reservedBytes - (w.proposedBytes - w.committedBytes)
}

func (w *sharedWindow) addEntry(byteCount int) windowEntry {
	w.proposedBytes += byteCount
	return windowEntry{w, byteCount, w.proposedBytes, w.proposedBytes - w.committedBytes, w.limitBytes}
}

func (e windowEntry) recordCommit(duration, now time.Duration) {
	w := e.window
	if e.endBytes <= w.committedBytes { // A later entry overtook it, so its delay is its own shard's.
		return
	}
	w.recentBytes = w.recentBytes*math.Exp(-float64(now-w.commitTime)/float64(throughputDuration)) + float64(e.endBytes-w.committedBytes)
	if w.committedBytes, w.commitTime = e.endBytes, now; w.limitBytes > minWindowBytes {
		w.largeTime = now
	}
	isDrained := now-w.largeTime >= drainRoundCount*duration && e.usedBytes-e.byteCount < minWindowBytes
	maxBytes := max(sharedGrowthFactor*e.usedBytes, int(w.recentBytes))
	limitBytes := w.target.adjustLimit(w.limitBytes, maxBytes, e.usedBytes, isDrained, duration)
	// The initial size is a guess, so it yields to any commit that is not slow.
	if w.hasShrunk = w.hasShrunk || limitBytes < w.limitBytes; !w.hasShrunk {
		limitBytes = max(limitBytes, min(scaleWindow(e.usedBytes, duration, 2*w.target.getDuration()), maxBytes))
	}
	// A commit that is not slow restores the window that it used, which one slow sync may have shrunk since.
	// Otherwise a window whose commits all take longer than the target could only shrink.
	if duration <= 2*w.target.getDuration() {
		limitBytes = max(limitBytes, min(e.usedBytes, e.limitBytes))
	}
	w.limitBytes = limitBytes
}
