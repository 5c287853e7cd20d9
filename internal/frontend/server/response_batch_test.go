package server

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func (w *window) appendResponses(responses []*pb.Response) (_ []*pb.Response, isDue bool, err error) {
	batch := responseBatch{ResponseBatch: pb.ResponseBatch{Responses: responses}}
	isDue, err = w.takeResponses(&batch)
	return batch.Responses, isDue, err
}

func TestReusedBatchHoldsOnlyItsOwnResponses(t *testing.T) {
	for _, count := range []uint64{3, 1, 5} {
		batch, expected := responseBatches.Get().(*responseBatch), &pb.ResponseBatch{}
		for index := range count {
			applied := &pb.Response{Id: math.MaxUint64 - index, Outcome: pb.Outcome_OUTCOME_APPLIED, Version: math.MaxUint64 - count}
			conflict := &pb.Response{Id: index, Outcome: pb.Outcome_OUTCOME_CONFLICT}
			queued := newAppliedResponse(applied.Id, ids.Version(applied.Version))
			require.Equal(t, applied.SizeVT(), queued.size)
			batch.addResponse(queued)
			batch.addResponse(newQueuedResponse(conflict))
			expected.Responses = append(expected.Responses, applied, conflict)
		}
		expected.ClusterTimeMicros = batch.ClusterTimeMicros
		require.True(t, expected.EqualVT(&batch.ResponseBatch))
		batch.release()
	}
}
