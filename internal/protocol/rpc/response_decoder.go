package rpc

import (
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

var responseSlabs slab.Pool[slab.Slab[pb.Response]]

// ResponseDecoder is a ResponseBatch that decodes with fewer allocations.
type ResponseDecoder struct{ pb.ResponseBatch }

// UnmarshalVTUnsafe implements Message.
func (d *ResponseDecoder) UnmarshalVTUnsafe(data []byte) error {
	if len(data) > slab.MaxSharedBytes {
		return DecodeRepeatedField(&d.ResponseBatch, data, batchResponsesField, d.decodeLargeResponse)
	}
	lease := responseSlabs.Acquire(len(data))
	defer responseSlabs.Release(lease)
	return decodeFields(&d.ResponseBatch, data, 1<<batchResponsesField, func(_ protowire.Number, content []byte) error {
		response := lease.Slabs.New()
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
