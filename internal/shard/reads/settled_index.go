package reads

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// settleInterval is a small part of pb.SettleDelay. The rest covers the lag of log time.
const settleInterval = 500 * time.Millisecond

// SettledIndex covers every entry that was proposed over 3*settleInterval ago, and
// reads wait for it. An entry can commit any time after its writes' deadlines.
// Without the wait, a caller could find its unknown write absent, act on that,
// and have it appear later. On a healthy shard these entries have long committed.
//
// It covers a commit with a deadline sooner, because its participants then order later writes after it.
type SettledIndex struct{ entries, deadlineCommits delayedIndex }

// Update returns the index, given the last one proposed, and the last of a commit with a deadline.
func (s *SettledIndex) Update(lastIndex, deadlineCommitIndex ids.Index, now time.Duration) ids.Index {
	return max(s.entries.update(lastIndex, settleInterval, now), s.deadlineCommits.update(deadlineCommitIndex, txntable.MaxCommitReadDelay/3, now))
}

// delayedIndex follows a rising index with a delay of at most three intervals.
type delayedIndex struct {
	index, sample ids.Index
	sampleTime    time.Duration
}

func (d *delayedIndex) update(lastIndex ids.Index, interval, now time.Duration) ids.Index {
	switch age := now - d.sampleTime; {
	case age >= 2*interval: // the leader was idle or paused
		d.index, d.sample, d.sampleTime = lastIndex, lastIndex, now
	case age >= interval:
		d.index, d.sample, d.sampleTime = d.sample, lastIndex, now
	}
	return d.index
}
