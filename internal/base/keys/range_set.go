package keys

import (
	"bytes"
	"slices"
	"sort"
)

// RangeSet is a list of ascending ranges that do not overlap.
type RangeSet []Range

// NewRangeSet returns the union of ranges, which may be in any order. Unlike a loop over Add, it is not quadratic.
func NewRangeSet(ranges []Range) (union RangeSet) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return bytes.Compare(a.Start, b.Start) }) {
		if last := len(union) - 1; last >= 0 && (union[last].Overlaps(r) || union[last].precedesDirectly(r)) {
			union[last] = union[last].Extend(r)
		} else if !r.IsEmpty() {
			union = append(union, r)
		}
	}
	return union
}

// IsEmpty reports whether r contains no key.
func (r Range) IsEmpty() bool { return !r.Contains(r.Start) }

// Covers reports whether r contains every key of other.
func (r Range) Covers(other Range) bool {
	return bytes.Compare(r.Start, other.Start) <= 0 && (len(r.End) == 0 || !other.endsAfter(r.End))
}

// Extend returns the smallest range that covers r and other.
func (r Range) Extend(other Range) Range {
	if bytes.Compare(other.Start, r.Start) < 0 {
		r.Start = other.Start
	}
	if len(r.End) > 0 && other.endsAfter(r.End) {
		r.End = other.End
	}
	return r
}

// Contains reports whether any of the ranges contains key.
func (s RangeSet) Contains(key []byte) bool {
	position := sort.Search(len(s), func(i int) bool { return s[i].endsAfter(key) })
	return position < len(s) && s[position].Contains(key)
}

// Covers reports whether one of the ranges covers other. Add joins adjacent ranges.
func (s RangeSet) Covers(other Range) bool {
	return slices.ContainsFunc(s, func(r Range) bool { return r.Covers(other) })
}

// Add returns the union of s and added, and leaves s unchanged.
func (s RangeSet) Add(added Range) (union RangeSet) {
	for _, r := range s {
		if r.Overlaps(added) || r.precedesDirectly(added) || added.precedesDirectly(r) {
			added = added.Extend(r)
		} else {
			union = append(union, r)
		}
	}
	return slices.Insert(union, sort.Search(len(union), func(i int) bool { return union[i].endsAfter(added.Start) }), added)
}

func (r Range) precedesDirectly(next Range) bool {
	return len(r.End) > 0 && bytes.Equal(r.End, next.Start)
}

// ListGaps returns the parts of within that s does not contain.
func (s RangeSet) ListGaps(within Range) (gaps RangeSet) {
	for _, r := range s {
		if within.IsEmpty() || !r.Overlaps(within) {
			continue
		}
		if bytes.Compare(within.Start, r.Start) < 0 {
			gaps = append(gaps, Range{within.Start, r.Start})
		}
		if within.Start = r.End; len(r.End) == 0 {
			return gaps
		}
	}
	if !within.IsEmpty() {
		gaps = append(gaps, within)
	}
	return gaps
}

// Intersect returns the parts of s that lie within limit.
func (s RangeSet) Intersect(limit Range) (parts RangeSet) {
	for _, r := range s {
		if r.Overlaps(limit) {
			parts = append(parts, r.Intersect(limit))
		}
	}
	return parts
}

// Remove returns the parts of s that lie outside removed.
func (s RangeSet) Remove(removed Range) (parts RangeSet) {
	for _, r := range s {
		parts = append(parts, RangeSet{removed}.ListGaps(r)...)
	}
	return parts
}
