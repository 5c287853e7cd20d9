package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
	"github.com/finchline/splitkv/test/knownbugs"
)

func newSurgeCluster(t *testing.T, nodeCount int) *surge {
	return &surge{Cluster: NewCluster(t, Options{
		Seed: 1, NodeCount: nodeCount, HasUniformDisks: true, Log: getLogWriter(),
		Configure: func(options *node.Options) {
			options.Storage.TableBytes, options.Log.SegmentBytes = 2<<20, 2<<20
			options.Log.CacheBytes, options.Config.LogRetainBytes = 32<<20, 8<<20
		},
	})}
}

// A follower needs a third of a leader's CPU, so the starved voter keeps up until it leads.
func TestStarvedVoterLeadsNoChild(t *testing.T) {
	t.Parallel()
	const leaderUtilization, duration = 0.75, 6 * time.Second
	s := newSurgeCluster(t, 3)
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

// With one voter dead, both others are in each commit, so their latencies as leaders are equal. Placement is frozen.
func TestStarvedLeaderHandsOverWhileAnotherVoterIsDead(t *testing.T) {
	t.Parallel()
	const leaderUtilization = 0.5
	s := newSurgeCluster(t, 3)
	starved := s.FindLeader(splitKey)
	s.ListFollowers(splitKey)[1].Kill()
	s.SetCapacity(Capacity{CPUBytesPerSecond: 3 * surgeByteRate / leaderUtilization})
	s.sendWrites()
	s.RunFor(2 * time.Second)
	starved.ForeignCPUShare = 2.0 / 3
	start := s.Elapsed()
	s.RunFor(6 * time.Second)
	require.Less(t, s.slowTime-start, 4*time.Second, "%d writes are pending", s.pendingCount)
	require.NotEqual(t, starved.Name, s.FindLeader(splitKey).Name)
}

// SURGE-8: no rule spares a voter its work as a follower, so the commits wait until another node has a copy.
func TestKnownBugRequiredFollowerWithoutCPUDelaysWrites(t *testing.T) {
	t.Parallel()
	const leaderUtilization, followerDemandRatio = 0.5, 3
	s := newSurgeCluster(t, 6)
	s.SetAutomation(true)
	s.SetCapacity(Capacity{CPUBytesPerSecond: 3 * surgeByteRate / leaderUtilization})
	s.sendWrites()
	s.RunFor(2 * time.Second)
	require.Zero(t, s.slowTime, "a write was slow before the faults")
	followers := s.ListFollowers(splitKey)
	starved := followers[0]
	starved.ForeignCPUShare = 1 - leaderUtilization/3/followerDemandRatio
	s.Network.Drop(func(packet *Packet) bool { // Capacity charges a follower for its entries, but delays only its requests.
		wait := starved.queues.cpu.end - s.Elapsed()
		isDelayed := packet.From == starved && packet.Message.Replica != nil && wait > 0
		if isDelayed {
			s.After(wait, func() { s.Network.Deliver(packet) })
		}
		return isDelayed
	})
	followers[1].Kill()
	var maxPendingCount int
	for range 50 {
		s.RunFor(100 * time.Millisecond)
		maxPendingCount = max(maxPendingCount, s.pendingCount)
	}
	s.hasEnded = true
	backlog := time.Duration(maxPendingCount) * time.Second / surgeRate
	knownbugs.ExpectFailure(t, "SURGE-8", backlog > time.Second, fmt.Sprintf("the writes of %v were pending at once", backlog))
}

// SURGE-7: the gateways' first credits take a starved leader seconds to receive. It then
// counts as stalled, and hands over to a voter that is as starved and gets such credits again.
func TestKnownBugStarvedVotersOfOverloadedShardServeNothingForSeconds(t *testing.T) {
	t.Parallel()
	const processCount, interval, duration = 6, 50 * time.Millisecond, 5 * time.Second
	s := newScenario(t, 1, []scenarioOption{withNodeCount(21), withUniformDisks})
	var undos []func()
	for _, m := range append(s.ListFollowers(leftKey), s.leader) {
		undos = append(undos, s.limitSharedCore(m, processCount))
	}
	load := s.startSurge(4000, 10*time.Second)
	var pause, longestPause time.Duration
	for range duration / interval {
		clear(load.outcomeCounts)
		s.RunFor(interval)
		if pause += interval; load.outcomeCounts[pb.Outcome_OUTCOME_APPLIED] > 0 {
			pause = 0
		}
		longestPause = max(longestPause, pause)
	}
	for _, undo := range undos {
		undo()
	}
	s.stopSurge(load)
	knownbugs.ExpectFailure(t, "SURGE-7", longestPause > time.Second, fmt.Sprintf("no write applied for %v", longestPause))
}
