package ids

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEntryIDsOrderByTermThenIndex(t *testing.T) {
	ascending := []EntryID{{}, {Term: 1, Index: 1}, {Term: 1, Index: 9}, {Term: 2, Index: 2}}
	for i, a := range ascending {
		for j, b := range ascending {
			require.Equal(t, i < j, a.Less(b), "%v.Less(%v)", a, b)
		}
	}
}

func TestTimestampHasMicrosecondResolution(t *testing.T) {
	instant := time.Date(2030, time.March, 4, 5, 6, 7, 8999, time.UTC)
	timestamp := NewTimestamp(instant)
	require.Equal(t, instant.Truncate(time.Microsecond), timestamp.Time().UTC())
	for _, duration := range []time.Duration{-time.Hour, 0, 1500 * time.Nanosecond, time.Minute} {
		require.Equal(t, duration.Truncate(time.Microsecond), timestamp.Add(duration).Sub(timestamp))
	}
}
