package runqueue

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestP99CoversOnlyTheLaterDelays(t *testing.T) {
	buckets := []float64{math.Inf(-1), 0.001, 0.004, 0.016, math.Inf(1)}
	earlier := &Delays{Counts: []uint64{0, 0, 0, 500}, Buckets: buckets}
	for name, test := range map[string]struct {
		counts   []uint64
		expected time.Duration
	}{
		"no delay":              {[]uint64{0, 0, 0, 500}, 0},
		"the lowest bucket":     {[]uint64{1000, 0, 0, 500}, 0},
		"exactly 1% are slow":   {[]uint64{0, 990, 10, 500}, time.Millisecond},
		"over 1% are slow":      {[]uint64{0, 989, 6, 505}, 4 * time.Millisecond},
		"the unbounded maximum": {[]uint64{0, 900, 0, 600}, 16 * time.Millisecond},
	} {
		require.Equal(t, test.expected, (&Delays{Counts: test.counts, Buckets: buckets}).GetP99Since(earlier), name)
	}
}

func TestReadDelaysReturnsIndependentCopies(t *testing.T) {
	earlier, later := ReadDelays(), ReadDelays()
	require.Len(t, later.Buckets, len(later.Counts)+1)
	require.NotSame(t, &earlier.Counts[0], &later.Counts[0])
}
