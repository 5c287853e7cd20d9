package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/cputime"
)

func TestCPUUtilizationRisesBeforeTheNextSample(t *testing.T) {
	now, cpuTime := time.Now(), cputime.Read()-time.Hour
	monitor := &usageMonitor{coreCount: 1}
	// The process was idle for an hour, and has since been busy for another.
	monitor.latest.Store(&usageReading{window: []usageSample{
		{time: now.Add(-2 * time.Hour), cpuTime: cpuTime}, {time: now.Add(-time.Hour), cpuTime: cpuTime},
	}})
	require.InDelta(t, 1, monitor.getCPUSignals().CPUUtilization, 0.05)
	require.InDelta(t, 1, monitor.getCPUSignals().CoreUtilization, 0.05)
}
