package kv

import (
	"bytes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// RequestHeader has the fields of a pb.Request that every operation uses.
type RequestHeader struct {
	ID, Generation             uint64
	RemainingMs, RelayAdviceID uint32
	ViaGateway                 bool
}

// NewRequestHeader returns the header of request.
func NewRequestHeader(request *pb.Request) RequestHeader {
	return RequestHeader{request.Id, request.Generation, request.RemainingMs, request.RelayAdviceId, request.ViaGateway}
}

// NewRequest returns a request without an operation.
func (h *RequestHeader) NewRequest() *pb.Request {
	return &pb.Request{Id: h.ID, Generation: h.Generation, RemainingMs: h.RemainingMs, RelayAdviceId: h.RelayAdviceID, ViaGateway: h.ViaGateway}
}

// FlatWrite is a valid transaction in one partition, without an idempotency key or a phase. That is most
// writes, so a node reads them where they lie in their frames, and builds no messages for them.
type FlatWrite struct {
	RequestHeader
	Write *PreparedWrite
}

// IsFlat reports whether w, which may be nil, is that of a FlatWrite. The methods of this file require it.
func (w *PreparedWrite) IsFlat() bool { return w != nil && w.encodedTxn != nil }

// GetEncodedTxn returns the pb.TxnRequest as its client has encoded it.
func (w *PreparedWrite) GetEncodedTxn() []byte { return w.encodedTxn }

// DecodeTxn returns new messages that alias the frame.
func (w *PreparedWrite) DecodeTxn() *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	_ = txn.UnmarshalVTUnsafe(w.encodedTxn) // flatDecoder accepts a subset of what this does.
	return txn
}

// Detach returns a copy that shares no memory with the frame, or with other writes.
func (w *PreparedWrite) Detach() *PreparedWrite {
	var d flatDecoder
	d.conditions.Current, d.mutations.Current = make([]condition, 0, len(w.conditions)), make([]mutation, 0, len(w.mutations))
	detached := &PreparedWrite{encodedTxn: bytes.Clone(w.encodedTxn)}
	d.parseTxn(detached.encodedTxn, &detached.id)
	detached.conditions, detached.mutations = d.conditions.Current, d.mutations.Current
	return detached
}

// GetFirstKey is pb.Request.FirstKey.
func (w *PreparedWrite) GetFirstKey() []byte { return w.mutations[0].key }

// IsWithin reports whether pb.Request.CheckKeyAccess would return nil.
func (w *PreparedWrite) IsWithin(allowed keys.RangeSet) bool {
	for index := range w.conditions {
		if !allowed.Contains(w.conditions[index].key) {
			return false
		}
	}
	for index := range w.mutations {
		if !allowed.Contains(w.mutations[index].key) {
			return false
		}
	}
	return true
}

// CountElements is pb.Request.CountElements.
func (w *PreparedWrite) CountElements() pb.ElementCounts {
	return pb.ElementCounts{Messages: len(w.conditions) + len(w.mutations)}
}

// EstimateBytes is pb.Request.EstimateBytes.
func (w *PreparedWrite) EstimateBytes() (byteCount int) {
	for index := range w.mutations {
		byteCount += pb.RowOverheadBytes + len(w.mutations[index].key) + len(w.mutations[index].value)
	}
	for index := range w.conditions {
		byteCount += len(w.conditions[index].key) + len(w.conditions[index].value)
	}
	return byteCount
}

// SummarizeWork is pb.Request.SummarizeWork.
func (w *PreparedWrite) SummarizeWork() pb.WorkSummary {
	work := pb.WorkSummary{ReadsRecord: len(w.conditions) > 0, OnlyDeletes: true}
	for index := range w.mutations {
		m := &w.mutations[index]
		work.AddMutation(m.kind, len(m.value), m.ttlMs)
	}
	return work
}

// GetAttempt returns these fields of the write's pb.WriteID, which are zero if it has none.
func (w *PreparedWrite) GetAttempt() (clientLow, sequence uint64, isInDoubt bool) {
	return w.id.client.low, w.id.sequence, w.id.isInDoubt
}
