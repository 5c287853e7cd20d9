package server

import (
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// responseBatch is the scratch space of one Send.
type responseBatch struct {
	pb.ResponseBatch
	// The first plainCount of plain are in Responses.
	plain      []*pb.Response
	plainCount int
}

// responseBatches is shared, so that an idle connection holds no batch.
var responseBatches = sync.Pool{New: func() any { return new(responseBatch) }}

func (b *responseBatch) addResponse(queued queuedResponse) {
	response := queued.response
	if response == nil {
		if b.plainCount == len(b.plain) {
			b.plain = append(b.plain, &pb.Response{})
		}
		response = b.plain[b.plainCount]
		response.Id = queued.requestID
		queued.plain.FillResponse(response)
		if conflict := response.Current; conflict != nil {
			prefetch.Bytes(conflict.Key)
			prefetch.Bytes(conflict.Value)
		}
		b.plainCount++
	}
	b.Responses = append(b.Responses, response)
}

func (b *responseBatch) release() {
	clear(b.Responses)
	for _, response := range b.plain[:b.plainCount] {
		response.Current = nil
	}
	b.Responses, b.plainCount = b.Responses[:0], 0
	responseBatches.Put(b)
}
