package heap

import (
	"runtime/debug"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxHugeBytes = 8 << 30
	// blockBytes keeps each mapping far below any limit on a single one.
	blockBytes = 64 << 20
	// stepBytes bounds how long one call holds the address space's lock.
	stepBytes = 2 << 20
)

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// hugePages holds, in order, the addresses of the blocks at the start of the heap.
type hugePages struct{ blocks []uintptr }

// adviseHugePages grows the heap's address range without touching it, marks the
// range for huge pages, and frees it. The runtime fills the lowest addresses
// first, so later allocations land there.
func adviseHugePages() (pages hugePages) {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)                                    // Fails only for a bad address.
	memoryBytes := uint64(system.Totalram) * uint64(system.Unit) //nolint:unconvert // Totalram is a uint32 on 32-bit systems
	size := min(maxHugeBytes, memoryBytes/4)
	// The runtime does not count the pages that are populated ahead, so they must be within its limit.
	size = min(size, uint64(debug.SetMemoryLimit(-1))/4*3)
	defer debug.FreeOSMemory()
	// A collection during the loop would free a block for the next to reuse.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range size / blockBytes {
		block := make([]byte, blockBytes)
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses.
		pages.blocks = append(pages.blocks, uintptr(unsafe.Pointer(unsafe.SliceData(block))))
	}
	slices.Sort(pages.blocks)
	return pages
}

// withdraw ends the use of the range. Once the heap spans more than its limit, it stays
// within that only by releasing pages, which neither populate nor the kernel may map again.
func (p *hugePages) withdraw() {
	for _, address := range p.blocks {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, blockBytes, unix.MADV_NOHUGEPAGE) // A kernel without huge pages refuses.
	}
	p.blocks = nil
}

// populate maps the bytes from startOffset to endOffset. It never changes the
// content of a page, and passes quickly over those that are present.
//
// MADV_POPULATE_WRITE holds the address space's lock while it clears a huge page,
// and the runtime's allocator waits for that lock with the heap's held. A fault from
// user mode takes neither. So the call is left only the small pages.
//
// The faults hold no processor, since the process may have only one. So populate must not grow its stack.
//
//go:nosplit
//go:norace
//go:nocheckptr
//go:noinline
func (p hugePages) populate(startOffset, endOffset uint64) {
	if endOffset = min(endOffset, uint64(len(p.blocks))*blockBytes); startOffset >= endOffset {
		return
	}
	entersyscallblock()
	for offset := startOffset - startOffset%stepBytes; offset+stepBytes <= endOffset; offset += stepBytes {
		address := p.blocks[offset/blockBytes] + uintptr(offset%blockBytes)
		// A step need not be aligned, so each of its ends may be in another huge page.
		touchPage(address)
		touchPage(address + stepBytes - 4)
		_, _, _ = syscall.RawSyscall6(unix.SYS_MADVISE, address, stepBytes, unix.MADV_POPULATE_WRITE, 0, 0, 0) // Linux before 5.14 refuses.
	}
	exitsyscall()
}
