package txntable

import (
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// Only its home knows whether an intent has committed. But from the intent's settle time on, its attempt has either
// taken its position in the serial order, or never will. A later request can therefore be ordered after it without the home.
// Only the order of a watch's events depends on that time.

const (
	// CommitTimeout is the time from a prepare to the commit deadline that it may set.
	CommitTimeout = time.Second
	// MaxCommitReadDelay after the evaluation of a commit with a deadline, its home's reads wait for it.
	MaxCommitReadDelay = 300 * time.Millisecond
	// clockMargin covers the offset between two correct clocks.
	clockMargin = 200 * time.Millisecond
	// logTimeMargin covers the wait of reads for any entry, and a home whose log time is behind.
	logTimeMargin = 2 * time.Second
)

// GetSettleTime counts the age of the intent as well as the attempt's deadline, which comes from the coordinator's clock.
// An intent with a reservation never settles, because the values of its key's events are those of the order of the releases.
func GetSettleTime(intent *statepb.TxnIntent) ids.Timestamp {
	if slices.ContainsFunc(intent.Locks, func(lock *statepb.TxnLock) bool { return lock.Mode == statepb.TxnLock_MODE_RESERVED }) {
		return math.MaxInt64
	}
	if intent.CommitDeadlineMicros != 0 {
		return ids.Timestamp(intent.CommitDeadlineMicros).Add(MaxCommitReadDelay + clockMargin)
	}
	return max(intent.Attempt.StartTime(), ids.Timestamp(intent.LogTimeMicros)).Add(pb.TxnAttemptLifetime + logTimeMargin)
}

// IsSettled reports whether the settle time of intent precedes now.
func IsSettled(intent *statepb.TxnIntent, now ids.Timestamp) bool { return GetSettleTime(intent) < now }
