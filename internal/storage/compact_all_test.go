package storage

import (
	"context"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// CompactAll moves every row, and the state, to the last level.
func (s *Store) CompactAll(ctx context.Context) error {
	return s.db.CompactSpan(ctx, keys.Span{Start: tablefile.RowSpan.Start, End: tablefile.StateSpan.End})
}
