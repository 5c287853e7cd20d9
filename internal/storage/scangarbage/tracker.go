// Package scangarbage decides when the expired and deleted rows that scans skip are worth removing.
//
// Removing them rewrites every table that overlaps them. Each skipped row therefore earns
// its span credit, in bytes, and a span is due once its credit covers that compaction.
package scangarbage

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// A scan counts if it skips at least minSkippedCount rows, and half as many as it returns.
	minSkippedCount = 32
	// Skipping a row takes about as much CPU as compacting creditBytesPerRow.
	creditBytesPerRow = 128
	// From slowSkippedCount rows on, a client waits for milliseconds, which is worth slowCreditFactor times as much.
	slowSkippedCount = 5000
	slowCreditFactor = 16
	// Each TakeDue removes 1/decayDivisor of the credit, and forgets the spans below minCreditBytes.
	decayDivisor   = 32
	minCreditBytes = minSkippedCount * creditBytesPerRow / 2
	maxSpanCount   = 256
)

// Counts are the rows that one page of a scan has met.
type Counts struct{ LiveCount, ExpiredCount, DeletedCount int }

// IsSignificant reports whether the scan should be passed to Tracker.AddScan.
func (c Counts) IsSignificant() bool {
	return c.ExpiredCount+c.DeletedCount >= max(minSkippedCount, c.LiveCount/2)
}

// IsSlowedByExpiries reports whether the expired rows alone make a client wait.
func (c Counts) IsSlowedByExpiries() bool {
	return c.ExpiredCount >= slowSkippedCount && c.IsSignificant()
}

// Span is a range of store keys in which scans have skipped rows.
type Span struct {
	keys.Span
	// expiredCreditBytes is the part of creditBytes that is for expired rows.
	creditBytes, expiredCreditBytes int64
}

// IsMostlyExpired reports whether a compaction would gain little until a sweep has deleted the rows.
func (s Span) IsMostlyExpired() bool { return 2*s.expiredCreditBytes > s.creditBytes }

func joinSpans(a, b Span) Span {
	if bytes.Compare(b.Start, a.Start) < 0 {
		a.Start = b.Start
	}
	if bytes.Compare(b.End, a.End) > 0 {
		a.End = b.End
	}
	return Span{a.Span, a.creditBytes + b.creditBytes, a.expiredCreditBytes + b.expiredCreditBytes}
}

// Tracker holds the credit of one store's spans. It is safe for concurrent use, and its zero value is empty.
type Tracker struct {
	mu    sync.Mutex
	spans []Span // in order, and not touching
}

// AddScan records a page that covered span, which it retains.
func (t *Tracker) AddScan(span keys.Span, counts Counts) {
	skippedCount, rowBytes := int64(counts.ExpiredCount+counts.DeletedCount), int64(creditBytesPerRow)
	if skippedCount >= slowSkippedCount {
		rowBytes *= slowCreditFactor
	}
	t.addSpan(Span{span, skippedCount * rowBytes, int64(counts.ExpiredCount) * rowBytes})
}

func (t *Tracker) addSpan(added Span) {
	t.mu.Lock()
	defer t.mu.Unlock()
	start := sort.Search(len(t.spans), func(index int) bool { return bytes.Compare(t.spans[index].End, added.Start) >= 0 })
	end := start
	for ; end < len(t.spans) && bytes.Compare(t.spans[end].Start, added.End) <= 0; end++ {
		added = joinSpans(added, t.spans[end])
	}
	if t.spans = slices.Replace(t.spans, start, end, added); len(t.spans) > maxSpanCount {
		index := t.findNarrowestGap()
		t.spans = slices.Replace(t.spans, index, index+2, joinSpans(t.spans[index], t.spans[index+1]))
	}
}

// findNarrowestGap returns the index of the span whose end shares the longest prefix with the start of the next.
func (t *Tracker) findNarrowestGap() (bestIndex int) {
	bestLength := 0
	for index := range len(t.spans) - 1 {
		end, next := t.spans[index].End, t.spans[index+1].Start
		for bestLength < len(end) && bytes.HasPrefix(next, end[:bestLength+1]) {
			bestIndex, bestLength = index, bestLength+1
		}
	}
	return bestIndex
}

// TakeDue removes and returns the spans whose credit covers getCostBytes. Neighbors count
// together if that costs less, as when they share a table. It should be called periodically.
func (t *Tracker) TakeDue(getCostBytes func(keys.Span) int64) (due []Span) {
	t.mu.Lock()
	spans := t.spans
	t.spans = nil
	t.mu.Unlock()
	for len(spans) > 0 {
		group, groupBytes, count := spans[0], getCostBytes(spans[0].Span), 1
		for ; count < len(spans); count++ {
			joined := joinSpans(group, spans[count])
			joinedBytes := getCostBytes(joined.Span)
			if joinedBytes >= groupBytes+getCostBytes(spans[count].Span) {
				break
			}
			group, groupBytes = joined, joinedBytes
		}
		members := spans[:count]
		if spans = spans[count:]; group.creditBytes >= groupBytes {
			members = []Span{group}
		}
		for _, span := range members {
			if span.creditBytes >= getCostBytes(span.Span) {
				due = append(due, span)
			} else if span.creditBytes >= minCreditBytes {
				span.creditBytes -= span.creditBytes / decayDivisor
				span.expiredCreditBytes -= span.expiredCreditBytes / decayDivisor
				t.addSpan(span)
			}
		}
	}
	return due
}
