package diskio

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestPeerPositionsSurviveProcessButNotReboot(t *testing.T) {
	logID, directory := rand.Uint64(), newDataDirectory(t)
	path := storeAndClose(t, logID, directory, 0) + positionsSuffix
	var expected []PeerPosition
	// Each process replaces the positions of the last, and extends the file.
	for index, position := range []PeerPosition{{0, 5, 6, 7, 8, 3, 11}, {0, 5, 6, 7, 9, 4, 12}, {0, 5, 7, 9, 10, 1, 13}, {0, 6, 7, 9, 2, 3, 14}} {
		detector, err := OpenRollbackDetector(logID, directory, 0)
		require.NoError(t, err)
		require.Equal(t, expected, detector.LoadPeerPositions())
		expected = nil
		for position.Peer = 1; position.Peer <= ids.NodeID(1+500*index); position.Peer++ {
			require.NoError(t, detector.StorePeerPosition(position))
			expected = append(expected, position)
		}
		require.Equal(t, expected, detector.LoadPeerPositions())
		require.NoError(t, detector.Close())
	}
	storeAndClose(t, logID, directory, 2)
	require.FileExists(t, path)

	detector, err := OpenRollbackDetector(logID, directory, 0)
	require.NoError(t, err)
	require.Empty(t, detector.LoadPeerPositions())
	require.NoError(t, detector.StorePeerPosition(expected[0]))
	require.NoError(t, detector.Close())
	RemoveRollbackDetectors(directory)
	require.NoFileExists(t, path)
}

func TestDetectorThatLacksPeerPositionConfirmsNoDisk(t *testing.T) {
	detector := openTestRollbackDetector(t, rand.Uint64())
	detector.Store(1, 2)
	require.NoError(t, os.RemoveAll(detector.positions.path))
	require.NoError(t, os.Mkdir(detector.positions.path, 0o700))
	next := PeerPosition{Peer: 1}
	for range os.Getpagesize() / positionSlotBytes {
		require.NoError(t, detector.StorePeerPosition(next), "the first page is allocated when the detector opens")
		next.Peer++
	}
	require.Error(t, detector.StorePeerPosition(next))
	detector.Store(1, 3)
	_, _, isKnown := detector.Load()
	require.False(t, isKnown)
}
