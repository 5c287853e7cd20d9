package histogram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketsAreCumulativeAndInclusive(t *testing.T) {
	var durations Durations
	durations.Observe(-time.Second, 1)
	durations.Observe(2*time.Second, 3)
	durations.Observe(time.Minute, 1)
	reading := durations.Read()
	require.EqualValues(t, 5, reading.Count)
	require.InDelta(t, 66, reading.Seconds, 1e-9)
	require.Equal(t, []uint64{1, 1, 4, 4}, []uint64{
		reading.Buckets[0.0001], reading.Buckets[1], reading.Buckets[2], reading.Buckets[5],
	})
}
