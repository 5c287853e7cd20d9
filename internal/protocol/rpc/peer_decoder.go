package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Field numbers of MessageBatch, Message and Forward.
const (
	batchMessagesField   = 1
	messageForwardField  = 3
	forwardRequestsField = 3
)

// DecodePeerMessages is batch.UnmarshalVTUnsafe(data), but decodes forwarded requests as DecodeRequests does.
func DecodePeerMessages(batch *peerpb.MessageBatch, data []byte) error {
	// Other frames would count toward maxSharedBatchBytes, and so discard slabs that are almost unused.
	if !hasForward(data) {
		return batch.UnmarshalVTUnsafe(data)
	}
	return runRequestDecoder(len(data), func(d *requestDecoder) error {
		return decodeFields(batch, data, 1<<batchMessagesField, func(_ protowire.Number, content []byte) error {
			message := &peerpb.Message{}
			batch.Messages = append(batch.Messages, message)
			return decodeFields(message, content, 1<<messageForwardField, func(_ protowire.Number, content []byte) error {
				if message.Forward != nil { // A field that occurs twice is merged.
					return message.Forward.UnmarshalVTUnsafe(content)
				}
				message.Forward = &peerpb.Forward{}
				return d.decodeForward(message.Forward, content)
			})
		})
	})
}

func hasForward(batch []byte) bool {
	for message := range ListFields(batch) {
		for field := range ListFields(message.Content) {
			if field.Number == messageForwardField {
				return true
			} else if field.Number > messageForwardField {
				break // Nodes encode fields in ascending order, and a miss costs only time.
			}
		}
	}
	return false
}

func (d *requestDecoder) decodeForward(forward *peerpb.Forward, data []byte) error {
	err := decodeFields(forward, data, 1<<forwardRequestsField, func(_ protowire.Number, content []byte) error {
		return d.decodeRequest(d.requestLists.addElement(), content)
	})
	forward.Requests = d.requestLists.finishList()
	return err
}
