package diskio

import (
	"os"

	"golang.org/x/sys/unix"
)

const reservedDescriptorCount = 32 << 10

// GrowFileTable sizes the kernel's descriptor table once. Otherwise Linux
// doubles it on demand, and each doubling stalls every open and accept for
// 15 to 30 ms. A split, which opens two stores, is a likely moment.
func GrowFileTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if descriptor, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD_CLOEXEC,
		int(min(limit.Cur, reservedDescriptorCount))-1); err == nil {
		_ = unix.Close(descriptor) // the table keeps its size
	}
}
