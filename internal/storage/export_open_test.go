package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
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
