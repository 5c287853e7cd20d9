package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/env"
)

func TestSealedRowsSurviveReopen(t *testing.T) {
	runtime := env.NewSystem()
	defer runtime.Close()
	engine := NewEngine(Options{FS: vfs.NewMem(), Runtime: runtime})
	defer engine.Close()
	store, err := engine.Create("/store", Mark{Index: 1}, []byte("first"), nil)
	require.NoError(t, err)
	done := make(chan struct{})
	store.SetHooks(Hooks{OnDurable: func(Mark) { done <- struct{}{} }})
	effects, _, _ := AppendEffect(nil, []byte("dkey"), []byte("va"), []byte("lue"))
	require.NoError(t, store.Apply(effects, Mark{Index: 2}))
	store.Seal([]byte("second"))
	<-done
	store.Close(func() { close(done) })
	<-done

	store, err = engine.Open("/store")
	require.NoError(t, err)
	mark, state := store.DurableState()
	require.Equal(t, Mark{Index: 2}, mark)
	require.Equal(t, "second", string(state))
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	value, err := snapshot.Get([]byte("dkey"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	snapshot.Close()
	store.CloseUnused()
}
