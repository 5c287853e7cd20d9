package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCounterAllowsResultsInAnyOrder(t *testing.T) {
	var c Counter
	first, second := c.BeginIncrement(), c.BeginIncrement()
	require.Nil(t, c.EndApplied(first, Count{2, 20}))
	require.Nil(t, c.EndApplied(second, Count{1, 10}))
	requireKind(t, StaleRead, c.EndRead(c.BeginRead(), Count{1, 10}))
	require.Nil(t, c.CheckFinal(Count{2, 20}))
}

func TestCounterBoundsUnknownIncrements(t *testing.T) {
	var c Counter
	require.Nil(t, c.EndApplied(c.BeginIncrement(), Count{1, 10}))
	c.BeginIncrement()
	c.BeginIncrement()
	c.EndRefused()
	requireKind(t, LostWrite, c.CheckFinal(Count{}))
	require.Nil(t, c.CheckFinal(Count{1, 10}))
	require.Nil(t, c.CheckFinal(Count{2, 20}))
	requireKind(t, RepeatedWrite, c.CheckFinal(Count{3, 30}))
}

func TestCounterFindsLossAndRepetitionThatCancelOut(t *testing.T) {
	var c Counter
	floors := []Count{c.BeginIncrement(), c.BeginIncrement(), c.BeginIncrement()}
	for index, count := range []Count{{3, 30}, {1, 10}, {1, 11}} {
		require.Nil(t, c.EndApplied(floors[index], count))
	}
	requireKind(t, RepeatedWrite, c.CheckFinal(Count{3, 30}))
}
