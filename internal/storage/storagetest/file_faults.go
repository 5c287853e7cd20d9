package storagetest

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage"
)

// FileFault removes, truncates or damages one file. Its other hard links stay intact.
type FileFault struct {
	Description string
	path        string
	content     []byte // nil removes the file
}

// Apply makes the fault on disk.
func (f FileFault) Apply(t require.TestingT, disk *sim.Disk) {
	require.NoError(t, disk.Remove(f.path))
	if f.content != nil {
		require.NoError(t, diskio.WriteFile(disk, f.path, f.content, vfs.WriteCategoryUnspecified))
	}
}

// ListFileFaults returns, for each file under root, its removal, and a truncation
// and a flipped bit at one offset, or at several if it is a MANIFEST.
func ListFileFaults(t require.TestingT, disk *sim.Disk, root string) (faults []FileFault) {
	info, err := disk.Stat(root)
	if require.NoError(t, err); info.IsDir() {
		names, err := disk.List(root)
		require.NoError(t, err)
		for _, name := range slices.Sorted(slices.Values(names)) {
			faults = append(faults, ListFileFaults(t, disk, path.Join(root, name))...)
		}
		return faults
	}
	content, err := diskio.ReadFile(disk, root)
	require.NoError(t, err)
	const partCount = 8
	for part := 1; len(content) > 0 && part < partCount && (part == 1 || strings.Contains(root, "MANIFEST")); part++ {
		offset, damaged := part*len(content)/partCount, slices.Clone(content)
		damaged[offset] ^= 1
		faults = append(faults, FileFault{fmt.Sprintf("%s truncated at %d", root, offset), root, content[:offset]},
			FileFault{fmt.Sprintf("%s damaged at %d", root, offset), root, damaged})
	}
	return append(faults, FileFault{Description: root + " removed", path: root})
}

// ReadAllRows returns the first error of reading the rows of a Log from store, with Get and Scan.
func ReadAllRows(store *storage.Store) error {
	snapshot, err := store.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for _, key := range storeKeys {
		if _, err := snapshot.Get(key); err != nil {
			return err
		}
	}
	return snapshot.Scan(keys.Span{End: []byte{0xff}}, func(_, _ []byte) bool { return true })
}
