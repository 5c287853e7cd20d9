package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestDroppedResultOfTransactionWithGetIsUnknown(t *testing.T) {
	response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: []*pb.Record{{Key: []byte("seat")}}}
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, newOverflowResponse(response).response.Outcome)
	response.Version = 7
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, newOverflowResponse(response).response.Outcome)
}
