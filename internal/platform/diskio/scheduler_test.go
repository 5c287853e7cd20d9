package diskio

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testBytesPerSecond = 10_000_000

// startBackgroundWrites writes one second's budget, divided among fileCount files.
func startBackgroundWrites(t *testing.T, fs vfs.FS, writers *sync.WaitGroup, fileCount int) {
	for i := range fileCount {
		file, err := fs.Create(fmt.Sprint("table", i), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		writers.Go(func() {
			count, err := file.Write(make([]byte, testBytesPerSecond/fileCount))
			assert.NoError(t, err)
			assert.Equal(t, testBytesPerSecond/fileCount, count)
		})
	}
}

func TestAllWritesShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := NewScheduler(vfs.NewMem(), testBytesPerSecond)
		start := time.Now()
		var writers sync.WaitGroup
		startBackgroundWrites(t, fs, &writers, 4)
		log, err := fs.OpenReadWrite("log", LogCategory)
		require.NoError(t, err)
		_, err = log.WriteAt(make([]byte, testBytesPerSecond), 0)
		require.NoError(t, err)
		writers.Wait()
		require.InDelta(t, 2*time.Second, time.Since(start), float64(pieceDuration))
	})
}

func TestLogWaitsBehindAtMostOnePiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := NewScheduler(vfs.NewMem(), testBytesPerSecond)
		var writers sync.WaitGroup
		startBackgroundWrites(t, fs, &writers, 20)
		log, err := fs.Create("log", LogCategory)
		require.NoError(t, err)
		const logPieceCount = 5
		for range 100 {
			synctest.Wait()
			start := time.Now()
			_, err = log.Write(make([]byte, logPieceCount*testBytesPerSecond/int(time.Second/pieceDuration)))
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(start), (logPieceCount+1)*pieceDuration+time.Microsecond)
		}
		writers.Wait()
	})
}

func TestFlushDoesNotDelayALogWithinItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := NewScheduler(vfs.NewMem(), testBytesPerSecond)
		var writers sync.WaitGroup
		startBackgroundWrites(t, fs, &writers, 1)
		log, err := fs.Create("log", LogCategory)
		require.NoError(t, err)
		const batchInterval = 5 * time.Millisecond
		start := time.Now()
		for range 100 {
			time.Sleep(batchInterval)
			_, err = log.Write(make([]byte, int(0.7*testBytesPerSecond*batchInterval.Seconds())))
			require.NoError(t, err)
		}
		require.Equal(t, 100*batchInterval, time.Since(start))
		writers.Wait()
		require.InDelta(t, 1350*time.Millisecond, time.Since(start), float64(pieceDuration), "both share the cap")
	})
}
