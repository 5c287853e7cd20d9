package signals

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAvailableCPUSeparatesStarvedNodesFromBusyOnes(t *testing.T) {
	// The usages with four cores are those of small virtual machines behind a tunnel.
	tunnelFollower := CoreUsage{Total: 4, Own: 0.82, Idle: 1.6, Stolen: 0.93}
	for name, test := range map[string]struct {
		usage, reference CoreUsage
		isStarved        bool
	}{
		"idle":                         {CoreUsage{Total: 1, Own: 0.005, Idle: 0.97}, CoreUsage{Total: 1, Own: 1}, false},
		"a follower beside two loops":  {CoreUsage{Total: 1, Own: 0.2}, CoreUsage{Total: 1, Own: 0.7, Idle: 0.25}, true},
		"a leader behind a tunnel":     {CoreUsage{Total: 4, Own: 1.5, Idle: 0.2, Stolen: 0.8}, tunnelFollower, false},
		"the host takes 2.4 cores":     {CoreUsage{Total: 4, Own: 0.7, Idle: 0.2, Stolen: 2.4}, tunnelFollower, true},
		"steal in a saturated cluster": {CoreUsage{Total: 4, Own: 1.18, Idle: 0.35, Stolen: 2.28}, CoreUsage{Total: 4, Own: 1.57, Idle: 0.81, Stolen: 0.15}, true},
		"a competitor behind a tunnel": {CoreUsage{Total: 4, Own: 0.6, Stolen: 0.8}, tunnelFollower, true},
		"nodes that share idle cores":  {CoreUsage{Total: 32, Own: 1, Idle: 27}, CoreUsage{Total: 32, Own: 3, Idle: 27}, false},
		"nodes that share busy cores":  {CoreUsage{Total: 2, Own: 0.2}, CoreUsage{Total: 2, Own: 0.6}, false},
	} {
		ratio := GetCPURatio(test.usage.EstimateAvailableShare(test.usage.Total), test.reference.EstimateAvailableShare(test.reference.Total))
		require.Equal(t, test.isStarved, ratio < 1, "%s: the ratio is %v", name, ratio)
	}
}

func TestQuotaIsAvailableOnHalfIdleMachine(t *testing.T) {
	require.InDelta(t, 1, CoreUsage{Total: 32, Own: 0.2, Idle: 16}.EstimateAvailableShare(2), 0.01)
}

func TestAvailableCPUIgnoresBurstAndFollowsCompetitor(t *testing.T) {
	var usage CoreUsage
	usage.AddSample(CoreUsage{Total: 1, Own: 0.2, Idle: 0.8}, SampleInterval)
	for elapsed := SampleInterval; elapsed <= 2*time.Second; elapsed += SampleInterval {
		usage.AddSample(CoreUsage{Total: 1, Own: 0.2}, SampleInterval)
		if isStarved := GetCPURatio(usage.EstimateAvailableShare(1), 1) < 1; elapsed == SampleInterval || elapsed >= time.Second {
			require.Equal(t, elapsed >= time.Second, isStarved, "after %v", elapsed)
		}
	}
}
