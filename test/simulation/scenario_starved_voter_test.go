package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
)

// A follower needs a third of a leader's CPU, so the starved voter keeps up until it leads.
func TestStarvedVoterLeadsNoChild(t *testing.T) {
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
	require.Zero(t, s.slowTime, "a write was slow after the split, and %d are pending", s.pendingCount)
	require.NotContains(t, []string{s.FindLeader("p000#").Name, s.FindLeader("p399#").Name}, starved.Name)
}

// serializeFetches makes each machine finish one fetch per fetchInterval, as a process that is starved of CPU does.
func (s *scenario) serializeFetches(fetchInterval time.Duration) {
	busyUntil := map[*Machine]time.Duration{}
	s.OnEachFailpoint(nil, "fetch.after", func(m *Machine, _ string) {
		busyUntil[m] = max(busyUntil[m], s.Elapsed()) + fetchInterval
		m.running.process.Sleep(busyUntil[m] - s.Elapsed())
	})
}

// No write may expire while its fetch waits, which would discard the fetch. See journal/bug-surge-7-starved-voters.md.
func TestStarvedVotersServeNearTheirCapacity(t *testing.T) {
	t.Parallel()
	const fetchInterval, warmUpDuration, duration = 400 * time.Millisecond, 7 * time.Second, 12 * time.Second
	s := newScenario(t, 1, []scenarioOption{withNodeCount(21), withUniformDisks})
	s.serializeFetches(fetchInterval)
	initialTerm, load := s.FindRoute(leftKey).Term, s.startSurge(4000, 10*time.Second)
	s.RunFor(warmUpDuration)
	clear(load.outcomeCounts)
	s.RunFor(duration)
	goodput := float64(load.outcomeCounts[pb.Outcome_OUTCOME_APPLIED]) / duration.Seconds()
	capacity := writepipeline.MaxFetchCalls / fetchInterval.Seconds()
	require.GreaterOrEqual(t, goodput, 0.75*capacity, "%d changes of term", s.FindRoute(leftKey).Term-initialTerm)
}
