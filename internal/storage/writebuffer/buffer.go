// Package writebuffer holds the rows that a store has applied but not flushed,
// and decides when they are too many.
//
// A Buffer is one active memory table and a queue of sealed ones. The limits on
// their size are multiples of the node's Budget.TableBytes.
package writebuffer

import (
	"slices"
	"sync/atomic"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

// Budget is what the buffers of one node share.
type Budget struct {
	// TableBytes is the size at which a memory table needs a Seal.
	TableBytes int64
	// MemoryBytes bounds the size of all buffers.
	MemoryBytes int64

	// usedBytes includes activeBytes, which are not sealed. bufferCount counts the buffers that hold any.
	usedBytes, activeBytes, bufferCount atomic.Int64
}

// GetUsedBytes returns the size of all buffers.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// Sealed is the input of one flush, with what the owner attached to it.
type Sealed[Attachment any] struct {
	Views      []memtable.View // newest first
	ByteCount  int64
	Attachment Attachment
}

// Buffer has one writer, which alone calls Put, Commit, NeedsSeal and Seal. The
// owner serializes all calls, except those of Put, NeedsSeal and the methods
// that say that they are safe for concurrent use.
type Buffer[Attachment any] struct {
	budget      *Budget
	active      *memtable.Table
	uncommitted rowCounts
	surge       surgeDetector

	activeView  memtable.View
	activeBytes int64                 // as of the last Commit
	sealed      []*Sealed[Attachment] // oldest first
	sealedViews []memtable.View       // newest first
	totalBytes  int64                 // cumulative
	deletions   rowCounts             // the committed ones of the active table
	isFrozen    bool

	byteCount atomic.Int64
	// progressBytes is the part of byteCount that the running flush has written.
	progressBytes atomic.Int64
}

// New returns an empty buffer.
func New[Attachment any](budget *Budget) *Buffer[Attachment] {
	return &Buffer[Attachment]{budget: budget, active: memtable.New(0)}
}

// Put adds a row, or a deletion if value is empty. key must not change before Commit.
func (b *Buffer[_]) Put(key, value []byte) {
	b.active.Put(key, value)
	b.uncommitted.countRow(value)
}

// PutRun adds rows, none of which is a deletion. It is called like Put.
func (b *Buffer[_]) PutRun(run *memtable.Run) {
	b.active.PutRun(run)
	b.uncommitted.putCount += int64(run.GetRowCount())
}

// DeleteSpan hides the earlier rows of span, which must not be empty. It is called like Put.
func (b *Buffer[_]) DeleteSpan(span keys.Span) { b.active.DeleteSpan(span) }

// Commit shows the rows that were put to later calls of AppendViews.
func (b *Buffer[_]) Commit() {
	b.activeView = b.active.Commit()
	addedBytes := b.active.ByteCount() - b.activeBytes
	b.setActiveBytes(b.active.ByteCount())
	b.totalBytes += addedBytes
	b.addBytes(addedBytes)
	b.deletions.add(b.uncommitted)
	b.uncommitted = rowCounts{}
}

func (b *Buffer[_]) setActiveBytes(byteCount int64) {
	if !b.isFrozen {
		b.budget.activeBytes.Add(byteCount - b.activeBytes)
	}
	b.activeBytes = byteCount
}

func (b *Buffer[_]) addBytes(byteCount int64) {
	if b.isFrozen || byteCount == 0 {
		return
	}
	b.budget.usedBytes.Add(byteCount)
	switch b.byteCount.Add(byteCount) {
	case byteCount:
		b.budget.bufferCount.Add(1)
	case 0:
		b.budget.bufferCount.Add(-1)
	}
}

// Seal queues the active table for a flush, and starts an empty one.
func (b *Buffer[A]) Seal(attachment A) {
	b.setSealed(append(b.sealed, &Sealed[A]{[]memtable.View{b.activeView}, b.activeBytes, attachment}))
	b.active, b.activeView, b.deletions = memtable.New(b.active.KeyCount()), memtable.View{}, rowCounts{}
	b.setActiveBytes(0)
}

// Inherit queues the tables of another buffer in an empty one.
func (b *Buffer[A]) Inherit(tables *Sealed[A]) {
	b.setSealed([]*Sealed[A]{tables})
	b.addBytes(tables.ByteCount)
	b.surge.isInSurge = true // the inherited tables are flushed early anyway
}

// ListSealed returns the tables that await a flush, oldest first.
func (b *Buffer[A]) ListSealed() []*Sealed[A] { return b.sealed }

// RemoveOldest follows the flush of the oldest sealed tables.
func (b *Buffer[_]) RemoveOldest() {
	b.addBytes(-b.sealed[0].ByteCount)
	b.setSealed(slices.Delete(b.sealed, 0, 1))
	b.SetFlushProgress(0)
}

func (b *Buffer[A]) setSealed(sealed []*Sealed[A]) {
	b.sealed, b.sealedViews = sealed, nil
	for _, tables := range slices.Backward(sealed) {
		b.sealedViews = append(b.sealedViews, tables.Views...)
	}
}

// AppendViews appends the views of all memory tables, newest first.
func (b *Buffer[_]) AppendViews(views []memtable.View) []memtable.View {
	return append(append(views, b.activeView), b.sealedViews...)
}

// Freeze takes the buffer out of its budget, because it will never be flushed.
func (b *Buffer[_]) Freeze() {
	if !b.isFrozen {
		b.budget.activeBytes.Add(-b.activeBytes)
	}
	b.addBytes(-b.byteCount.Load())
	b.isFrozen = true
}

// DropRows empties the tables of a frozen buffer, which must have no writer.
func (b *Buffer[A]) DropRows() {
	var emptied []*Sealed[A]
	for _, tables := range b.sealed {
		emptied = append(emptied, &Sealed[A]{Attachment: tables.Attachment})
	}
	b.setSealed(emptied)
	b.active, b.activeView = memtable.New(0), memtable.View{}
}

// IsFrozen reports whether Freeze was called.
func (b *Buffer[_]) IsFrozen() bool { return b.isFrozen }

// GetByteCount returns the size of the tables that await a flush. It is safe for concurrent use.
func (b *Buffer[_]) GetByteCount() int64 { return b.byteCount.Load() }

// GetTotalBytes returns the cumulative size of the committed rows.
func (b *Buffer[_]) GetTotalBytes() int64 { return b.totalBytes }
