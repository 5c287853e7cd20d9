package writepipeline

import (
	"math"
	"time"
)

const (
	// All of a node's shards share one log, which writes in arrival order. If it
	// took the disk's whole bandwidth, each shard would wait behind the busiest one's backlog.
	maxLogShare = 0.9
	// The bandwidth is an estimate, so a limit starts only if the log's batches also wait for minBacklogWait.
	minBacklogWait = 20 * time.Millisecond
	// The log's queue lowers the target share by its length over drainDuration, to no less than minLogShare.
	drainDuration = 2 * time.Second
	minLogShare   = 0.5
	// From a queue of longQueueDuration on, a correction downwards is not damped.
	longQueueDuration = 200 * time.Millisecond
	// A node's leaders together are never slowed below minLimitedBytesPerSecond or minLimitedShare
	// of the bandwidth, whichever is less. The other voters' nodes have the same minimum.
	minLimitedBytesPerSecond = 1 << 20
	minLimitedShare          = 0.1
	// A limit below evenShare of the bandwidth rises as fast as one of that size, so the voters' limits converge.
	evenShare = maxLogShare / 3
	// A sample may hold only two or three large writes, so it has sampleWeight in a moving average.
	sampleWeight = 0.4
	// shareGain damps each correction, because the share is measured over several calls.
	shareGain = 0.3
	// A limit ends once it has been unused for unusedLimitTimeout, which outlasts a cutover or a stall of the process.
	unusedLimitTimeout = 2 * time.Second
)

// LogSample describes a node's log at one moment.
type LogSample struct {
	// BytesPerSecond is the disk's bandwidth, or zero if that is unknown.
	BytesPerSecond float64
	// Share is the part of it that the log has recently written. It is zero while the bandwidth is unconfirmed.
	Share float64
	// Wait is how long recent batches took.
	Wait time.Duration
	// WrittenBytes is cumulative. PendingBytes are queued behind them.
	WrittenBytes, PendingBytes int64
}

// diskShare limits the entries of a node's leaders while its log is offered too much for the disk.
type diskShare struct {
	// limit is in bytes per second. Zero means none.
	limit float64
	// byteCount was proposed since updateTime, when the leaders of all nodes had appended appendedBytes to the log.
	byteCount     int
	appendedBytes int64
	updateTime    time.Duration
	// proposalRate and appendRate are the moving averages of those two, in bytes per second.
	proposalRate, appendRate float64
	// usedTime is when the limit was last needed.
	usedTime time.Duration
}

func (d *diskShare) update(sample LogSample, now time.Duration) {
	seconds, appendedBytes := (now - d.updateTime).Seconds(), sample.WrittenBytes+sample.PendingBytes
	proposalRate, appendRate := float64(d.byteCount)/seconds, float64(max(appendedBytes-d.appendedBytes, 1))/seconds
	d.byteCount, d.appendedBytes, d.updateTime = 0, max(appendedBytes, d.appendedBytes), now
	d.proposalRate += sampleWeight * (proposalRate - d.proposalRate)
	d.appendRate += sampleWeight * (appendRate - d.appendRate)
	bandwidth := sample.BytesPerSecond
	if bandwidth == 0 {
		d.limit = 0
		return
	}
	minLimit := min(minLimitedBytesPerSecond, minLimitedShare*bandwidth)
	isStarting := d.limit == 0
	if isStarting {
		if sample.Share == 0 || sample.Wait <= minBacklogWait || appendRate <= maxLogShare*bandwidth || proposalRate <= minLimit {
			return
		}
		// The average of a node whose leaders have just started would give it too small a part.
		d.proposalRate = max(d.proposalRate, proposalRate)
	}
	queueSeconds := float64(sample.PendingBytes) / bandwidth
	isQueueLong, isUsed := queueSeconds >= longQueueDuration.Seconds(), d.limit <= 2*d.proposalRate
	// If all nodes multiply their rates by correction, the log has its target share.
	correction := max(maxLogShare-queueSeconds/drainDuration.Seconds(), minLogShare) * bandwidth / d.appendRate
	switch step := math.Pow(min(correction, 2), shareGain) - 1; {
	case isStarting, isQueueLong && correction*d.proposalRate < d.limit:
		d.limit = correction * d.proposalRate
	case step < 0:
		d.limit += step * d.limit
	case isUsed:
		d.limit += step * max(d.limit, evenShare*bandwidth)
	}
	d.limit = max(d.limit, minLimit)
	if isStarting || isQueueLong || correction <= 1 || isUsed {
		d.usedTime = now
	} else if now-d.usedTime >= unusedLimitTimeout {
		d.limit = 0
	}
}
