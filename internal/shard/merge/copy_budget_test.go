package merge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func getLimit(limit, _ int64) int64 { return limit }

func TestMergesOfOneNodeShareItsBandwidthInOrder(t *testing.T) {
	const bandwidth = 15 << 20
	var budget CopyBudget
	require.EqualValues(t, MaxCopyBytes, getLimit(budget.UpdateLimit(2, 1, 20<<20, 0, 0)), "the bandwidth is unknown")
	require.EqualValues(t, 3<<20, getLimit(budget.UpdateLimit(2, 1, 20<<20, bandwidth, 0)))
	require.EqualValues(t, 3<<20, getLimit(budget.UpdateLimit(3, 1, 1<<20, bandwidth, 0)))
	require.Zero(t, getLimit(budget.UpdateLimit(4, 2, 20<<20, bandwidth, 0)))
	require.EqualValues(t, 3<<20, getLimit(budget.UpdateLimit(2, 1, 1<<20, bandwidth, time.Second)), "a later merge takes nothing")
	require.EqualValues(t, 2<<20, getLimit(budget.UpdateLimit(4, 2, 20<<20, bandwidth, time.Second)))
	budget.Remove(3)
	require.EqualValues(t, 5<<19, getLimit(budget.UpdateLimit(4, 2, 20<<20, bandwidth, time.Second)))
	require.EqualValues(t, 3<<20, getLimit(budget.UpdateLimit(4, 2, 20<<20, bandwidth, 2*time.Second+parentTimeout)), "merge 1 has ended")
}

func TestCopyLimitDoublesAfterDelayButFlushesStartAsEarly(t *testing.T) {
	const bandwidth = 15 << 20
	var budget CopyBudget
	for now := time.Duration(0); now <= extensionDelay; now += time.Second {
		limit, flushBytes := budget.UpdateLimit(2, 1, 6<<20, bandwidth, now)
		require.Equal(t, now == extensionDelay, limit == 6<<20)
		require.EqualValues(t, 3<<19, flushBytes)
		require.Zero(t, getLimit(budget.UpdateLimit(4, 2, 1<<20, bandwidth, now)))
	}
	budget.Remove(2)
	require.EqualValues(t, 3<<20, getLimit(budget.UpdateLimit(4, 2, 1<<20, bandwidth, extensionDelay)), "its turn has just begun")
}
