package slab

// FIFOStorage is the array of a slice that grows at its end, and is resliced to drop its start.
// With append alone, such a slice would move to a new array again and again. Its zero value is ready.
type FIFOStorage[T any] struct{ array []T }

// Grow is slices.Grow. It moves list to the start of the array, which it replaces unless that has 2 to 8 times the needed length.
func (s *FIFOStorage[T]) Grow(list []T, count int) []T {
	total := len(list) + count
	if total <= cap(list) {
		return list
	}
	if 2*total > len(s.array) || len(s.array) > max(8*total, maxIdleLength) {
		s.array = make([]T, 2*total)
	}
	moved := append(s.array[:0], list...) // list is in the second half, or in another array
	clear(list)
	return moved
}

// maxIdleLength bounds the array that a short list keeps.
const maxIdleLength = 8192

// Reset returns the slice that replaces an empty one.
func (s *FIFOStorage[T]) Reset() []T {
	if len(s.array) > maxIdleLength {
		s.array = nil
	}
	return s.array[:0]
}
