package replica

import (
	"math"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
)

// updatePace limits the leader's entries to what a majority can apply. Otherwise the followers'
// logs would grow without bound, and a successor would apply all of that before its first write.
func (f *followers) updatePace() {
	l := f.leader
	majorityRate, awaitedRate := 0.0, math.Inf(1)
	for _, member := range l.replica.applied.Shard.Replicas {
		if id := member.ReplicaID(); id != l.replica.id && f.get(id).hasResponded {
			f.get(id).pace.Update(f.takeSample(id), l.now)
		}
	}
	for _, member := range l.replica.applied.Shard.Replicas {
		rate := f.get(member.ReplicaID()).pace.GetBytesPerSecond()
		canSustain := func(id ids.ReplicaID) bool {
			return f.hasHeardRecently(id) && f.get(id).pace.GetBytesPerSecond() >= rate
		}
		if rate > majorityRate && f.hasMajority(canSustain) {
			majorityRate = rate
		}
		if _, isAwaited := l.coordinator.catchUpStarts[member.ReplicaID()]; isAwaited {
			awaitedRate = min(awaitedRate, rate)
		}
	}
	// Without a responsive majority, the last limit stays.
	if majorityRate > 0 {
		l.writes.SetFollowerLimit(majorityRate)
		l.writes.SetCutoverLimit(awaitedRate)
	}
}

func (f *followers) takeSample(id ids.ReplicaID) writepipeline.FollowerSample {
	state, group := f.get(id), f.leader.group
	earlierCommit := f.recentTicks[countTicks(writepipeline.LagDuration)].commit
	sample := writepipeline.FollowerSample{IsLate: state.applied < earlierCommit, StoragePressure: state.usage.StoragePressure}
	if sample.IsLate {
		if term, _ := group.log.Term(uint64(state.applied)); ids.Term(term) < f.leader.term {
			sample.RecentBytes = group.log.BytesAfter(earlierCommit)
		}
	}
	if state.sampledIndex != 0 {
		sample.AppliedBytes = f.estimateBytes(state.sampledIndex, state.applied)
	}
	if state.sampledIndex = state.applied; !f.isCurrent(id) {
		sample.BacklogBytes = f.estimateBytes(state.applied, min(f.getProgress(id).Match, group.commit))
	}
	return sample
}

// estimateBytes returns the size of the entries in (after, through]. A leader need not keep entries
// that its followers have logged, so those that it has truncated count at the mean size.
func (f *followers) estimateBytes(after, through ids.Index) int64 {
	if through <= after {
		return 0
	}
	log := f.leader.group.log
	first, _ := log.FirstIndex()
	truncated := ids.Index(first - 1)
	if last := log.LastEntry().Index; last > truncated {
		f.meanEntryBytes = log.BytesAfter(truncated) / int64(last-truncated)
	}
	return log.BytesAfter(after) - log.BytesAfter(through) + f.meanEntryBytes*int64(min(through, truncated)-min(after, truncated))
}
