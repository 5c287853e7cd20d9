// Package prefetch starts to load memory into the processor's cache.
//
// A store's indexes are far larger than that cache, so most of the time of a
// lookup is cache misses. A load blocks the instructions behind it, but a
// prefetch does not, so dozens of misses can overlap.
package prefetch

import "unsafe"

const lineBytes = 64

// Value prefetches the cache line in which *pointer starts.
func Value[T any](pointer *T) { prefetchLine(unsafe.Pointer(pointer)) }

// Object prefetches every cache line of *pointer, which may be nil. Taking the
// address of a field instead would check the pointer with a load, which waits for the miss.
func Object[T any](pointer *T) {
	if pointer != nil {
		Bytes(unsafe.Slice((*byte)(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer)))
	}
}

// Slice prefetches every cache line of list.
func Slice[T any](list []T) {
	Bytes(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(list))), uintptr(len(list))*unsafe.Sizeof(list[0])))
}

// Bytes prefetches every cache line of data.
func Bytes(data []byte) {
	for offset := 0; offset < len(data); offset += lineBytes {
		Value(&data[offset])
	}
	if len(data) > 0 {
		Value(&data[len(data)-1])
	}
}
