package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
)

const (
	steadyRate = 100
	// steadyTimeout is the Go client's default.
	steadyTimeout = 10 * time.Second
)

// steadyLoad is an open loop of writes from a client that retries.
type steadyLoad struct {
	isStopped     bool
	outcomeCounts map[pb.Outcome]int
	// slowTime is when a write last failed, or took longer than maxSurgeLatency.
	slowTime time.Duration
}

func (s *scenario) startSteadyLoad(writesPerSecond int) *steadyLoad {
	load, client := &steadyLoad{outcomeCounts: map[pb.Outcome]int{}}, s.NewSelectingClient()
	client.HasCost = true
	s.repeat(2*time.Second/time.Duration(writesPerSecond), &load.isStopped, func() {
		start, put := s.Elapsed(), NewPut(fmt.Sprintf("q%03d#", s.Rand().IntN(400)), strings.Repeat("v", surgeValueBytes))
		// These writes stay out of the history: its checker cannot order so many concurrent requests.
		client.retry(put, steadyTimeout, func(response *pb.Response) {
			if load.outcomeCounts[response.Outcome]++; response.Failure != nil || s.Elapsed()-start > maxSurgeLatency {
				load.slowTime = s.Elapsed()
			}
		})
	})
	return load
}

// stopSteadyLoad waits for the open writes, which outcomeCounts and slowTime do not cover yet.
func (s *scenario) stopSteadyLoad(load *steadyLoad) {
	load.isStopped = true
	s.WaitUntil("the writes end", func() bool { return s.openRequestCount == 0 })
}

func (s *scenario) requireOnlyAppliedWrites(load *steadyLoad) {
	s.stopSteadyLoad(load)
	s.Positive(load.outcomeCounts[pb.Outcome_OUTCOME_APPLIED])
	s.Len(load.outcomeCounts, 1)
}

func TestRollingRestartOnBusyDisksFailsNoWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const logBytesPerSecond = steadyRate * surgeValueBytes * 10 / 7
		load, unthrottle := s.startSteadyLoad(steadyRate), s.throttleLogs(logBytesPerSecond)
		s.RunFor(time.Second)
		for range 3 {
			m := s.FindLeader(leftKey)
			// Retries would also outlast an election, so applied writes alone do not show a handover.
			hasSuccessor := false
			m.Stop(func() {
				hasSuccessor = slices.ContainsFunc(s.Machines, func(peer *Machine) bool {
					return peer != m && s.getLeaderStatus(peer, s.parentID) != nil
				})
			})
			s.RunFor(5 * time.Second)
			s.True(hasSuccessor, "%s exited before another node led shard %d", m.Name, s.parentID)
			unthrottle() // A new process counts its log's bytes from zero.
			m.Start()
			s.WaitUntil("the node starts", m.IsRunning)
			unthrottle = s.throttleLogs(logBytesPerSecond)
			s.waitForStatus(s.parentID, "the node is current", func(status *pb.ShardStatus) bool { return isCurrentIn(status, m) })
		}
		s.requireOnlyAppliedWrites(load)
		unthrottle()
	}, withLargeFiles, withUniformDisks)
}

func TestMildOverloadFailsOnlyItsExcessAndEnds(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const servedRate, seconds = steadyRate * 10 / 12, 30
		load, unthrottle := s.startSteadyLoad(steadyRate), s.throttleLogs(servedRate*surgeValueBytes)
		s.RunFor(seconds * time.Second)
		s.Positive(load.outcomeCounts[pb.Outcome_OUTCOME_REJECTED])
		s.Greater(load.outcomeCounts[pb.Outcome_OUTCOME_APPLIED], servedRate*seconds*9/10)
		unthrottle()
		s.RunFor(3 * time.Second)
		recoveryTime := s.Elapsed()
		s.RunFor(3 * time.Second)
		s.stopSteadyLoad(load)
		s.Less(load.slowTime, recoveryTime)
	}, withLargeFiles, withUniformDisks)
}

func TestReliefOfMildOverloadFailsNoWrite(t *testing.T) {
	const byteRate = surgeByteRate / 1.1
	runScenarios(t, map[string]Capacity{
		"CPU": {CPUBytesPerSecond: 3 * byteRate}, "disk": {DiskBytesPerSecond: 2 * byteRate}, "network": {NetworkBytesPerSecond: 2 * byteRate},
	}, func(s *scenario, capacity Capacity) {
		timeout := 20 * time.Second
		if capacity.NetworkBytesPerSecond > 0 { // The first leader counts as slow, and the moves share the saturated links.
			timeout = 30 * time.Second
		}
		s.SetAutomation(true)
		limits, load := s.SetCapacity(capacity), s.startSteadyLoad(surgeRate)
		defer limits.Release()
		s.True(s.RunUntil(func() bool {
			s.forgetPackets()
			return s.Elapsed() > load.slowTime+5*time.Second && s.FindRoute(leftKey).Shard.Id != s.parentID
		}, timeout), "no relief")
		s.requireOnlyAppliedWrites(load)
	}, withNodeCount(9), withLargeFiles, withUniformDisks, withNodeOptions(func(o *node.Options) { o.Config.LogRetainBytes = 8 << 20 }))
}
