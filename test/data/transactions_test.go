package data_test

import (
	"fmt"
	"math/rand/v2"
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
	defer startLockingTransactions(t, store, 64, func(writer int) []client.Op {
		return []client.Op{client.OpDelete("a"), client.OpDelete("b"), client.OpDelete(fmt.Sprint("z", writer))}
	})()
	_, err := store.Txn(t.Context(), []client.Op{client.OpPut("cart", nil), client.OpDelete("b"), client.OpPut("seat", nil)})
	require.NoError(t, err)
	require.Len(t, scanAll(t, restoreIntoNewCluster(t, createBackup(t, source, "--per-shard"))), 2)
}

// Each lock ends the prefix of a load, so the import must continue from there.
func TestImportWritesEveryLockedKey(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	cluster := startCluster(t, 3, "m")
	store := connect(t, cluster.Endpoints()...)
	for prefix, flags := range map[string][]string{"x": nil, "y": {"--overwrite"}} {
		stop := startLockingTransactions(t, store, 16, func(int) []client.Op {
			return []client.Op{client.OpGet("a"), client.OpGet(fmt.Sprint(prefix, rand.IntN(keyCount)))}
		})
		var input []byte
		for index := range keyCount {
			input = fmt.Appendf(input, `{"key":"%s%d","value":""}`+"\n", prefix, index)
		}
		harness.RunOn(t, cluster, append([]string{"import", writeFile(t, string(input))}, flags...)...).RequireSuccess(t)
		stop()
	}
	require.Len(t, scanAll(t, store), 2*keyCount)
}
