package reads

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// settleInterval is a small part of pb.SettleDelay. The rest covers the lag of log time.
const settleInterval = 500 * time.Millisecond

// SettledIndex covers every entry that was proposed over 3*settleInterval ago, and
// reads wait for it. An entry can commit any time after its writes' deadlines.
// Without the wait, a caller could find its unknown write absent, act on that,
// and have it appear later. On a healthy shard these entries have long committed.
type SettledIndex struct {
	index, sample ids.Index
	sampleTime    time.Duration
}

// Update returns the index, given the last one proposed.
func (s *SettledIndex) Update(lastIndex ids.Index, now time.Duration) ids.Index {
	switch age := now - s.sampleTime; {
	case age >= 2*settleInterval: // the leader was idle or paused
		s.index, s.sample, s.sampleTime = lastIndex, lastIndex, now
	case age >= settleInterval:
		s.index, s.sample, s.sampleTime = s.sample, lastIndex, now
	}
	return s.index
}
