package server

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// maxMergedRequests keeps a long round from delaying its first requests.
const maxMergedRequests = 128

// requestMerger joins the batches of many connections into one. With thousands
// of connections a batch holds one request, and each Execute wakes a replica.
type requestMerger struct {
	execute  func([]*pb.Request, Responder)
	requests []*pb.Request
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

// RespondApplied implements gateway.AppliedResponder.
func (m mergedSenders) RespondApplied(index uint64, version ids.Version) {
	m[index].responder.finishRequest(newAppliedResponse(m[index].requestID, version), false)
}

// HasRoom implements gateway.BoundedResponder.
func (m mergedSenders) HasRoom(index uint64, byteCount int) bool {
	return m[index].responder.HasRoom(m[index].requestID, byteCount)
}

func (m *requestMerger) add(requests []*pb.Request, responder *admittedBatch) {
	for _, request := range requests {
		m.senders = append(m.senders, mergedSender{responder, request.Id})
		request.Id = uint64(len(m.requests))
		m.requests = append(m.requests, request)
	}
	if len(m.requests) >= maxMergedRequests {
		m.flush()
	}
}

func (m *requestMerger) flush() {
	if len(m.requests) == 0 {
		return
	}
	m.execute(m.requests, slices.Clone(m.senders))
	clear(m.requests)
	clear(m.senders)
	m.requests, m.senders = m.requests[:0], m.senders[:0]
}
