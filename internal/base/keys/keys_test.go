package keys

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A small alphabet makes shared prefixes, escapes and separators common.
var (
	keyGenerator      = rapid.SliceOfN(rapid.SampledFrom([]byte{0x00, 0x01, PartitionSeparator, 'a', 0xff}), 0, 4)
	boundaryGenerator = rapid.Map(keyGenerator, Partition)
	rangeGenerator    = rapid.Custom(func(t *rapid.T) Range {
		return Range{boundaryGenerator.Draw(t, "start"), boundaryGenerator.Draw(t, "end")}
	}).Filter(func(r Range) bool { return r.Contains(r.Start) })
)

func TestPartition(t *testing.T) {
	for key, expected := range map[string]string{"": "", "cart/7": "cart/7", "seat/e42#r7#s12": "seat/e42#", "#": "#"} {
		require.Equal(t, expected, string(Partition([]byte(key))))
	}
}

func TestOnlyBoundariesKeepPartitionsWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		splitKey, key := keyGenerator.Draw(t, "splitKey"), keyGenerator.Draw(t, "key")
		isDivided := func(key []byte) bool {
			return bytes.Compare(Partition(key), splitKey) < 0 && bytes.Compare(key, splitKey) >= 0
		}
		if IsPartitionBoundary(splitKey) {
			require.False(t, isDivided(key))
		} else {
			require.True(t, isDivided(splitKey))
		}
	})
}

func TestSuccessorAndPrefixEndAreTightBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		storage, other := append(keyGenerator.Draw(t, "key"), 'z'), keyGenerator.Draw(t, "other")
		key, original := storage[:len(storage)-1], slices.Clone(storage)
		require.Equal(t, bytes.Equal(key, other), Range{key, Successor(key)}.Contains(other))
		require.Equal(t, bytes.HasPrefix(other, key), Range{key, PrefixEnd(key)}.Contains(other))
		require.Equal(t, original, storage, "the argument was modified")
	})
}

func TestOverlapsAndIntersectAgreeWithContains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, key := rangeGenerator.Draw(t, "a"), rangeGenerator.Draw(t, "b"), keyGenerator.Draw(t, "key")
		require.Equal(t, a.Contains(b.Start) || b.Contains(a.Start), a.Overlaps(b))
		require.Equal(t, a.Contains(key) && b.Contains(key), a.Overlaps(b) && a.Intersect(b).Contains(key))
	})
}

func TestSplitGivesEachKeyOneOwner(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parent := rangeGenerator.Draw(t, "parent")
		splitKey := boundaryGenerator.Draw(t, "splitKey")
		key := keyGenerator.Draw(t, "key")
		if !parent.Contains(splitKey) || bytes.Equal(splitKey, parent.Start) {
			t.Skip("splitKey is not inside parent")
		}
		left, right := parent.Split(splitKey)
		require.False(t, left.Overlaps(right))
		require.Equal(t, parent.Contains(key), left.Contains(key) != right.Contains(key))
	})
}

func TestSpansHoldExactlyTheStoreKeysOfTheRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, key := rangeGenerator.Draw(t, "range"), keyGenerator.Draw(t, "key")
		isInSpans := func(storeKey []byte) bool {
			return slices.ContainsFunc(r.Spans(), func(span Span) bool { return span.Contains(storeKey) })
		}
		recordKey := AppendRecordKey(nil, key)
		require.Equal(t, string(key), string(UserKey(recordKey)))
		require.Equal(t, r.Contains(key), r.RecordSpan().Contains(recordKey))
		require.Equal(t, r.Contains(key), isInSpans(recordKey))
		require.Equal(t, r.Contains(key),
			isInSpans(AppendIdempotencyKey(nil, Partition(key), keyGenerator.Draw(t, "idempotencyKey"))))

		var bounds [][]byte
		for _, span := range r.Spans() {
			bounds = append(bounds, span.Start, span.End)
		}
		require.True(t, slices.IsSortedFunc(append(bounds, StateKey()), bytes.Compare))
	})
}

func TestIdempotencyKeysSortByPartitionThenKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pairGenerator := rapid.SliceOfN(keyGenerator, 2, 2)
		a, b := pairGenerator.Draw(t, "a"), pairGenerator.Draw(t, "b")
		require.Equal(t, slices.CompareFunc(a, b, bytes.Compare),
			bytes.Compare(AppendIdempotencyKey(nil, a[0], a[1]), AppendIdempotencyKey(nil, b[0], b[1])))
	})
}

func TestRangeStringQuotesKeys(t *testing.T) {
	require.Equal(t, `["", max)`, Range{}.String())
	require.Equal(t, `["a\n", "b\xff")`, Range{[]byte("a\n"), []byte("b\xff")}.String())
}

func FuzzDecodeIdempotencyKey(f *testing.F) {
	f.Add([]byte("a\x00\x01\x00\xff#"), []byte("\x00\x01key"))
	f.Fuzz(func(t *testing.T, partition, idempotencyKey []byte) {
		decodedPartition, decodedKey := DecodeIdempotencyKey(AppendIdempotencyKey(nil, partition, idempotencyKey))
		require.Equal(t, string(partition), string(decodedPartition))
		require.Equal(t, string(idempotencyKey), string(decodedKey))
	})
}
