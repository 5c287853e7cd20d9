package memtable

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func requireRows(t require.TestingT, views []View, rows map[string]string, start, end string) {
	var expected, actual []string
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		Prefetch(views, [][]byte{[]byte(key)})
		value, found := Get(views, []byte(key))
		require.True(t, found && string(value) == rows[key], "Get(%q)", key)
		if start <= key && key < end {
			expected = append(expected, key, rows[key])
		}
	}
	cursor := NewCursor(views, []byte(start), []byte(end))
	for key, value := cursor.Next(); key != nil; key, value = cursor.Next() {
		actual = append(actual, string(key), string(value))
	}
	require.Equal(t, expected, actual)
}

func TestViewsMatchMaps(t *testing.T) {
	// A small alphabet makes keys repeat, share prefixes and end in zero bytes.
	drawKey := rapid.Custom(func(t *rapid.T) string {
		return rapid.SampledFrom([]string{"k", "k/shared/prefix/"}).Draw(t, "prefix") +
			string(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 10).Draw(t, "suffix"))
	})
	rapid.Check(t, func(t *rapid.T) {
		type state struct {
			views []View
			rows  map[string]string
		}
		table := New(0)
		current := state{[]View{{}}, map[string]string{}}
		history := []state{{slices.Clone(current.views), nil}}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				for _, key := range rapid.SliceOfN(drawKey, 1, 40).Draw(t, "keys") {
					value := bytes.Repeat([]byte{byte(len(history))}, rapid.IntRange(0, 700).Draw(t, "valueLength"))
					table.Put([]byte(key), value)
					current.rows[key] = string(value)
				}
				current.views[0] = table.Commit()
				history = append(history, state{slices.Clone(current.views), maps.Clone(current.rows)})
			},
			"start table": func(*rapid.T) { table, current.views = New(0), slices.Insert(current.views, 0, View{}) },
			"sort": func(t *rapid.T) {
				if view := history[rapid.IntRange(0, len(history)-1).Draw(t, "state")].views[0]; view.keyCount > 0 {
					view.Sort()
				}
			},
			"read": func(t *rapid.T) {
				s := history[rapid.IntRange(0, len(history)-1).Draw(t, "state")]
				requireRows(t, s.views, s.rows, drawKey.Draw(t, "start"), drawKey.Draw(t, "end"))
			},
		})
		requireRows(t, current.views, current.rows, "", "l")
	})
}

func TestManyRunsAndRowsLargerThanAChunk(t *testing.T) {
	table, rows := New(0), map[string]string{}
	random := rand.New(rand.NewPCG(1, 1))
	const batchKeyCount = 3 * maxUnsortedCount
	for index := range 5 * batchKeyCount {
		key, value := fmt.Sprint("key", random.IntN(8*batchKeyCount)), fmt.Sprint(index)
		if index%batchKeyCount < 2 {
			table.Commit().ScheduleSort(func(sort func()) { sort() })
			value += string(make([]byte, maxChunkBytes))
		}
		table.Put([]byte(key), []byte(value))
		rows[key] = value
	}
	view := table.Commit()
	require.Equal(t, len(rows), table.KeyCount())
	requireRows(t, []View{view}, rows, "", "l")
	for key, value := range view.AllRows(func([][]byte) {}) {
		require.Equal(t, rows[string(key)], string(value))
		delete(rows, string(key))
	}
	require.Empty(t, rows)
}

func TestReadersRaceTheWriter(t *testing.T) {
	type round struct {
		view   View
		number int // keys 0 to number all have the value number
	}
	const roundCount = 300
	table := New(0)
	var published atomic.Pointer[round]
	published.Store(&round{View{}, -1})
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for r := published.Load(); r.number < roundCount; r = published.Load() {
				rows := map[string]string{}
				for index := range r.number + 1 {
					rows[fmt.Sprint(index)] = fmt.Sprint(r.number)
				}
				r.view.ScheduleSort(readers.Go)
				requireRows(t, []View{r.view}, rows, "", "a")
			}
		})
	}
	for number := range roundCount + 1 {
		for index := range number + 1 {
			table.Put(fmt.Append(nil, index), fmt.Append(nil, number))
		}
		published.Store(&round{table.Commit(), number})
	}
	readers.Wait()
}

func TestSortInStepsYieldsUntilAnotherCallWaits(t *testing.T) {
	const keyCount = 16 * yieldItemCount
	table := New(0)
	for _, index := range rand.Perm(keyCount) {
		table.Put(fmt.Append(nil, index), nil)
	}
	view, yieldCount := table.Commit(), 0
	var waiter sync.WaitGroup
	view.SortInSteps(func() {
		// By then the keys have been listed, copied and loaded, and the first pass has begun.
		if yieldCount++; yieldCount == 50 {
			waiter.Go(view.Sort)
			for table.order.waiterCount.Load() == 0 {
				runtime.Gosched()
			}
		}
	})
	waiter.Wait()
	require.Equal(t, 50, yieldCount)
	run := table.order.sorted.Load().runs[0]
	require.Len(t, run, keyCount)
	require.True(t, slices.IsSortedFunc(run, func(a, b position) int { return bytes.Compare(table.loadKey(a), table.loadKey(b)) }))
}
