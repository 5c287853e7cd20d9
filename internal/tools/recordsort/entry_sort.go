package recordsort

import (
	"bytes"
	"cmp"
	"slices"
)

// entryReference locates an entry in a list of chunks.
type entryReference struct{ chunkIndex, offset uint32 }

// writeSorted writes the last entry of each key in chunks.
func writeSorted(chunks []*chunk, writer *runWriter) error {
	var references []entryReference
	for chunkIndex, c := range chunks {
		for offset := 0; offset < len(c.entries); offset += getEntryEnd(c.entries[offset:]) {
			references = append(references, entryReference{uint32(chunkIndex), uint32(offset)})
		}
	}
	getEntry := func(r entryReference) []byte { return chunks[r.chunkIndex].entries[r.offset:] }
	slices.SortFunc(references, func(a, b entryReference) int {
		return cmp.Or(bytes.Compare(getEntryKey(getEntry(a)), getEntryKey(getEntry(b))),
			cmp.Compare(b.chunkIndex, a.chunkIndex), cmp.Compare(b.offset, a.offset))
	})
	for _, reference := range references {
		if entry := getEntry(reference); !bytes.Equal(getEntryKey(entry), writer.run.lastKey) {
			if err := writer.writeEntry(entry[:getEntryEnd(entry)]); err != nil {
				return err
			}
		}
	}
	return nil
}
