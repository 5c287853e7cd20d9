package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/recovery"
)

func TestLogComparisonDropsMessagesThatForgottenVoteForbids(t *testing.T) {
	comparison := logComparison{guard: recovery.Guard{VoteFloorTerm: 6}, hasPassed: true}
	for messageType, minTerm := range map[raftpb.MessageType]uint64{
		raftpb.MsgAppResp: 6, raftpb.MsgHeartbeatResp: 6, raftpb.MsgVoteResp: 7, raftpb.MsgApp: 7,
	} {
		require.False(t, comparison.permitsMessage(&peerpb.Raft{Type: int32(messageType), Term: minTerm - 1}), messageType)
		require.True(t, comparison.permitsMessage(&peerpb.Raft{Type: int32(messageType), Term: minTerm}), messageType)
	}
}
