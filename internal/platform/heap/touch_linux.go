//go:build !race

package heap

import (
	"sync/atomic"
	"unsafe"
)

// touchPage causes a write fault at an address of the heap, which the runtime never
// unmaps. The word may be in use, and an atomic addition of zero leaves it as it is.
//
//go:nosplit
func touchPage(address uintptr) { atomic.AddUint32((*uint32)(unsafe.Add(nil, address)), 0) }
