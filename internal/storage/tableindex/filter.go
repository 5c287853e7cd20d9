package tableindex

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

const (
	lineBytes     = 64
	lineWordCount = lineBytes / 8
	// A read probes a dozen filters, and each errs for about 0.2% of keys.
	filterBitsPerKey = 14
)

// FilterPolicy is a split-block Bloom filter: a key sets one bit in each word
// of one cache line. Unlike with Pebble's filter, a reader can hash a key once
// for all tables, and probe without a branch.
type FilterPolicy struct{}

// Name implements pebble.FilterPolicy. It versions the stored format.
func (FilterPolicy) Name() string { return "splitkv.SplitBlockBloom.1" }

// MayContain implements pebble.FilterPolicy.
func (FilterPolicy) MayContain(_ pebble.FilterType, filter, key []byte) bool {
	p := newProbe(xxhash.Sum64(key))
	return len(filter) < lineBytes || p.findMissingBits(p.selectLine(filter)) == 0
}

// NewWriter implements pebble.FilterPolicy.
func (FilterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter {
	return &filterWriter{*hashBuffers.Get().(*[]uint64)}
}

// filterWriter takes its hashes from hashBuffers, which spares each table their growth.
type filterWriter struct{ hashes []uint64 }

var hashBuffers = sync.Pool{New: func() any { return new([]uint64) }}

func (w *filterWriter) AddKey(key []byte) { w.hashes = append(w.hashes, xxhash.Sum64(key)) }

func (w *filterWriter) Finish(buffer []byte) []byte {
	start, lineCount := len(buffer), len(w.hashes)*filterBitsPerKey/(8*lineBytes)+1
	buffer = append(buffer, make([]byte, lineCount*lineBytes)...)
	for _, hash := range w.hashes {
		line, bits := (*[lineBytes]byte)(buffer[start+getLineOffset(hash>>32, lineCount*lineBytes):]), getBitIndexes(hash)
		for offset := 0; offset < lineBytes; offset, bits = offset+8, bits>>6 {
			line[offset+int(bits>>3&7)] |= 1 << (bits & 7)
		}
	}
	hashBuffers.Put(new(w.hashes[:0]))
	w.hashes = nil
	return buffer
}

// probe holds the line and the bits of a key, for any filter.
type probe struct {
	lineFraction uint64 // of 2^32
	masks        [lineWordCount]uint64
}

func newProbe(hash uint64) (p probe) {
	p.lineFraction = hash >> 32
	bits := getBitIndexes(hash)
	for index := range p.masks {
		p.masks[index], bits = 1<<(bits&63), bits>>6
	}
	return p
}

// getBitIndexes returns six bits for each word of a line.
func getBitIndexes(hash uint64) uint64 { return hash * 0x9e3779b97f4a7c15 >> 16 }

func (p *probe) getLineOffset(filterBytes int) int { return getLineOffset(p.lineFraction, filterBytes) }

func getLineOffset(lineFraction uint64, filterBytes int) int {
	return int(lineFraction * uint64(filterBytes/lineBytes) >> 32 * lineBytes)
}

func (p *probe) selectLine(filter []byte) *[lineBytes]byte {
	return (*[lineBytes]byte)(filter[p.getLineOffset(len(filter)):])
}

func (p *probe) findMissingBits(line *[lineBytes]byte) (missing uint64) {
	for index := range p.masks {
		missing |= p.masks[index] &^ binary.LittleEndian.Uint64(line[8*index:])
	}
	return missing
}
