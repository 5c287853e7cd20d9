package server

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/kv"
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
			queued := newPlainResponse(applied.Id, kv.PlainResponse{Version: ids.Version(applied.Version)})
			require.Equal(t, applied.SizeVT(), queued.size)
			batch.addResponse(queued)
			batch.addResponse(newQueuedResponse(conflict))
			expected.Responses = append(expected.Responses, applied, conflict)
			// Each scratch response serves another kind in the next batch.
			plain, response := kv.PlainResponse{Version: 3, HasCounter: true}, &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 3, Counters: []int64{0}}
			if count == 1 {
				plain = kv.PlainResponse{Conflict: &pb.Record{Key: []byte("a"), Version: 2}}
				response = &pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: plain.Conflict}
			}
			batch.addResponse(newPlainResponse(0, plain))
			expected.Responses = append(expected.Responses, response)
		}
		expected.ClusterTimeMicros = batch.ClusterTimeMicros
		require.True(t, expected.EqualVT(&batch.ResponseBatch))
		batch.release()
	}
}
