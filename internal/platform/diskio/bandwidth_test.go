package diskio

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// cappedDisk grants its budget in slices of 100 ms, as Linux's block throttle
// does. A write that finds the slice used up waits for the next.
type cappedDisk struct {
	vfs.FS
	bytesPerSecond atomic.Int64
	syncDuration   time.Duration

	mu        sync.Mutex
	sliceEnd  time.Time
	usedBytes int64
}

func (d *cappedDisk) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	return cappedFile{disk: d}, nil
}

// reserve returns zero, or how long to wait before the next attempt.
func (d *cappedDisk) reserve(byteCount int) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !time.Now().Before(d.sliceEnd) {
		d.sliceEnd, d.usedBytes = time.Now().Add(time.Second/10), 0
	}
	if d.usedBytes >= d.bytesPerSecond.Load()/10 {
		return time.Until(d.sliceEnd)
	}
	d.usedBytes += int64(byteCount)
	return 0
}

type cappedFile struct {
	vfs.File
	disk *cappedDisk
}

func (f cappedFile) WriteAt(data []byte, _ int64) (int, error) {
	for delay := f.disk.reserve(len(data)); delay > 0; delay = f.disk.reserve(len(data)) {
		time.Sleep(delay)
	}
	time.Sleep(time.Duration(len(data))) // 1 GB/s within the budget
	return len(data), nil
}

func (f cappedFile) SyncData() error {
	time.Sleep(f.disk.syncDuration)
	return nil
}

// diskLoad is what runLoad measured.
type diskLoad struct {
	// stalledShare is the share of time in log batches of over 25 ms.
	stalledShare float64
	// rates has the bytes per second of each background writer.
	rates []float64
}

// runLoad writes a log at logRate, beside one background writer for each of categories that writes as fast as it can.
func runLoad(t *testing.T, s *Scheduler, duration time.Duration, logRate float64, categories ...vfs.DiskWriteCategory) diskLoad {
	load, end := diskLoad{rates: make([]float64, len(categories))}, time.Now().Add(duration)
	var writers sync.WaitGroup
	for index, category := range categories {
		file, err := s.Create("table", category)
		require.NoError(t, err)
		writers.Go(func() {
			for buffer := make([]byte, 256<<10); time.Now().Before(end); {
				byteCount, err := file.WriteAt(buffer, 0)
				assert.NoError(t, err)
				load.rates[index] += float64(byteCount) / duration.Seconds()
			}
		})
	}
	log, err := s.Create("log", LogCategory)
	require.NoError(t, err)
	buffer := make([]byte, int(logRate))
	for previous := time.Now(); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		start := time.Now()
		_, err := log.WriteAt(buffer[:int(logRate*start.Sub(previous).Seconds())], 0)
		require.NoError(t, err)
		require.NoError(t, log.SyncData())
		if previous = start; time.Since(start) > 25*time.Millisecond {
			load.stalledShare += time.Since(start).Seconds() / duration.Seconds()
		}
	}
	writers.Wait()
	return load
}

func newCappedDisk(bytesPerSecond int64, syncDuration time.Duration) (*cappedDisk, *Scheduler) {
	disk := &cappedDisk{syncDuration: syncDuration}
	disk.bytesPerSecond.Store(bytesPerSecond)
	return disk, NewScheduler(disk, 0)
}

func TestUnknownCapIsFoundAndFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logRate = 15e6
		disk, s := newCappedDisk(0, time.Millisecond/2)
		for _, bandwidth := range []float64{50e6, 200e6} {
			disk.bytesPerSecond.Store(int64(bandwidth))
			runLoad(t, s, 12*time.Second, logRate, CompactionCategory)
			load := runLoad(t, s, 20*time.Second, logRate, CompactionCategory)
			require.Less(t, load.stalledShare, 0.01)
			require.Greater(t, load.rates[0], 0.9*bandwidth-logRate)
			require.InEpsilon(t, writeAmplification*logRate/bandwidth, s.GetUtilization(), 0.2)
		}
		time.Sleep(idleTimeout)
		runLoad(t, s, time.Second, logRate)
		require.Zero(t, s.GetUtilization())
	})
}

func TestFlushGoesBeforeCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s := newCappedDisk(50e6, time.Millisecond/2)
		load := runLoad(t, s, 20*time.Second, 15e6, vfs.WriteCategoryUnspecified, CompactionCategory)
		require.Greater(t, load.rates[0], 4*load.rates[1])
		require.Positive(t, load.rates[1])
	})
}

func TestSlowSyncsAloneStartNoPacing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s := newCappedDisk(1e12, 40*time.Millisecond)
		load := runLoad(t, s, 5*time.Second, 15e6, CompactionCategory)
		require.InEpsilon(t, 1e9, load.rates[0], 0.01)
		require.Zero(t, s.GetUtilization())
	})
}
