package diskio

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const flushCategory = vfs.WriteCategoryUnspecified

// cappedDisk grants its budget in slices of 100 ms, as Linux's block throttle
// does. A write that finds the slice used up waits for the next.
type cappedDisk struct {
	vfs.FS
	bytesPerSecond atomic.Int64
	syncDuration   time.Duration
	// minOperationBytes is the least that an operation costs, as under a cap of operations.
	minOperationBytes int
	// foreignStall, if set, delays every other sync, whatever the node writes.
	foreignStall             time.Duration
	syncCount, nextSyncDelay atomic.Int64

	mu        sync.Mutex
	sliceEnd  time.Time
	usedBytes int64
}

func (d *cappedDisk) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	return cappedFile{disk: d}, nil
}

func (d *cappedDisk) Open(string, ...vfs.OpenOption) (vfs.File, error) {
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
	d.usedBytes += int64(max(byteCount, d.minOperationBytes))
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

func (f cappedFile) Write(data []byte) (int, error)             { return f.WriteAt(data, 0) }
func (f cappedFile) ReadAt(buffer []byte, _ int64) (int, error) { return f.WriteAt(buffer, 0) }
func (cappedFile) Prefetch(_, _ int64) error                    { return nil }
func (cappedFile) Fd() uintptr                                  { return vfs.InvalidFd }

// SyncTo is a full sync, as Pebble's is on every file system but ext4.
func (f cappedFile) SyncTo(int64) (bool, error) { return true, f.SyncData() }

func (f cappedFile) SyncData() error {
	time.Sleep(time.Duration(f.disk.nextSyncDelay.Swap(0)))
	time.Sleep(f.disk.syncDuration + f.disk.foreignStall*time.Duration(f.disk.syncCount.Add(1)%2))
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
				byteCount, err := file.Write(buffer)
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
	s := NewScheduler(disk, 0)
	s.SetUrgency(1)
	return disk, s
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

const cappedOperationsPerSecond, maxStalledShare = 800, 0.02

func runLoadUnderOperationCap(t *testing.T, operationsPerSecond int64, urgency float64) (load diskLoad) {
	synctest.Test(t, func(t *testing.T) {
		disk, s := newCappedDisk(operationsPerSecond*maxPieceBytes, time.Millisecond/2)
		disk.minOperationBytes = maxPieceBytes
		s.SetUrgency(urgency)
		runLoad(t, s, 15*time.Second, 1e6, flushCategory)
		load = runLoad(t, s, 20*time.Second, 1e6, flushCategory)
	})
	return load
}

func requireOperationsShared(t *testing.T, operationsPerSecond int64, load diskLoad) {
	const logOperationsPerSecond = 400
	require.Less(t, load.stalledShare, maxStalledShare)
	require.Greater(t, load.rates[0], 0.7*float64(operationsPerSecond-logOperationsPerSecond)*(256<<10))
}

func TestCapOfOperationsIsFound(t *testing.T) {
	requireOperationsShared(t, cappedOperationsPerSecond, runLoadUnderOperationCap(t, cappedOperationsPerSecond, 0))
}

func TestUrgentFlushesDoNotStallLogUnderOperationCap(t *testing.T) {
	for _, operationsPerSecond := range []int64{cappedOperationsPerSecond, 600} {
		requireOperationsShared(t, operationsPerSecond, runLoadUnderOperationCap(t, operationsPerSecond, 1))
	}
}

func TestUrgentFlushesYieldToLogThatNeedsMoreOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, s := newCappedDisk(cappedOperationsPerSecond*maxPieceBytes, 10*time.Millisecond)
		disk.minOperationBytes = maxPieceBytes
		runLoad(t, s, 2*confirmationDuration, 1e6, flushCategory)
		disk.syncDuration = 0
		runLoad(t, s, 3*time.Second, 1e6, flushCategory)
		requireOperationsShared(t, cappedOperationsPerSecond, runLoad(t, s, 20*time.Second, 1e6, flushCategory))
	})
}

func TestStallsOfAnotherProgramDoNotStarveUrgentFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logRate = 100e6
		disk, s := newCappedDisk(1e12, time.Millisecond/2)
		disk.foreignStall = 30 * time.Millisecond
		runLoad(t, s, 3*time.Minute, logRate, flushCategory)
		require.InEpsilon(t, 1e9, runLoad(t, s, time.Minute, logRate, flushCategory).rates[0], 0.1)
	})
}

func TestFlushThatCanWaitYieldsWhenTheDiskSlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logRate = 100e6
		disk, s := newCappedDisk(500e6, time.Millisecond/2)
		s.SetUrgency(0)
		runLoad(t, s, 5*time.Second, logRate, flushCategory)
		disk.bytesPerSecond.Store(150e6)
		runLoad(t, s, time.Second, logRate, flushCategory)
		require.Less(t, runLoad(t, s, 5*time.Second, logRate, flushCategory).stalledShare, 0.01)
		require.Less(t, s.GetWait(), 10*time.Millisecond)
	})
}

func TestSequentialReadsYieldToRandomOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bandwidth, duration = 40e6, 30 * time.Second
		_, s := newCappedDisk(bandwidth, 0)
		end := time.Now().Add(duration)
		readUntilEnd := func(buffer []byte, pause time.Duration, options ...vfs.OpenOption) (offset int64, stalled time.Duration) {
			file, err := s.Open("table", options...)
			for ; err == nil && time.Now().Before(end); time.Sleep(pause) {
				start := time.Now()
				if _, err = file.ReadAt(buffer, offset); time.Since(start) > 25*time.Millisecond {
					stalled += time.Since(start)
				}
				offset += int64(len(buffer))
			}
			assert.NoError(t, err)
			return offset, stalled
		}
		var readers sync.WaitGroup
		readers.Go(func() {
			byteCount, _ := readUntilEnd(make([]byte, 1<<20), 0)
			assert.Greater(t, float64(byteCount), 0.8*bandwidth*duration.Seconds())
		})
		_, stalled := readUntilEnd(make([]byte, 4<<10), time.Millisecond, vfs.RandomReadsOption)
		readers.Wait()
		require.Less(t, stalled, time.Second)
	})
}

func TestWaitShowsABatchThatHasNotEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s := newCappedDisk(1e9, 0)
		log, err := s.Create("log", LogCategory)
		require.NoError(t, err)
		_, err = log.WriteAt(nil, 0)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Equal(t, time.Second, s.GetWait())
	})
}

func TestTableIsSyncedOnceOnAnyFileSystem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, s := newCappedDisk(1e9, 0)
		created, err := s.Create("table", flushCategory)
		require.NoError(t, err)
		for range 8 {
			_, err = created.Write(make([]byte, maxPieceBytes))
			require.NoError(t, err)
			_, err = created.SyncTo(0)
			require.NoError(t, err)
		}
		require.NoError(t, created.SyncData())
		require.EqualValues(t, 1, disk.syncCount.Load())
	})
}

func TestFlushesRecoverFromASlowPeriodDespiteOccasionalStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logRate = 100e6
		disk, s := newCappedDisk(600e6, time.Millisecond/2)
		runLoad(t, s, 3*time.Second, logRate, flushCategory)
		disk.bytesPerSecond.Store(130e6)
		runLoad(t, s, 3*time.Second, logRate, flushCategory)
		require.Zero(t, s.GetLogShare())
		require.InEpsilon(t, 130e6, s.GetBandwidth(), 0.2)
		disk.bytesPerSecond.Store(600e6)
		var load diskLoad
		for range 6 {
			disk.foreignStall = 20 * time.Millisecond
			runLoad(t, s, 100*time.Millisecond, logRate, flushCategory)
			disk.foreignStall = 0
			load = runLoad(t, s, 900*time.Millisecond, logRate, flushCategory)
		}
		require.Greater(t, load.rates[0], 300e6)
		require.Less(t, s.GetLogShare(), 0.25)
	})
}

func TestLoweredCapIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logRate, bandwidth = 15e6, 30e6
		disk, s := newCappedDisk(200e6, time.Millisecond/2)
		runLoad(t, s, 5*time.Second, logRate, flushCategory)
		disk.bytesPerSecond.Store(bandwidth)
		runLoad(t, s, 2*confirmationDuration, logRate, flushCategory)
		require.Positive(t, s.GetLogShare())
		for _, duration := range []time.Duration{20 * time.Second, 5 * time.Minute} {
			load := runLoad(t, s, duration, logRate, flushCategory)
			require.Less(t, load.stalledShare, 0.01)
			require.Greater(t, load.rates[0], 0.9*bandwidth-logRate)
		}
	})
}

func TestUrgentFlushesRecoverWhateverTheRateOfForeignStalls(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, meanGapSeconds := range []float64{0.1, 0.2, 0.35, 0.6, 1.5} {
		synctest.Test(t, func(t *testing.T) {
			const logRate, bandwidth, duration = 5e6, 100e6, 20 * time.Second
			disk, s := newCappedDisk(15e6, time.Millisecond/2)
			runLoad(t, s, 3*time.Second, logRate, flushCategory)
			disk.bytesPerSecond.Store(bandwidth)
			var stalls sync.WaitGroup
			stalls.Go(func() {
				for start := time.Now(); time.Since(start) < duration; {
					time.Sleep(time.Duration(random.ExpFloat64() * meanGapSeconds * float64(time.Second)))
					disk.nextSyncDelay.Store(int64(20 * time.Millisecond))
				}
			})
			runLoad(t, s, duration*3/4, logRate, flushCategory)
			load := runLoad(t, s, duration/4, logRate, flushCategory)
			stalls.Wait()
			require.Greater(t, load.rates[0], 0.7*bandwidth, "a stall every %v s", meanGapSeconds)
		})
	}
}

func TestNoPieceStartsWhileTheLogIsSlow(t *testing.T) {
	for _, test := range []struct {
		urgency       float64
		slowDuration  time.Duration
		expectedPause time.Duration
	}{{0, 200 * time.Millisecond, 200 * time.Millisecond}, {0.75, time.Second, maxYieldDuration/4 - urgentTolerance}, {1, time.Second, 0}} {
		synctest.Test(t, func(t *testing.T) {
			const duration = time.Second
			disk, s := newCappedDisk(1e12, time.Millisecond/2)
			s.SetUrgency(test.urgency)
			runLoad(t, s, intervalDuration, 1e5)
			disk.nextSyncDelay.Store(int64(test.slowDuration))
			load := runLoad(t, s, duration, 1e5, flushCategory)
			require.InEpsilon(t, 1e9*(duration-test.expectedPause).Seconds(), load.rates[0], 0.03, "%+v", test)
		})
	}
}
