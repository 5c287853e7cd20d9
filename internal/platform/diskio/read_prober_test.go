package diskio

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const probePath = "probe"

// probedDisk takes readTime for each read, and serves parallelCount at once, in order.
type probedDisk struct {
	*Scheduler
	readTime, readCount atomic.Int64
	isStopped           atomic.Bool
	readers             sync.WaitGroup
}

func newProbedDisk(t *testing.T, readTime time.Duration, parallelCount int) *probedDisk {
	d, memory, slots := &probedDisk{}, vfs.NewMem(), make(chan struct{}, parallelCount)
	require.NoError(t, WriteFile(memory, probePath, []byte("content"), vfs.WriteCategoryUnspecified))
	d.readTime.Store(int64(readTime))
	d.Scheduler = NewScheduler(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt {
			slots <- struct{}{}
			for start := time.Now(); time.Since(start) < time.Duration(d.readTime.Load()); {
				time.Sleep(min(readTime, 10*time.Millisecond))
			}
			d.readCount.Add(1)
			<-slots
		}
		return nil
	})), 0)
	t.Cleanup(func() {
		d.isStopped.Store(true)
		d.readers.Wait()
		time.Sleep(time.Minute) // The last round ends.
	})
	return d
}

func (d *probedDisk) startReaders(t *testing.T, readerCount int) {
	file, err := d.Open(probePath, vfs.RandomReadsOption)
	require.NoError(t, err)
	for range readerCount {
		d.readers.Go(func() {
			for !d.isStopped.Load() {
				_, _ = file.ReadAt(make([]byte, 1), 0) // cannot fail
			}
		})
	}
}

// collectResults isolates each probe that is slow.
func (d *probedDisk) collectResults(duration time.Duration) (results []ReadProbeResult) {
	var result ReadProbeResult
	for start := time.Now(); time.Since(start) < duration; time.Sleep(50 * time.Millisecond) {
		result = d.ProbeReads(probePath, ReadProbeRequest{MustIsolate: result.Duration > 2*SlowReadTime})
		results = append(results, result)
	}
	return results
}

func TestIsolatedProbeOfOverloadedDiskIsFastAndCostsLittleThroughput(t *testing.T) {
	for _, readerCount := range []int{16, 256} {
		synctest.Test(t, func(t *testing.T) {
			const readTime, duration = 5 * time.Millisecond, 10 * time.Second
			d := newProbedDisk(t, readTime, 1)
			d.startReaders(t, readerCount)
			isolatedCount := 0
			for _, result := range d.collectResults(duration) {
				if require.False(t, result.IsHung); result.IsIsolated {
					isolatedCount++
					require.Equal(t, readTime, result.Duration)
				}
			}
			require.Positive(t, isolatedCount)
			require.InEpsilon(t, int64(duration/readTime), d.readCount.Load(), 0.01)
		})
	}
}

func TestIsolatedProbeOfSlowDiskIsSlow(t *testing.T) {
	for _, readTime := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			d := newProbedDisk(t, readTime, 100)
			d.startReaders(t, 16)
			require.Contains(t, d.collectResults(8*readTime), ReadProbeResult{Duration: readTime, IsIsolated: true})
		})
	}
}

func TestProbeFindsHungReadsAndTheirEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newProbedDisk(t, time.Hour, 100)
		d.startReaders(t, 1)
		results := d.collectResults(time.Second)
		require.True(t, results[len(results)-1].IsHung)
		require.Nil(t, d.prober.resumed.Load(), "reads that the page cache serves must continue")
		d.readTime.Store(int64(time.Millisecond))
		results = d.collectResults(time.Second)
		require.Less(t, results[len(results)-1].Duration, SlowReadTime)
	})
}

func TestUnreadDiskIsProbedOnlyOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newProbedDisk(t, time.Millisecond, 1)
		d.collectResults(time.Second)
		require.Zero(t, d.readCount.Load())
		d.ProbeReads(probePath, ReadProbeRequest{IsRequired: true})
		results := d.collectResults(2 * readProbeLifetime)
		require.Equal(t, ReadProbeResult{Duration: time.Millisecond}, results[1])
		require.Zero(t, results[len(results)-1])
	})
}

func TestProbeReadsRealFileShorterThanBlock(t *testing.T) {
	path := vfs.Default.PathJoin(t.TempDir(), probePath)
	require.NoError(t, WriteFile(vfs.Default, path, []byte("content"), vfs.WriteCategoryUnspecified))
	_, err := timeUncachedRead(vfs.Default, path)
	require.NoError(t, err)
}
