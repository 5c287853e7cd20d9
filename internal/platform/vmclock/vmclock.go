// Package vmclock reads the generation counter of a virtual machine, which the hypervisor
// changes before it resumes the machine from a snapshot. A live migration does not change it.
package vmclock

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DevicePath is the file of the kernel's ptp_vmclock driver.
const DevicePath = "/dev/vmclock0"

// Values from Linux's include/uapi/linux/vmclock-abi.h.
const (
	pageMagic             = 0x4b4c4356
	pageVersion           = 1
	generationPresentFlag = 1 << 8
)

// page has the layout of struct vmclock_abi on a little-endian machine.
type page struct {
	magic      uint32
	_          uint32
	version    uint16
	_          [14]byte
	flags      uint64
	_          [72]byte
	generation atomic.Uint64
}

// Counter is safe for concurrent use. A nil Counter stays at generation zero.
type Counter struct{ page *page }

// Open maps the device at path, for the life of the process.
func Open(path string) (*Counter, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The driver accepts only a read-only mapping of exactly one page.
	mapping, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	p := (*page)(unsafe.Pointer(&mapping[0]))
	if p.magic != pageMagic || p.version != pageVersion || p.flags&generationPresentFlag == 0 {
		err := fmt.Errorf("%s has no generation counter: magic %#x, version %d, flags %#x", path, p.magic, p.version, p.flags)
		_ = unix.Munmap(mapping) // fails only for an invalid mapping
		return nil, err
	}
	return &Counter{p}, nil
}

// IsWithheld reports whether err, from Open, means that the kernel has the device, but
// that the process lacks permission, or runs in a container without its file.
func IsWithheld(err error, sysfs fs.FS) bool {
	_, statErr := fs.Stat(sysfs, "class/misc/vmclock0")
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) && statErr == nil
}

// GetGeneration is one load from memory. An aligned word needs no check of the page's sequence lock.
func (c *Counter) GetGeneration() uint64 {
	if c == nil {
		return 0
	}
	return c.page.generation.Load()
}
