package server

import (
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// responseBatch is the scratch space of one Send.
type responseBatch struct {
	pb.ResponseBatch
	// The first appliedCount of applied are in Responses. They differ only in their IDs and versions.
	applied      []*pb.Response
	appliedCount int
}

// responseBatches is shared, so that an idle connection holds no batch.
var responseBatches = sync.Pool{New: func() any { return new(responseBatch) }}

func (b *responseBatch) addResponse(queued queuedResponse) {
	response := queued.response
	if response == nil {
		if b.appliedCount == len(b.applied) {
			b.applied = append(b.applied, &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED})
		}
		response = b.applied[b.appliedCount]
		response.Id, response.Version = queued.requestID, uint64(queued.version)
		b.appliedCount++
	}
	b.Responses = append(b.Responses, response)
}

func (b *responseBatch) release() {
	clear(b.Responses)
	b.Responses, b.appliedCount = b.Responses[:0], 0
	responseBatches.Put(b)
}
