package tableindex

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// indexPageBytes of an index block make a page. Earlier releases wrote blocks of 256 KiB.
	indexPageBytes = 4 << 10
	// indexPageMinUseCount does not depend on the size of a page, since the cost of its miss grows with that too.
	indexPageMinUseCount = 2
)

// pagedBlockIndex is a table's block index.
type pagedBlockIndex struct {
	// directory has one entry for each page, with the page's last separator.
	directory blockIndex
	pages     []page[blockIndex]
	extents   []pageExtent
	dataEnd   uint64 // the offset after the last data block
}

// pageExtent locates the stored entries of a page: either part of an uncompressed block, or a whole compressed block.
type pageExtent struct {
	offset, byteCount uint32
	checksum          uint32 // of the uncompressed entries
	isCompressed      bool
}

// storedEntries are consecutive entries of an index block. Each has its whole key, so they can be decoded from any entry on.
type storedEntries []byte

// readStoredEntries returns the index block at handle without its restart points.
func readStoredEntries(reader *blockReader, handle block.Handle, readAheadBytes uint64) (storedEntries, error) {
	const fieldBytes = 4
	data, err := reader.readBlock(handle, readAheadBytes)
	if err != nil {
		return nil, err
	}
	if len(data) < fieldBytes {
		return nil, errUnsupported
	}
	end := len(data) - fieldBytes*(1+int(binary.LittleEndian.Uint32(data[len(data)-fieldBytes:])))
	if end <= 0 {
		return nil, errUnsupported
	}
	return data[:end], nil
}

// takeEntry passes one entry. Its value starts with the handle of a block.
func (e *storedEntries) takeEntry() (separator, value []byte, err error) {
	const keyTrailerBytes = 8
	var fields [3]uint64
	rest := *e
	for index := range fields {
		field, width := binary.Uvarint(rest)
		if width <= 0 || field > uint64(len(rest)) {
			return nil, nil, errUnsupported
		}
		fields[index], rest = field, rest[width:]
	}
	sharedBytes, keyBytes, entryBytes := fields[0], fields[1], fields[1]+fields[2]
	if sharedBytes > 0 || keyBytes < keyTrailerBytes || entryBytes > uint64(len(rest)) {
		return nil, nil, errUnsupported
	}
	*e = rest[entryBytes:]
	return rest[:keyBytes-keyTrailerBytes], rest[keyBytes:entryBytes], nil
}

func (e *storedEntries) takeBlock() (separator []byte, handle block.Handle, err error) {
	separator, value, err := e.takeEntry()
	if err != nil {
		return nil, handle, err
	}
	decoded, err := block.DecodeHandleWithProperties(value)
	return separator, decoded.Handle, err
}

// takePage passes entries until they reach maxBytes. Their blocks must be adjacent, and end at endOffset.
func (e *storedEntries) takePage(maxBytes int) (content *blockIndex, lastSeparator []byte, endOffset uint64, err error) {
	builder := blockIndexBuilder{index: blockIndex{entries: make([]byte, 0, min(len(*e), maxBytes)/2)}}
	for restBytes := max(len(*e)-maxBytes, 0); len(*e) > restBytes; {
		separator, handle, err := e.takeBlock()
		if err != nil || builder.blockCount > 0 && handle.Offset != endOffset {
			return nil, nil, 0, errUnsupported
		}
		builder.add(separator, handle)
		endOffset = getEndOffset(handle)
	}
	return new(builder.finish()), builder.lastSeparator, endOffset, nil
}

// listIndexBlocks returns the blocks that the top level of a two-level index lists.
func listIndexBlocks(reader *blockReader, topHandle block.Handle) (handles []block.Handle, err error) {
	entries, err := readStoredEntries(reader, topHandle, 0)
	for err == nil && len(entries) > 0 {
		var handle block.Handle
		_, handle, err = entries.takeBlock()
		handles = append(handles, handle)
	}
	return handles, err
}

