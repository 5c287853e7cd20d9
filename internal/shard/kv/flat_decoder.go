package kv

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/slab"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// maxFlatBytes is below every limit on values and requests. A larger request costs little beside its bytes.
const maxFlatBytes = 16 << 10

// viaGatewayField is the encoding of a true Request.via_gateway.
var viaGatewayField = protowire.AppendVarint(protowire.AppendTag(nil, rpc.RequestViaGatewayField, protowire.VarintType), 1)

// RequestBatch holds independent requests, in two forms.
type RequestBatch struct {
	// Messages have not been validated.
	Messages   []*pb.Request
	FlatWrites []FlatWrite
}

// Len returns the number of requests.
func (b *RequestBatch) Len() int { return len(b.Messages) + len(b.FlatWrites) }

// CountGets returns the number of requests that are gets.
func (b *RequestBatch) CountGets() (getCount int) {
	for _, request := range b.Messages {
		if request.Get != nil {
			getCount++
		}
	}
	return getCount
}

// GetFirstKey returns the key that routes a request. The indexes of FlatWrites precede those of Messages.
func (b *RequestBatch) GetFirstKey(index int) (key []byte, isValid bool) {
	if index < len(b.FlatWrites) {
		return b.FlatWrites[index].Write.GetFirstKey(), true
	}
	if request := b.Messages[index-len(b.FlatWrites)]; request.Validate() == nil {
		return request.FirstKey(), true
	}
	return nil, false
}

// Reset empties the batch, and keeps its capacity.
func (b *RequestBatch) Reset() {
	clear(b.Messages)
	clear(b.FlatWrites)
	b.Messages, b.FlatWrites = b.Messages[:0], b.FlatWrites[:0]
}

// RequestDecoder decodes requests into slabs.
type RequestDecoder struct {
	flat     flatDecoder
	messages rpc.RequestDecoder
}

// RequestDecoders has the decoders of all connections.
var RequestDecoders slab.Pool[RequestDecoder]

// AppendRequest adds an encoded pb.Request to batch, which then aliases it.
// rpc.SummarizeRequest tells beforehand how much memory that takes.
func (d *RequestDecoder) AppendRequest(batch *RequestBatch, encoded []byte) error {
	if flat, isFlat := d.flat.decodeRequest(encoded); isFlat {
		batch.FlatWrites = append(batch.FlatWrites, flat)
		return nil
	}
	request, err := d.messages.DecodeRequest(encoded)
	if err == nil {
		batch.Messages = append(batch.Messages, request)
	}
	return err
}

// flatDecoder parses and validates a FlatWrite in one pass. It declines whatever else it meets, such as
// a field that is unknown or out of order, so the generated decoder and pb.Request.Validate word every error. FuzzFlatDecoder compares them.
type flatDecoder struct {
	writes     slab.Slab[PreparedWrite]
	conditions slab.ListBuilder[condition]
	mutations  slab.ListBuilder[mutation]
}

func (f *flatDecoder) decodeRequest(fields rpc.OrderedFields) (flat FlatWrite, isFlat bool) {
	if len(fields) > maxFlatBytes {
		return flat, false
	}
	requestID, fields := fields.TakeVarint(rpc.RequestIDField)
	txn, fields := fields.TakeBytes(rpc.RequestTxnField)
	generation, fields := fields.TakeVarint(rpc.RequestGenerationField)
	remainingMs, fields := fields.TakeVarint(rpc.RequestRemainingField)
	adviceID, fields := fields.TakeVarint(rpc.RequestRelayAdviceField)
	var id writeID
	if len(fields) > 0 && !bytes.Equal(fields, viaGatewayField) || !f.parseTxn(txn, &id) {
		return flat, false
	}
	w := f.writes.New()
	w.id, w.conditions, w.mutations, w.encodedTxn = id, f.conditions.FinishList(), f.mutations.FinishList(), txn
	return FlatWrite{RequestHeader{requestID, generation, uint32(remainingMs), uint32(adviceID), len(fields) > 0}, w}, true
}

