package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/test/knownbugs"
)

// A follower needs a third of a leader's CPU, so the starved voter keeps up until it leads.
func TestKnownBugSplitGivesLoadToStarvedVoter(t *testing.T) {
	t.Parallel()
	const leaderUtilization, duration = 0.75, 6 * time.Second
	s := &surge{Cluster: NewCluster(t, Options{
		Seed: 1, HasUniformDisks: true, Log: getLogWriter(),
		Configure: func(options *node.Options) {
			options.Storage.TableBytes, options.Log.SegmentBytes = 2<<20, 2<<20
			options.Log.CacheBytes, options.Config.LogRetainBytes = 32<<20, 8<<20
		},
	})}
	followers := s.ListFollowers(splitKey)
	starved := followers[0]
	starved.ForeignCPUShare = 2.0 / 3
	followers[1].Kill()
	s.SetCapacity(Capacity{CPUBytesPerSecond: 3 * surgeByteRate / leaderUtilization})
	s.sendWrites()
	s.RunFor(2 * time.Second)
	require.Zero(t, s.slowTime, "a write was slow before the split")

	s.Split("p200#", pb.Cut_CUT_LINK)
	s.SetAutomation(true)
	s.RunFor(duration)
	knownbugs.ExpectFailure(t, "LOAD-39", s.Elapsed()-s.slowTime < time.Second, fmt.Sprintf(
		"%v after the split, %d writes of %d/s are pending; %s is starved, and %s and %s lead",
		duration, s.pendingCount, surgeRate, starved.Name, s.FindLeader("p000#").Name, s.FindLeader("p399#").Name))
}

// Each write takes about 100 ms, and no resource has a limit. The credits' target latency is a quarter of the timeout.
func TestKnownBugCreditsRejectWritesOfIdleLeaderAcrossZones(t *testing.T) {
	t.Parallel()
	const writesPerSecond, shortTimeout = 16_000, 200 * time.Millisecond
	measureRejectedShare := func(timeout time.Duration) float64 {
		s := newScenario(t, 1, []scenarioOption{withUniformDisks})
		s.delayAllLinks(20 * time.Millisecond)
		load := s.startSurge(writesPerSecond, timeout)
		s.RunFor(1500 * time.Millisecond)
		clear(load.outcomeCounts)
		s.RunFor(time.Second)
		return float64(load.outcomeCounts[pb.Outcome_OUTCOME_REJECTED]) / writesPerSecond
	}
	require.Zero(t, measureRejectedShare(time.Second))
	share := measureRejectedShare(shortTimeout)
	knownbugs.ExpectFailure(t, "LOAD-40", share > 0.05, fmt.Sprintf("%.0f%% of the writes with a timeout of %v were rejected", 100*share, shortTimeout))
}
