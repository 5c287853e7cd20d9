package tableindex

import (
	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// StartReads asks the kernel for the blocks that a Get of each of keys probably needs. A filter selects an index
// page, and that selects a block, so it waits for the disk at most twice for all keys. It leaves errors to Get.
func (x *Index) StartReads(keys [][]byte) {
	for _, key := range keys {
		x.startFilterReads(key)
	}
	candidates := make([]*table, len(keys))
	for index, key := range keys {
		candidates[index] = x.startIndexPageRead(key)
	}
	for index, t := range candidates {
		if t != nil {
			x.startBlockRead(t, keys[index])
		}
	}
}

func (x *Index) startFilterReads(key []byte) {
	p := newProbe(xxhash.Sum64(key))
	for _, t := range x.intervals[x.findInterval(key)].tables {
		loaded := t.loaded.Load()
		if loaded == nil {
			continue
		}
		filter := &loaded.filter
		if _, line := filter.findLine(&p); line == nil && !filter.isKeyExpected() {
			(&tableReader{t, x.directory}).startRead(filter.fileOffset+uint64(filter.getSectorOffset(&p)), filterSectorBytes)
		} else if line == nil || p.findMissingBits(line) == 0 {
			return
		}
	}
}

// startIndexPageRead returns the first loaded table that may hold key, or nil.
func (x *Index) startIndexPageRead(key []byte) *table {
	p := newProbe(xxhash.Sum64(key))
	for _, t := range x.intervals[x.findInterval(key)].tables {
		loaded := t.loaded.Load()
		if loaded == nil {
			continue
		}
		if mayContain, _ := x.probeFilter(t, &p, &accessCounts{}); !mayContain {
			continue
		}
		blocks := &loaded.blocks
		if _, index := blocks.directory.seek(key); index < len(blocks.pages) && blocks.pages[index].content.Load() == nil {
			(&tableReader{t, x.directory}).startRead(blocks.locatePage(index))
		}
		return t
	}
	return nil
}

func (x *Index) startBlockRead(t *table, key []byte) {
	cursor := x.newCursor(t)
	defer cursor.release()
	if cursor.handles.seek(key) != nil || cursor.handles.isAtEnd() {
		return
	}
	if handle, err := cursor.handles.takeHandle(); err == nil {
		cursor.source.startRead(handle.Offset, handle.Length+block.TrailerLen)
	}
}
