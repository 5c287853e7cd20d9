package client

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

func TestScheduleMatchesAMapOfWakeTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	calls := make([]*call, 16)
	for index := range calls {
		calls[index] = newCall(nodeselect.Call{}, time.Hour, 0, nil)
	}
	var s schedule
	expected := map[*call]time.Duration{}
	for range 5000 {
		if c := calls[random.IntN(len(calls))]; random.IntN(2) == 0 {
			s.removeCall(c)
			delete(expected, c)
		} else {
			expected[c] = time.Duration(random.IntN(3))
			s.wakeCallAt(c, expected[c])
		}
		require.Len(t, expected, s.callCount)
		require.Len(t, s.listCalls(), s.callCount)
		for _, c := range s.listCalls() {
			require.Contains(t, expected, c)
		}
		if len(expected) > 0 {
			require.Equal(t, slices.Min(slices.Collect(maps.Values(expected))), s.getNextWakeTime())
			require.Equal(t, s.getNextWakeTime(), expected[s.getFirstCall()])
		}
	}
}
