package rpc

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// The memory of one decoded element of a repeated field, beside the encoding that it aliases.
// That encoding can be as short as two bytes, or one for a packed integer.
const (
	DecodedMessageBytes = 144
	DecodedKeyBytes     = 32
	DecodedIntegerBytes = 8
)

// DecodedSize is what the fields of an encoded message would take in memory.
type DecodedSize struct {
	// elementCount counts messages and byte strings.
	elementCount, integerCount int
}

// GetBytes returns an upper bound.
func (s DecodedSize) GetBytes() int {
	return DecodedMessageBytes*s.elementCount + DecodedIntegerBytes*s.integerCount
}

// Validate applies the largest limit of any request, which is that of a load. The others apply after decoding.
func (s DecodedSize) Validate() error {
	if count := max(s.elementCount, s.integerCount); count > pb.MaxLoadRecords {
		return fmt.Errorf("request has %d elements; the limits are %d conditions and mutations, %d keys to read, and %d records to load",
			count, pb.MaxTxnOperations, pb.MaxBatchGetKeys, pb.MaxLoadRecords)
	}
	return nil
}

// MeasureMessage measures a message whose repeated fields are all at its top level, and hold no integers.
func MeasureMessage(message []byte) (size DecodedSize, err error) {
	err = visitFields(message, func(field Field) error {
		if field.Number == txnPhaseField {
			size.countNestedElements(field.Content)
		} else if field.Content != nil {
			size.elementCount++
		}
		return nil
	})
	return size, err
}

// RequestSummary is what a node needs to refuse a Request without decoding it.
type RequestSummary struct {
	DecodedSize
	ID      uint64
	IsWrite bool
}

// SummarizeRequest reads an encoded Request, and allocates nothing for its elements.
func SummarizeRequest(request []byte) (summary RequestSummary, err error) {
	err = visitFields(request, func(operation Field) error {
		switch kind := pb.GetKindOfField(operation.Number); {
		case operation.Content == nil:
			if operation.Number == RequestIDField {
				summary.ID = operation.Varint
			}
		case kind == pb.KindLoad:
			summary.IsWrite = true
			return visitFields(operation.Content, summary.countLoadField)
		case kind == pb.KindResolution || operation.Number == requestOrderField:
			summary.countNestedElements(operation.Content)
		case kind.HasElements():
			summary.IsWrite = summary.IsWrite || kind.IsWrite
			size, err := MeasureMessage(operation.Content)
			summary.elementCount += size.elementCount
			return err
		default:
			summary.IsWrite = summary.IsWrite || kind.IsWrite
		}
		return nil
	})
	return summary, err
}

// countNestedElements assumes the worst of a step of two-phase commit, which is refused only after it has been decoded.
func (s *DecodedSize) countNestedElements(message []byte) { s.elementCount += len(message) }

func (s *DecodedSize) countLoadField(field Field) error {
	switch {
	case field.Number == loadVersionsField && field.Content == nil:
		s.integerCount++
	case field.Number == loadVersionsField:
		count, err := countPackedVarints(field.Content)
		s.integerCount += count
		return err
	case field.Number == loadMarkField:
		size, err := MeasureMessage(field.Content)
		s.elementCount += size.elementCount
		return err
	case field.Number != loadWriteIDField:
		s.elementCount++
	}
	return nil
}

// visitFields fails at a malformed field. The generated decoders accept some of those,
// and would then decode elements that were not counted.
func visitFields(message []byte, visit func(Field) error) error {
	for len(message) > 0 {
		var field Field
		length := field.Parse(message)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if err := visit(field); err != nil {
			return err
		}
		message = message[length:]
	}
	return nil
}

var errTruncatedVarint = errors.New("a packed field ends inside a varint")

// countPackedVarints refuses a last varint that does not end. A generated decoder would read
// it past the field's end, and then take the content of the next field for fields of its message.
func countPackedVarints(content []byte) (count int, err error) {
	for _, encoded := range content {
		if encoded < 0x80 { // the last byte of a varint
			count++
		}
	}
	if len(content) > 0 && content[len(content)-1] >= 0x80 {
		return count, errTruncatedVarint
	}
	return count, nil
}
