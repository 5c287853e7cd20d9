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
	sample := LogSample{BytesPerSecond: bandwidth}
	offer := func(demands ...float64) {
		for range 40 {
			now += interval
			total := 0.0
			for index, demand := range demands {
				rate := min(demand, cmp.Or(shards[index].limit, demand))
				total += rate
				shards[index].byteCount = int(rate * interval.Seconds())
			}
			sample.PendingBytes += int64(total * interval.Seconds())
			writtenBytes := min(sample.PendingBytes, int64(bandwidth*interval.Seconds()))
			sample.WrittenBytes, sample.PendingBytes = sample.WrittenBytes+writtenBytes, sample.PendingBytes-writtenBytes
			sample.Share, sample.Wait = (shares[1]+shares[2])/2, time.Duration(int(shares[1]))*time.Second
			for index := range shards {
				shards[index].update(sample, now)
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

// addSample reports an interval in which the log took share of its bandwidth, a third of it from the node's own leaders.
func (d *diskShare) addSample(bandwidth, share float64, wait time.Duration) {
	const interval = 250 * time.Millisecond
	byteCount := int64(share * bandwidth * interval.Seconds())
	d.byteCount = int(byteCount / 3)
	d.update(LogSample{BytesPerSecond: bandwidth, Share: share, Wait: wait, WrittenBytes: d.appendedBytes + byteCount}, d.updateTime+interval)
}

func TestLimitOutlastsAStallOfTheProcess(t *testing.T) {
	const bandwidth = 20e6
	var disk diskShare
	for range 4 {
		disk.addSample(bandwidth, 1, time.Second)
	}
	for range 4 {
		disk.addSample(bandwidth, 0, 0)
		require.Positive(t, disk.limit)
	}
	require.Less(t, disk.limit, bandwidth)
}

func TestMinimumLimitsOfThreeNodesFitASlowDisk(t *testing.T) {
	const bandwidth = 2 << 20
	var disk diskShare
	for range 100 {
		disk.addSample(bandwidth, 1, time.Second)
	}
	require.Positive(t, disk.limit)
	require.Less(t, 3*disk.limit, maxLogShare*bandwidth)
}
