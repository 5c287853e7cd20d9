package server

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// maxDecodedRequests and maxDecodedBytes divide a large batch. The window then applies
// within it, and a frame of tiny messages cannot take many times its size in memory.
const (
	maxDecodedRequests = 1024
	maxDecodedBytes    = 64 << 10
)

// minScreenedBytes is the encoded size from which a request is measured before it is decoded.
const minScreenedBytes = 16 << 10

// batchDecoder is an rpc.Message that decodes a RequestBatch in parts, except for the
// writes that are refused. Those cost no allocation, so a node can refuse
// faster than requests arrive. Otherwise they would queue in the sockets, and the
// leader would serve only requests whose callers have given up.
type batchDecoder struct {
	rpc.Message // nil: a batch is only decoded, never sent
	// RequestBatch holds the current part, without the requests of refusals.
	kv.RequestBatch
	refusals []refusal
	// undecoded is the rest of the batch.
	undecoded []byte
	// otherFields has the batch's fields that are no requests. They apply to every part, although an encoder writes them last.
	otherFields pb.RequestBatch
	// discardedFields takes them again from each part, which validates them.
	discardedFields pb.RequestBatch
	// batchBytes is the size of the buffer that undecoded aliases.
	batchBytes int

	storms *stormDetector
	// shedWrite is Node.ShedWrite, or nil if the caller may not write.
	shedWrite func(admission.EncodedWrite) *pb.Failure
	// screenRequest returns why a large request must not be decoded, or nil.
	screenRequest func(rpc.RequestSummary) *pb.Failure
	// isLate says that the requests have waited in a standing queue.
	isLate      bool
	lastRefused writeIdentity
}

type refusal struct {
	requestID uint64
	failure   *pb.Failure
}

var batchFields = (&pb.RequestBatch{}).ProtoReflect().Descriptor().Fields()

// UnmarshalVTUnsafe keeps the requests for decodePart, which also reports a malformed batch.
func (d *batchDecoder) UnmarshalVTUnsafe(data []byte) error {
	d.undecoded, d.otherFields, d.batchBytes = data, pb.RequestBatch{}, len(data)
	for len(data) > 0 {
		var field rpc.Field
		length := field.Parse(data)
		if length < 0 {
			break
		}
		// An unknown field would be copied.
		if number, _, _ := protowire.ConsumeTag(data); number != rpc.BatchRequestsField && batchFields.ByNumber(number) != nil {
			_ = d.otherFields.UnmarshalVTUnsafe(data[:length])
		}
		data = data[length:]
	}
	return nil
}

func (d *batchDecoder) SizeVT() int { return len(d.undecoded) }

func (d *batchDecoder) reset() {
	d.Reset()
	d.refusals = d.refusals[:0]
}

// decodePart decodes the next requests, whose way to the node took transit, and returns their encoded size.
func (d *batchDecoder) decodePart(transit time.Duration) (encodedBytes int, err error) {
	d.reset()
	now, data := d.storms.readClock(), d.undecoded
	// A stream pays for the extra pass only while it is being refused.
	mayShed := d.shedWrite != nil && d.storms.hasRecentRefusal(now)
	start, end := 0, 0 // of the requests that wait for the full decoder
	for count := 0; err == nil && end < min(len(data), maxDecodedBytes) && count < maxDecodedRequests; count++ {
		var element rpc.Field
		length := element.Parse(data[end:])
		if length < 0 {
			return 0, protowire.ParseError(length)
		}
		isRefused := mayShed && d.shedRequest(element, transit, now)
		if !isRefused && element.Number == rpc.BatchRequestsField && length >= minScreenedBytes {
			summary, err := rpc.SummarizeRequest(element.Content)
			if err != nil {
				return 0, err
			}
			if failure := d.screenRequest(summary); failure != nil {
				isRefused, d.refusals, d.lastRefused = true, append(d.refusals, refusal{summary.ID, failure}), writeIdentity{}
			}
		}
		if isRefused {
			err, start = d.decodeRequests(data[start:end]), end+length
		}
		end += length
	}
	if d.undecoded = data[end:]; end == len(data) {
		d.undecoded = nil
	}
	if err = cmp.Or(err, d.decodeRequests(data[start:end])); err != nil {
		return 0, err
	}
	if mayShed {
		d.checkAttempts(now)
	}
	if transit >= time.Millisecond {
		d.deductTransit(transit)
	}
	if d.isLate {
		d.raiseRetryDelays(admission.ToRemainingMs(2 * transit))
	}
	return end, nil
}

