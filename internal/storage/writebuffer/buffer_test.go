package writebuffer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/storage/memtable"
)

func newTestBudget() *Budget { return &Budget{TableBytes: 1 << 20, MemoryBytes: 8 << 20} }

// putRow commits a new row of about 1 KiB, and seals the table if it needs that.
func putRow(b *Buffer[int]) {
	b.Put(fmt.Append(nil, "key", b.GetTotalBytes()), make([]byte, 1<<10))
	if b.Commit(); b.NeedsSeal(0) {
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

func TestManyBuffersStayNearTheBudgetAndSpareAQuietOne(t *testing.T) {
	budget := newTestBudget()
	quiet, busy := New[int](budget), make([]*Buffer[int], 100)
	for index := range busy {
		busy[index] = New[int](budget)
	}
	putRow(quiet)
	for range 1000 { // No flush ends.
		for _, b := range busy {
			if !b.IsBacklogged() {
				putRow(b)
			}
		}
	}
	require.InEpsilon(t, budget.MemoryBytes, budget.GetUsedBytes(), 0.1)
	require.LessOrEqual(t, quiet.GetPressure(), 0.0)
	for _, b := range busy {
		require.Len(t, b.ListSealed(), 1)
	}
}

func TestOnlyTheStartOfASurgeIsSealedEarly(t *testing.T) {
	b := New[int](&Budget{TableBytes: 100 << 20, MemoryBytes: 1 << 30})
	var sealTimes []time.Duration
	for now := time.Hour; now < time.Hour+4*time.Second; now += 25 * time.Millisecond {
		b.Put([]byte("key"), make([]byte, 1<<20))
		if b.Commit(); b.NeedsSeal(now) {
			b.Seal(0)
			sealTimes = append(sealTimes, now-time.Hour)
		}
	}
	require.Equal(t, []time.Duration{600 * time.Millisecond, 3100 * time.Millisecond}, sealTimes)
}
