package memtable

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkTableLifeCycle fills a table with 64 MiB of rows, half of them with
// distinct keys, and reports the cost per row of each phase.
func BenchmarkTableLifeCycle(b *testing.B) {
	const rowCount, entryRowCount = 220_000, 250
	random := rand.New(rand.NewPCG(1, 1))
	keys, value := make([][]byte, rowCount), make([]byte, 272)
	for index := range keys {
		number := random.IntN([]int{10_000, 100_000_000}[random.IntN(2)]) * 2654435761 % 100_000_000
		keys[index] = fmt.Appendf(nil, "dseat/e42/sec%08d#s%02d", number/100, number%100)
	}
	durations := map[string]time.Duration{}
	measure := func(phase string, work func()) {
		start := time.Now()
		work()
		durations[phase] += time.Since(start)
	}
	output := make([]byte, len(value))
	for b.Loop() {
		table := New(rowCount / 2)
		var view View
		for first := 0; first < rowCount; first += entryRowCount {
			measure("put", func() {
				for _, key := range keys[first : first+entryRowCount] {
					table.Put(key, value)
				}
				view = table.Commit()
			})
		}
		measure("sort", view.Sort)
		measure("merge", func() {
			cursor := NewCursor([]View{view}, nil, []byte{0xff})
			for key, value := cursor.Next(); key != nil; key, value = cursor.Next() {
				copy(output, value)
			}
		})
		measure("all", func() {
			for key := range view.AllRows(func([][]byte) {}) {
				output[0] = key[0]
			}
		})
	}
	for phase, duration := range durations {
		b.ReportMetric(float64(duration)/float64(b.N*rowCount), phase+"-ns/row")
	}
}
