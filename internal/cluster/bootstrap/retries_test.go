package bootstrap

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitingNodesRetryAtABoundedRate(t *testing.T) {
	const nodeCount, duration = 2000, time.Minute
	var schedule retrySchedule
	backoffs, callTimes, callCount := make([]retryBackoff, nodeCount), make([]time.Duration, nodeCount), 0
	for start, now := time.Now(), time.Duration(0); now < duration; now = slices.Min(callTimes) {
		index := slices.Index(callTimes, now)
		backoffs[index].requestedDelay = schedule.reserveRetry(start.Add(now))
		callTimes[index] += backoffs[index].takeDelay()
		callCount++
	}
	require.LessOrEqual(t, callCount, nodeCount+int(duration/retrySpacing))
}

func TestWaitingNodeTakesTheDelayOfItsJoinAddress(t *testing.T) {
	nodes, _, _ := startNodes(t, 2)
	waiting, contact := nodes[0].Service, nodes[1].Service
	for range 10 * maxRetryInterval / retrySpacing {
		contact.retries.reserveRetry(time.Now())
	}
	waiting.options.JoinAddresses = []string{contact.options.Self.Address}
	var backoff retryBackoff
	_, err := waiting.discoverCluster(t.Context(), waiting.options.JoinAddresses, &backoff)
	require.ErrorContains(t, err, "belongs to no cluster yet")
	require.Greater(t, backoff.takeDelay(), maxRetryInterval)
}
