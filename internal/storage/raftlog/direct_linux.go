package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassPageCache asks for direct writes, which must be aligned to blockBytes
// in memory and in the file. It is a hint: a file system may refuse it.
func bypassPageCache(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
}
