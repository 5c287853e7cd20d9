package writepipeline

import (
	"math"
	"time"
)

const (
	// All of a node's shards share one log, which writes in arrival order. If it
	// took the disk's whole bandwidth, each shard would wait behind the busiest one's backlog.
	maxLogShare = 0.9
	// A log whose batches wait for minBacklogWait is offered more than its share shows.
	minBacklogWait  = 20 * time.Millisecond
	backloggedShare = 1.3
	// minLimitedBytesPerSecond is the rate below which a node's leaders together are not slowed for that.
	minLimitedBytesPerSecond = 1 << 20
	// shareGain damps each correction, because the share is measured over several calls.
	shareGain = 0.3
)

// diskShare limits the entries of a node's leaders while its log takes too much of the disk.
type diskShare struct {
	// limit is in bytes per second. Zero means none.
	limit float64
	// byteCount was proposed since updateTime.
	byteCount  int
	updateTime time.Duration
}

func (d *diskShare) update(share float64, wait, now time.Duration) {
	rate := float64(d.byteCount) / (now - d.updateTime).Seconds()
	d.byteCount, d.updateTime = 0, now
	// The bandwidth is an estimate, so only a backlog starts a limit.
	isBacklogged := share > maxLogShare && wait > minBacklogWait
	if isBacklogged && d.limit == 0 && rate > minLimitedBytesPerSecond {
		d.limit = rate
	}
	if isBacklogged {
		share = max(share, backloggedShare)
	}
	if share == 0 || share < maxLogShare && d.limit > 2*rate {
		d.limit = 0
	} else if d.limit > 0 {
		d.limit = max(d.limit*math.Pow(maxLogShare/share, shareGain), minLimitedBytesPerSecond)
	}
}
