package storage_test

import (
	"bytes"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

const statePartBytes = 1 << 20

func makeStatePart(seed byte) []byte {
	part := make([]byte, statePartBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(part)
	return part
}

// listPartTables returns the tables of store that are large enough to hold a part.
func (n *threadedNode) listPartTables(store *storage.Store) (names []string) {
	allNames, err := n.fs.List(store.Directory())
	require.NoError(n.t, err)
	for _, name := range slices.Sorted(slices.Values(allNames)) {
		if info, err := n.fs.Stat(path.Join(store.Directory(), name)); err == nil && strings.HasSuffix(name, ".sst") && info.Size() >= statePartBytes {
			names = append(names, name)
		}
	}
	return names
}

func TestSharedStateIsWrittenOnceAndReachesEveryCopyOfItsStore(t *testing.T) {
	n := newThreadedNode(t, storage.Options{AlwaysCopiesTables: true})
	store, log, applied := n.createStore(), storagetest.Log(1), ids.Index(0)
	var state []byte
	flushState := func(parts ...[]byte) {
		applied++
		log.Apply(t, store, applied, keys.Range{})
		state = slices.Concat([]byte{byte(applied)}, bytes.Join(parts, []byte("own")), []byte("end"))
		store.SetSharedState(func() [][]byte { return append(parts, makeStatePart(0)) }) // The state lacks the last.
		store.Seal(state)
		require.Eventually(t, func() bool { return store.DurableIndex() == applied }, time.Minute, time.Millisecond)
	}
	requireState := func(copied *storage.Store) {
		_, stored, err := copied.DurableState()
		require.NoError(t, err)
		require.True(t, bytes.Equal(state, stored))
		require.NoError(t, copied.VerifyFiles(keys.Range{}.Spans()))
	}
	first, second := makeStatePart(1), makeStatePart(2)
	flushState(first, second, first)
	partTables := n.listPartTables(store)
	require.Len(t, partTables, 2)
	for range 20 {
		flushState(first, second)
	}
	require.NoError(t, store.CompactAll(t.Context()))
	require.Equal(t, partTables, n.listPartTables(store))

	requireState(store)
	requireState(n.cutStore(store, keys.Range{End: storagetest.FormatPartition(2)}))
	requireState(n.addStore(func(directory string) (*storage.Store, error) {
		_, err := store.WriteCheckpoint(directory)
		require.NoError(t, err)
		return n.engine.Open(directory)
	}))
	for _, mayCopyTables := range []bool{true, false} {
		stream, err := store.StreamDurableFiles(mayCopyTables)
		require.NoError(t, err)
		received, _ := n.receiveStore(stream)
		requireState(received)
	}
	received, _ := n.receiveStore(n.openStream(store))
	require.Empty(t, n.listPartTables(received))
	require.Empty(t, n.listPartTables(n.addStore(func(directory string) (*storage.Store, error) {
		return n.engine.Merge(directory, storagetest.MakeMark(applied), nil, storage.MergeSource{Store: store, Spans: keys.Range{}.Spans()})
	})))

	flushState(second)
	requireState(store)
	require.InDelta(t, statePartBytes, store.FileBytes(), statePartBytes/2)
	flushState()
	requireState(store)
	require.Less(t, store.FileBytes(), int64(statePartBytes/2))
	log.RequireStore(t, store, applied, keys.Range{})
}

func TestChildDoesNotLinkUnsyncedStatePartOfItsParentsFlush(t *testing.T) {
	f := createFixture(t, 1)
	f.apply(3)
	parent := f.store
	f.WaitForCallback(t, func(done func()) {
		parent.PostIO(func() {
			var err error
			f.store, err = parent.CutByLink("/node/child", keys.Range{}.Spans())
			require.NoError(t, err)
			done()
		})
	})
	// A smaller state than database.LargeStateBytes is written without a lock.
	state := makeStatePart(1)[:64<<10]
	listParts := func() [][]byte { return [][]byte{state} }
	isParentSyncing := false
	f.Disk.OnSync = func(filePath string) error {
		if strings.HasPrefix(filePath, parent.Directory()+"/ingest-part-") {
			isParentSyncing = true
			f.Process.Sleep(10 * time.Second)
		}
		return nil
	}
	parent.SetSharedState(listParts)
	parent.Seal(state)
	f.WaitUntil(t, func() bool { return isParentSyncing })
	parent.SetSharedState(listParts)
	f.store.Inherit(parent.Freeze(1), keys.Range{}.Spans(), func() []byte { return state })
	f.WaitForDurable(t, f.store, f.applied)

	for seed := range uint64(4) {
		restarted := storagetest.NewNode(seed, f.Disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0))))
		child, err := restarted.Engine.Open("/node/child")
		require.NoError(t, err)
		_, stored, err := child.DurableState()
		require.NoError(t, err)
		require.True(t, bytes.Equal(state, stored))
		child.CloseUnused()
		restarted.Engine.Close()
	}
	f.WaitForCallback(t, parent.Close)
	f.close()
}
