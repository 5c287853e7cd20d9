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
	m.appendRequests(requests, func(requestID uint64) mergedSender { return mergedSender{responder, requestID} })
	if len(m.senders) >= maxMergedRequests {
		m.flush()
	}
}

// takeRequests empties other.
func (m *requestMerger) takeRequests(other *requestMerger) {
	m.appendRequests(other.requests, func(index uint64) mergedSender { return other.senders[index] })
	other.reset()
}

func (m *requestMerger) appendRequests(requests kv.RequestBatch, getSender func(requestID uint64) mergedSender) {
	for _, request := range requests.Messages {
		request.Id = m.addSender(getSender(request.Id))
		m.requests.Messages = append(m.requests.Messages, request)
	}
	for _, flat := range requests.FlatWrites {
		flat.ID = m.addSender(getSender(flat.ID))
		m.requests.FlatWrites = append(m.requests.FlatWrites, flat)
	}
}

// addSender returns the request's ID in the merged batch.
func (m *requestMerger) addSender(sender mergedSender) uint64 {
	m.senders = append(m.senders, sender)
	return uint64(len(m.senders) - 1)
}

func (m *requestMerger) flush() {
	if len(m.senders) == 0 {
		return
	}
	m.execute(m.requests, slices.Clone(m.senders))
	m.reset()
}

func (m *requestMerger) reset() {
	m.requests.Reset()
	clear(m.senders)
	m.senders = m.senders[:0]
}
