package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestLargeConflictDoesNotJoinABacklog(t *testing.T) {
	f := newFixture(t)
	f.unreachable = []ids.NodeID{5}
	for _, valueBytes := range []int{pb.MaxValueBytes, pb.MaxValueBytes, 10} {
		collector := &replyCollector{gateway: f.Gateway, to: 5, remaining: 1}
		collector.Respond(&pb.Response{Id: 3, Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: &pb.Record{Value: make([]byte, valueBytes)}})
	}
	for index, expected := range []pb.Outcome{pb.Outcome_OUTCOME_CONFLICT, pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_CONFLICT} {
		response := f.replies.backlog[index].message.ForwardReply.Responses[0]
		require.Equal(t, expected, response.Outcome)
		require.EqualValues(t, 3, response.Id)
	}
}
