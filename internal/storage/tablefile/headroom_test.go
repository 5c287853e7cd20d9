package tablefile

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/sim"
)

func TestOnlyASmallTableUsesTheHeadroom(t *testing.T) {
	disk := sim.NewDisk()
	disk.SetFreeBytes(headroomBytes)
	writeTable := func(byteCount int) error {
		file, err := BufferedFS{disk}.Create("/1.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, byteCount))
		return errors.Join(err, file.Close())
	}
	require.ErrorIs(t, writeTable(headroomCheckBytes), syscall.ENOSPC)
	require.NoError(t, writeTable(headroomCheckBytes/2))
}
