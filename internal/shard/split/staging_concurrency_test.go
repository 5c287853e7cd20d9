package split

import (
	"sync"
	"sync/atomic"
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

// With real threads, files and compactions, each child is activated while the
// parent flushes, and splits in its turn.
func TestSplitsRaceReadersFlushesAndCompactions(t *testing.T) {
	runWithBothCuts(t, func(t *testing.T, isCopy bool) {
		runtime, directory, log := env.NewSystem(), t.TempDir(), storagetest.Log(1)
		t.Cleanup(runtime.Close)
		engine := storage.NewEngine(storage.Options{
			FS: vfs.Default, Runtime: runtime, TableBytes: 1 << 10, OnFailure: func(err error) { t.Error(err) },
		})
		t.Cleanup(engine.Close)
		parent, err := engine.Create(directory+"/parent", storagetest.MakeMark(0), nil, nil)
		require.NoError(t, err)
		var parentRange keys.Range
		var applied ids.Index
		applyNext := func() {
			storagetest.WaitForAdmission(parent)
			if parent.NeedsSeal() {
				parent.Seal(nil)
			}
			applied++
			log.Apply(t, parent, applied, parentRange)
		}

		var stopped atomic.Bool
		var readers sync.WaitGroup
		own := func(store *storage.Store, r keys.Range) {
			t.Cleanup(func() { storagetest.WaitForCallback(store.Close) })
			readers.Go(func() {
				for !stopped.Load() {
					snapshot, err := store.Snapshot()
					require.NoError(t, err)
					log.RequireRows(t, snapshot, r)
					snapshot.Close()
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		defer readers.Wait()
		defer stopped.Store(true)
		own(parent, parentRange)

		for depth := range 3 {
			directory += "/next"
			children := makeChildren(directory, parentRange, storagetest.FormatPartition(5*(depth+1)))
			parent.Seal(nil)
			staging := StartStaging(StagingOptions{
				Engine: engine, FS: vfs.Default, Runtime: runtime, Parent: parent,
				Directory: directory + "/scratch", Children: children, Copy: isCopy, WaitsForFlush: isCopy, BeginIndex: applied,
			})
			defer storagetest.WaitForCallback(staging.Close)
			for end := applied + 80; applied < end; {
				applyNext()
			}
			require.Eventually(t, func() bool { return staging.Progress().Stage >= StageReady }, time.Minute, time.Millisecond)
			require.NoError(t, staging.Progress().Err)
			parent.Seal(nil)
			applyNext()
			staging.Activate(childStates, func(stores []*storage.Store, _ bool, err error) {
				require.NoError(t, err)
				own(stores[0], children[0].Range)
				own(stores[1], children[1].Range)
				parent, parentRange = stores[1], children[1].Range
			})
			log.RequireStore(t, parent, applied, parentRange)
		}
	})
}
