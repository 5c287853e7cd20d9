package server

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// maxMergedRequests keeps a long round from delaying its first requests.
const maxMergedRequests = 128

// requestMerger joins the batches of many connections into one. With thousands
// of connections a batch holds one request, and each Execute wakes a replica.
type requestMerger struct {
	execute  func(kv.RequestBatch, Responder)
	requests kv.RequestBatch
	senders  mergedSenders
}

// mergedSenders is the Responder of a merged batch, whose request IDs are indexes into it.
type mergedSenders []mergedSender

type mergedSender struct {
	responder *admittedBatch
	requestID uint64
}

func (m mergedSenders) Respond(response *pb.Response) {
	sender := m[response.Id]
	response.Id = sender.requestID
	sender.responder.Respond(response)
}

// RespondPlain implements gateway.PlainResponder.
func (m mergedSenders) RespondPlain(index uint64, plain kv.PlainResponse) {
	m[index].responder.finishRequest(newPlainResponse(m[index].requestID, plain), false)
}

// HasRoom implements gateway.BoundedResponder.
func (m mergedSenders) HasRoom(index uint64, byteCount int) bool {
	return m[index].responder.HasRoom(m[index].requestID, byteCount)
}

func (m *requestMerger) add(requests kv.RequestBatch, responder *admittedBatch) {
	for _, request := range requests.Messages {
		request.Id = m.addSender(responder, request.Id)
		m.requests.Messages = append(m.requests.Messages, request)
	}
	for _, flat := range requests.FlatWrites {
		flat.ID = m.addSender(responder, flat.ID)
		m.requests.FlatWrites = append(m.requests.FlatWrites, flat)
	}
	if len(m.senders) >= maxMergedRequests {
		m.flush()
	}
}

// addSender returns the request's ID in the merged batch.
func (m *requestMerger) addSender(responder *admittedBatch, requestID uint64) uint64 {
	m.senders = append(m.senders, mergedSender{responder, requestID})
	return uint64(len(m.senders) - 1)
}

func (m *requestMerger) flush() {
	if len(m.senders) == 0 {
		return
	}
	m.execute(m.requests, slices.Clone(m.senders))
	m.requests.Reset()
	clear(m.senders)
	m.senders = m.senders[:0]
}
