package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallerThatWaitsForEachResponseIsBlocking(t *testing.T) {
	for pendingCount, expected := range map[int]bool{0: true, maxBlockingCallers - 1: true, maxBlockingCallers: false} {
		var detector blockingDetector
		for now := time.Second; now < 2*time.Second; now += 16 * time.Millisecond {
			detector.recordResponse(now)
			detector.recordRequest(pendingCount, now+100*time.Microsecond)
		}
		require.Equal(t, expected, detector.isBlocking.Load(), "%d other requests", pendingCount)
	}
}

// Each response arrives by itself, as it does once a node reads the client at once.
func TestOpenLoopIsRarelyBlocking(t *testing.T) {
	const requestCount, meanInterval = 100_000, float64(time.Millisecond)
	random := rand.New(rand.NewPCG(1, 0))
	var detector blockingDetector
	blockingCount := 0
	for index := range requestCount {
		now := time.Duration(index+1) * time.Second
		detector.recordResponse(now)
		if detector.recordRequest(1, now+time.Duration(random.ExpFloat64()*meanInterval)); detector.isBlocking.Load() {
			blockingCount++
		}
	}
	require.Less(t, blockingCount, requestCount/500)
}
