package env

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestYieldOnBusyCoreLetsNetworkReadersRun(t *testing.T) {
	const roundCount = 50
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		defer reader.Close()
		for buffer := make([]byte, roundCount); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	var yielder Yielder
	sliceCount := 0
	for round := range int64(roundCount) {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		for ; readCount.Load() == round; sliceCount++ {
			for start := time.Now(); time.Since(start) < timeSlice; {
				continue
			}
			yielder.Yield()
		}
	}
	// Without Yield, the runtime polls after ten slices or more. With it, the caller may resume just before the reader.
	require.LessOrEqual(t, sliceCount, 3*roundCount)
}
