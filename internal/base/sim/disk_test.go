package sim

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func createSyncedFile(t *testing.T, disk *Disk, name string, data []byte) vfs.File {
	created, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write(data)
	require.NoError(t, err)
	require.NoError(t, created.Sync())
	directory, err := disk.OpenDir(disk.PathDir(name))
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
	return created
}

func readFile(t *testing.T, disk *Disk, name string) []byte {
	opened, err := disk.Open(name)
	require.NoError(t, err)
	data, err := io.ReadAll(opened)
	require.NoError(t, err)
	return data
}

func TestPowerLossKeepsSyncedDataAndPartOfTheRest(t *testing.T) {
	disk := NewDisk()
	synced, unsynced := bytes.Repeat([]byte("s"), 700), bytes.Repeat([]byte("u"), 3000)
	_, err := createSyncedFile(t, disk, "log", synced).Write(unsynced)
	require.NoError(t, err)
	require.NoError(t, disk.Link("log", "link"))
	require.Len(t, readFile(t, disk.Clone(), "link"), 3700)

	sizes, lostLinkCount := map[int]bool{}, 0
	for seed := range uint64(100) {
		clone := disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0)))
		data := readFile(t, clone, "log")
		require.Equal(t, synced, data[:len(synced)])
		require.Equal(t, data, readFile(t, disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0))), "log"))
		sizes[len(data)] = true
		if _, err := clone.Stat("link"); err != nil {
			require.ErrorIs(t, err, fs.ErrNotExist)
			lostLinkCount++
		} else {
			require.Equal(t, data, readFile(t, clone, "link"))
		}
	}
	require.True(t, sizes[700] && sizes[3700] && len(sizes) > 2, "sizes %v", sizes)
	require.True(t, lostLinkCount > 0 && lostLinkCount < 100, "lostLinkCount %d", lostLinkCount)
}

func TestDataOfFailedSyncIsNotWrittenByNextSync(t *testing.T) {
	disk := NewDisk()
	log := createSyncedFile(t, disk, "log", []byte("old"))
	_, err := log.WriteAt([]byte("new"), 0)
	require.NoError(t, err)
	disk.OnSync = func(string) error { return syscall.EIO }
	require.ErrorIs(t, log.Sync(), syscall.EIO)
	disk.OnSync = nil
	require.NoError(t, log.Sync())
	require.Equal(t, "new", string(readFile(t, disk, "log")))
	require.Equal(t, "old", string(readFile(t, disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(1, 0))), "log")))
}

func TestFullDiskAllowsOnlyOverwrites(t *testing.T) {
	disk := NewDisk()
	log := createSyncedFile(t, disk, "log", []byte("abc"))
	disk.SetFreeBytes(2)
	byteCount, err := log.Write([]byte("defg"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 2, byteCount)
	require.ErrorIs(t, disk.MkdirAll("directory", 0o700), syscall.ENOSPC)
	_, err = log.WriteAt([]byte("A"), 0)
	require.NoError(t, err)
	require.Equal(t, "Abcde", string(readFile(t, disk, "log")))
}
