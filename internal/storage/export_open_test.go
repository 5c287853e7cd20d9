package storage_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/writebuffer"
)

func TestExportOpensAtItsMarkWhateverHasBeenFlushed(t *testing.T) {
	const directory = "/node/export"
	for flushCount := range 4 {
		f := createFixture(t, uint64(flushCount))
		f.apply(20)
		f.flush()
		start := f.applied
		for range 3 {
			f.apply(10)
			f.seal()
		}
		f.apply(10)
		export, index := f.store.Export(formatState(f.applied)), f.applied
		f.apply(10)
		for count := range flushCount {
			f.WaitForDurable(t, f.store, start+10*ids.Index(count+1))
		}

		names, err := export.Write(directory)
		require.NoError(t, err)
		imported, err := f.Engine.OpenExport(directory, names)
		require.NoError(t, err)
		f.log.RequireStore(t, imported, index, keys.Range{})
		f.WaitForCallback(t, imported.Close)

		reopened := f.open(f.Disk.CloneAfterPowerLoss(f.Scheduler.Rand()), directory)
		require.Equal(t, index, reopened.applied)
		reopened.close()
		f.close()
	}
}

func TestExportFailsOnceALaterSealIsFlushed(t *testing.T) {
	f := createFixture(t, 1)
	defer f.close()
	f.apply(10)
	export := f.store.Export(formatState(f.applied))
	f.apply(10)
	f.flush()
	_, err := export.Write("/node/export")
	require.ErrorIs(t, err, storage.ErrExportOvertaken)
	_, err = f.store.WriteCheckpoint("/node/export")
	require.NoError(t, err, "the directory is free again")
}

func (f *fixture) sealExport(export *storage.Export) {
	if state := formatState(f.applied); export.PrepareSeal(len(state)) {
		export.Seal(func() []byte { return state })
	}
}

func TestSaveWritesOnlyRowsThatNoFlushHasWritten(t *testing.T) {
	const directory = "/node/capture"
	for name, test := range map[string]struct {
		// interrupt runs while the export's table waits for its flush.
		interrupt func(*fixture, *storage.Export)
		isFlushed bool
	}{
		"flush":       {func(*fixture, *storage.Export) {}, true},
		"later flush": {func(f *fixture, _ *storage.Export) { f.seal() }, true},
		"canceled":    {func(_ *fixture, export *storage.Export) { export.CancelWait() }, false},
		"freeze":      {func(f *fixture, _ *storage.Export) { f.store.Freeze(2) }, false},
		"full disk":   {func(f *fixture, _ *storage.Export) { f.Disk.SetFreeBytes(100) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, 1)
			defer f.close()
			f.apply(10)
			f.flush()
			f.apply(10)
			export, index := f.store.Export(formatState(f.applied)), f.applied
			f.sealExport(export)
			f.apply(10)
			export.Reserve(directory)
			f.WaitForCallback(t, export.Link)
			f.WaitForCallback(t, func(done func()) {
				export.AwaitFlush(done)
				f.store.PostIO(func() { test.interrupt(f, export) })
			})
			f.Disk.SetFreeBytes(sim.DiskBytes)
			require.NoError(t, export.Save(directory))
			_, err := f.Disk.Stat(directory + "/unflushed-0")
			require.Equal(t, test.isFlushed, errors.Is(err, os.ErrNotExist))

			saved, err := f.Engine.OpenSaved(directory)
			require.NoError(t, err)
			f.log.RequireStore(t, saved, index, keys.Range{})
			f.WaitForCallback(t, saved.Close)
		})
	}
}

func TestRepeatedExportsCauseNoBacklog(t *testing.T) {
	f := createFixture(t, 1)
	defer f.close()
	for range 2 * writebuffer.MaxSealedCount {
		f.apply(1)
		f.sealExport(f.store.Export(formatState(f.applied)))
		require.False(t, f.store.IsBacklogged())
	}
	f.Scheduler.RunFor(10 * time.Second)
	require.Positive(t, f.store.DurableIndex(), "the tables of discarded exports are flushed too")
}
