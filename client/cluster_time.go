package client

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// A write's deadline is in cluster time, and SettledAt says when that has passed.
// Both rest on a time that a majority of some shard's clocks has reached: a
// node's confirmed time, or the time in a shard's rejection. A reading can only be late.

const (
	// timeQueryDeadline has passed in every shard. A write that carries it cannot
	// apply, and its rejection tells the shard's time.
	timeQueryDeadline ids.Timestamp = 1
	// maxReadingDelay is the longest round trip whose reading may set the time back.
	maxReadingDelay = time.Second
	// driftDivisor bounds the error of the monotonic clock's rate, at 1%.
	driftDivisor = 100
)

// timeReading is a node's cluster time, as of the instant at which readClock returned zero.
type timeReading struct {
	epoch       ids.Timestamp
	receivedAt  time.Duration
	isConfirmed bool
}

func newTimeReading(micros int64, isConfirmed bool, receivedAt time.Duration) timeReading {
	if micros == 0 {
		return timeReading{}
	}
	return timeReading{ids.Timestamp(micros).Add(-receivedAt), receivedAt, isConfirmed}
}

func readBatchTime(batch *pb.ResponseBatch, receivedAt time.Duration) timeReading {
	return newTimeReading(batch.ClusterTimeMicros, !batch.ClusterTimeUnconfirmed, receivedAt)
}

// update adopts next, unless it is worse. Without isPrompt, next may have waited for any time.
func (r *timeReading) update(next timeReading, isPrompt bool) {
	switch {
	case next.epoch == 0, r.isConfirmed && !next.isConfirmed:
	case next.isConfirmed != r.isConfirmed, isPrompt, next.epoch > r.epoch:
		*r = next
	}
}

// findLastCall returns nil unless the batch's last response is for a current attempt.
func (b *receivedBatch) findLastCall() *call {
	if len(b.responses) == 0 {
		return nil
	}
	return b.connection.attempts.findCall(b.responses[len(b.responses)-1].Id)
}

// isPrompt reports whether batch answers a recent call, and so has waited in no socket or paused process.
func (b *receivedBatch) isPrompt() bool {
	call := b.findLastCall()
	return call != nil && b.time.receivedAt-call.start < maxReadingDelay
}

// clusterClock is a client's estimate of the cluster's time.
type clusterClock struct {
	clusterTime timeReading
	// wallEpoch is the local wall clock when readClock returned zero, which no node can mislead.
	wallEpoch ids.Timestamp
}

func (c *clusterClock) recordTime(reading timeReading, isPrompt bool) {
	c.wallEpoch = readWallEpoch()
	c.clusterTime.update(reading, isPrompt)
}

func (c *clusterClock) estimateWriteDeadline(call *call) ids.Timestamp {
	return c.clusterTime.epoch.Add(call.deadline + deadlineSlack)
}

// assignWriteDeadline precedes each attempt of a write.
func (c *clusterClock) assignWriteDeadline(call *call) {
	if call.writeDeadline <= timeQueryDeadline {
		if call.writeDeadline = timeQueryDeadline; c.clusterTime.isConfirmed {
			call.writeDeadline = c.estimateWriteDeadline(call)
		}
	}
	call.retry.IsWrite = call.writeDeadline != timeQueryDeadline
}

// renewWriteDeadline reports whether result, which would end call, shows only that
// the client's time was behind. No attempt of a rejected write can still apply, so
// the next may have a later deadline.
func (c *clusterClock) renewWriteDeadline(call *call, result *pb.Response, now time.Duration) bool {
	if result.Failure.GetReason() != ReasonDeadlinePassed {
		return false
	}
	c.clusterTime.update(newTimeReading(result.Failure.ShardTimeMicros, true, now), false)
	deadline := c.estimateWriteDeadline(call)
	if result.Outcome != pb.Outcome_OUTCOME_REJECTED || deadline.Sub(call.writeDeadline) < maxReadingDelay {
		return false
	}
	call.writeDeadline = deadline
	return true
}

// getSettleTime returns the UnknownError.SettledAt of a finished write.
func (c *clusterClock) getSettleTime(call *call) time.Time {
	reading := c.clusterTime
	if !reading.isConfirmed {
		// The leader's release tells no time. One of these two clocks may be ahead.
		reading.epoch = min(reading.epoch, c.wallEpoch)
	}
	settleTime := call.writeDeadline.Add(pb.SettleDelay).Sub(reading.epoch)
	return time.Now().Add(settleTime + max(settleTime-reading.receivedAt, 0)/driftDivisor - readClock())
}
