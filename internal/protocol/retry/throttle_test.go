package retry

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestThrottleKeepsNodeBusyAndSparesItMostRefusals(t *testing.T) {
	var throttle Throttle
	var now time.Duration
	flow, random := Flow{Shard: 2}, rand.New(rand.NewPCG(1, 1)).Float64
	// The node serves 100 requests a millisecond, and queues up to 4,000.
	queuedCount := 0
	offerLoad := func(perMillisecond int) (servedCount, remoteCount, localCount int) {
		for end := now + time.Second; now < end; now += time.Millisecond {
			for range perMillisecond {
				if throttle.CheckAttempt(flow, time.Second, now, random) != nil {
					localCount++
				} else if queuedCount < 4000 {
					queuedCount++
				} else {
					remoteCount++
					throttle.RecordRefusal(flow, &pb.Failure{}, time.Second, now)
				}
			}
			servedCount, queuedCount = servedCount+min(queuedCount, 100), max(queuedCount-100, 0)
		}
		return servedCount, remoteCount, localCount
	}
	for range 3 {
		servedCount, remoteCount, _ := offerLoad(200)
		require.Equal(t, 100_000, servedCount)
		require.Less(t, remoteCount, 25_000)
	}
	for range 100 {
		require.Nil(t, throttle.CheckAttempt(flow, 10*time.Second, now, random))
		require.Nil(t, throttle.CheckAttempt(Flow{Shard: 3}, time.Second, now, random))
	}
	throttle.RecordRefusal(Flow{Shard: 3}, &pb.Failure{}, time.Second, now)
	offerLoad(1)
	require.False(t, throttle.IsActive())
}
