package diskio

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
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
		require.InDelta(t, 2*time.Second, time.Since(start), float64(bookingDuration))
	})
}

func TestCutoverWritesGoAheadOfFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := NewScheduler(vfs.NewMem(), testBytesPerSecond)
		var writers sync.WaitGroup
		startBackgroundWrites(t, fs, &writers, 8)
		synctest.Wait()
		start := time.Now()
		require.NoError(t, WriteFile(CutoverFS{fs}, "copy", make([]byte, testBytesPerSecond/4), vfs.WriteCategoryUnspecified))
		require.Less(t, time.Since(start), 350*time.Millisecond)
		writers.Wait()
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
			_, err = log.Write(make([]byte, logPieceCount*testBytesPerSecond/int(time.Second/bookingDuration)))
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(start), (logPieceCount+1)*bookingDuration+time.Microsecond)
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
		require.InDelta(t, 1350*time.Millisecond, time.Since(start), float64(bookingDuration), "both share the cap")
	})
}

func TestReadsReturnWhatWasWrittenWhateverIsCached(t *testing.T) {
	fs, path := NewScheduler(vfs.Default, 0), filepath.Join(t.TempDir(), "table")
	source := rand.NewChaCha8([32]byte{})
	random, content := rand.New(source), make([]byte, 3<<20+17)
	_, _ = source.Read(content)
	require.NoError(t, WriteFile(fs, path, slices.Clone(content), flushCategory))
	for _, option := range []vfs.OpenOption{vfs.RandomReadsOption, vfs.SequentialReadsOption} {
		// Where dd has no such flag, the file stays cached.
		_ = exec.Command("dd", "if="+path, "iflag=nocache", "count=0").Run()
		file, err := fs.Open(path, option)
		require.NoError(t, err)
		for range 200 {
			offset, buffer := random.IntN(len(content)), make([]byte, 1+random.IntN(2<<20)>>random.IntN(12))
			offset &^= random.IntN(2) * (directAlignment - 1)
			count, err := file.ReadAt(buffer, int64(offset))
			require.Equal(t, offset+len(buffer) > len(content), errors.Is(err, io.EOF))
			require.True(t, bytes.Equal(content[offset:min(offset+len(buffer), len(content))], buffer[:count]))
		}
		require.NoError(t, file.Close())
	}
}

func TestOnlyUrgentWritesBesideADeepQueueSendSeveralPieces(t *testing.T) {
	const throughput = 45 << 20
	for name, test := range map[string]struct {
		bandwidth     bandwidthEstimator
		expectedCount int
	}{
		"urgent":       {bandwidthEstimator{urgency: 1, wait: deepQueueWait}, 9},
		"a long wait":  {bandwidthEstimator{urgency: 1, wait: time.Minute}, 9},
		"not urgent":   {bandwidthEstimator{wait: deepQueueWait}, 1},
		"a short wait": {bandwidthEstimator{urgency: 1, wait: deepQueueWait / 2}, 1},
		"paced":        {bandwidthEstimator{urgency: 1, wait: deepQueueWait, rate: throughput}, 1},
	} {
		l, pieceCount := &limiter{bandwidth: test.bandwidth}, 1
		for l.bandwidth.throughput = throughput; !l.queuePiece(maxPieceBytes); {
			pieceCount++
		}
		require.Equal(t, test.expectedCount, pieceCount, name)
	}
}

func TestPiecesAreSmallBesideBusyLogUntilUrgent(t *testing.T) {
	for name, test := range map[string]struct {
		bandwidth     bandwidthEstimator
		expectedBytes int
	}{
		"quiet log":   {bandwidthEstimator{foregroundRate: busyBytesPerSecond / 2}, maxPieceBytes},
		"busy log":    {bandwidthEstimator{foregroundRate: busyBytesPerSecond}, busyPieceBytes},
		"half urgent": {bandwidthEstimator{foregroundRate: busyBytesPerSecond, urgency: 0.5}, 320 << 10},
		"urgent":      {bandwidthEstimator{foregroundRate: busyBytesPerSecond, urgency: 1}, maxPieceBytes},
		"paced":       {bandwidthEstimator{foregroundRate: busyBytesPerSecond, urgency: 1, rate: 64 << 20}, 256 << 10},
	} {
		// The start is in the future, so that no interval ends and replaces foregroundRate.
		l := &limiter{bandwidth: test.bandwidth, start: time.Now().Add(time.Hour)}
		require.Equal(t, test.expectedBytes, l.getPieceBytes(), name)
	}
}
