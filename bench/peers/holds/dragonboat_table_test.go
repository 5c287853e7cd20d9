package main

import (
	"testing"

	"github.com/lni/dragonboat/v4/statemachine"
	"github.com/stretchr/testify/require"
)

func TestSeatTableAnswersLikeAMap(t *testing.T) {
	const holdCount, batchLength = 3 * seatsPerBlock, 64
	table, holders := newSeatTable(holdCount), map[string][]byte{}
	for first := holdID(0); first < holdCount; first += batchLength {
		command, expected := make([]byte, 8), []byte{}
		for id := first; id < first+batchLength; id++ {
			record := id.appendRecord(nil)
			if value, isHeld := holders[string(record[:keyBytes])]; isHeld {
				expected = append(append(expected, answerConflict), value...)
			} else {
				expected, holders[string(record[:keyBytes])] = append(expected, answerApplied), record[keyBytes:]
			}
			command = append(command, record...)
		}
		result, err := table.Update(statemachine.Entry{Cmd: command})
		require.NoError(t, err)
		require.Equal(t, expected, result.Data)
	}
}
