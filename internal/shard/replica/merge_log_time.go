package replica

import (
	"fmt"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// A merge's child takes the greater log time. If wrong clocks have put that ahead, it would expire the other
// parent's records, and refuse its writes. So the right parent's claim and the left one's commit each wait
// until a round has reached the shard's log time. From then on, both have the same voters, and so the same clocks.

// maxMergeLead is the lead of a log time for which a merge waits.
const maxMergeLead = time.Second

// hasReachedLogTime reports whether a correct clock has reached the applied log time.
func (c *splitCoordinator) hasReachedLogTime() bool {
	applied := &c.leader.replica.applied
	earliest, _, ok := c.leader.shared.Peers.BoundTime(applied.Shard)
	return ok && applied.LogTime <= earliest
}

// checkLogTimes returns why hasReachedLogTime will not hold soon for this shard or right, which may be nil.
// Until hasTimedOut, only a log time beyond the upper bound counts, because a further voter may raise the lower one.
func (c *splitCoordinator) checkLogTimes(right *Replica, hasTimedOut bool) error {
	left := c.leader.replica
	earliest, now, ok := c.leader.shared.Peers.BoundTime(left.applied.Shard)
	if hasTimedOut {
		now = earliest
	}
	for _, parent := range []*Replica{left, right} {
		if !ok || parent == nil {
			continue
		}
		if lead := ids.Timestamp(parent.applier.reportedLogTime.Load()).Sub(now); lead > maxMergeLead {
			return fmt.Errorf("the log time of shard %d is %v ahead of its voters' clocks, so a merge could expire records early",
				parent.shardID, lead.Round(time.Second))
		}
	}
	return nil
}
