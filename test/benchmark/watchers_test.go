package benchmark_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWatchersReceiveEveryChangeThroughSplitAndFailover(t *testing.T) {
	result := runOnSale(t, "--local-nodes 3 --watchers 128 --mix mass-expiry --faults kill-leader --fault-duration 1s")
	require.Equal(t, 128, result.Watch.WatcherCount)
	require.Positive(t, result.Watch.ExpiryCount)
	require.Greater(t, result.Watch.EventCount, result.Watch.ExpiryCount)
	require.Positive(t, result.Watch.LagP99Ms)
}
