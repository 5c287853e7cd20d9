package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestWriteCannotNameReservedClient(t *testing.T) {
	for _, client := range []clientID{conflictValuesClient, missingResultsClient, readValuesClient} {
		s := newTestShard(t)
		secret := s.evaluator.detail.newConflictResult(&pb.Record{Key: []byte("secret"), Version: 1})
		s.evaluator.retries.add(client, 0, storedResult{1, s.now + 1, secret})
		for sequence := range uint64(2) {
			write := newIncrement("own", 1)
			write.WriteId = s.newWriteID(sequence+1, false)
			write.WriteId.ClientHigh, write.WriteId.ClientLow = client.high, client.low
			response := s.execute(write)
			require.Equal(t, pb.Failure_REASON_INVALID, response.Failure.GetReason())
			require.Nil(t, response.Current)
		}
		s.changeLeader()
		require.Zero(t, s.base.Retries.GetSize())
	}
}
