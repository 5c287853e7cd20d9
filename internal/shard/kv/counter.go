package kv

import (
	"slices"
	"strconv"
	"unsafe"
)

const (
	maxCounterBytes   = len("-9223372036854775808")
	counterChunkBytes = 512
)

// counterChunk's capacity takes the next counter values, which saves each an allocation in the ordered step.
type counterChunk []byte

// formatCounter returns a value that never changes.
func (c *counterChunk) formatCounter(counter int64) []byte {
	if cap(*c) < maxCounterBytes {
		*c = make([]byte, 0, counterChunkBytes)
	}
	value := strconv.AppendInt(*c, counter, 10)
	*c = value[len(value):]
	return slices.Clip(value)
}

// parseCounter takes an absent record as 0.
func (r record) parseCounter() (counter int64, isCounter bool) {
	if !r.isPresent() {
		return 0, true
	}
	// ParseInt does not retain its argument.
	counter, err := strconv.ParseInt(unsafe.String(unsafe.SliceData(r.value), len(r.value)), 10, 64)
	return counter, err == nil
}

// trimCounter drops the leading zeros of a counter, and returns how many bytes that saves.
func (r *record) trimCounter() (savedBytes int) {
	counter, _ := r.parseCounter()
	savedBytes, r.value = len(r.value), strconv.AppendInt(nil, counter, 10)
	return savedBytes - len(r.value)
}
