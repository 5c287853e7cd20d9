package writepipeline

import (
	"cmp"
	"time"
)

const (
	minWindowBytes = 64 << 10
	// The window grows while commits take less than the target, and shrinks once they
	// take twice as long. So a network that slows by less than that costs only latency.
	// The target is commitMultiple of the fastest commit, and at least minTargetDuration.
	commitMultiple    = 3
	minTargetDuration = 200 * time.Millisecond
)

// replicationWindow bounds the entries that await commit by the time that they
// take. On a saturated link, writes then wait in admission, where they can be
// refused, and not ahead of the split or the move that would relieve the link.
type replicationWindow struct {
	// limitBytes is zero until the first slow commit.
	usedBytes, limitBytes int
	target                commitTarget
	// maxBytes, unless it is zero, caps limitBytes.
	maxBytes int
}

// SetMaxUncommittedBytes caps the entries that await commit. Zero removes the cap.
func (p *Pipeline[C]) SetMaxUncommittedBytes(maxBytes int) { p.window.maxBytes = maxBytes }

func (w *replicationWindow) getFreeBytes() int {
	return min(cmp.Or(w.limitBytes, maxUnappliedBytes), cmp.Or(w.maxBytes, maxUnappliedBytes)) - w.usedBytes
}

// recordCommit takes an entry's size, usedBytes just after its proposal, and the time since.
func (w *replicationWindow) recordCommit(entryBytes, usedBytes int, duration time.Duration) {
	w.usedBytes -= entryBytes
	w.limitBytes = w.target.adjustLimit(w.limitBytes, maxUnappliedBytes, usedBytes, usedBytes == entryBytes, duration)
}

// commitTarget sizes a window by the durations of its commits.
type commitTarget struct{ minCommitDuration time.Duration }

func (c *commitTarget) getDuration() time.Duration {
	return max(commitMultiple*c.minCommitDuration, minTargetDuration)
}

// scaleWindow returns what commits within target, if usedBytes take duration.
func scaleWindow(usedBytes int, duration, target time.Duration) int {
	return int(float64(usedBytes) * float64(target) / float64(max(duration, time.Microsecond)))
}

// adjustLimit returns the window that follows limitBytes, which it does not raise beyond maxBytes.
// isDrained is whether the entry waited behind no more than the smallest window admits.
func (c *commitTarget) adjustLimit(limitBytes, maxBytes, usedBytes int, isDrained bool, duration time.Duration) int {
	duration = max(duration, time.Microsecond)
	// A child's or a successor's first commit may already wait behind its predecessor's backlog.
	c.minCommitDuration = cmp.Or(c.minCommitDuration, minTargetDuration/2)
	// A delay that the smallest window does not remove is the distance to the followers.
	if duration < c.minCommitDuration || limitBytes == minWindowBytes && isDrained {
		c.minCommitDuration = duration
	}
	target := c.getDuration()
	nextBytes := max(min(scaleWindow(usedBytes, duration, target), maxBytes), minWindowBytes)
	if duration > 2*target {
		return nextBytes
	} else if duration < target && limitBytes > 0 {
		return max(limitBytes, nextBytes)
	}
	return limitBytes
}
