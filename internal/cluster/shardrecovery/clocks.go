package shardrecovery

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// A recovered shard has one voter, whose clock alone sets the log time, and no command lowers that.
// So that clock must agree with over half of all that a recovery sees: the live nodes' and the caller's.

const (
	// maxClockDifference is well above the error of two correct clocks.
	maxClockDifference = 500 * time.Millisecond
	// maxCallerDelay bounds the time from the caller's reading of its clock to its request's arrival.
	maxCallerDelay = 3 * time.Second
)

// clockOffset bounds how far a clock is ahead of the coordinator's.
type clockOffset struct{ low, high time.Duration }

// newClockOffset takes a reading that was made between start and end of the coordinator's clock.
func newClockOffset(readingMicros int64, start, end ids.Timestamp) clockOffset {
	return clockOffset{ids.Timestamp(readingMicros).Sub(end), ids.Timestamp(readingMicros).Sub(start)}
}

// measureDifference returns the least by which the two clocks can differ.
func (o clockOffset) measureDifference(other clockOffset) time.Duration {
	return max(o.low-other.high, other.low-o.high, 0)
}

// findClockError returns how far the clock of node id is from the nearest that disagrees, or zero if over half of the clocks agree with it.
func (v *clusterView) findClockError(id ids.NodeID) (nearest time.Duration) {
	own, isKnown := v.clocks[id]
	agreeingCount := 0
	for _, other := range v.clocks {
		if difference := own.measureDifference(other); difference <= maxClockDifference {
			agreeingCount++
		} else if nearest == 0 || difference < nearest {
			nearest = difference
		}
	}
	if !isKnown || 2*agreeingCount > len(v.clocks) {
		return 0
	}
	return nearest
}

// listNodesWithAgreeingClocks returns the live nodes that may become a shard's only voter.
func (v *clusterView) listNodesWithAgreeingClocks() []ids.NodeID {
	return slices.DeleteFunc(v.listLiveNodes(), func(id ids.NodeID) bool { return v.findClockError(id) != 0 })
}

func (p *plan) checkClocks() error {
	for _, lost := range p.Shards {
		id := p.view.listLiveNodes()[0]
		if len(lost.Survivors) > 0 {
			id = ids.NodeID(lost.Survivors[0].NodeId)
		} else if len(p.view.listNodesWithAgreeingClocks()) > 0 {
			continue
		}
		if difference := p.view.findClockError(id); difference != 0 {
			return newRefusal("node %d would be the only voter of shard %d, but its clock differs by %v or more from at least half of the clocks "+
				"of the live nodes and of this command; correct the wrong clocks, and repeat the command", id, lost.Shard.Id, difference.Round(time.Millisecond))
		}
	}
	return nil
}
