package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

// newStarvedModel gives the nodes the available numbers of their 8 cores. Node 0 leads, and waits too briefly for a verdict by latency.
func newStarvedModel(availableCoreCounts [3]float64) *model {
	m := newModel()
	for index, count := range availableCoreCounts {
		m.readings[index].AvailableCoreCount = count
	}
	m.impairments[0] = impairment{timerDelay: 10 * time.Millisecond, cpuUtilization: 0.25}
	return m
}

func TestStarvedNodeIsSlowOnlyWhileMajorityNeedsIt(t *testing.T) {
	m := newStarvedModel([3]float64{2, 4, 4})
	m.runFor(5 * time.Second)
	require.True(t, m.monitors[0].IsStarved())
	require.Zero(t, m.transferCount)

	m.impairments[2].isDown = true
	m.runFor(3 * time.Second)
	require.Equal(t, 1, m.leader)
	require.Contains(t, m.monitors[0].GetSlowReason(), "2.0 of its 8 cores")

	// Neither the end of its waits nor a busier peer restores its leaderships.
	m.impairments[0], m.readings[1].AvailableCoreCount = impairment{}, 3
	m.runFor(time.Minute)
	require.True(t, m.monitors[1].IsSlow(0))
	require.True(t, m.monitors[0].IsStarved())

	m.impairments[2].isDown = false
	m.runFor(minRecoveryPeriod + 2*time.Second)
	require.False(t, m.monitors[1].IsSlow(0))
}

// Voter 3 is down. Node 2 is healthy, and is a voter of another shard.
func TestStarvedNodeIsNotSlowWhileOneShardHasOnlyStarvedVoters(t *testing.T) {
	m := newStarvedModel([3]float64{2, 2, 8})
	m.impairments[1] = m.impairments[0]
	m.readings[0].VoterSets = [][]ids.NodeID{{0, 1, 3}, {0, 2, 3}}
	m.readings[1].VoterSets = [][]ids.NodeID{{0, 1, 3}}
	m.runFor(10 * time.Second)
	for _, monitor := range m.monitors[:2] {
		require.True(t, monitor.IsStarved())
		require.Empty(t, monitor.GetSlowReason())
	}

	m.impairments[1], m.readings[1].AvailableCoreCount = impairment{}, 8
	m.runFor(3 * time.Second)
	require.Contains(t, m.monitors[0].GetSlowReason(), "2.0 of its 8 cores")
}

func TestRequiredNodeKeepsItsLeaderships(t *testing.T) {
	for name, change := range map[string]func(*model){
		"its peer has little more CPU": func(m *model) { m.readings[1].AvailableCoreCount = 3.5 },
		"it has little to do":          func(m *model) { m.impairments[0].cpuUtilization = 0.05 },
		"it does not wait":             func(m *model) { m.impairments[0].timerDelay = 0 },
		"it is a smaller machine":      func(m *model) { m.readings[0].CoreCount, m.impairments[0].cpuUtilization = 2, 1 },
	} {
		m := newStarvedModel([3]float64{2, 4, 4})
		m.impairments[2].isDown = true
		change(m)
		m.runFor(10 * time.Second)
		require.Empty(t, m.monitors[0].GetSlowReason(), name)
	}
}
