package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

// Each table overlaps only its neighbors, and is too large to be combined with them.
func TestChainOfOverlappingTablesCausesNoLastingPressure(t *testing.T) {
	runtime := env.NewSystem()
	defer runtime.Close()
	engine := storage.NewEngine(storage.Options{FS: vfs.NewMem(), Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
	defer engine.Close()
	store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
	require.NoError(t, err)
	defer storagetest.WaitForCallback(store.Close)
	engine.ScheduleCompactions(1 << 40)
	value := make([]byte, 1200<<10)
	for table := range ids.Index(2*compaction.DueDepth + 4) {
		rows := storage.AppendEffect(nil, fmt.Appendf(nil, "d%03d", table), value, nil)
		flushEffects(t, store, storage.AppendEffect(rows, fmt.Appendf(nil, "d%03d", table+1), []byte("new"), nil), 1+table)
	}
	require.GreaterOrEqual(t, store.Pressure(), 1.0)
	require.Eventually(t, func() bool {
		store.CollectGarbage(func() { store.Seal(nil) })
		return store.ReadAmplification() < compaction.DueDepth && store.Pressure() == 0
	}, time.Minute, 10*time.Millisecond)
}
