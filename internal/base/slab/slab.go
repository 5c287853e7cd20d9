// Package slab allocates many small values at the cost of one.
//
// Nothing is freed or reused by hand, so a value may be kept for any time. It then
// keeps its chunk, and whatever the chunk's other values point to, from the collector.
package slab

// chunkLength bounds what one value keeps alive.
const chunkLength = 32

// Slab is not safe for concurrent use. Its zero value is ready.
type Slab[T any] struct{ free []T }

// New is the built-in new.
func (s *Slab[T]) New() *T { return &s.Make(1)[0] }

// Make returns length zero values, without spare capacity.
func (s *Slab[T]) Make(length int) []T {
	if length > len(s.free) {
		s.free = make([]T, max(length, chunkLength))
	}
	values := s.free[:length:length]
	s.free = s.free[length:]
	return values
}

// Clone returns a copy of values, or nil if there are none.
func (s *Slab[T]) Clone(values []T) []T {
	if len(values) == 0 {
		return nil
	}
	return append(s.Make(len(values))[:0], values...)
}
