package membership

import (
	"fmt"
	"math"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// contactTimeout is how long a move waits for the first answer of the learner's node.
	contactTimeout = 10 * time.Second
	// A move may take any time, but must make progress every progressTimeout, or
	// every downTimeout while the learner's node is down.
	progressTimeout = 2 * time.Minute
	downTimeout     = 30 * time.Second
	// A learner rereads its whole snapshot before it installs it, at no less than minRereadBytesPerSecond.
	minRereadBytesPerSecond = 16 << 20
	// earlierLearnerWait bounds how long the leader's replacement waits for learners that were added before it.
	earlierLearnerWait = time.Second
	// maxSnapshotCount ends a move whose snapshots keep failing, or keep being outrun by the log.
	maxSnapshotCount = 8
)

// learnerTracker tells a slow learner from one that will never catch up.
type learnerTracker struct {
	hasContact             bool
	liveTime, progressTime time.Duration
	snapshotBytes          uint64
	// maxAttemptBytes is the maximum since the last time without a snapshot, so a challenger that keeps failing makes no progress.
	maxAttemptBytes uint64
	snapshotCount   int
	minLag          ids.Index
	// currentTime is zero until the learner has been current.
	currentTime time.Duration
}

func newLearnerTracker(now time.Duration) *learnerTracker {
	return &learnerTracker{liveTime: now, progressTime: now, minLag: math.MaxUint64}
}

// findFailure returns why the move must be given up, or "".
func (t *learnerTracker) findFailure(learner *pb.Replica, progress Progress, now time.Duration) string {
	t.recordProgress(progress, now)
	timeout := progressTimeout
	if progress.SnapshotBytes == progress.SnapshotTotalBytes {
		timeout += time.Duration(progress.SnapshotBytes/minRereadBytesPerSecond) * time.Second
	}
	switch {
	case !t.hasContact && now-t.progressTime >= contactTimeout:
		return fmt.Sprintf("node %d did not answer for %v; check that the other nodes can reach its --advertise address",
			learner.NodeId, contactTimeout)
	case now-t.liveTime >= downTimeout:
		return fmt.Sprintf("node %d was down for %v", learner.NodeId, downTimeout)
	case now-t.progressTime >= timeout:
		return fmt.Sprintf("the replica on node %d made no progress for %v", learner.NodeId, timeout)
	case t.snapshotCount > maxSnapshotCount:
		return fmt.Sprintf("the replica on node %d did not catch up with %d snapshots", learner.NodeId, maxSnapshotCount)
	}
	return ""
}

func (t *learnerTracker) recordProgress(progress Progress, now time.Duration) {
	t.hasContact = t.hasContact || progress.HasResponded || progress.IsMissing || progress.SnapshotBytes > 0
	if progress.IsLive {
		t.liveTime = now
	}
	switch {
	case progress.SnapshotBytes > t.snapshotBytes, progress.AttemptBytes > t.maxAttemptBytes:
		if t.progressTime, t.minLag = now, math.MaxUint64; t.snapshotBytes == 0 {
			t.snapshotCount++
		}
	// A learner that applies entries more slowly than they commit makes no progress.
	case progress.IsCurrent, progress.HasResponded && progress.SnapshotBytes == 0 && progress.Lag < t.minLag:
		t.progressTime, t.minLag = now, progress.Lag
	}
	if t.snapshotBytes = progress.SnapshotBytes; t.snapshotBytes == 0 {
		t.maxAttemptBytes = 0
	}
	t.maxAttemptBytes = max(t.maxAttemptBytes, progress.AttemptBytes)
}
