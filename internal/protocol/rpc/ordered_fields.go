package rpc

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// OrderedFields is the unread end of a message. Encoders write fields in ascending order, so a parser can ask for
// each in turn, with no dispatch and with its state in registers. A method returns zero and the same
// OrderedFields unless a well-formed field of that number, below 16, and type is next. The parser has thus read all if none is left.
type OrderedFields []byte

// IsNext reports whether the next field has the given tag.
func (f OrderedFields) IsNext(number byte, wireType protowire.Type) bool {
	return len(f) > 1 && f[0] == number<<3|byte(wireType)
}

// TakeVarint reads a varint.
func (f OrderedFields) TakeVarint(number byte) (uint64, OrderedFields) {
	if !f.IsNext(number, protowire.VarintType) {
		return 0, f
	}
	if f[1] < 0x80 {
		return uint64(f[1]), f[2:]
	}
	value, length := protowire.ConsumeVarint(f[1:])
	return value, f[max(1+length, 0):]
}

// TakeFixed64 reads eight bytes.
func (f OrderedFields) TakeFixed64(number byte) (uint64, OrderedFields) {
	if len(f) < 9 || !f.IsNext(number, protowire.Fixed64Type) {
		return 0, f
	}
	return binary.LittleEndian.Uint64(f[1:]), f[9:]
}

// TakeBytes reads a length-delimited field below 16 KiB. Its content is not nil, even if it is empty.
func (f OrderedFields) TakeBytes(number byte) ([]byte, OrderedFields) {
	if !f.IsNext(number, protowire.BytesType) {
		return nil, f
	}
	start, size := 2, int(f[1])
	if size >= 0x80 {
		if len(f) < 3 || f[2] >= 0x80 {
			return nil, f
		}
		start, size = 3, size&0x7f|int(f[2])<<7
	}
	if end := start + size; end <= len(f) {
		return f[start:end:end], f[end:]
	}
	return nil, f
}
