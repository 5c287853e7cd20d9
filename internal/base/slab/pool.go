package slab

import "sync"

// MaxSharedBytes bounds the total size of the buffers whose decoded values share slabs, since one value can keep them all alive.
const MaxSharedBytes = 64 << 10

// Pool lends a T, which consists of slabs, for values that alias a buffer. Its zero value is ready, and it is safe for concurrent use.
type Pool[T any] struct{ leases sync.Pool }

// Lease is one task's use of a Pool.
type Lease[T any] struct {
	Slabs        T
	aliasedBytes int
}

// Acquire returns slabs for a buffer of bufferBytes. Release must follow.
func (p *Pool[T]) Acquire(bufferBytes int) *Lease[T] {
	if bufferBytes <= MaxSharedBytes {
		if lease, _ := p.leases.Get().(*Lease[T]); lease != nil && lease.aliasedBytes+bufferBytes <= MaxSharedBytes {
			lease.aliasedBytes += bufferBytes
			return lease
		}
	}
	return &Lease[T]{aliasedBytes: bufferBytes}
}

// Release ends the use of lease. The values that came from it stay valid.
func (p *Pool[T]) Release(lease *Lease[T]) {
	if lease.aliasedBytes < MaxSharedBytes {
		p.leases.Put(lease)
	}
}
