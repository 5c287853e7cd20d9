package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

const copyDirectory = "/copy"

type openFunc func(*storage.Engine) (*storage.Store, error)

func openSaved(engine *storage.Engine) (*storage.Store, error) {
	return engine.OpenSaved(copyDirectory)
}

func newExportOpener(names []string) openFunc {
	return func(engine *storage.Engine) (*storage.Store, error) { return engine.OpenExport(copyDirectory, names) }
}

// readCopy opens a copy of f.store in a new process on disk. Unless it returns an error, the copy must be exact.
func (f *fixture) readCopy(t *testing.T, disk *sim.Disk, open openFunc) error {
	node := storagetest.NewNode(1, disk)
	defer node.Engine.Close()
	defer func() { require.NoError(t, node.Failure, "a bad copy must not stop the node") }()
	store, err := open(node.Engine)
	if err != nil {
		return err
	}
	defer node.WaitForCallback(t, store.Close)
	if err := storagetest.ReadAllRows(store); err != nil {
		return err
	}
	_, state, err := store.DurableState()
	if err != nil {
		return err
	}
	require.Equal(t, formatState(f.applied), state)
	f.log.RequireStore(t, store, f.applied, keys.Range{})
	return nil
}

func TestCopyWithABadFileFailsOrHoldsEveryRow(t *testing.T) {
	saveCapture := func(t *testing.T, f *fixture) openFunc {
		require.NoError(t, f.store.Export(formatState(f.applied)).Save(copyDirectory))
		return openSaved
	}
	for name, writeCopy := range map[string]func(*testing.T, *fixture) openFunc{
		"capture": saveCapture,
		"capture of a flushed store": func(t *testing.T, f *fixture) openFunc {
			f.flush()
			return saveCapture(t, f)
		},
		"capture that was read before": func(t *testing.T, f *fixture) openFunc {
			require.NoError(t, f.readCopy(t, f.Disk, saveCapture(t, f)))
			return openSaved
		},
		"snapshot of cluster version 1": func(t *testing.T, f *fixture) openFunc {
			names, err := f.store.Export(formatState(f.applied)).Write(copyDirectory)
			require.NoError(t, err)
			return newExportOpener(names)
		},
		"snapshot of tables": func(t *testing.T, f *fixture) openFunc {
			stream, err := f.store.StreamFiles(formatState(f.applied), true)
			require.NoError(t, err)
			return newExportOpener(writeStream(t, f.Node, stream, copyDirectory))
		},
		"snapshot": func(t *testing.T, f *fixture) openFunc {
			stream, err := f.store.StreamFiles(formatState(f.applied), false)
			require.NoError(t, err)
			return newExportOpener(writeStream(t, f.Node, stream, copyDirectory))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, 1)
			defer f.close()
			for range 3 {
				f.apply(10)
				f.flush()
			}
			f.apply(10)
			open := writeCopy(t, f)
			require.NoError(t, f.readCopy(t, f.Disk.Clone(), open))
			for _, fault := range storagetest.ListFileFaults(t, f.Disk, copyDirectory) {
				t.Run(fault.Description, func(t *testing.T) {
					disk := f.Disk.Clone()
					fault.Apply(t, disk)
					for range 2 { // even a failed open rewrites the MANIFEST
						t.Log(f.readCopy(t, disk, open))
					}
				})
			}
		})
	}
}
