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

// ListBuilder builds one list after another in a Slab. Its zero value is ready.
type ListBuilder[T any] struct {
	lists Slab[T]
	// Current is the unfinished list.
	Current []T
}

// AppendZero extends the list. Its result is valid until the next call of any method.
func (b *ListBuilder[T]) AppendZero() *T {
	var zero T
	b.Current = append(b.Current, zero)
	return &b.Current[len(b.Current)-1]
}

// FinishList returns the list, or nil if it is empty.
func (b *ListBuilder[T]) FinishList() []T {
	list := b.lists.Clone(b.Current)
	b.DiscardList()
	return list
}

// DiscardList starts a new list.
func (b *ListBuilder[T]) DiscardList() { b.Current = b.Current[:0] }
