package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// A leader that hands over proposes nothing, so a command that arrives then has no effect there, and its successor runs it.
func TestCommandDuringLeaderTransferRunsOnNextLeader(t *testing.T) {
	runScenarios(t, map[string]func(*mergeScenario) *peerpb.Command{
		"split": func(s *mergeScenario) *peerpb.Command { return s.NewSplitCommand("p04#", pb.Cut_CUT_LINK) },
		"merge": func(s *mergeScenario) *peerpb.Command { return s.NewMergeCommand(splitKey) },
		"checksum": func(s *mergeScenario) *peerpb.Command {
			return &peerpb.Command{ShardId: s.leftID, Action: &peerpb.Command_ChecksumId{ChecksumId: 1}}
		},
	}, func(base *scenario, newCommand func(*mergeScenario) *peerpb.Command) {
		s := newMergeScenario(base)
		handover := s.Network.Hold(matchShards(s.leftID).ofType(raftpb.MsgTimeoutNow))
		s.leader.SendCommand(&peerpb.Command{
			ShardId: s.leftID, Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: uint64(s.follower.ID)},
		}, func(*peerpb.CommandResult) {})
		s.WaitUntil("the leader hands over", func() bool { return len(handover.Packets) > 0 })
		var result *peerpb.CommandResult
		s.leader.SendCommand(newCommand(s), func(answer *peerpb.CommandResult) { result = answer })
		s.RunFor(50 * time.Millisecond)
		s.Nil(result)
		handover.Release()
		s.WaitUntil("the command ends", func() bool { return result != nil })
		s.Equal(codes.OK, codes.Code(result.Code), result.Message)
		s.EqualValues(s.follower.ID, result.Status.Route.LeaderNodeId)
	}, withMerges)
}
