package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallerThatWaitsForEachResponseIsBlocking(t *testing.T) {
	for _, test := range []struct {
		pendingCount int
		delay        time.Duration
		expected     bool
	}{
		{0, 2 * time.Millisecond, true},
		{0, 5 * time.Millisecond, false},
		{1, 2 * time.Millisecond, false},
		{maxBlockingCallers - 1, 100 * time.Microsecond, true},
		{maxBlockingCallers, 100 * time.Microsecond, false},
	} {
		var detector blockingDetector
		for now := time.Second; now < 2*time.Second; now += 16 * time.Millisecond {
			detector.recordResponse(now)
			detector.recordRequest(test.pendingCount, now+test.delay)
		}
		require.Equal(t, test.expected, detector.isBlocking.Load(), "%+v", test)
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
