// Package hugepage backs the Go heap with transparent huge pages.
//
// Most Linux distributions give huge pages only to memory that asks for them,
// and the Go runtime does not ask. In a virtual machine, each first touch of a
// small page costs 4 to 20 microseconds and each TLB miss two page walks, which
// a node that allocates hundreds of megabytes a second cannot afford. See
// journal/write-path.md.
package hugepage
