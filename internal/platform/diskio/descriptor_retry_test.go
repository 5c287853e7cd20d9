package diskio

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOpenWaitsOnlyForDescriptors(t *testing.T) {
	var failures []error
	fs := WaitForDescriptors(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) (err error) {
		if len(failures) > 0 {
			err, failures = failures[0], failures[1:]
		}
		return err
	})))
	for _, operate := range []func() error{
		func() error { return WriteFile(fs, "file", nil, vfs.WriteCategoryUnspecified) },
		func() error { _, err := ReadFile(fs, "file"); return err },
		func() error { return SyncDirectory(fs, "/") },
	} {
		failures = []error{syscall.EMFILE, syscall.ENFILE}
		require.NoError(t, operate())
		failures = []error{syscall.EIO}
		require.ErrorIs(t, operate(), syscall.EIO)
	}
}
