package server

import (
	"slices"
	"strings"

	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node/watch"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// encodedWatchResponse is a pb.WatchResponse that can only be sent.
type encodedWatchResponse struct {
	rpc.Message
	encoded []byte
}

func (r encodedWatchResponse) SizeVT() int { return len(r.encoded) }

func (r encodedWatchResponse) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(r.encoded):], r.encoded), nil
}

// watchBatch is a pb.WatchBatch that can only be sent, and allocates nothing for its updates.
type watchBatch struct {
	rpc.Message
	updates []watch.Update
	size    int
}

const watchUpdatesTag = 1<<3 | byte(protowire.BytesType)

func newWatchBatch(updates ...watch.Update) *watchBatch {
	batch := &watchBatch{updates: updates}
	for index := range updates {
		var message pb.WatchUpdate
		convertWatchUpdate(&updates[index], &message)
		batch.size += 1 + protowire.SizeBytes(message.SizeVT())
	}
	return batch
}

func convertWatchUpdate(update *watch.Update, message *pb.WatchUpdate) {
	if message.WatchId, message.Response, message.Cost = update.WatchID, update.Response, update.Cost; update.Err != nil {
		failure := status.Convert(update.Err)
		message.ErrorCode, message.ErrorMessage = uint32(failure.Code()), strings.ToValidUTF8(failure.Message(), "?")
	}
}

func (b *watchBatch) SizeVT() int { return b.size }

func (b *watchBatch) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	offset := len(buffer)
	for index := range slices.Backward(b.updates) {
		var message pb.WatchUpdate
		convertWatchUpdate(&b.updates[index], &message)
		size, _ := message.MarshalToSizedBufferVT(buffer[:offset]) // cannot fail
		offset = protohelpers.EncodeVarint(buffer, offset-size, uint64(size)) - 1
		buffer[offset] = watchUpdatesTag
	}
	return b.size, nil
}
