package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAttemptTableMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table attemptTable
		expected := map[uint64]*call{}
		for id := uint64(1); id < 100; id++ {
			expected[id] = &call{attemptID: id}
			require.Equal(t, id, table.addAttempt(expected[id]))
			for _, age := range rapid.SliceOfN(rapid.Uint64Range(0, id), 0, 4).Draw(t, "ages") {
				require.True(t, expected[id-age] == table.findCall(id-age))
				delete(expected, id-age)
				table.removeAttempt(id - age)
			}
			require.Equal(t, len(expected), table.getCount())
		}
		for listed := range table.listCalls() {
			require.Same(t, expected[listed.attemptID], listed)
			delete(expected, listed.attemptID)
		}
		require.Empty(t, expected)
	})
}
