package diskio

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func openTestRollbackDetector(t testing.TB, path string) *FileRollbackDetector {
	detector, err := OpenRollbackDetector(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, detector.Close()) })
	return detector
}

func TestRollbackDetectorReturnsLastStoredValues(t *testing.T) {
	for _, detector := range []RollbackDetector{&MemoryRollbackDetector{}, openTestRollbackDetector(t, filepath.Join(t.TempDir(), "detector"))} {
		_, _, ok := detector.Load()
		require.False(t, ok)
		for _, expected := range [][2]uint64{{0, 0}, {7, 1}, {7, 2}, {8, 1}} {
			detector.Store(expected[0], expected[1])
			epoch, position, ok := detector.Load()
			require.True(t, ok)
			require.Equal(t, expected, [2]uint64{epoch, position})
		}
	}
}

func TestRollbackDetectorOfAnotherBootIsUnknown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "detector")
	earlier := openTestRollbackDetector(t, path)
	earlier.stamp += 2
	earlier.Store(1, 1)
	_, _, ok := openTestRollbackDetector(t, path).Load()
	require.False(t, ok)
}

func TestKilledProcessLeavesNoMixedValues(t *testing.T) {
	const pathVariable, positionsPerEpoch = "TEST_DETECTOR_PATH", 8
	if path := os.Getenv(pathVariable); path != "" {
		detector := openTestRollbackDetector(t, path)
		for position := range uint64(1 << 32) {
			detector.Store(position/positionsPerEpoch, position)
			if position == positionsPerEpoch {
				fmt.Println("stored")
			}
		}
		return
	}
	knownCount := 0
	for range 40 {
		path := filepath.Join(t.TempDir(), "detector")
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), pathVariable+"="+path)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		require.True(t, bufio.NewScanner(output).Scan())
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")

		if epoch, position, ok := openTestRollbackDetector(t, path).Load(); ok {
			knownCount++
			require.GreaterOrEqual(t, position, uint64(positionsPerEpoch))
			require.Equal(t, position/positionsPerEpoch, epoch)
		}
	}
	require.Positive(t, knownCount)
}

func TestOpenRollbackDetectorRefusesSymbolicLink(t *testing.T) {
	directory := t.TempDir()
	link := filepath.Join(directory, "link")
	require.NoError(t, os.Symlink(filepath.Join(directory, "target"), link))
	_, err := OpenRollbackDetector(link)
	require.ErrorContains(t, err, link)
}

func TestDefaultRollbackDetectorPathDependsOnAbsolutePath(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	require.Equal(t, DefaultRollbackDetectorPath(filepath.Join(directory, "a")), DefaultRollbackDetectorPath("./a/"))
	require.NotEqual(t, DefaultRollbackDetectorPath("a"), DefaultRollbackDetectorPath("b"))
}

func BenchmarkRollbackDetectorStore(b *testing.B) {
	detector := openTestRollbackDetector(b, filepath.Join(b.TempDir(), "detector"))
	for position := uint64(0); b.Loop(); position++ {
		detector.Store(1, position)
	}
}
