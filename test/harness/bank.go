package harness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
)

const (
	bankAccountCount, bankWriterCount = 8, 6
	// Balances start at zero, and stay within maxBankBalance of it.
	maxBankBalance = 30
)

// Bank transfers amounts between accounts on both sides of the key "m", with transactions across partitions.
// Each transfer also advances its writer's sequence number, so a lost or repeated one shows as a conflict.
type Bank struct {
	// TransferCount is the number of applied transfers.
	TransferCount atomic.Int64

	t          testing.TB
	store      *client.Client
	balances   [bankAccountCount]atomic.Int64
	isStopping atomic.Bool
	tasks      sync.WaitGroup
}

func formatBankKey(table string, index int) string {
	return fmt.Sprintf("%c/bank/%s%d", "az"[index%2], table, index)
}

// StartBank starts the writers, and a reader that checks that the balances add up to zero.
func StartBank(t testing.TB, store *client.Client) *Bank {
	b := &Bank{t: t, store: store}
	for writer := range bankWriterCount {
		var version uint64
		b.repeatTask(time.Millisecond, func() { version = b.runTransfer(formatBankKey("writer", writer), version) })
	}
	b.repeatTask(20*time.Millisecond, func() {
		if _, err := ReadBankBalances(t.Context(), store); !errors.As(err, new(*client.RejectedError)) {
			assert.NoError(t, err)
		}
	})
	t.Cleanup(b.stopTasks)
	return b
}

func (b *Bank) repeatTask(interval time.Duration, task func()) {
	b.tasks.Go(func() {
		for ; !b.isStopping.Load() && !b.t.Failed(); time.Sleep(interval) {
			task()
		}
	})
}

func (b *Bank) stopTasks() {
	b.isStopping.Store(true)
	b.tasks.Wait()
}

// runTransfer repeats one transfer until it is decided, and returns the version of writerKey.
func (b *Bank) runTransfer(writerKey string, version uint64) uint64 {
	accounts, amount := rand.Perm(bankAccountCount), rand.Int64N(10)
	ops := []client.Op{
		client.OpPut(writerKey, nil, client.IfVersion(version)),
		client.OpIncrement(formatBankKey("account", accounts[0]), -amount, client.WithMin(-maxBankBalance)),
		client.OpIncrement(formatBankKey("account", accounts[1]), amount, client.WithMax(maxBankBalance)),
	}
	idempotencyKey := client.WithIdempotencyKey(fmt.Sprint(rand.Uint64()))
	// A short first timeout abandons some calls in the middle.
	for timeout := rand.N(50 * time.Millisecond); b.t.Context().Err() == nil; timeout = 3 * time.Second {
		ctx, cancel := context.WithTimeout(b.t.Context(), timeout)
		result, err := b.store.Txn(ctx, ops, idempotencyKey)
		cancel()
		if conflict, isConflict := errors.AsType[*client.ConflictError](err); isConflict {
			assert.NotEqual(b.t, writerKey, conflict.Current.Key, "a transfer after version %d was lost or repeated", version)
			return version
		}
		if err == nil {
			b.balances[accounts[0]].Add(-amount)
			b.balances[accounts[1]].Add(amount)
			b.TransferCount.Add(1)
			return result.Version
		}
		time.Sleep(time.Millisecond)
	}
	return version
}

// WaitForTransfers waits until count more transfers have applied.
func (b *Bank) WaitForTransfers(count int64) {
	target := b.TransferCount.Load() + count
	require.Eventually(b.t, func() bool { return b.TransferCount.Load() >= target || b.t.Failed() }, Timeout, time.Millisecond)
}

// StopAndCheck requires each stored balance to be the sum of its acknowledged transfers.
func (b *Bank) StopAndCheck() {
	b.stopTasks()
	balances, err := ReadBankBalances(NewContext(b.t), b.store)
	require.NoError(b.t, err)
	for index, balance := range balances {
		assert.Equal(b.t, b.balances[index].Load(), balance, "balance of account %d", index)
	}
}

// ReadBankBalances reads all accounts in one transaction. It fails unless they are within their bounds and add up to zero.
func ReadBankBalances(ctx context.Context, store *client.Client) (balances []int64, _ error) {
	var ops []client.Op
	for index := range bankAccountCount {
		ops = append(ops, client.OpGet(formatBankKey("account", index)))
	}
	result, err := store.Txn(ctx, ops)
	var sum, largest int64
	for _, record := range result.Records {
		balance, _ := strconv.ParseInt(string(record.Value), 10, 64) // zero if absent
		balances, sum, largest = append(balances, balance), sum+balance, max(largest, balance, -balance)
	}
	if sum != 0 || largest > maxBankBalance {
		return nil, fmt.Errorf("balances are %v; expected a sum of 0, and none beyond %d", balances, maxBankBalance)
	}
	return balances, err
}
