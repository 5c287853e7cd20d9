package simulation

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func TestCommandWithUnknownContentStopsNoNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, err := s.leader.ExecuteCommand(s.NewSplitCommand(splitKey, pb.Cut(99)))
		s.Error(err)

		release := s.leader.Stall("checkpoint.before")
		split := s.Split(splitKey, pb.Cut_CUT_COPY)
		request := &pb.SetCopyRateRequest{SplitId: split.Id, CopyBytesPerSecond: 1 << 20}
		request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
		s.executeCommandThrough(s.follower, &peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_SetCopyRate{SetCopyRate: request}})
		release()
		s.waitForChildren(split)
	})
}
