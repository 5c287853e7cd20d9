package writebuffer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/storage/memtable"
)

func newTestBudget() *Budget { return &Budget{TableBytes: 1 << 20, MemoryBytes: 8 << 20} }

// putRow commits a new row of about 1 KiB, and seals the table if it needs that.
func putRow(b *Buffer[int]) {
	b.Put(fmt.Append(nil, "key", b.GetTotalBytes()), make([]byte, 1<<10))
	if b.Commit(); b.NeedsSeal() {
		b.Seal(0)
	}
}

func TestNewerTablesHideOlderOnes(t *testing.T) {
	b := New[int](newTestBudget())
	for index := range 3 {
		b.Put([]byte("key"), fmt.Append(nil, index))
		b.Commit()
		b.Seal(index)
		value, _ := memtable.Get(b.AppendViews(nil), []byte("key"))
		require.Equal(t, fmt.Sprint(index), string(value))
	}
	b.RemoveOldest()
	require.Equal(t, 1, b.ListSealed()[0].Attachment)
}

func TestAdmissionStopsBeforeApplyingDoes(t *testing.T) {
	b := New[int](newTestBudget())
	for b.GetPressure() < 1 {
		require.False(t, b.IsBacklogged())
		putRow(b)
	}
	b.SetFlushProgress(b.ListSealed()[0].ByteCount / 2)
	require.InDelta(t, 0.5, b.GetPressure(), 0.01)
	for !b.IsBacklogged() {
		putRow(b)
	}
	require.InEpsilon(t, backloggedTables*float64(b.budget.TableBytes), b.GetByteCount(), 0.01)
}

func TestBudgetCountsInheritedTablesOnce(t *testing.T) {
	budget := newTestBudget()
	parent, child := New[int](budget), New[int](budget)
	putRow(parent)
	byteCount := parent.GetByteCount()
	parent.Freeze()
	child.Inherit(&Sealed[int]{Views: parent.AppendViews(nil), ByteCount: byteCount})
	require.Equal(t, byteCount, budget.GetUsedBytes())
	child.RemoveOldest()
	require.Zero(t, budget.GetUsedBytes())
}
