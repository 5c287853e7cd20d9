package database

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// A part of a state record can be a row of its own, named by its digest, and alone in its table. That table overlaps
// no other, so no compaction rewrites it: the children of a split can all link one file, and later flushes keep it.
//
// The state row then holds dividedStateFormat and the number of parts as 32 bits; for each part, the length
// of the other bytes before it and its own as 32 bits, and its SHA-256; and then all other bytes of the record.
const (
	// dividedStateFormat is above the first byte of any record, so a release that does not know it refuses the store.
	dividedStateFormat = 128
	dividedHeaderBytes = 1 + 4
	partReferenceBytes = 4 + 4 + sha256.Size

	// minStatePartBytes is worth a file.
	minStatePartBytes = 8 << 10
)

// StatePart is one such row.
type StatePart struct{ Key, Value []byte }

// DivideState returns the state row and the parts that together store record. Each of
// candidates becomes a part if it is large enough, and occurs in record after the previous part.
func DivideState(record []byte, candidates [][]byte) (row []byte, parts []StatePart) {
	var gaps [][]byte
	row = append(make([]byte, 0, dividedHeaderBytes), dividedStateFormat, 0, 0, 0, 0)
	rest := record
	for _, candidate := range candidates {
		if len(candidate) < minStatePartBytes {
			continue
		}
		if before, after, isFound := bytes.Cut(rest, candidate); isFound {
			digest := sha256.Sum256(candidate)
			row = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(row, uint32(len(before))), uint32(len(candidate)))
			row, gaps, rest = append(row, digest[:]...), append(gaps, before), after
			part := StatePart{keys.StatePartKey(digest[:]), candidate}
			if !slices.ContainsFunc(parts, func(other StatePart) bool { return bytes.Equal(other.Key, part.Key) }) {
				parts = append(parts, part)
			}
		}
	}
	if len(parts) == 0 {
		return record, nil
	}
	binary.BigEndian.PutUint32(row[1:], uint32(len(gaps)))
	return slices.Concat(slices.Concat([][]byte{row}, gaps, [][]byte{rest})...), parts
}

// joinStateParts is the inverse of DivideState. A call of readPart may invalidate row, and its own earlier results.
func joinStateParts(row []byte, readPart func(key []byte) ([]byte, error)) ([]byte, error) {
	if len(row) == 0 || row[0] != dividedStateFormat {
		return row, nil
	}
	malformed := fmt.Errorf("%w: malformed state row of %d bytes", health.ErrCorruption, len(row))
	if len(row) < dividedHeaderBytes || int(binary.BigEndian.Uint32(row[1:])) > (len(row)-dividedHeaderBytes)/partReferenceBytes {
		return nil, malformed
	}
	row = bytes.Clone(row)
	referencesEnd := dividedHeaderBytes + int(binary.BigEndian.Uint32(row[1:]))*partReferenceBytes
	references, rest := slices.Chunk(row[dividedHeaderBytes:referencesEnd], partReferenceBytes), row[referencesEnd:]
	var pieces [][]byte
	for reference := range references {
		gapBytes, partBytes := int(binary.BigEndian.Uint32(reference)), int(binary.BigEndian.Uint32(reference[4:]))
		part, err := readPart(keys.StatePartKey(reference[8:]))
		if err != nil {
			return nil, err
		} else if gapBytes > len(rest) || len(part) != partBytes {
			return nil, malformed
		}
		pieces, rest = append(pieces, rest[:gapBytes], bytes.Clone(part)), rest[gapBytes:]
	}
	return slices.Concat(append(pieces, rest)...), nil
}

func (t leveledTable) isStatePart() bool { return tablefile.StatePartSpan.Contains(t.Smallest.UserKey) }

// ListStateParts returns the keys of the stored parts. The caller must keep d open.
func (d *DB) ListStateParts() (partKeys [][]byte, err error) {
	levels, err := d.pebble.SSTables(pebble.WithKeyRangeFilter(tablefile.StatePartSpan.Start, tablefile.StatePartSpan.End))
	for _, table := range slices.Concat(levels...) {
		if tablefile.StatePartSpan.Contains(table.Smallest.UserKey) && bytes.Equal(table.Smallest.UserKey, table.Largest.UserKey) {
			partKeys = append(partKeys, table.Smallest.UserKey)
		}
	}
	return partKeys, err
}

// DropStateParts deletes parts to which the durable state row does not refer, also from each View. The caller must keep d open.
func (d *DB) DropStateParts(partKeys [][]byte) error {
	for _, key := range partKeys {
		// The range covers a whole table, so Excise reads none.
		if err := d.pebble.Excise(context.Background(), pebble.KeyRange{Start: key, End: keys.Successor(key)}); err != nil {
			return err
		}
	}
	return nil
}
