package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

// The span is too small a share of the store for any other rule to reclaim it.
func TestDeletedSpanReturnsItsSpace(t *testing.T) {
	for name, span := range map[string]keys.Span{
		"whole tables":    {Start: []byte("d100"), End: []byte("d250")},
		"part of a table": {Start: []byte("d100"), End: []byte("d150")},
		"level 0":         {Start: []byte("d150x"), End: []byte("d150y")},
	} {
		t.Run(name, func(t *testing.T) {
			runtime, disk := env.NewSystem(), &boundedFS{FS: vfs.NewMem()}
			defer runtime.Close()
			engine := storage.NewEngine(storage.Options{FS: disk.FS, Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
			defer engine.Close()
			store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
			require.NoError(t, err)
			defer storagetest.WaitForCallback(store.Close)
			engine.ScheduleCompactions(1 << 40)
			const rowBytes, slackBytes = 32 << 10, 512 << 10
			liveCount := 0
			for table := range ids.Index(10) {
				var rows []byte
				for row := range 100 {
					key := fmt.Appendf(nil, "d%d%02d", table, row)
					if rows = storage.AppendEffect(rows, key, make([]byte, rowBytes), nil); !span.Contains(key) {
						liveCount++
					}
				}
				flushEffects(t, store, rows, 1+table)
			}
			if name == "level 0" { // These rows lie within the bounds of an older table.
				var rows []byte
				for row := range 100 {
					rows = storage.AppendEffect(rows, fmt.Appendf(nil, "d150x%02d", row), make([]byte, rowBytes), nil)
				}
				flushEffects(t, store, rows, 11)
			}
			require.NoError(t, store.Apply(storage.AppendSpanDeletion(nil, span), storage.Mark{Index: 12}))
			disk.maxBytes = int64(liveCount*rowBytes + slackBytes)
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
				snapshot, err := store.Snapshot()
				require.NoError(t, err)
				rowCount := 0
				err = snapshot.Scan(keys.Range{}.RecordSpan(), func(_, _ []byte) bool { rowCount++; return true })
				snapshot.Close()
				require.NoError(t, err)
				require.Equal(t, liveCount, rowCount)
				if usage, _ := disk.GetDiskUsage(""); usage.AvailBytes > 0 {
					return
				}
				require.True(t, time.Now().Before(deadline), "the files keep %d bytes", store.FileBytes())
				store.CollectGarbage(func() { store.Seal(nil) })
			}
		})
	}
}
