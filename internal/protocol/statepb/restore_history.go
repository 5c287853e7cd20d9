package statepb

import (
	"bytes"

	"github.com/finchline/splitkv/internal/base/keys"
)

// Range returns the guarded keys.
func (g *WriteGuard) Range() keys.Range { return keys.Range{Start: g.Start, End: g.End} }

// WithRange returns a copy of g for other keys, which shares no memory with either argument.
func (g *WriteGuard) WithRange(r keys.Range) *WriteGuard {
	return &WriteGuard{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End), RestoreId: g.RestoreId, IsWritten: g.IsWritten}
}

// Range returns the keys whose writes were undone.
func (u *UndoneWrites) Range() keys.Range { return keys.Range{Start: u.Start, End: u.End} }

// WithRange returns a copy of u for other keys, which shares no memory with either argument.
func (u *UndoneWrites) WithRange(r keys.Range) *UndoneWrites {
	moved := u.CloneVT()
	moved.Start, moved.End = bytes.Clone(r.Start), bytes.Clone(r.End)
	return moved
}
