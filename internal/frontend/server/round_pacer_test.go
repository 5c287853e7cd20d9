package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundIntervalFollowsTheRate(t *testing.T) {
	var pacer roundPacer
	now, requestCount := time.Now(), int64(1e9)
	require.Zero(t, pacer.getInterval(requestCount, now))
	offerRequests := func(rate float64) time.Duration {
		now, requestCount = now.Add(rateWindow), requestCount+int64(rate*rateWindow.Seconds())
		return pacer.getInterval(requestCount, now)
	}
	require.Zero(t, offerRequests(minPacedRate))
	require.Equal(t, maxRoundInterval/2, offerRequests((minPacedRate+maxPacedRate)/2))
	require.Equal(t, maxRoundInterval, offerRequests(5*maxPacedRate))
	require.Zero(t, pacer.getInterval(requestCount, now.Add(time.Second)), "the first request after a surge must not wait")
}
