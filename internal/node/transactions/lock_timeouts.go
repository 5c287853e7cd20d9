package transactions

import (
	"bytes"
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/admission"
)

const (
	// A resolution takes two commits, so after maxResolutionTime its home evidently does not answer.
	maxResolutionTime = time.Second
	// After refusalDelay, which outlasts an election, requests no longer wait for that home. They
	// would take memory here, locks in other partitions, and their clients' room for requests in flight.
	refusalDelay = admission.MaxWait
	// unresolvedRetryDelayMs paces their retries.
	unresolvedRetryDelayMs = 500
)

const silentHomeSuffix = ", which does not answer and may have lost its majority"

var lockTimeout = &pb.Failure{
	Reason: pb.Failure_REASON_OVERLOADED, Transient: true, LockTimeout: true, Message: "a key stayed locked by unfinished transactions",
}

// findUnresolved returns one of the call's blockers whose resolution has lasted for minDuration, or nil.
func (w *LockWaiter) findUnresolved(c *waitingCall, minDuration time.Duration) *blocker {
	for _, b := range c.blockers {
		if !b.isRemoved() && b.resolutionStart != 0 && w.sender.Runtime.Elapsed()-b.resolutionStart >= minDuration {
			return b
		}
	}
	return nil
}

// describeTimeout names no key beyond the request's partition, because the caller may not be allowed to read it.
func (w *LockWaiter) describeTimeout(c *waitingCall) *pb.Failure {
	if b := w.findUnresolved(c, maxResolutionTime); b != nil {
		cause := "waits for shard %d" + silentHomeSuffix
		if b.isDiskFull {
			cause = "waits for free disk space in shard %d, or in its own"
		}
		return newUnresolvedFailure(b.holder.Participant.Key, fmt.Sprintf(cause, w.sender.FindShard(b.holder.Attempt.Home)))
	}
	if c.orderKey != nil && w.sender.Runtime.Elapsed()-c.startTime >= maxLockAge+maxResolutionTime {
		return newUnresolvedFailure(c.orderKey, "is watched, and waits for the home of an earlier one"+silentHomeSuffix)
	}
	return lockTimeout
}

func newUnresolvedFailure(key []byte, cause string) *pb.Failure {
	failure := lockTimeout.CloneVT()
	failure.LockedPartition, failure.RetryDelayMs = bytes.Clone(keys.Partition(key)), unresolvedRetryDelayMs
	failure.Message += fmt.Sprintf(": partition %.100q %s", failure.LockedPartition, cause)
	return failure
}
