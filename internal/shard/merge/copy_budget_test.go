package merge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergesOfOneNodeShareItsBandwidthInOrder(t *testing.T) {
	const bandwidth = 15 << 20
	var budget CopyBudget
	require.EqualValues(t, MaxCopyBytes, budget.UpdateLimit(2, 1, 20<<20, 0, 0), "the bandwidth is unknown")
	require.EqualValues(t, 3<<20, budget.UpdateLimit(2, 1, 20<<20, bandwidth, 0))
	require.EqualValues(t, 3<<20, budget.UpdateLimit(3, 1, 1<<20, bandwidth, 0))
	require.Zero(t, budget.UpdateLimit(4, 2, 20<<20, bandwidth, 0))
	require.EqualValues(t, 3<<20, budget.UpdateLimit(2, 1, 1<<20, bandwidth, time.Second), "a later merge takes nothing")
	require.EqualValues(t, 2<<20, budget.UpdateLimit(4, 2, 20<<20, bandwidth, time.Second))
	budget.Remove(3)
	require.EqualValues(t, 5<<19, budget.UpdateLimit(4, 2, 20<<20, bandwidth, time.Second))
	require.EqualValues(t, 3<<20, budget.UpdateLimit(4, 2, 20<<20, bandwidth, 2*time.Second+parentTimeout), "merge 1 has ended")
}
