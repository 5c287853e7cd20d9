package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckerFindsWrongAnswers(t *testing.T) {
	const winner, loser holdID = 0, contentionPeriod * hotSeatCount
	require.Equal(t, winner.appendRecord(nil)[:keyBytes], loser.appendRecord(nil)[:keyBytes])
	checker := newHolderChecker(1000)
	require.NoError(t, checker.checkAnswer(loser, winner.appendValue(nil)))
	require.NoError(t, checker.checkAnswer(winner, nil))
	require.NoError(t, checker.checkAnswer(1, nil))
	require.ErrorContains(t, checker.checkAnswer(2*loser, nil), "same seat")
	require.ErrorContains(t, checker.checkAnswer(2, winner.appendValue(nil)), "conflicted")
	require.ErrorContains(t, checker.checkAnswer(loser, make([]byte, valueBytes)), "conflicted")
}
