package tablefile

import (
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// headroomBytes of the disk stay free for the log and the manifests. A store that cannot write its manifest ends the process.
	headroomBytes = 32 << 20
	// A table checks the free space after each headroomCheckBytes, so a small one, as of deletions, may use the headroom.
	headroomCheckBytes = 1 << 20
)

// headroomFile is a table file whose writes fail with ENOSPC before the disk is entirely full.
type headroomFile struct {
	vfs.File
	fs             vfs.FS
	path           string
	uncheckedBytes int
}

func (f *headroomFile) Write(data []byte) (int, error) {
	if f.uncheckedBytes += len(data); f.uncheckedBytes >= headroomCheckBytes {
		usage, err := f.fs.GetDiskUsage(f.fs.PathDir(f.path))
		if err == nil && usage.AvailBytes < uint64(headroomBytes+len(data)) {
			return 0, fmt.Errorf("write %s: the last %d MiB are reserved: %w", f.path, headroomBytes>>20, syscall.ENOSPC)
		}
		f.uncheckedBytes = 0
	}
	return f.File.Write(data)
}
