package vmclock

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// createPage writes a struct vmclock_abi. It names the offsets, so that it checks the layout of page.
func createPage(t testing.TB, edit func(content []byte)) *os.File {
	content := make([]byte, os.Getpagesize())
	copy(content, "VCLK")
	content[8], content[25], content[104] = 1, 1, 7 // the version, flag 1<<8, and the generation
	edit(content)
	file, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	_, err = file.Write(content)
	require.NoError(t, err)
	return file
}

func TestCounterFollowsPage(t *testing.T) {
	file := createPage(t, func([]byte) {})
	counter, err := Open(file.Name())
	require.NoError(t, err)
	require.EqualValues(t, 7, counter.GetGeneration())
	_, err = file.WriteAt([]byte{8}, 104)
	require.NoError(t, err)
	require.EqualValues(t, 8, counter.GetGeneration())
}

func TestOpenRefusesPageWithoutGeneration(t *testing.T) {
	for _, offset := range []int{0, 8, 25} {
		_, err := Open(createPage(t, func(content []byte) { content[offset] = 2 }).Name())
		require.ErrorContains(t, err, "no generation counter")
	}
	counter, err := Open(filepath.Join(t.TempDir(), "absent"))
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Zero(t, counter.GetGeneration())
}

func BenchmarkGetGeneration(b *testing.B) {
	counter, err := Open(createPage(b, func([]byte) {}).Name())
	require.NoError(b, err)
	for b.Loop() {
		counter.GetGeneration()
	}
}

func TestMissingFileIsWithheldOnlyIfKernelHasDevice(t *testing.T) {
	_, err := Open(filepath.Join(t.TempDir(), "vmclock0"))
	require.True(t, IsWithheld(err, fstest.MapFS{"class/misc/vmclock0/dev": {}}))
	require.False(t, IsWithheld(err, fstest.MapFS{"class/misc/fuse/dev": {}}))
}
