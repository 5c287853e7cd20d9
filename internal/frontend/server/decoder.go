package server

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// Field numbers of RequestBatch, Request and TxnRequest.
const (
	batchRequestsField    = 1
	batchClusterTimeField = 2

	requestIDField          = 1
	requestTxnField         = 2
	requestGenerationField  = 6
	requestRemainingField   = 7
	requestRelayAdviceField = 8

	txnMutationsField = 2
	txnWriteIDField   = 4
)

// maxDecodedRequests and maxDecodedBytes divide a large batch. The window then applies
// within it, and a frame of tiny messages cannot take many times its size in memory.
const (
	maxDecodedRequests = 1024
	maxDecodedBytes    = 64 << 10
)

// batchDecoder is an rpc.Message that decodes a RequestBatch in parts, except for the
// writes that are refused. Those cost no allocation, so a node can refuse
// faster than requests arrive. Otherwise they would queue in the sockets, and the
// leader would serve only requests whose callers have given up.
type batchDecoder struct {
	// RequestBatch holds the current part, without the requests of refusals.
	pb.RequestBatch
	refusals []refusal
	// undecoded is the rest of the batch, and sentTime its cluster_time_micros.
	undecoded []byte
	sentTime  ids.Timestamp

	storms *stormDetector
	// shedWrite is Node.ShedWrite, or nil if the caller may not write.
	shedWrite func(admission.EncodedWrite) *pb.Failure
	// isLate says that the requests have waited in a standing queue.
	isLate      bool
	lastRefused writeIdentity
}

type refusal struct {
	requestID uint64
	failure   *pb.Failure
}

// UnmarshalVTUnsafe only keeps data for decodePart.
func (d *batchDecoder) UnmarshalVTUnsafe(data []byte) error {
	d.undecoded, d.sentTime = data, 0
	for f := (field{}); len(data) > 0 && d.sentTime == 0; {
		if f, data = cutField(data); f.number == batchClusterTimeField {
			d.sentTime = ids.Timestamp(f.varint)
		}
	}
	return nil
}

func (d *batchDecoder) SizeVT() int { return len(d.undecoded) }

func (d *batchDecoder) reset() {
	clear(d.Requests)
	d.RequestBatch, d.refusals = pb.RequestBatch{Requests: d.Requests[:0]}, d.refusals[:0]
}

// decodePart decodes the next requests, whose way to the node took transit, and returns their encoded size.
func (d *batchDecoder) decodePart(transit time.Duration) (encodedBytes int, err error) {
	d.reset()
	now, data := d.storms.readClock(), d.undecoded
	// A stream pays for the extra pass only while it is being refused.
	mayShed := d.shedWrite != nil && d.storms.hasRecentRefusal(now)
	start, end := 0, 0 // of the requests that wait for the full decoder
	for count := 0; err == nil && end < min(len(data), maxDecodedBytes) && count < maxDecodedRequests; count++ {
		_, _, length := protowire.ConsumeField(data[end:])
		if length < 0 {
			return 0, protowire.ParseError(length)
		}
		if mayShed && d.shedRequest(data[end:end+length], transit, now) {
			err, start = rpc.DecodeRequests(&d.RequestBatch, data[start:end]), end+length
		}
		end += length
	}
	if d.undecoded = data[end:]; end == len(data) {
		d.undecoded = nil
	}
	if err = cmp.Or(err, rpc.DecodeRequests(&d.RequestBatch, data[start:end])); err != nil {
		return 0, err
	}
	for index := 0; mayShed && index < len(d.Requests); index++ {
		d.storms.checkAttempt(d.Requests[index].WriteID(), now)
	}
	if transit >= time.Millisecond {
		d.deductTransit(transit)
	}
	if d.isLate {
		d.raiseRetryDelays(admission.ToRemainingMs(2 * transit))
	}
	return end, nil
}

// raiseRetryDelays keeps retries out of the socket's backlog. It also lets the
// stormDetector see an immediate retry, which that backlog would hide from a shorter delay.
func (d *batchDecoder) raiseRetryDelays(minDelayMs uint32) {
	var original, raised *pb.Failure
	for index := range d.refusals {
		failure := &d.refusals[index].failure
		if *failure != original {
			original, raised = *failure, (*failure).CloneVT()
			raised.RetryDelayMs = max(raised.RetryDelayMs, minDelayMs)
		}
		*failure = raised
	}
}

func (d *batchDecoder) deductTransit(transit time.Duration) {
	d.Requests = slices.DeleteFunc(d.Requests, func(request *pb.Request) (isExpired bool) {
		if request.RemainingMs, isExpired = admission.DeductTransit(request.RemainingMs, transit); isExpired {
			d.refusals = append(d.refusals, refusal{request.Id, admission.ExpiredFailure})
			d.lastRefused = getWriteIdentity(request.WriteID())
		}
		return isExpired
	})
}

// shedRequest reports whether it has refused the request in one field of a batch.
// It leaves anything but a plain transaction to the full decoder.
func (d *batchDecoder) shedRequest(element []byte, transit, now time.Duration) bool {
	f, _ := cutField(element)
	if f.number != batchRequestsField {
		return false
	}
	var id uint64
	var txn, mutation, writeID []byte
	write := admission.EncodedWrite{Size: len(f.bytes), IsLate: d.isLate}
	for request := f.bytes; len(request) > 0; {
		switch f, request = cutField(request); {
		case f.number == requestIDField && f.bytes == nil:
			id = f.varint
		case f.number == requestGenerationField && f.bytes == nil:
			write.Generation = f.varint
		case f.number == requestRemainingField && f.bytes == nil:
			write.RemainingMs = uint32(f.varint)
		case f.number == requestRelayAdviceField && f.bytes == nil:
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
	if mutation == nil || first.UnmarshalVTUnsafe(mutation) != nil || attempt.UnmarshalVTUnsafe(writeID) != nil {
		return false
	}
	failure := admission.ExpiredFailure
	if remainingMs, isExpired := admission.DeductTransit(write.RemainingMs, transit); !isExpired {
		write.Key, write.RemainingMs = first.Key, remainingMs
		failure = d.shedWrite(write)
	}
	if failure != nil {
		d.storms.checkAttempt(&attempt, now)
		d.refusals, d.lastRefused = append(d.refusals, refusal{id, failure}), getWriteIdentity(&attempt)
	}
	return failure != nil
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
