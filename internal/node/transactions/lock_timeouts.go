package transactions

import (
	"bytes"
	"fmt"
	"maps"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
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
	// A partial export waits for a home that does not answer once in each stuckHomeLifetime, not for each of its locks.
	stuckHomeLifetime = 30 * time.Second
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

// recordStuckHome takes a call that has timed out.
func (w *LockWaiter) recordStuckHome(c *waitingCall) {
	if b := w.findUnresolved(c, maxResolutionTime); b != nil && !b.isDiskFull && c.Request.Scan.GetFailAtStuckLock() {
		now := w.sender.Runtime.Elapsed()
		maps.DeleteFunc(w.stuckHomes, func(_ ids.ShardID, endTime time.Duration) bool { return endTime <= now })
		w.stuckHomes[w.sender.FindShard(b.holder.Attempt.Home)] = now + stuckHomeLifetime
	}
}

// checkStuckHomes returns nil if c should wait for holders. Only the first is certain to lock the partition at which a scan begins.
func (w *LockWaiter) checkStuckHomes(c *waitingCall, holders []*pb.LockHolder) *pb.Failure {
	if !c.Request.Scan.GetFailAtStuckLock() {
		return nil
	}
	home := w.sender.FindShard(holders[0].Attempt.Home)
	if w.sender.Runtime.Elapsed() >= w.stuckHomes[home] || w.measureLockAge(holders[0]) < maxClaimedLockAge {
		return nil
	}
	return newUnresolvedFailure(holders[0].Participant.Key, fmt.Sprintf("waits for shard %d"+silentHomeSuffix, home))
}

func newUnresolvedFailure(key []byte, cause string) *pb.Failure {
	failure := lockTimeout.CloneVT()
	failure.LockedPartition, failure.RetryDelayMs = bytes.Clone(keys.Partition(key)), unresolvedRetryDelayMs
	failure.Message += fmt.Sprintf(": partition %.100q %s", failure.LockedPartition, cause)
	return failure
}
