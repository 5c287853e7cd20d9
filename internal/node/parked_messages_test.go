package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func TestParkedMessagesReachOnlyTheirReplicaAndExpire(t *testing.T) {
	var parked parkedMessages
	for index := range uint64(2 * maxParkedMessages) {
		parked.add(1, &peerpb.ReplicaMessage{ShardId: 2 + index%2, ToReplicaId: 1 + index/2%2}, 0)
	}
	parked.expire(parkTimeout)
	deliveredCount := 0
	for range 2 {
		parked.deliver(2, 1, func(ids.NodeID, *peerpb.ReplicaMessage) { deliveredCount++ })
	}
	require.Equal(t, maxParkedMessages/4, deliveredCount)
	parked.expire(parkTimeout + 1)
	require.Empty(t, parked.messages)
	require.Zero(t, parked.byteCount)
}
