package keys

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRangeSetAgreesWithItsRanges(t *testing.T) {
	key := rapid.SliceOfN(rapid.ByteRange('a', 'c'), 0, 2)
	anyRange := rapid.Custom(func(t *rapid.T) Range { return Range{key.Draw(t, "start"), key.Draw(t, "end")} }).
		Filter(func(r Range) bool { return !r.IsEmpty() })
	rapid.Check(t, func(t *rapid.T) {
		var set RangeSet
		ranges, within := rapid.SliceOfN(anyRange, 0, 4).Draw(t, "ranges"), anyRange.Draw(t, "within")
		for _, r := range ranges {
			set = set.Add(r)
			require.True(t, r.Extend(within).Covers(r) && r.Extend(within).Covers(within))
			require.Equal(t, r.Covers(within), len(RangeSet{r}.ListGaps(within)) == 0)
		}
		require.True(t, slices.EqualFunc(set, NewRangeSet(ranges), func(a, b Range) bool { return a.Covers(b) && b.Covers(a) }))
		for _, probe := range rapid.SliceOfN(key, 20, 20).Draw(t, "probes") {
			isContained := slices.ContainsFunc(ranges, func(r Range) bool { return r.Contains(probe) })
			require.Equal(t, isContained, set.Contains(probe))
			require.Equal(t, !isContained && within.Contains(probe), set.ListGaps(within).Contains(probe))
		}
	})
}
