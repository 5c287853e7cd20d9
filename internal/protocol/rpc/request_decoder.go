package rpc

import (
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/slab"
)

const (
	// A larger batch gets slabs of its own, so that no request of another keeps its bytes alive.
	maxSharedBatchBytes = 64 << 10
	maxFieldCount       = 10 * pb.MaxBatchGetKeys
	// Distinct keys of that number exceed pb.MaxRequestBytes.
	maxLoadFieldCount = pb.MaxRequestBytes / 2
)

// requestDecoder avoids the seven allocations that the generated code makes for a write.
// It only finds the bounds of the messages: that code still decodes every field.
type requestDecoder struct {
	requests slab.Slab[pb.Request]
	gets     slab.Slab[pb.BatchGetRequest]
	keys     slab.Slab[[]byte]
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
	return decodeFields(batch, data, 1<<BatchRequestsField, func(_ protowire.Number, content []byte) error {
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
	for operation := range ListFields(request) {
		for range ListFields(operation.Content) {
			if operation.Number == requestLoadField {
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

func (d *requestDecoder) decodeRequest(request *pb.Request, data []byte) error {
	return decodeFields(request, data, 1<<RequestTxnField|1<<requestGetField, func(number protowire.Number, content []byte) error {
		if number == RequestTxnField {
			if request.Txn == nil { // A field that occurs twice is merged.
				request.Txn = emptyTxns.Get().(*pb.TxnRequest)
				return decodeTxn(request.Txn, content)
			}
			return request.Txn.UnmarshalVTUnsafe(content)
		}
		if request.Get == nil {
			request.Get = d.gets.New()
			request.Get.Keys = d.keys.Make(1)[:0]
		}
		return request.Get.UnmarshalVTUnsafe(content)
	})
}

// emptyTxns holds transactions with an empty WriteID, and with empty or nil elements beyond the lengths of their lists.
var emptyTxns = sync.Pool{New: func() any {
	block := new(struct {
		txn        pb.TxnRequest
		writeID    pb.WriteID
		condition  pb.Condition
		mutation   pb.Mutation
		conditions [1]*pb.Condition
		mutations  [1]*pb.Mutation
	})
	block.conditions[0], block.mutations[0] = &block.condition, &block.mutation
	block.txn.Conditions, block.txn.Mutations, block.txn.WriteId = block.conditions[:0], block.mutations[:0], &block.writeID
	return &block.txn
}}

// RecycleTxn lets DecodeRequests reuse the messages of txn, which are still in the processor's cache.
// Nothing may refer to them afterwards. Their keys and values stay valid.
func RecycleTxn(txn *pb.TxnRequest) {
	for _, condition := range txn.Conditions {
		*condition = pb.Condition{}
	}
	for _, mutation := range txn.Mutations {
		*mutation = pb.Mutation{}
	}
	if txn.WriteId == nil {
		txn.WriteId = new(pb.WriteID)
	}
	*txn.WriteId = pb.WriteID{}
	*txn = pb.TxnRequest{Conditions: txn.Conditions[:0], Mutations: txn.Mutations[:0], WriteId: txn.WriteId}
	emptyTxns.Put(txn)
}

// decodeTxn takes a txn from emptyTxns.
func decodeTxn(txn *pb.TxnRequest, data []byte) error {
	const fields = 1<<txnConditionsField | 1<<TxnMutationsField | 1<<TxnWriteIDField
	writeID := txn.WriteId
	txn.WriteId = nil
	return decodeFields(txn, data, fields, func(number protowire.Number, content []byte) error {
		switch number {
		case txnConditionsField:
			return extendList(&txn.Conditions).UnmarshalVTUnsafe(content)
		case TxnMutationsField:
			return extendList(&txn.Mutations).UnmarshalVTUnsafe(content)
		}
		txn.WriteId = writeID
		return writeID.UnmarshalVTUnsafe(content)
	})
}

// extendList returns the new last element, which is the one beyond the old length if there is any.
func extendList[T any](list *[]*T) *T {
	*list = slices.Grow(*list, 1)[:len(*list)+1]
	last := &(*list)[len(*list)-1]
	if *last == nil {
		*last = new(T)
	}
	return *last
}
