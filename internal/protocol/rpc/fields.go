package rpc

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of RequestBatch, Request, TxnRequest and LoadRequest.
const (
	BatchRequestsField      = 1
	BatchClusterTimeField   = 2
	BatchHybridTimeField    = 160
	BatchRecoveryEpochField = 230
	BatchIsBlockingField    = 260
	BatchResponseDelayField = 370

	RequestIDField          = 1
	RequestTxnField         = 2
	requestGetField         = 3
	requestLoadField        = 5
	RequestGenerationField  = 6
	RequestRemainingField   = 7
	RequestRelayAdviceField = 8
	RequestViaGatewayField  = 40
	requestOrderField       = 320

	txnConditionsField = 1
	txnPhaseField      = 50
	TxnMutationsField  = 2
	TxnWriteIDField    = 4

	loadWriteIDField  = 2
	loadVersionsField = 4
	loadMarkField     = 80
)

// Field is one field of an encoded message. It is a varint if Content is nil.
// The zero Field is malformed, or of another wire type.
type Field struct {
	Number  protowire.Number
	Varint  uint64
	Content []byte
}

// ListFields yields the fields of message. A malformed one is the last.
func ListFields(message []byte) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for rest := message; len(rest) > 0; {
			var field Field
			length := field.Parse(rest)
			if !yield(field) || length < 0 {
				return
			}
			rest = rest[length:]
		}
	}
}

// Parse sets the zero f to the first field of data. It returns that field's length, as protowire.ConsumeField does.
func (f *Field) Parse(data []byte) (length int) {
	// Most fields have a tag of one byte, and a length of one or two.
	if len(data) > 2 && data[0]&0x87 == byte(protowire.BytesType) && data[0] >= 8 && data[1]&data[2] < 0x80 {
		start, size := 2, int(data[1])
		if size >= 0x80 {
			start, size = 3, size&0x7f|int(data[2])<<7
		}
		if end := start + size; end <= len(data) {
			f.Number, f.Content = protowire.Number(data[0]>>3), data[start:end]
			return end
		}
	}
	number, wireType, tagLength := protowire.ConsumeTag(data)
	switch {
	case tagLength < 0:
		return tagLength
	case wireType == protowire.BytesType:
		f.Content, length = protowire.ConsumeBytes(data[tagLength:])
	case wireType == protowire.VarintType:
		f.Varint, length = protowire.ConsumeVarint(data[tagLength:])
	default:
		number, length = 0, protowire.ConsumeFieldValue(number, wireType, data[tagLength:])
	}
	if length < 0 {
		return length
	}
	f.Number = number
	return tagLength + length
}

// decodeFields passes the content of each length-delimited field whose number is
// a bit of fieldSet to decodeContent, and merges all other fields into message.
func decodeFields(message Message, data []byte, fieldSet uint64, decodeContent func(protowire.Number, []byte) error) error {
	mergedBytes := 0
	for offset := 0; offset < len(data); {
		var field Field
		length := field.Parse(data[offset:])
		if length < 0 {
			return protowire.ParseError(length)
		}
		if field.Content == nil || fieldSet>>field.Number&1 == 0 {
			offset += length
			continue
		}
		if err := mergeFields(message, data[mergedBytes:offset]); err != nil {
			return err
		}
		if err := decodeContent(field.Number, field.Content); err != nil {
			return err
		}
		offset += length
		mergedBytes = offset
	}
	return mergeFields(message, data[mergedBytes:])
}

func mergeFields(message Message, fields []byte) error {
	if len(fields) == 0 {
		return nil
	}
	return message.UnmarshalVTUnsafe(fields)
}

// DecodeRepeatedField passes each element of the field with number to decodeElement, and merges all other fields into message.
func DecodeRepeatedField(message Message, data []byte, number protowire.Number, decodeElement func([]byte) error) error {
	return decodeFields(message, data, 1<<number, func(_ protowire.Number, content []byte) error { return decodeElement(content) })
}
