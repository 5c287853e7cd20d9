package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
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