func (x *pagedBlockIndex) readPages(reader *blockReader, topHandle block.Handle, isTwoLevel bool) (err error) {
	handles := []block.Handle{topHandle}
	if isTwoLevel {
		if handles, err = listIndexBlocks(reader, topHandle); err != nil {
			return err
		}
	}
	var directory blockIndexBuilder
	var contents []*blockIndex
	indexEnd := getEndOffset(handles[len(handles)-1])
	for _, handle := range handles {
		entries, err := readStoredEntries(reader, handle, min(indexEnd-getEndOffset(handle), maxReadAheadBytes))
		if err != nil {
			return err
		}
		for rest := entries; len(rest) > 0; {
			start, maxBytes, isCompressed := len(entries)-len(rest), indexPageBytes, reader.isCompressed(handle)
			if isCompressed {
				maxBytes = len(entries)
			}
			content, lastSeparator, endOffset, err := rest.takePage(maxBytes)
			if err != nil || uint64(content.groups[0].fileOffset) != x.dataEnd {
				return errUnsupported
			}
			stored := entries[start : len(entries)-len(rest)]
			extent := pageExtent{uint32(handle.Offset) + uint32(start), uint32(len(stored)), computeChecksum(stored), isCompressed}
			if isCompressed {
				extent.byteCount = uint32(handle.Length)
			}
			directory.add(lastSeparator, block.Handle{})
			contents, x.extents, x.dataEnd = append(contents, content), append(x.extents, extent), endOffset
		}
	}
	x.directory, x.pages = directory.finish(), make([]page[blockIndex], len(contents))
	for index, content := range contents {
		page := &x.pages[index]
		page.memoryBytes, page.minUseCount = int64(content.getMemoryBytes())+int64(unsafe.Sizeof(*content)), indexPageMinUseCount
		page.content.Store(content)
	}
	return nil
}

func (x *pagedBlockIndex) getPinnedBytes() int {
	return x.directory.getMemoryBytes() + len(x.pages)*int(unsafe.Sizeof(x.pages[0])) + cap(x.extents)*int(unsafe.Sizeof(x.extents[0]))
}

// readEntries returns the page's entries, in the buffer of reader.
func (e pageExtent) readEntries(reader *blockReader) (entries storedEntries, err error) {
	if e.isCompressed {
		entries, err = readStoredEntries(reader, block.Handle{Offset: uint64(e.offset), Length: uint64(e.byteCount)}, 0)
	} else {
		err = reader.fillBuffer(uint64(e.offset), uint64(e.byteCount))
		entries = reader.buffer
	}
	if err == nil && computeChecksum(entries) != e.checksum {
		err = errChecksum
	}
	return entries, err
}

// handleIterator iterates over the handles of a table's data blocks.
type handleIterator struct {
	index  *pagedBlockIndex
	cache  *pageCache
	reader *blockReader
	counts accessCounts

	// The rest of the current page is in position if the page is cached, and otherwise in stored.
	position      blockPosition
	stored        storedEntries
	nextPageIndex int
}

// seek moves a new iterator to the first block that can hold key or a later key.
func (i *handleIterator) seek(key []byte) error {
	if _, i.nextPageIndex = i.index.directory.seek(key); i.isAtEnd() {
		return nil
	}
	return i.seekInNextPage(key)
}

// seekInNextPage requires that key is at most the page's last separator.
func (i *handleIterator) seekInNextPage(key []byte) error {
	pageIndex := i.nextPageIndex
	i.nextPageIndex++
	page := &i.index.pages[pageIndex]
	page.recordUse()
	if content := page.content.Load(); content != nil {
		i.counts.hitCount++
		i.position, _ = content.seek(key)
		return nil
	}
	i.counts.missCount++
	entries, err := i.index.extents[pageIndex].readEntries(i.reader)
	if err != nil {
		return err
	}
	if _, err := page.admit(i.cache, func() (*blockIndex, error) {
		rest := entries
		content, _, _, err := rest.takePage(len(rest))
		return content, err
	}); err != nil {
		return err
	}
	for {
		stored := entries
		if separator, _, err := entries.takeEntry(); err != nil || bytes.Compare(separator, key) >= 0 {
			i.stored = stored
			return err
		}
	}
}

func (i *handleIterator) isAtEndOfPage() bool { return i.position.isAtEnd() && len(i.stored) == 0 }

func (i *handleIterator) isAtEnd() bool {
	return i.isAtEndOfPage() && i.nextPageIndex == len(i.index.pages)
}

// takeHandle passes one block. The iterator must not be at its end.
func (i *handleIterator) takeHandle() (handle block.Handle, err error) {
	if i.isAtEndOfPage() {
		if err := i.seekInNextPage(nil); err != nil {
			return handle, err
		}
	}
	if len(i.stored) > 0 {
		_, handle, err = i.stored.takeBlock()
	} else {
		_, _, handle = i.position.takeBlock()
	}
	return handle, err
}
