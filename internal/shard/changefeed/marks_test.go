package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestMarkHistoryReturnsNoMarkOfLaterIndex(t *testing.T) {
	const addedCount = 4 * maxMarkCount
	getTime := func(index ids.Index) ids.Timestamp {
		return ids.Timestamp(int64(index) * markInterval.Microseconds() / 2)
	}
	var history, early MarkHistory
	for index := ids.Index(1); index <= addedCount; index++ {
		if history.AddMark(index, getTime(index)); index == 10 {
			early = history
		}
	}
	require.Len(t, history.marks, maxMarkCount)
	require.Zero(t, history.findCompleteBefore(addedCount/2))
	require.Equal(t, getTime(addedCount-3), history.findCompleteBefore(addedCount-2))
	require.Equal(t, getTime(addedCount-1), history.findCompleteBefore(addedCount-1))
	require.Equal(t, getTime(9), early.findCompleteBefore(addedCount))
}
