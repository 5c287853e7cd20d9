package kv

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed marks stored or logged bytes that do not decode.
var ErrMalformed = errors.New("malformed encoding")

// decoder reads fields in sequence. After the first error it returns zeros.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) fail() { d.data, d.err = nil, ErrMalformed }

func (d *decoder) readUvarint() uint64 {
	if data := d.data; len(data) > 0 && data[0] < 0x80 {
		d.data = data[1:]
		return uint64(data[0])
	}
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readVarint() int64 { return protowire.DecodeZigZag(d.readUvarint()) }

func (d *decoder) readUint64() uint64 {
	if field := d.readBytes(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

func (d *decoder) readBytes(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.fail()
		return nil
	}
	field := d.data[:size:size]
	d.data = d.data[size:]
	return field
}
