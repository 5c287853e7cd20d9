package txntable

import (
	"bytes"
	"slices"
	"sort"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// A fence is a lock on a range, which only its restore releases. No request waits for one.

// ListFences returns the fences that overlap keyRange, in order. The result must not be changed.
func (t *Table) ListFences(keyRange keys.Range) []*pb.RestoreFence {
	if !t.HasFences() {
		return nil
	}
	first, end := findOverlapping(t.fences, keyRange)
	return t.fences[first:end:end]
}

// HasFences reports whether any key is fenced.
func (t *Table) HasFences() bool { return t != nil && len(t.fences) > 0 }

// FindFence returns the first fence that overlaps keyRange, or nil.
func (t *Table) FindFence(keyRange keys.Range) *pb.RestoreFence {
	if fences := t.ListFences(keyRange); len(fences) > 0 {
		return fences[0]
	}
	return nil
}

// FindKeyFence returns the fence of key, or nil.
func (t *Table) FindKeyFence(key []byte) *pb.RestoreFence {
	if !t.HasFences() {
		return nil
	}
	return t.FindFence(keys.Range{Start: key, End: keys.Successor(key)})
}

// findOverlapping takes ascending, disjoint elements.
func findOverlapping[T interface{ Range() keys.Range }](elements []T, keyRange keys.Range) (first, end int) {
	first = sort.Search(len(elements), func(index int) bool { return elements[index].Range().Overlaps(keys.Range{Start: keyRange.Start}) })
	for end = first; end < len(elements) && elements[end].Range().Overlaps(keyRange); {
		end++
	}
	return first, end
}

// rangeElement is an immutable member of an ascending, disjoint list.
type rangeElement[T any] interface {
	Range() keys.Range
	WithRange(keys.Range) T
}

// replaceRange returns a copy of elements in which added takes the place of all in its range. Unless isKept, it only removes those.
func replaceRange[T rangeElement[T]](elements []T, added T, isKept bool) []T {
	first, end := findOverlapping(elements, added.Range())
	var replacement []T
	if isKept {
		replacement = append(replacement, added)
	}
	for _, replaced := range elements[first:end] {
		for _, rest := range (keys.RangeSet{added.Range()}).ListGaps(replaced.Range()) {
			replacement = append(replacement, replaced.WithRange(rest))
		}
	}
	slices.SortFunc(replacement, func(a, b T) int { return bytes.Compare(a.Range().Start, b.Range().Start) })
	return slices.Concat(elements[:first], replacement, elements[end:])
}

// clipElements returns copies of the parts of elements that lie in keyRange.
func clipElements[T rangeElement[T]](elements []T, keyRange keys.Range) (parts []T) {
	first, end := findOverlapping(elements, keyRange)
	for _, element := range elements[first:end] {
		parts = append(parts, element.WithRange(element.Range().Intersect(keyRange)))
	}
	return parts
}