// parseTxn leaves the operations in the unfinished lists.
func (f *flatDecoder) parseTxn(fields rpc.OrderedFields, id *writeID) (isValid bool) {
	const conditionsField, mutationsField, writeIDField = 1, 2, 4
	f.conditions.DiscardList()
	f.mutations.DiscardList()
	var content []byte
	for range pb.MaxTxnOperations {
		if fields.IsNext(conditionsField, protowire.BytesType) {
			content, fields = fields.TakeBytes(conditionsField)
			isValid = f.conditions.AppendZero().parseFields(content)
		} else if content, fields = fields.TakeBytes(mutationsField); content != nil {
			isValid = f.mutations.AppendZero().parseFields(content)
		} else {
			break
		}
		if !isValid {
			return false
		}
	}
	content, fields = fields.TakeBytes(writeIDField)
	if len(fields) > 0 || len(f.mutations.Current) == 0 || content != nil && !id.parseFields(content) || !f.hasValidKeys() {
		return false
	}
	hashOperations(f.conditions.Current, f.mutations.Current)
	return true
}

func (f *flatDecoder) hasValidKeys() bool {
	partition := keys.Partition(f.mutations.Current[0].key)
	for index := range f.mutations.Current {
		if key := f.mutations.Current[index].key; len(key) > pb.MaxKeyBytes || !keys.IsInPartition(key, partition) {
			return false
		}
	}
	for index := range f.conditions.Current {
		if key := f.conditions.Current[index].key; len(key) > pb.MaxKeyBytes || !keys.IsInPartition(key, partition) {
			return false
		}
	}
	return len(partition) > 0
}

// The remaining methods list the fields of one message of kv.proto each, with their numbers.

func (id *writeID) parseFields(fields rpc.OrderedFields) (isValid bool) {
	clientHigh, fields := fields.TakeFixed64(1)
	clientLow, fields := fields.TakeFixed64(2)
	sequence, fields := fields.TakeVarint(3)
	watermark, fields := fields.TakeVarint(4)
	deadline, fields := fields.TakeVarint(5)
	inDoubt, fields := fields.TakeVarint(6)
	sentTime, fields := fields.TakeFixed64(7)
	*id = writeID{clientID{clientHigh, clientLow}, sequence, watermark, ids.Timestamp(deadline), ids.Timestamp(sentTime), inDoubt != 0}
	return len(fields) == 0 && clientHigh|clientLow != 0 && sequence != 0 && watermark <= sequence
}

func (c *condition) parseFields(fields rpc.OrderedFields) (isValid bool) {
	kind, fields := fields.TakeVarint(1)
	c.key, fields = fields.TakeBytes(2)
	version, fields := fields.TakeVarint(3)
	c.value, fields = fields.TakeBytes(4)
	c.kind, c.version = pb.Condition_Kind(kind), ids.Version(version)
	return len(fields) == 0 && c.kind >= pb.Condition_KIND_ABSENT && c.kind <= pb.Condition_KIND_VALUE_EQUALS &&
		(version == 0 || c.kind == pb.Condition_KIND_VERSION_EQUALS) && (len(c.value) == 0 || c.kind == pb.Condition_KIND_VALUE_EQUALS)
}

func (m *mutation) parseFields(fields rpc.OrderedFields) (isValid bool) {
	kind, fields := fields.TakeVarint(1)
	m.key, fields = fields.TakeBytes(2)
	m.value, fields = fields.TakeBytes(3)
	m.ttlMs, fields = fields.TakeVarint(4)
	if m.kind = pb.Mutation_Kind(kind); len(fields) > 0 {
		delta, afterDelta := fields.TakeVarint(5)
		lowest, afterMin := afterDelta.TakeVarint(6)
		highest, afterMax := afterMin.TakeVarint(7)
		m.delta, m.min, m.max = protowire.DecodeZigZag(delta), protowire.DecodeZigZag(lowest), protowire.DecodeZigZag(highest)
		m.hasMin, m.hasMax, fields = len(afterMin) < len(afterDelta), len(afterMax) < len(afterMin), afterMax
	}
	if len(fields) > 0 || m.ttlMs > uint64(pb.MaxTTL/time.Millisecond) || len(m.value) > 0 && m.kind != pb.Mutation_KIND_PUT {
		return false
	}
	switch hasStep := m.delta != 0 || m.hasMin || m.hasMax; m.kind {
	case pb.Mutation_KIND_PUT, pb.Mutation_KIND_SET_TTL:
		return !hasStep
	case pb.Mutation_KIND_DELETE:
		return !hasStep && m.ttlMs == 0
	case pb.Mutation_KIND_INCREMENT:
		return !m.hasMin || !m.hasMax || m.min <= m.max
	default:
		return false
	}
}
