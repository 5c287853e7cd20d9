package data_test

import (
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
