package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

func TestLoadStateRefusesNewerFormat(t *testing.T) {
	node := storagetest.NewNode(1, sim.NewDisk())
	defer node.Engine.Close()
	state, err := (&statepb.Applied{FormatVersion: stateFormatVersion + 1}).MarshalVT()
	require.NoError(t, err)
	store, err := node.Engine.Create("/store", storage.Mark{Index: 1}, state, nil)
	require.NoError(t, err)
	defer node.WaitForCallback(t, store.Close)

	_, err = LoadState(store)
	require.ErrorContains(t, err, "applied state has format version 2")
	require.False(t, storage.IsCorruption(err), "a newer store must stop the node, not be replaced")
}
