package rpc

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/slab"
)

// maxSharedBatchBytes bounds the total size of the batches that share slabs, since one message can keep them all alive.
const maxSharedBatchBytes = 64 << 10

// sharedSlabs holds slabs whose messages alias batches of aliasedBytes in total.
type sharedSlabs[T any] struct {
	slabs        T
	aliasedBytes int
}

func (s *sharedSlabs[T]) getSlabs(batchBytes int) *T {
	if s.aliasedBytes += batchBytes; s.aliasedBytes > maxSharedBatchBytes {
		*s = sharedSlabs[T]{aliasedBytes: batchBytes}
	}
	return &s.slabs
}

// requestDecoder takes from slabs the messages for which the generated code makes seven
// allocations a write. It only finds their bounds: that code still decodes every field.
type requestDecoder struct {
	requests       slab.Slab[pb.Request]
	txns           slab.Slab[pb.TxnRequest]
	gets           slab.Slab[pb.BatchGetRequest]
	keys           slab.Slab[[]byte]
	writeIDs       slab.Slab[pb.WriteID]
	requestLists   listBuilder[pb.Request]
	conditionLists listBuilder[pb.Condition]
	mutationLists  listBuilder[pb.Mutation]
}

var requestDecoders = sync.Pool{New: func() any { return new(sharedSlabs[requestDecoder]) }}

// DecodeRequests is batch.UnmarshalVTUnsafe(data), with fewer allocations.
// SummarizeRequest tells beforehand how much memory a request takes.
func DecodeRequests(batch *pb.RequestBatch, data []byte) error {
	return runRequestDecoder(len(data), func(d *requestDecoder) error { return d.decodeBatch(batch, data) })
}

// runRequestDecoder lends decode a decoder for a frame of frameBytes.
func runRequestDecoder(frameBytes int, decode func(*requestDecoder) error) error {
	if frameBytes > maxSharedBatchBytes {
		return decode(new(requestDecoder))
	}
	shared := requestDecoders.Get().(*sharedSlabs[requestDecoder])
	defer requestDecoders.Put(shared)
	return decode(shared.getSlabs(frameBytes))
}

func (d *requestDecoder) decodeBatch(batch *pb.RequestBatch, data []byte) error {
	return decodeFields(batch, data, 1<<BatchRequestsField, func(_ protowire.Number, content []byte) error {
		request := d.requests.New()
		batch.Requests = append(batch.Requests, request)
		return d.decodeRequest(request, content)
	})
}

func (d *requestDecoder) decodeRequest(request *pb.Request, data []byte) error {
	return decodeFields(request, data, 1<<RequestTxnField|1<<requestGetField, func(number protowire.Number, content []byte) error {
		switch {
		case number == RequestTxnField && request.Txn == nil:
			request.Txn = d.txns.New()
			return d.decodeTxn(request.Txn, content)
		case number == RequestTxnField: // A field that occurs twice is merged.
			return request.Txn.UnmarshalVTUnsafe(content)
		case request.Get == nil:
			request.Get = d.gets.New()
			request.Get.Keys = d.keys.Make(1)[:0]
		}
		return request.Get.UnmarshalVTUnsafe(content)
	})
}

func (d *requestDecoder) decodeTxn(txn *pb.TxnRequest, data []byte) error {
	const fields = 1<<txnConditionsField | 1<<TxnMutationsField | 1<<TxnWriteIDField
	err := decodeFields(txn, data, fields, func(number protowire.Number, content []byte) error {
		switch {
		case number == txnConditionsField:
			return d.conditionLists.addElement().UnmarshalVTUnsafe(content)
		case number == TxnMutationsField:
			return d.mutationLists.addElement().UnmarshalVTUnsafe(content)
		case txn.WriteId == nil:
			txn.WriteId = d.writeIDs.New()
		}
		return txn.WriteId.UnmarshalVTUnsafe(content)
	})
	txn.Conditions, txn.Mutations = d.conditionLists.finishList(), d.mutationLists.finishList()
	return err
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
