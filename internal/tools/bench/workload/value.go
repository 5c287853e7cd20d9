package workload

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

const (
	valueBytes         = 256
	maxLargeValueBytes = 64 << 10
	// initialStamp marks preloaded carts and all orders.
	initialStamp checker.Stamp = 1
)

// valueStyle says what follows a value's header, and is a bit of that header.
type valueStyle uint64

const (
	// randomStyle is pseudo-random words, which do not compress.
	randomStyle valueStyle = 0
	// jsonStyle is jsonTemplate, with a hexadecimal digit for each 'X' and a decimal one for each '9'.
	jsonStyle valueStyle = 1 << 63

	jsonTemplate = `{"cart_id":"XXXXXXXX-XXXX-4XXX-XXXX-XXXXXXXXXXXX","account":19999999,"updated":"2030-01-02T15:09:19.999Z",` +
		`"seats":[{"section":199,"row":19,"seat":19,"cents":19900},{"section":199,"row":19,"seat":19,"cents":19900}],` +
		`"currency":"EUR","state":"active"}`
)

// appendValue appends a value of size bytes, a multiple of 8: the stamp, the size
// and the style, then content determined by those and by key. So it can be
// validated without a stored copy.
func appendValue(buffer, key []byte, stamp checker.Stamp, size int, style valueStyle) []byte {
	buffer = slices.Grow(buffer, size)
	value := buffer[len(buffer) : len(buffer)+size]
	header := uint64(style) | uint64(size)<<32 | uint64(stamp)
	binary.LittleEndian.PutUint64(value, header)
	words := wordSequence(xxhash.Sum64(key) ^ header)
	if style == jsonStyle {
		fillTemplate(value[8:], &words)
		return buffer[:len(buffer)+size]
	}
	for offset := 8; offset < size; offset += 8 {
		binary.LittleEndian.PutUint64(value[offset:], words.generateWord())
	}
	return buffer[:len(buffer)+size]
}

func fillTemplate(text []byte, words *wordSequence) {
	for part := range slices.Chunk(text, len(jsonTemplate)) {
		copy(part, jsonTemplate)
	}
	for index, character := range text {
		switch character {
		case 'X':
			text[index] = "0123456789abcdef"[words.generateWord()%16]
		case '9':
			text[index] = '0' + byte(words.generateWord()%10)
		}
	}
}

// parseValue returns the stamp of a value that appendValue made for key.
func parseValue(key, value []byte) (stamp checker.Stamp, isValid bool) {
	if len(value) < 8 || len(value)%8 != 0 {
		return 0, false
	}
	header := binary.LittleEndian.Uint64(value)
	stamp = checker.Stamp(header)
	expected := appendValue(make([]byte, 0, valueBytes), key, stamp, len(value), valueStyle(header)&jsonStyle)
	return stamp, stamp != 0 && bytes.Equal(value, expected)
}

// wordSequence is the wyrand generator, which takes one multiplication a word.
type wordSequence uint64

func (s *wordSequence) generateWord() uint64 {
	*s += 0xa0761d6478bd642f
	high, low := bits.Mul64(uint64(*s), uint64(*s)^0xe7037ed1a0b428db)
	return high ^ low
}
