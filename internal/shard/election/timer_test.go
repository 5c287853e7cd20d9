package election

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// countTicks returns the ticks until each decision is first made, or zero if the timeout comes first.
func countTicks(timer *Timer, extension int) (wakeCount, forgetCount, timeoutCount int) {
	for count := 1; ; count++ {
		decision := timer.Tick(func() int { return extension })
		if decision.MustWakeMembers {
			wakeCount = count
		}
		if decision.MustForgetLeader && forgetCount == 0 {
			forgetCount = count
		}
		if decision.HasTimedOut {
			return wakeCount, forgetCount, count
		}
	}
}

func TestSecondFollowerCanVoteBeforeTheFirstCampaigns(t *testing.T) {
	for _, extension := range []int{0, 70} {
		var first, second Timer
		first.RecordLeader(0, true)
		second.RecordLeader(1, false)
		wakeCount, _, firstCount := countTicks(&first, extension)
		secondWakeCount, forgetCount, secondCount := countTicks(&second, extension)
		require.Zero(t, secondWakeCount)
		require.IsIncreasing(t, []int{0, wakeCount, forgetCount, firstCount, secondCount})
		require.Equal(t, electionTicks+extension, firstCount)
	}
}

func TestQuiescentSilenceCounts(t *testing.T) {
	var timer Timer
	timer.RecordLeader(0, true)
	timer.Resume(SuspicionTicks)
	wakeCount, _, timeoutCount := countTicks(&timer, 0)
	require.Equal(t, []int{1, electionTicks - SuspicionTicks}, []int{wakeCount, timeoutCount})
}

func TestRetriesBackOffWithinBounds(t *testing.T) {
	timer, maxCount := Timer{Random: rand.NewPCG(1, 1)}, 0
	for range 100 {
		timer.RecordElection()
		_, _, count := countTicks(&timer, 0)
		maxCount = max(maxCount, count)
	}
	require.InDelta(t, electionTicks+maxBackoff*jitterTicks, maxCount, jitterTicks)
	for _, minCount := range []int{preVoteRetryTicks, 2 * preVoteRetryTicks, electionTicks, electionTicks} {
		timer.ScheduleRetry()
		_, _, count := countTicks(&timer, 0)
		require.IsIncreasing(t, []int{minCount - 1, count, 2 * minCount})
	}
}

func TestSuccessorsOfALeaderDifferBetweenShards(t *testing.T) {
	shard, firstRanks := &pb.Shard{}, map[int]bool{}
	for id := range uint64(3) {
		shard.Replicas = append(shard.Replicas, &pb.Replica{ReplicaId: id + 1, Role: pb.Replica_ROLE_VOTER})
	}
	for shard.Id = range uint64(3) {
		require.Equal(t, 1, GetRank(shard, 2, 1)+GetRank(shard, 3, 1))
		firstRanks[GetRank(shard, 2, 1)] = true
	}
	require.Len(t, firstRanks, 2)
}
