package data_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/harness"
)

func TestRestoredBackupHoldsWholeTransactionsAndTheirResults(t *testing.T) {
	source := startCluster(t, 3, "m")
	store := connect(t, source.Endpoints()...)
	bank := harness.StartBank(t, store)
	checkout := []client.Op{client.OpPut("order", nil, client.IfAbsent()), client.OpIncrement("count", 2), client.OpGet("count")}
	first, err := store.Txn(t.Context(), checkout, client.WithIdempotencyKey("checkout"))
	require.NoError(t, err)
	for range 2 {
		bank.WaitForTransfers(100)
		restored := restoreIntoNewCluster(t, createBackup(t, source), "b")
		balances, err := harness.ReadBankBalances(t.Context(), restored)
		require.NoError(t, err)
		require.NotEqual(t, make([]int64, len(balances)), balances)

		replayed, err := restored.Txn(t.Context(), checkout, client.WithIdempotencyKey("checkout"))
		require.NoError(t, err)
		first.Replayed = true
		require.Equal(t, first, replayed)
	}
	bank.StopAndCheck()
}

func TestPerShardBackupOfContinuouslyLockedShardHoldsAcknowledgedTransaction(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 3, "m")
	store := connect(t, source.Endpoints()...)
	// The writers hold their locks in the second shard while they wait for that of "b".
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for writer := range 64 {
		ops := []client.Op{client.OpDelete("a"), client.OpDelete("b"), client.OpDelete(fmt.Sprint("z", writer))}
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = store.Txn(ctx, ops) // Only its locks matter.
			}
		})
	}
	_, err := store.Txn(ctx, []client.Op{client.OpPut("cart", nil), client.OpDelete("b"), client.OpPut("seat", nil)})
	require.NoError(t, err)
	require.Len(t, scanAll(t, restoreIntoNewCluster(t, createBackup(t, source, "--per-shard"))), 2)
}
