package rpc

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/slab"
)

const (
	batchResponsesField  = 1
	responseRecordsField = 7
	// minSlabResponseBytes is the least size of a response whose records share allocations.
	minSlabResponseBytes = 8 << 10
)

var responseSlabs = sync.Pool{New: func() any { return new(sharedSlabs[slab.Slab[pb.Response]]) }}

// ResponseDecoder is a ResponseBatch that decodes with fewer allocations.
type ResponseDecoder struct{ pb.ResponseBatch }

// UnmarshalVTUnsafe implements Message.
func (d *ResponseDecoder) UnmarshalVTUnsafe(data []byte) error {
	if len(data) > maxSharedBatchBytes {
		return DecodeRepeatedField(&d.ResponseBatch, data, batchResponsesField, d.decodeLargeResponse)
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

func (d *ResponseDecoder) decodeLargeResponse(content []byte) error {
	response, records := &pb.Response{}, slab.Slab[pb.Record]{}
	if d.Responses = append(d.Responses, response); len(content) < minSlabResponseBytes {
		return response.UnmarshalVTUnsafe(content)
	}
	return DecodeRepeatedField(response, content, responseRecordsField, func(encoded []byte) error {
		record := records.New()
		response.Records = append(response.Records, record)
		return record.UnmarshalVTUnsafe(encoded)
	})
}
