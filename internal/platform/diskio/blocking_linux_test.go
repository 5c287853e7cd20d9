//go:build linux && (amd64 || arm64)

package diskio

import (
	"os"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSyncsReturnTheKernelsErrors(t *testing.T) {
	file, err := vfs.Default.Open(os.DevNull)
	require.NoError(t, err)
	defer file.Close()
	require.ErrorIs(t, syncFile(file), unix.EINVAL)
	require.ErrorIs(t, syncFileData(file), unix.EINVAL)
	require.ErrorIs(t, startWriteBack(file, 1, true), unix.ESPIPE)
}

func TestBufferOfABlockingCallSurvivesACollection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var pipe [2]int
	require.NoError(t, unix.Pipe(pipe[:]))
	defer unix.Close(pipe[0])
	go func() {
		defer unix.Close(pipe[1])
		runtime.GC()
		_, _ = unix.Write(pipe[1], []byte("data")) // The read fails the test otherwise.
	}()
	var buffer [8]byte
	count, errno := callBlocking(unix.SYS_READ, uintptr(pipe[0]), &buffer[0], uintptr(len(buffer)), 0)
	require.Zero(t, errno)
	require.Equal(t, "data", string(buffer[:count]))
}
