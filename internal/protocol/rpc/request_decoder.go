package rpc

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/slab"
)

// RequestDecoder takes from slabs the messages for which the generated code makes seven
// allocations a write. It only finds their bounds: that code still decodes every field.
type RequestDecoder struct {
	requests       slab.Slab[pb.Request]
	txns           slab.Slab[pb.TxnRequest]
	gets           slab.Slab[pb.BatchGetRequest]
	keys           slab.Slab[[]byte]
	writeIDs       slab.Slab[pb.WriteID]
	conditionLists messageListBuilder[pb.Condition]
	mutationLists  messageListBuilder[pb.Mutation]
}

// DecodeRequest is UnmarshalVTUnsafe of a new request, with fewer allocations.
func (d *RequestDecoder) DecodeRequest(data []byte) (*pb.Request, error) {
	const fields = 1<<RequestTxnField | 1<<requestGetField | 1<<requestLoadField
	request := d.requests.New()
	return request, decodeFields(request, data, fields, func(number protowire.Number, content []byte) error {
		switch {
		case number == RequestTxnField && request.Txn == nil:
			request.Txn = d.txns.New()
			return d.decodeTxn(request.Txn, content)
		case number == RequestTxnField: // A field that occurs twice is merged.
			return request.Txn.UnmarshalVTUnsafe(content)
		case number == requestLoadField:
			request.Load = cmp.Or(request.Load, &pb.LoadRequest{})
			return DecodeLoad(request.Load, content)
		case request.Get == nil:
			request.Get = d.gets.New()
			request.Get.Keys = d.keys.Make(1)[:0]
		}
		return request.Get.UnmarshalVTUnsafe(content)
	})
}

func (d *RequestDecoder) decodeTxn(txn *pb.TxnRequest, data []byte) error {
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
	txn.Conditions, txn.Mutations = d.conditionLists.FinishList(), d.mutationLists.FinishList()
	return err
}

// messageListBuilder builds one repeated field after another.
type messageListBuilder[T any] struct {
	slab.ListBuilder[*T]
	elements slab.Slab[T]
}

func (b *messageListBuilder[T]) addElement() *T {
	element := b.elements.New()
	*b.AppendZero() = element
	return element
}
