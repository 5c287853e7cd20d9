package rpc

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/slab"
)

const batchResponsesField = 1

var responseSlabs = sync.Pool{New: func() any { return new(sharedSlabs[slab.Slab[pb.Response]]) }}

// ResponseDecoder is a ResponseBatch that decodes with fewer allocations.
type ResponseDecoder struct{ pb.ResponseBatch }

// UnmarshalVTUnsafe implements Message.
func (d *ResponseDecoder) UnmarshalVTUnsafe(data []byte) error {
	if len(data) > maxSharedBatchBytes {
		return d.ResponseBatch.UnmarshalVTUnsafe(data)
	}
	shared := responseSlabs.Get().(*sharedSlabs[slab.Slab[pb.Response]])
	defer responseSlabs.Put(shared)
	responses := shared.getSlabs(len(data))
	return decodeFields(&d.ResponseBatch, data, 1<<batchResponsesField, func(_ protowire.Number, content []byte) error {
		response := responses.New()
		d.Responses = append(d.Responses, response)
		return response.UnmarshalVTUnsafe(content)
	})
}
