package rpc

import (
	"fmt"
	"iter"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/slab"
)

// The numbers of the fields that hold the messages of a request.
const (
	batchRequestsField = 1
	requestTxnField    = 2
	requestGetField    = 3
	requestLoadField   = 5
	txnConditionsField = 1
	txnMutationsField  = 2
	txnWriteIDField    = 4
)

const (
	// A larger batch gets slabs of its own, so that no request of another keeps its bytes alive.
	maxSharedBatchBytes = 64 << 10
	maxFieldCount       = 10 * pb.MaxBatchGetKeys
	// Distinct keys of that number exceed pb.MaxRequestBytes.
	maxLoadFieldCount = pb.MaxRequestBytes / 2
)

// requestDecoder takes from slabs the messages for which the generated code makes seven
// allocations a write. It only finds their bounds: that code still decodes every field.
type requestDecoder struct {
	requests       slab.Slab[pb.Request]
	txns           slab.Slab[pb.TxnRequest]
	gets           slab.Slab[pb.BatchGetRequest]
	keys           slab.Slab[[]byte]
	writeIDs       slab.Slab[pb.WriteID]
	conditionLists listBuilder[pb.Condition]
	mutationLists  listBuilder[pb.Mutation]
}

var requestDecoders = sync.Pool{New: func() any { return new(requestDecoder) }}

// DecodeRequests is batch.UnmarshalVTUnsafe(data), with fewer allocations.
func DecodeRequests(batch *pb.RequestBatch, data []byte) error {
	if len(data) > maxSharedBatchBytes {
		return new(requestDecoder).decodeBatch(batch, data)
	}
	d := requestDecoders.Get().(*requestDecoder)
	defer requestDecoders.Put(d)
	return d.decodeBatch(batch, data)
}

func (d *requestDecoder) decodeBatch(batch *pb.RequestBatch, data []byte) error {
	return decodeFields(batch, data, 1<<batchRequestsField, func(_ protowire.Number, content []byte) error {
		if err := checkFieldCounts(content); err != nil {
			return err
		}
		request := d.requests.New()
		batch.Requests = append(batch.Requests, request)
		return d.decodeRequest(request, content)
	})
}

// checkFieldCounts refuses a request that is far past the limits of Validate, before
// it is decoded: an empty element of two bytes would take over a hundred.
func checkFieldCounts(request []byte) error {
	if len(request) <= 2*maxFieldCount {
		return nil
	}
	var fieldCount, loadFieldCount int
	for number, operation := range listFields(request) {
		for range listFields(operation) {
			if number == requestLoadField {
				loadFieldCount++
			} else {
				fieldCount++
			}
		}
	}
	if fieldCount > maxFieldCount || loadFieldCount > maxLoadFieldCount {
		return fmt.Errorf("a request has %d conditions, mutations, keys or records", fieldCount+loadFieldCount)
	}
	return nil
}

// listFields yields the content, if any, of each field of message, up to a malformed one.
func listFields(message []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for rest := message; len(rest) > 0; {
			number, content, length := parseField(rest)
			if length < 0 || !yield(number, content) {
				return
			}
			rest = rest[length:]
		}
	}
}

func (d *requestDecoder) decodeRequest(request *pb.Request, data []byte) error {
	return decodeFields(request, data, 1<<requestTxnField|1<<requestGetField, func(number protowire.Number, content []byte) error {
		switch {
		case number == requestTxnField && request.Txn == nil:
			request.Txn = d.txns.New()
			return d.decodeTxn(request.Txn, content)
		case number == requestTxnField: // A field that occurs twice is merged.
			return request.Txn.UnmarshalVTUnsafe(content)
		case request.Get == nil:
			request.Get = d.gets.New()
			request.Get.Keys = d.keys.Make(1)[:0]
		}
		return request.Get.UnmarshalVTUnsafe(content)
	})
}

func (d *requestDecoder) decodeTxn(txn *pb.TxnRequest, data []byte) error {
	const fields = 1<<txnConditionsField | 1<<txnMutationsField | 1<<txnWriteIDField
	err := decodeFields(txn, data, fields, func(number protowire.Number, content []byte) error {
		switch {
		case number == txnConditionsField:
			return d.conditionLists.addElement().UnmarshalVTUnsafe(content)
		case number == txnMutationsField:
			return d.mutationLists.addElement().UnmarshalVTUnsafe(content)
		case txn.WriteId == nil:
			txn.WriteId = d.writeIDs.New()
		}
		return txn.WriteId.UnmarshalVTUnsafe(content)
	})
	txn.Conditions, txn.Mutations = d.conditionLists.finishList(), d.mutationLists.finishList()
	return err
}

// decodeFields passes the content of each length-delimited field whose number is
// a bit of fieldSet to decodeContent, and merges all other fields into message.
func decodeFields(message Message, data []byte, fieldSet uint64, decodeContent func(protowire.Number, []byte) error) error {
	mergedBytes := 0
	for offset := 0; offset < len(data); {
		number, content, length := parseField(data[offset:])
		if length < 0 {
			return protowire.ParseError(length)
		}
		if content == nil || fieldSet>>number&1 == 0 {
			offset += length
			continue
		}
		if err := mergeFields(message, data[mergedBytes:offset]); err != nil {
			return err
		}
		if err := decodeContent(number, content); err != nil {
			return err
		}
		offset += length
		mergedBytes = offset
	}
	return mergeFields(message, data[mergedBytes:])
}

// parseField is protowire.ConsumeField, and also returns the content of a length-delimited field.
func parseField(data []byte) (number protowire.Number, content []byte, length int) {
	// Most fields have a tag of one byte, and a length of one or two.
	if len(data) > 2 && data[0]&0x87 == byte(protowire.BytesType) && data[0] >= 8 && data[1]&data[2] < 0x80 {
		start, size := 2, int(data[1])
		if size >= 0x80 {
			start, size = 3, size&0x7f|int(data[2])<<7
		}
		if end := start + size; end <= len(data) {
			return protowire.Number(data[0] >> 3), data[start:end], end
		}
	}
	number, wireType, tagLength := protowire.ConsumeTag(data)
	switch {
	case tagLength < 0:
		return 0, nil, tagLength
	case wireType == protowire.BytesType:
		content, length = protowire.ConsumeBytes(data[tagLength:])
	case wireType == protowire.VarintType:
		_, length = protowire.ConsumeVarint(data[tagLength:])
	default:
		length = protowire.ConsumeFieldValue(number, wireType, data[tagLength:])
	}
	if length < 0 {
		return 0, nil, length
	}
	return number, content, tagLength + length
}

func mergeFields(message Message, fields []byte) error {
	if len(fields) == 0 {
		return nil
	}
	return message.UnmarshalVTUnsafe(fields)
}

// listBuilder builds one repeated field after another.
type listBuilder[T any] struct {
	elements slab.Slab[T]
	lists    slab.Slab[*T]
	current  []*T
}

func (b *listBuilder[T]) addElement() *T {
	b.current = append(b.current, b.elements.New())
	return b.current[len(b.current)-1]
}

func (b *listBuilder[T]) finishList() []*T {
	list := b.lists.Clone(b.current)
	clear(b.current)
	b.current = b.current[:0]
	return list
}
