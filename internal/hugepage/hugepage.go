// Package hugepage keeps page faults and TLB misses off the request path.
//
// Most Linux distributions give transparent huge pages only to memory that asks
// for them, and the Go runtime does not ask. In a virtual machine, the first
// touch of a small page costs 4 to 20 microseconds, and each TLB miss two page
// walks. The first touch of a huge page stalls its goroutine for up to 10
// milliseconds, so a busy process touches pages before it needs them. See
// journal/write-path.md.
package hugepage
