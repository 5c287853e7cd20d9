package diskio

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// newDataDirectory returns a directory whose detectors are deleted with it.
func newDataDirectory(t testing.TB) string {
	directory := t.TempDir()
	t.Cleanup(func() { RemoveRollbackDetectors(directory) })
	return directory
}

func openTestRollbackDetector(t testing.TB, logID uint64) *FileRollbackDetector {
	detector, err := OpenRollbackDetector(logID, newDataDirectory(t), 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, detector.Close()) })
	return detector
}

// storeAndClose leaves a detector with epoch 1, position 2 and peer 3, and returns its path.
func storeAndClose(t *testing.T, logID uint64, directory string, stampOffset uint64) string {
	detector, err := OpenRollbackDetector(logID, directory, 0)
	require.NoError(t, err)
	detector.stamp += stampOffset
	detector.Store(1, 2)
	detector.StorePeer(3)
	require.NoError(t, detector.Close())
	return detector.file.Name()
}

func TestRollbackDetectorReturnsLastStoredValues(t *testing.T) {
	for _, detector := range []RollbackDetector{&MemoryRollbackDetector{}, openTestRollbackDetector(t, rand.Uint64())} {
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
	logID := rand.Uint64()
	storeAndClose(t, logID, newDataDirectory(t), 2)
	detector := openTestRollbackDetector(t, logID)
	_, _, ok := detector.Load()
	require.False(t, ok)
	require.Zero(t, detector.LoadPeer())
}

func TestRollbackDetectorOfAnotherGenerationIsUnknown(t *testing.T) {
	logID, directory := rand.Uint64(), newDataDirectory(t)
	storeAndClose(t, logID, directory, 0)
	for _, isExpectedKnown := range []bool{false, true} {
		detector, err := OpenRollbackDetector(logID, directory, 1)
		require.NoError(t, err)
		_, _, isKnown := detector.Load()
		require.Equal(t, isExpectedKnown, isKnown)
		detector.Store(1, 2)
		require.NoError(t, detector.Close())
	}
}

func TestCopiesOfOneLogShareOneDetector(t *testing.T) {
	logID := rand.Uint64()
	storeAndClose(t, logID, newDataDirectory(t), 0)
	detector := openTestRollbackDetector(t, logID)
	epoch, position, _ := detector.Load()
	require.Equal(t, [3]uint64{1, 2, 3}, [3]uint64{epoch, position, uint64(detector.LoadPeer())})
	_, err := OpenRollbackDetector(logID, newDataDirectory(t), 0)
	require.ErrorIs(t, err, ErrDetectorInUse)
}

func TestOpenRemovesOnlyDetectorsOfDeletedDirectoriesWithoutAPeer(t *testing.T) {
	createUnused := func(directory string) string {
		detector, err := OpenRollbackDetector(rand.Uint64(), directory, 0)
		require.NoError(t, err)
		require.NoError(t, detector.Close())
		return detector.file.Name()
	}
	deletedDirectory := newDataDirectory(t)
	pathWithPeer := storeAndClose(t, rand.Uint64(), deletedDirectory, 0)
	deletedPath, keptPath := createUnused(deletedDirectory), createUnused(newDataDirectory(t))
	require.NoError(t, os.Remove(deletedDirectory))
	openTestRollbackDetector(t, rand.Uint64())
	require.NoFileExists(t, deletedPath)
	require.FileExists(t, keptPath)
	require.FileExists(t, pathWithPeer)
}

func TestKilledProcessLeavesNoMixedValues(t *testing.T) {
	const idVariable, directoryVariable, positionsPerEpoch = "TEST_LOG_ID", "TEST_DATA_DIRECTORY", 8
	if logID, err := strconv.ParseUint(os.Getenv(idVariable), 10, 64); err == nil {
		detector, err := OpenRollbackDetector(logID, os.Getenv(directoryVariable), 0)
		require.NoError(t, err)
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
		logID := rand.Uint64()
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), fmt.Sprint(idVariable, "=", logID), directoryVariable+"="+newDataDirectory(t))
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		require.True(t, bufio.NewScanner(output).Scan())
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")

		if epoch, position, ok := openTestRollbackDetector(t, logID).Load(); ok {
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
	_, err := openDetectorFile(link, os.O_CREATE)
	require.ErrorContains(t, err, link)
}

func BenchmarkRollbackDetectorStore(b *testing.B) {
	detector := openTestRollbackDetector(b, rand.Uint64())
	for position := uint64(0); b.Loop(); position++ {
		detector.Store(1, position)
	}
}
