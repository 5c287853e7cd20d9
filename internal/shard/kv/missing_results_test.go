package kv

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestValueWithReservedClientIDDoesNotMarkResultsMissing(t *testing.T) {
	for _, repeatCount := range []int{1, 100, 4000} {
		s, put := newTestShard(t), newHold("seat", 0)
		put.Mutations[0].Value = bytes.Repeat(encodedMissingResultsClient, repeatCount)
		s.execute(put)
		s.applyAll()
		conflict := newHold("seat", 0)
		conflict.WriteId = s.newWriteID(1, false)
		require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, s.execute(conflict).Outcome)
		entry, err := DecodeEntry(s.log[len(s.log)-1])
		require.NoError(t, err)
		require.True(t, bytes.Contains(entry.results, encodedMissingResultsClient))
		expiry, err := entry.ReadMissingResultsExpiry()
		require.NoError(t, err)
		require.Zero(t, expiry)
	}
}
