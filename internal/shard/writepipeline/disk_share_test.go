package writepipeline

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyShardsLeaveRoomInTheLogForAQuietOne(t *testing.T) {
	const bandwidth, interval = 20e6, 250 * time.Millisecond
	var shards [3]diskShare
	var now time.Duration
	var shares [3]float64 // newest first; the signal lags
	offer := func(demands ...float64) {
		for range 40 {
			now += interval
			total := 0.0
			for index, demand := range demands {
				rate := min(demand, cmp.Or(shards[index].limit, demand))
				total += rate
				shards[index].byteCount = int(rate * interval.Seconds())
				shards[index].update((shares[1]+shares[2])/2, time.Duration(int(shares[1]))*time.Second, now)
			}
			shares = [3]float64{min(total/bandwidth, 1), shares[0], shares[1]}
		}
	}
	offer(15e6, 10e6, 0.6e6)
	require.InDelta(t, maxLogShare, shares[0], 0.03)
	require.Zero(t, shards[2].limit)
	offer(5e6, 5e6, 0.6e6)
	require.Zero(t, shards[0].limit)
}
