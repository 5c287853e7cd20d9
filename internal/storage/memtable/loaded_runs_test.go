package memtable

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
)

func TestRunsMatchMapsBesidePutsAndDeletedSpans(t *testing.T) {
	const keyCount = 300
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "k%03d", index) }
	keptRunCount := 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		table, views, rows := New(0), []View{{}}, map[string]string{}
		var checks []func()
		for step := range 40 {
			first, value := random.IntN(keyCount), fmt.Sprint(step)
			end := first + 1 + random.IntN(40)
			switch action := random.IntN(10); {
			case action < 5:
				run := NewRun(0, 0)
				for index := first; index < end; index += 1 + random.IntN(3) {
					run.Append(formatKey(index), []byte(value))
					rows[string(formatKey(index))] = value
				}
				table.PutRun(run)
			case action < 8:
				table.Put(formatKey(first), []byte(value))
				rows[string(formatKey(first))] = value
			case action < 9:
				span := keys.Span{Start: formatKey(first), End: formatKey(end)}
				table.DeleteSpan(span)
				maps.DeleteFunc(rows, func(key, _ string) bool { return span.Contains([]byte(key)) })
			default:
				keptRunCount += len(table.loaded)
				table, views = New(0), slices.Insert(views, 0, View{})
			}
			views[0] = table.Commit()
			views, rows, start := slices.Clone(views), maps.Clone(rows), formatKey(random.IntN(keyCount)-keyCount/2)
			checks = append(checks, func() {
				requireRows(t, views, rows, string(start), string(formatKey(end+keyCount/2)))
				for index := first; index < end; index++ {
					value, _ := Get(views, formatKey(index))
					require.Equal(t, rows[string(formatKey(index))], string(value))
				}
			})
		}
		for _, check := range checks {
			check()
		}
	}
	require.Greater(t, keptRunCount, 500)
}

func TestAllRowsYieldsTheNewestValueOfALoadedKeyLast(t *testing.T) {
	table, run := New(0), NewRun(2, 4)
	run.Append([]byte("a"), []byte("1"))
	run.Append([]byte("b"), []byte("1"))
	table.PutRun(run)
	table.Put([]byte("a"), []byte("2"))
	var rows []string
	for key, value := range table.Commit().AllRows(func([][]byte) {}) {
		rows = append(rows, string(key)+string(value))
	}
	require.Equal(t, []string{"a1", "b1", "a2"}, rows)
}
