package server

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// Field numbers of RequestBatch, Request and TxnRequest.
const (
	batchRequestsField = 1

	requestIDField         = 1
	requestTxnField        = 2
	requestGenerationField = 6

	txnMutationsField = 2
	txnWriteIDField   = 4
)

// batchDecoder is an rpc.Message that decodes a RequestBatch, except for the
// writes that their shard refuses. Those cost no allocation, so a node can refuse
// faster than requests arrive. Otherwise they would queue in the sockets, and the
// leader would serve only requests whose callers have given up.
type batchDecoder struct {
	pb.RequestBatch
	storms *stormDetector
	// shedWrite is Node.ShedWrite, or nil if the caller may not write.
	shedWrite func(key []byte, generation uint64, isLate bool) bool
	// isLate says that the requests have waited in a standing queue.
	isLate bool
	// refusedIDs are the requests left out of RequestBatch.
	refusedIDs  []uint64
	lastRefused writeIdentity
}

func (d *batchDecoder) reset() {
	clear(d.Requests)
	d.RequestBatch, d.refusedIDs = pb.RequestBatch{Requests: d.Requests[:0]}, d.refusedIDs[:0]
}

func (d *batchDecoder) UnmarshalVTUnsafe(data []byte) error {
	now := d.storms.readClock()
	// A stream pays for the extra pass only while it is being refused.
	mayShed := d.shedWrite != nil && d.storms.hasRecentRefusal(now)
	for mayShed && len(data) > 0 && len(d.refusedIDs) < maxWindowRequests {
		element, rest := cutField(data)
		if element.number != batchRequestsField || element.bytes == nil {
			break
		}
		if !d.shedRequest(element.bytes, now) {
			if err := d.decodeRequests(data[:len(data)-len(rest)], now); err != nil {
				return err
			}
		}
		data = rest
	}
	return d.decodeRequests(data, now)
}

func (d *batchDecoder) decodeRequests(data []byte, now time.Duration) error {
	decodedCount := len(d.Requests)
	err := d.RequestBatch.UnmarshalVTUnsafe(data)
	for _, request := range d.Requests[decodedCount:] {
		d.storms.countAttempt(request.WriteID(), now)
	}
	return err
}

// shedRequest reports whether it has refused the request. It leaves anything but
// a plain transaction to the full decoder.
func (d *batchDecoder) shedRequest(request []byte, now time.Duration) bool {
	var id, generation uint64
	var txn, mutation, writeID []byte
	var f field
	for len(request) > 0 {
		switch f, request = cutField(request); {
		case f.number == requestIDField && f.bytes == nil:
			id = f.varint
		case f.number == requestGenerationField && f.bytes == nil:
			generation = f.varint
		case f.number == requestTxnField && f.bytes != nil && txn == nil:
			txn = f.bytes
		default:
			return false
		}
	}
	for len(txn) > 0 {
		switch f, txn = cutField(txn); {
		case f.bytes == nil:
			return false
		case f.number == txnMutationsField && mutation == nil:
			mutation = f.bytes
		case f.number == txnWriteIDField:
			writeID = f.bytes
		}
	}
	var first pb.Mutation
	var attempt pb.WriteID
	if mutation == nil || first.UnmarshalVTUnsafe(mutation) != nil || attempt.UnmarshalVTUnsafe(writeID) != nil ||
		!d.shedWrite(first.Key, generation, d.isLate) {
		return false
	}
	d.storms.countAttempt(&attempt, now)
	d.refusedIDs, d.lastRefused = append(d.refusedIDs, id), getWriteIdentity(&attempt)
	return true
}

// field is a varint if bytes is nil. The zero field is malformed, or of another wire type.
type field struct {
	number protowire.Number
	varint uint64
	bytes  []byte
}

// cutField splits the first field from a message. After a zero field, rest is empty.
func cutField(message []byte) (f field, rest []byte) {
	number, wireType, tagLength := protowire.ConsumeTag(message)
	length := -1
	switch {
	case tagLength < 0:
	case wireType == protowire.VarintType:
		f.varint, length = protowire.ConsumeVarint(message[tagLength:])
	case wireType == protowire.BytesType:
		f.bytes, length = protowire.ConsumeBytes(message[tagLength:])
	}
	if length < 0 {
		return field{}, nil
	}
	f.number = number
	return f, message[tagLength+length:]
}
