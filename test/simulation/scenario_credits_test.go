package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// In these tests, the latency does not depend on the load, so no write should wait for credit.

func (s *scenario) startWritesWithTTL(writesPerSecond int, timeout, ttl time.Duration) *gatewayLoad {
	return s.startRequests(writesPerSecond, timeout, func() *pb.Request {
		request := NewPut(fmt.Sprintf("p%02d#surge", s.Rand().IntN(16)), "1")
		request.Txn.Mutations[0].TtlMs = uint64(ttl.Milliseconds())
		return request
	})
}

// requireNoBacklog lets the credits grow, and then requires every write to apply, within about maxLatency.
func (s *scenario) requireNoBacklog(load *gatewayLoad, writesPerSecond int, maxLatency time.Duration) {
	s.RunFor(1500 * time.Millisecond)
	clear(load.outcomeCounts)
	s.RunFor(time.Second)
	s.Len(load.outcomeCounts, 1, "every write applies: %v", load.outcomeCounts)
	s.Less(load.pendingCount, int(float64(writesPerSecond)*maxLatency.Seconds()))
	s.stopSurge(load)
}

func TestShortTimeoutsAcrossZonesAreServedByIdleLeader(t *testing.T) {
	type variant struct{ timeout, ttl time.Duration }
	runScenarios(t, map[string]variant{
		"no TTL": {timeout: 200 * time.Millisecond}, "TTL": {timeout: 250 * time.Millisecond, ttl: time.Hour},
	}, func(s *scenario, v variant) {
		const writesPerSecond = 16_000
		s.delayAllLinks(20 * time.Millisecond)
		s.requireNoBacklog(s.startWritesWithTTL(writesPerSecond, v.timeout, v.ttl), writesPerSecond, v.timeout)
	}, withUniformDisks)
}

// After a zone's loss, the cores are busy with other work, and the one remaining follower answers late.
func TestBusyLeaderWithSlowFollowersLeavesNoBacklogInGateways(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const writesPerSecond = 12_000
		s.delayAllLinks(20 * time.Millisecond)
		for _, m := range []*Machine{s.follower, s.other} {
			defer m.SlowDown(Slowdown{LogSyncDelay: 60 * time.Millisecond})()
		}
		s.leader.CPUUtilization = 0.95
		s.requireNoBacklog(s.startWritesWithTTL(writesPerSecond, 10*time.Second, time.Hour), writesPerSecond, 400*time.Millisecond)
	}, withUniformDisks)
}

func TestSlowFetchesLeaveNoBacklogInGateways(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const writesPerSecond, fetchDuration = 4000, 150 * time.Millisecond
		defer s.OnEachFailpoint(s.leader, "fetch.after", func(m *Machine, _ string) { m.running.process.Sleep(fetchDuration) })()
		s.requireNoBacklog(s.startSurge(writesPerSecond, 10*time.Second), writesPerSecond, 3*fetchDuration)
	}, withUniformDisks)
}

// A write with a TTL takes up to five round trips of 40 ms here: the forward's, and a wait and a round for both the time and its entry.
func TestKnownBugIdleLeaderAcrossZonesRejectsWritesWithTTL(t *testing.T) {
	t.Parallel()
	const writesPerSecond, timeout, maxSeedCount = 16_000, 250 * time.Millisecond, 12
	var rejectedCount int
	for seed := *firstSeed; seed < *firstSeed+maxSeedCount && rejectedCount == 0; seed++ {
		s := newScenario(t, seed, []scenarioOption{withUniformDisks})
		s.delayAllLinks(20 * time.Millisecond)
		s.RunFor(10 * time.Second) // The nodes forget the round trips of the set-up.
		load := s.startWritesWithTTL(writesPerSecond, timeout, time.Hour)
		s.RunFor(1500 * time.Millisecond)
		clear(load.outcomeCounts)
		s.RunFor(time.Second)
		rejectedCount = load.outcomeCounts[pb.Outcome_OUTCOME_REJECTED]
		s.stopSurge(load)
	}
	knownbugs.ExpectFailure(t, "LOAD-40", rejectedCount > 0, fmt.Sprint(rejectedCount, " of ", writesPerSecond, " writes in one second were rejected"))
}
