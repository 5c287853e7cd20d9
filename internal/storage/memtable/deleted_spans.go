package memtable

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/finchline/splitkv/internal/base/keys"
)

// deletedSpan hides the table's versions through lastVersion, and all rows of older tables and of files.
type deletedSpan struct {
	keys.Span
	lastVersion position
	// hasLaterRows is set before any view has a later version of a key in the span. Until then, a cursor passes it with one search.
	hasLaterRows *atomic.Bool
}

// deletedSpans is immutable, ascending and disjoint.
type deletedSpans []*deletedSpan

// skipTo returns the spans that end after key.
func (d deletedSpans) skipTo(key []byte) deletedSpans {
	return d[sort.Search(len(d), func(index int) bool { return bytes.Compare(d[index].End, key) > 0 }):]
}

// findSpan returns the span that contains key, or nil.
func (d deletedSpans) findSpan(key []byte) *deletedSpan {
	if len(d) == 0 { // This is inlined.
		return nil
	}
	return d.searchSpan(key)
}

func (d deletedSpans) searchSpan(key []byte) *deletedSpan {
	if rest := d.skipTo(key); len(rest) > 0 && bytes.Compare(rest[0].Start, key) <= 0 {
		return rest[0]
	}
	return nil
}

// DeleteSpan hides every earlier row of span, which must not be empty. It takes time in proportion to GetDeletedSpanCount.
func (t *Table) DeleteSpan(span keys.Span) {
	span = keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
	replacement, after := deletedSpans{{span, t.versions.last, new(atomic.Bool)}}, t.deleted.skipTo(span.End)
	if first := t.deleted.findSpan(span.Start); first != nil && !bytes.Equal(first.Start, span.Start) {
		replacement = slices.Insert(replacement, 0, new(*first))
		replacement[0].End = span.Start
	}
	if last := t.deleted.findSpan(span.End); last != nil {
		replacement, after = append(replacement, new(*last)), after[1:]
		replacement[len(replacement)-1].Start = span.End
	}
	t.deleted = slices.Concat(t.deleted[:len(t.deleted)-len(t.deleted.skipTo(span.Start))], replacement, after)
	t.deletedSpanBytes += int64(len(span.Start) + len(span.End) + 2*int(unsafe.Sizeof(deletedSpan{})))
}

// GetDeletedSpanCount returns the number of disjoint spans that the calls of DeleteSpan have left.
func (t *Table) GetDeletedSpanCount() int { return len(t.deleted) }

// HasDeletedSpans reports whether the view includes a DeleteSpan.
func (v View) HasDeletedSpans() bool { return len(v.deleted) > 0 }

// SpanCursor iterates in key order over the union of the spans that several views have deleted.
// A Cursor returns only the rows that were put afterwards. The zero value has no span.
type SpanCursor struct {
	views []View
	rest  keys.Span
	// next is zero after the last span.
	next keys.Span
}

// NewSpanCursor returns a cursor over the deleted parts of within.
func NewSpanCursor(views []View, within keys.Span) SpanCursor {
	c := SpanCursor{views: views, rest: within}
	c.findNext()
	return c
}

func (c *SpanCursor) findNext() {
	c.next = keys.Span{}
	for _, view := range c.views {
		if spans := view.deleted.skipTo(c.rest.Start); len(spans) > 0 {
			if span := spans[0].Intersect(c.rest); !span.IsEmpty() && (c.IsAtEnd() || bytes.Compare(span.Start, c.next.Start) < 0) {
				c.next = span
			}
		}
	}
}

// IsAtEnd reports whether every span has been taken.
func (c *SpanCursor) IsAtEnd() bool { return c.next.End == nil }

// GetLowestKey returns the lower of key, which may be nil, and the start of the next span, if there is one.
func (c *SpanCursor) GetLowestKey(key []byte) []byte {
	if !c.IsAtEnd() && (key == nil || bytes.Compare(c.next.Start, key) < 0) {
		return c.next.Start
	}
	return key
}

// TakeNext returns the part of the next span that precedes limit, if there is one. limit must not change afterwards.
func (c *SpanCursor) TakeNext(limit []byte) (span keys.Span, found bool) {
	if span = c.next.Intersect(keys.Span{End: limit}); span.IsEmpty() {
		return keys.Span{}, false
	}
	c.rest.Start = span.End
	c.findNext()
	return span, true
}

// TakeAll passes each result of TakeNext to visit, until that fails.
func (c *SpanCursor) TakeAll(limit []byte, visit func(start, end []byte) error) error {
	for span, found := c.TakeNext(limit); found; span, found = c.TakeNext(limit) {
		if err := visit(span.Start, span.End); err != nil {
			return err
		}
	}
	return nil
}

// EstimateKeyCount returns the number of keys in span, whether or not they are hidden.
func (v View) EstimateKeyCount(span keys.Span) (keyCount int) {
	v.visitRuns(span.Start, span.End, func(run []position) { keyCount += v.table.countKeysBefore(run, span.End) })
	return keyCount + v.loaded.countKeys(span)
}
