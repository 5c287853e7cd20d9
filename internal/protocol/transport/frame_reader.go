package transport

import (
	"slices"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// frameReader decodes a connection's frames. It reuses the memory of those that hold only snapshot chunks.
type frameReader struct {
	conn *rpc.Conn
	// reusable is the memory of a frame of which the handler retains nothing.
	reusable []byte
}

// readBatch requires that the handler has returned from the previous batch.
func (r *frameReader) readBatch(batch *peerpb.MessageBatch) error {
	var buffer []byte
	payload, err := r.conn.ReceivePayload(func(size int) []byte {
		if size <= len(r.reusable) && len(r.reusable) <= size*maxFrameRatio {
			buffer, r.reusable = r.reusable, nil
		} else {
			buffer = make([]byte, size)
		}
		return buffer
	})
	if err == nil {
		err = batch.UnmarshalVTUnsafe(payload)
	}
	for _, message := range batch.Messages {
		if message.Forward != nil {
			message.Forward.FrameBytes = uint32(max(len(buffer), len(payload)))
		}
	}
	if len(buffer) > len(r.reusable) && !slices.ContainsFunc(batch.Messages, isRetained) {
		r.reusable = buffer
	}
	return err
}

func isRetained(message *peerpb.Message) bool { return message.Snapshot.GetChunk() == nil }
