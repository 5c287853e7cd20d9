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
	minCommitDuration     time.Duration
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
	duration = max(duration, time.Microsecond)
	// A child's or a successor's first commit may already wait behind its predecessor's backlog.
	w.minCommitDuration = cmp.Or(w.minCommitDuration, minTargetDuration/2)
	// A delay that the smallest window does not remove is the distance to the followers.
	if duration < w.minCommitDuration || w.limitBytes == minWindowBytes && usedBytes == entryBytes {
		w.minCommitDuration = duration
	}
	target := max(commitMultiple*w.minCommitDuration, minTargetDuration)
	limitBytes := min(max(int(float64(usedBytes)*float64(target)/float64(duration)), minWindowBytes), maxUnappliedBytes)
	if duration > 2*target {
		w.limitBytes = limitBytes
	} else if duration < target && w.limitBytes > 0 {
		w.limitBytes = max(w.limitBytes, limitBytes)
	}
}
