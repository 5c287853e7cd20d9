package gateway

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// maxHeaderBytes bounds what a forwarded request adds to the content of its operation.
const maxHeaderBytes = 32

// encodeForwardedRequests returns the requests of a forward to node, whose IDs are their indexes, and their total size.
func encodeForwardedRequests(node ids.NodeID, route *pb.Route, calls []replica.Call, now time.Duration) (requests [][]byte, size int) {
	// A generation that matches nothing asks for the route in the response.
	generation := uint64(math.MaxUint64)
	if uint64(node) == route.LeaderNodeId {
		generation = route.Shard.Generation
	}
	for _, element := range calls {
		if c := element.(*call); c.message == nil {
			size += maxHeaderBytes + len(c.write.GetEncodedTxn())
		} else {
			size += maxHeaderBytes + c.message.SizeVT()
		}
	}
	requests, buffer := make([][]byte, len(calls)), make([]byte, 0, size)
	forwarded := &pb.Request{}
	for index, element := range calls {
		c, start := element.(*call), len(buffer)
		*forwarded = pb.Request{Id: uint64(index), Generation: generation, RelayAdviceId: c.RelayAdviceID, RemainingMs: c.GetDeadline().GetRemainingMs(now)}
		if forwarded.ToFollower = c.isSpreadTo(node); forwarded.ToFollower {
			forwarded.Generation = route.Shard.Generation
		}
		if c.message == nil { // The fields must ascend, or the write would not be flat for its receiver.
			buffer, forwarded.Id = protowire.AppendVarint(protowire.AppendTag(buffer, rpc.RequestIDField, protowire.VarintType), forwarded.Id), 0
			buffer = protowire.AppendBytes(protowire.AppendTag(buffer, rpc.RequestTxnField, protowire.BytesType), c.write.GetEncodedTxn())
		} else {
			forwarded.CopyOperation(c.message)
		}
		byteCount := forwarded.SizeVT()
		buffer = slices.Grow(buffer, byteCount)[:len(buffer)+byteCount]
		_, _ = forwarded.MarshalToSizedBufferVT(buffer) // fills the last byteCount bytes, and cannot fail
		requests[index] = buffer[start:]
	}
	return requests, len(buffer)
}

func decodeForwardedRequests(message *peerpb.Forward) (kv.RequestBatch, error) {
	size := 0
	for _, request := range message.Requests {
		size += len(request)
	}
	lease := kv.RequestDecoders.Acquire(max(size, int(message.FrameBytes)))
	defer kv.RequestDecoders.Release(lease)
	requests := kv.RequestBatch{FlatWrites: make([]kv.FlatWrite, 0, len(message.Requests))}
	for _, request := range message.Requests {
		if err := lease.Slabs.AppendRequest(&requests, request); err != nil {
			return kv.RequestBatch{}, err
		}
	}
	return requests, nil
}

// readTimeout returns the remaining_ms of an encoded request.
func readTimeout(request []byte) time.Duration {
	for field := range rpc.ListFields(request) {
		if field.Number == rpc.RequestRemainingField {
			return time.Duration(field.Varint) * time.Millisecond
		}
	}
	return 0
}
