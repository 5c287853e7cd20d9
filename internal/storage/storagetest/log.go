// Package storagetest provides seeded workloads for tests of a store, and the
// naive model that they are checked against.
package storagetest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
)

// PartitionCount is the number of partitions that a Log writes.
const PartitionCount = 40

// FormatPartition returns the partition with the given index. They sort by index.
func FormatPartition(index int) []byte { return fmt.Appendf(nil, "p%02d#", index) }

// storeKeys holds every key that a Log writes, in both key spaces.
var storeKeys = func() (all [][]byte) {
	for index := range PartitionCount {
		partition := FormatPartition(index)
		all = append(all,
			keys.AppendRecordKey(nil, partition),
			append(keys.AppendRecordKey(nil, partition), "seat"...),
			keys.AppendIdempotencyKey(nil, partition, []byte("order")))
	}
	return all
}()

// Log is an endless Raft log, determined by its value. Its first index is 1.
type Log uint64

// MakeMark returns the mark of the entry at index.
func MakeMark(index ids.Index) storage.Mark {
	return storage.Mark{Index: index, LogTime: ids.Timestamp(1000 * index)}
}

// MakeEffects returns the writes of the entry at index that lie in r.
func (l Log) MakeEffects(index ids.Index, r keys.Range) (effects []byte) {
	random := rand.New(rand.NewPCG(uint64(l), uint64(index)))
	spanRandom := rand.New(rand.NewPCG(^uint64(l), uint64(index)))
	for position := range random.IntN(12) {
		key := storeKeys[random.IntN(len(storeKeys))]
		var value []byte
		if random.IntN(4) > 0 {
			value = fmt.Appendf(nil, "%d.%d%*s", index, position, random.IntN(40), "")
		}
		if isInRange(r, key) {
			effects = storage.AppendEffect(effects, key, nil, value)
		}
		if span := drawDeletedSpan(spanRandom).Intersect(r.RecordSpan()); spanRandom.IntN(32) == 0 && !span.IsEmpty() {
			effects = storage.AppendSpanDeletion(effects, span)
		}
	}
	return effects
}

// drawDeletedSpan returns the records of a few partitions, or rarely of many. Either bound may be inside one.
func drawDeletedSpan(random *rand.Rand) keys.Span {
	drawBound := func(index int) []byte { return append(FormatPartition(index), "seat"[:random.IntN(5)]...) }
	first := random.IntN(PartitionCount)
	return keys.Range{Start: drawBound(first), End: drawBound(first + PartitionCount>>random.IntN(7)/2)}.RecordSpan()
}

func isInRange(r keys.Range, storeKey []byte) bool {
	return slices.ContainsFunc(r.Spans(), func(span keys.Span) bool { return span.Contains(storeKey) })
}

// Apply applies the entry at index to a store that owns r.
func (l Log) Apply(t require.TestingT, store *storage.Store, index ids.Index, r keys.Range) {
	require.NoError(t, store.Apply(l.MakeEffects(index, r), MakeMark(index)))
}

// RequireRows checks, with Get and Scan, that snapshot holds exactly the rows
// that the log leaves in r at the snapshot's mark.
func (l Log) RequireRows(t require.TestingT, snapshot *storage.Snapshot, r keys.Range) {
	last := snapshot.Mark().Index
	require.Equal(t, MakeMark(last), snapshot.Mark())
	rows := map[string]string{}
	for index := ids.Index(1); index <= last; index++ {
		require.NoError(t, storage.RangeEffects(l.MakeEffects(index, r), func(key, value []byte) {
			if rows[string(key)] = string(value); value == nil {
				delete(rows, string(key))
			}
		}, func(span keys.Span) {
			maps.DeleteFunc(rows, func(key, _ string) bool { return span.Contains([]byte(key)) })
		}))
	}

	for _, key := range storeKeys {
		value, err := snapshot.Get(key)
		require.NoError(t, err)
		if expected, exists := rows[string(key)]; expected != string(value) || exists != (value != nil) {
			require.Failf(t, "wrong value", "Get(%q) at index %d = %q, expected %q", key, last, value, expected)
		}
	}

	random := rand.New(rand.NewPCG(uint64(l), ^uint64(last)))
	drawKey := func() []byte { return storeKeys[random.IntN(len(storeKeys))] }
	for limit, span := range []keys.Span{{End: []byte{0xff}}, {Start: drawKey(), End: drawKey()},
		{Start: drawKey(), End: drawKey()}} {
		// The scans stop after all rows, after 5 rows and after 10 rows.
		var expected, actual []string
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			if span.Contains([]byte(key)) && (limit == 0 || len(expected) < 5*limit) {
				expected = append(expected, key+"="+rows[key])
			}
		}
		require.NoError(t, snapshot.Scan(span, func(key, value []byte) bool {
			actual = append(actual, string(key)+"="+string(value))
			return len(actual) != 5*limit
		}))
		require.Equal(t, expected, actual, "Scan(%q) at index %d", span, last)
	}
}

// RequireStore is RequireRows for a new snapshot, which must be at index.
func (l Log) RequireStore(t require.TestingT, store *storage.Store, index ids.Index, r keys.Range) {
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	require.Equal(t, index, snapshot.Mark().Index)
	l.RequireRows(t, snapshot, r)
}
