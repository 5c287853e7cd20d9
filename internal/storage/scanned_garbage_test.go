package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/scangarbage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

// The deletions are too small a share of the store for any other rule to remove them.
func TestDeletionsThatScansSkipAreCompacted(t *testing.T) {
	const deletedCount = 6000
	for name, areRowsFlushed := range map[string]bool{"of flushed rows": true, "that overlap no table": false} {
		t.Run(name, func(t *testing.T) {
			runtime := env.NewSystem()
			defer runtime.Close()
			engine := storage.NewEngine(storage.Options{FS: vfs.NewMem(), Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
			defer engine.Close()
			store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
			require.NoError(t, err)
			defer storagetest.WaitForCallback(store.Close)
			engine.ScheduleCompactions(1 << 40)
			var rows, deletions []byte
			for index := range 10 * deletedCount {
				rows = storage.AppendEffect(rows, fmt.Appendf(nil, "da%05d", index), make([]byte, 64), nil)
			}
			flushEffects(t, store, rows, 1)
			rows = nil
			for index := range deletedCount {
				key := fmt.Appendf(nil, "db%05d", index)
				if deletions = storage.AppendEffect(deletions, key, nil, nil); areRowsFlushed {
					rows = storage.AppendEffect(rows, key, []byte("held"), nil)
				}
			}
			flushEffects(t, store, rows, 2)
			require.NoError(t, store.Apply(storage.AppendEffect(deletions, []byte("dbz"), []byte("live"), nil), storage.Mark{Index: 3}))

			span := keys.Span{Start: []byte("db"), End: []byte("dc")}
			countRows := func() (counts scangarbage.Counts) {
				snapshot, err := store.Snapshot()
				require.NoError(t, err)
				defer snapshot.Close()
				snapshot.VisitsDeletions = true
				require.NoError(t, snapshot.Scan(span, func(_, value []byte) bool {
					if len(value) == 0 {
						counts.DeletedCount++
					} else {
						counts.LiveCount++
					}
					return true
				}))
				return counts
			}
			require.Equal(t, scangarbage.Counts{LiveCount: 1, DeletedCount: deletedCount}, countRows())
			store.RecordSkippedRows(span, countRows())
			require.Eventually(t, func() bool {
				store.CollectGarbage(func() { store.Seal(nil) })
				return countRows() == scangarbage.Counts{LiveCount: 1}
			}, time.Minute, 10*time.Millisecond)
		})
	}
}
