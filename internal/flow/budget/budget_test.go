package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

func TestDefaultSharesFitAnyMemoryFromTheMinimum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, New(Limits{MemoryBytes: rapid.Int64Range(MinMemoryBytes, 1<<42).Draw(t, "memoryBytes")}).Validate())
	})
	require.ErrorContains(t, New(Limits{MemoryBytes: 256 << 20}).Validate(), "needs at least 512 MiB")
	require.ErrorContains(t, New(Limits{MemoryBytes: 1 << 30, CacheBytes: 640 << 20}).Validate(), "the cache and the table index")
	require.NoError(t, New(ReadProcessLimits()).Validate())
}

func TestTableIndexShareGrowsWithMemory(t *testing.T) {
	require.InEpsilon(t, 50<<30, New(Limits{MemoryBytes: 500 << 30}).TableIndexBytes, 0.01)
}

func TestDefaultTableIndexYieldsToExplicitCache(t *testing.T) {
	require.NoError(t, New(Limits{MemoryBytes: 48 << 30, CacheBytes: 30 << 30}).Validate())
	require.Error(t, New(Limits{MemoryBytes: 48 << 30, CacheBytes: 30 << 30, TableIndexBytes: 4 << 30}).Validate())
	require.Error(t, New(Limits{MemoryBytes: 48 << 30, CacheBytes: 32 << 30}).Validate())
}

func TestConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	b := New(Limits{MemoryBytes: 1 << 30, OpenFileCount: 8192})
	for _, replicaCount := range []int{2, 300} {
		require.Less(t, b.GetConnectionLimit(replicaCount)+b.GetTableFileLimit()+replicaCount*diskio.OpenFilesPerReplica, 8192)
	}
	require.Greater(t, b.GetConnectionLimit(2), 5000)
}

func TestAccountsShareAPoolAndLeaveRoomForANewOne(t *testing.T) {
	const limitBytes, stepBytes = 64 << 20, 16 << 10
	for _, accountCount := range []int{1, 2, 100} {
		pool := NewPool(limitBytes)
		accounts := make([]*Account, accountCount)
		for index := range accounts {
			accounts[index] = pool.NewAccount()
		}
		for step := range 2 * limitBytes / stepBytes {
			if account := accounts[step%accountCount]; account.HasRoom(stepBytes) {
				account.Add(stepBytes)
			}
		}
		for _, account := range accounts {
			require.InEpsilon(t, 3*limitBytes/(3*accountCount+1), account.GetUsedBytes(), 0.05)
		}
		require.True(t, pool.NewAccount().HasRoom(stepBytes))
	}
}

func TestPoolHoldsExactlyTheUnitsOfItsOpenAccounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := NewPool(1 << 20)
		accounts := []*Account{pool.NewAccount(), pool.NewAccount()}
		for range 50 {
			account := rapid.SampledFrom(accounts).Draw(t, "account")
			if rapid.IntRange(0, 30).Draw(t, "action") == 30 {
				account.Close()
				require.False(t, account.HasRoom(0))
			}
			account.Add(rapid.IntRange(-account.GetUsedBytes(), 100<<10).Draw(t, "byteCount"))
			usedBytes, _ := pool.GetUsage()
			require.EqualValues(t, accounts[0].GetUsedBytes()/allowanceBytes+accounts[1].GetUsedBytes()/allowanceBytes,
				usedBytes/allowanceBytes)
		}
	})
}

func TestQueuesShrinkOnlyWhileTheHeapIsNearlyFull(t *testing.T) {
	b := New(Limits{MemoryBytes: 1 << 30})
	stalled, busy := b.Queues.NewAccount(), b.Queues.NewAccount()
	stalled.Set(40 << 20)
	b.SetLiveHeapBytes(b.GetHeapLimitBytes())
	require.False(t, stalled.HasRoom(0))
	require.True(t, busy.HasRoom(1<<10))
	b.SetLiveHeapBytes(b.GetHeapLimitBytes() / 3 * 2)
	require.True(t, stalled.HasRoom(20<<20))
}
