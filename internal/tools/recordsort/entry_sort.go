package recordsort

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// digitBytes of a key fit a digit, beside their count.
const digitBytes = 7

// entryReference locates an entry in a list of chunks. It caches one digit of the key,
// so that sorting reads an entry once for each digit, instead of once for each comparison.
type entryReference struct {
	digit              uint64
	chunkIndex, offset uint32
}

// getDigit returns a number that orders suffixes by their first digitBytes. Its low byte is above digitBytes if suffix is longer.
func getDigit(suffix []byte) uint64 {
	if len(suffix) > digitBytes {
		return binary.BigEndian.Uint64(suffix) | 0xff
	}
	var padded [digitBytes + 1]byte
	padded[digitBytes] = byte(copy(padded[:], suffix))
	return binary.BigEndian.Uint64(padded[:])
}

type entrySorter struct {
	chunks  []*chunk
	scratch []entryReference
}

// writeSorted writes the last entry of each key in chunks.
func writeSorted(chunks []*chunk, writer *runWriter) error {
	count := 0
	for _, c := range chunks {
		count += c.recordCount
	}
	s, references := entrySorter{chunks, make([]entryReference, count)}, make([]entryReference, 0, count)
	for chunkIndex, c := range chunks {
		for offset := 0; offset < len(c.entries); offset += getEntryEnd(c.entries[offset:]) {
			references = append(references, entryReference{chunkIndex: uint32(chunkIndex), offset: uint32(offset)})
		}
	}
	slices.Reverse(references) // The sort is stable, so each key's last line comes first.
	s.sortByKey(references, 0)
	for index, reference := range references {
		s.prefetchAhead(references[index:])
		if entry := s.getEntry(reference); !bytes.Equal(getEntryKey(entry), writer.run.lastKey) {
			if err := writer.writeEntry(entry[:getEntryEnd(entry)]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *entrySorter) getEntry(r entryReference) []byte {
	return s.chunks[r.chunkIndex].entries[r.offset:]
}

// prefetchAhead overlaps the cache misses of a loop that has yet to read the entries of remaining.
func (s *entrySorter) prefetchAhead(remaining []entryReference) {
	const distance, byteCount = 12, 128
	if len(remaining) > distance {
		entry := s.getEntry(remaining[distance])
		prefetch.Bytes(entry[:min(len(entry), byteCount)])
	}
}

// sortByKey takes references whose keys are equal in their first sharedBytes.
func (s *entrySorter) sortByKey(references []entryReference, sharedBytes int) {
	for index, reference := range references {
		s.prefetchAhead(references[index:])
		references[index].digit = getDigit(getEntryKey(s.getEntry(reference))[sharedBytes:])
	}
	s.sortByDigit(references)
	for len(references) > 0 {
		digit, count := references[0].digit, 1
		for count < len(references) && references[count].digit == digit {
			count++
		}
		if count > 1 && byte(digit) > digitBytes {
			s.sortByKey(references[:count], sharedBytes+digitBytes)
		}
		references = references[count:]
	}
}

// sortByDigit is a stable radix sort, which skips the bytes in which no digits differ.
func (s *entrySorter) sortByDigit(references []entryReference) {
	const maxInsertionSortCount = 48
	if len(references) <= maxInsertionSortCount {
		for index, inserted := range references {
			for ; index > 0 && references[index-1].digit > inserted.digit; index-- {
				references[index] = references[index-1]
			}
			references[index] = inserted
		}
		return
	}
	var differingBits uint64
	for _, reference := range references {
		differingBits |= reference.digit ^ references[0].digit
	}
	source, target := references, s.scratch[:len(references)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differingBits>>shift) != 0 {
			distributeByByte(target, source, shift)
			source, target = target, source
		}
	}
	copy(references, source)
}

func distributeByByte(target, source []entryReference, shift int) {
	var nextIndexes [256]int
	for _, reference := range source {
		nextIndexes[byte(reference.digit>>shift)]++
	}
	total := 0
	for value, count := range nextIndexes {
		nextIndexes[value], total = total, total+count
	}
	for _, reference := range source {
		nextIndex := &nextIndexes[byte(reference.digit>>shift)]
		target[*nextIndex] = reference
		*nextIndex++
	}
}
