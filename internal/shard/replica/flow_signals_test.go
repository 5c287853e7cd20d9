package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/flow/credit"
	"github.com/finchline/splitkv/internal/flow/signals"
)

func TestServiceHasTheStepsThatWritesHaveLatelyTaken(t *testing.T) {
	const ms = time.Millisecond
	var r Replica
	r.flowSignals.timeConfirmation.addSample(100*ms, time.Hour)
	r.flowSignals.recordCommit(20*ms, 5*ms, time.Hour+25*ms)
	require.Equal(t, credit.Service{RoundDuration: 60 * ms, MinDuration: 120 * ms, FetchDuration: 5 * ms}, r.GetService(true))
	r.flowSignals.recordCommit(20*ms, 5*ms, time.Hour+2*stepMemory)
	require.Equal(t, credit.Service{RoundDuration: 20 * ms, MinDuration: 20 * ms, FetchDuration: 5 * ms}, r.GetService(true))
}

func TestServiceHasTheCoresThatASaturatedProcessGets(t *testing.T) {
	var r Replica
	r.flowSignals.recordResources(signals.Resources{CPUUtilization: 0.5, CoreUtilization: 1}, 4)
	require.InDelta(t, 2, r.GetService(true).SaturatedCoreCount, 0.01)
	r.flowSignals.recordResources(signals.Resources{CPUUtilization: 0.5, CoreUtilization: 0.5}, 4)
	require.Zero(t, r.GetService(true).SaturatedCoreCount)
	r.flowSignals.recordResources(signals.Resources{CPUUtilization: 0.1, CoreUtilization: 1, AvailableCPUShare: 0.25, RunQueueDelay: time.Second}, 4)
	require.InDelta(t, 1, r.GetService(true).SaturatedCoreCount, 0.01)
}