// decodeRequests copies data if it is under half of a divided batch. Requests alias their
// encoding and each part is charged separately, so a waiting one must not retain the whole batch.
func (d *batchDecoder) decodeRequests(data []byte) error {
	if d.batchBytes > max(maxDecodedBytes, 2*len(data)) {
		data = bytes.Clone(data)
	}
	lease := kv.RequestDecoders.Acquire(len(data))
	defer kv.RequestDecoders.Release(lease)
	d.discardedFields = pb.RequestBatch{}
	return rpc.DecodeRepeatedField(&d.discardedFields, data, rpc.BatchRequestsField, func(encoded []byte) error {
		return lease.Slabs.AppendRequest(&d.RequestBatch, encoded)
	})
}

func (d *batchDecoder) checkAttempts(now time.Duration) {
	for _, request := range d.Messages {
		d.storms.checkAttempt(request.WriteID(), now)
	}
	var id pb.WriteID
	for _, flat := range d.FlatWrites {
		id.ClientLow, id.Sequence, id.InDoubt = flat.Write.GetAttempt()
		d.storms.checkAttempt(&id, now)
	}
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
	d.Messages = slices.DeleteFunc(d.Messages, func(request *pb.Request) (isExpired bool) {
		if request.RemainingMs, isExpired = admission.DeductTransit(request.RemainingMs, transit); isExpired {
			d.refusals = append(d.refusals, refusal{request.Id, admission.ExpiredFailure})
			d.lastRefused = getWriteIdentity(request.WriteID())
		}
		return isExpired
	})
	unexpired := d.FlatWrites[:0]
	for _, flat := range d.FlatWrites {
		var isExpired bool
		if flat.RemainingMs, isExpired = admission.DeductTransit(flat.RemainingMs, transit); isExpired {
			d.refusals, d.lastRefused = append(d.refusals, refusal{flat.ID, admission.ExpiredFailure}), getFlatIdentity(flat.Write)
		} else {
			unexpired = append(unexpired, flat)
		}
	}
	d.FlatWrites = slices.Delete(d.FlatWrites, len(unexpired), len(d.FlatWrites))
}

// shedRequest reports whether it has refused the request in one field of a batch.
// It leaves anything but a plain transaction to the full decoder.
func (d *batchDecoder) shedRequest(element rpc.Field, transit, now time.Duration) bool {
	if element.Number != rpc.BatchRequestsField {
		return false
	}
	var id uint64
	var txn, mutation, writeID []byte
	write := admission.EncodedWrite{Size: len(element.Content), IsLate: d.isLate, Transit: transit}
	for f := range rpc.ListFields(element.Content) {
		switch {
		case f.Number == rpc.RequestIDField && f.Content == nil:
			id = f.Varint
		case f.Number == rpc.RequestGenerationField && f.Content == nil:
			write.Generation = f.Varint
		case f.Number == rpc.RequestRemainingField && f.Content == nil:
			write.RemainingMs = uint32(f.Varint)
		case (f.Number == rpc.RequestRelayAdviceField || f.Number == rpc.RequestViaGatewayField) && f.Content == nil:
		case f.Number == rpc.RequestTxnField && f.Content != nil && txn == nil:
			txn = f.Content
		default:
			return false
		}
	}
	for f := range rpc.ListFields(txn) {
		switch {
		case f.Content == nil:
			return false
		case f.Number == rpc.TxnMutationsField && mutation == nil:
			mutation = f.Content
		case f.Number == rpc.TxnWriteIDField:
			writeID = f.Content
		}
	}
	var first pb.Mutation
	var attempt pb.WriteID
	if mutation == nil || first.UnmarshalVTUnsafe(mutation) != nil || attempt.UnmarshalVTUnsafe(writeID) != nil {
		return false
	}
	failure := admission.ExpiredFailure
	if remainingMs, isExpired := admission.DeductTransit(write.RemainingMs, transit); !isExpired {
		write.Key, write.RemainingMs, write.IsInDoubt = first.Key, remainingMs, attempt.InDoubt
		failure = d.shedWrite(write)
	}
	if failure != nil {
		d.storms.checkAttempt(&attempt, now)
		d.refusals, d.lastRefused = append(d.refusals, refusal{id, failure}), getWriteIdentity(&attempt)
	}
	return failure != nil
}
