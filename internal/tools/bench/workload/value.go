package workload

import (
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

// appendValue appends a value of size bytes, a multiple of 8: the stamp and
// the size, then pseudo-random words determined by those and by key. So it
// does not compress, and can be validated without a copy.
func appendValue(buffer, key []byte, stamp checker.Stamp, size int) []byte {
	buffer = slices.Grow(buffer, size)
	value := buffer[len(buffer) : len(buffer)+size]
	header := uint64(size)<<32 | uint64(stamp)
	binary.LittleEndian.PutUint64(value, header)
	words := wordSequence(xxhash.Sum64(key) ^ header)
	for offset := 8; offset < size; offset += 8 {
		binary.LittleEndian.PutUint64(value[offset:], words.generateWord())
	}
	return buffer[:len(buffer)+size]
}

// parseValue returns the stamp of a value that appendValue made for key.
func parseValue(key, value []byte) (stamp checker.Stamp, isValid bool) {
	if len(value) < 8 || len(value)%8 != 0 {
		return 0, false
	}
	header := binary.LittleEndian.Uint64(value)
	words := wordSequence(xxhash.Sum64(key) ^ header)
	difference := header>>32 ^ uint64(len(value))
	for offset := 8; offset < len(value); offset += 8 {
		difference |= binary.LittleEndian.Uint64(value[offset:]) ^ words.generateWord()
	}
	return checker.Stamp(header), difference == 0 && checker.Stamp(header) != 0
}

// wordSequence is the wyrand generator, which takes one multiplication a word.
type wordSequence uint64

func (s *wordSequence) generateWord() uint64 {
	*s += 0xa0761d6478bd642f
	high, low := bits.Mul64(uint64(*s), uint64(*s)^0xe7037ed1a0b428db)
	return high ^ low
}
