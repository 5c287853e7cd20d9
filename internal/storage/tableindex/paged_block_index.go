package tableindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// indexPageBytes of an index block make a page. Earlier releases wrote blocks of 256 KiB.
	indexPageBytes = 4 << 10
	// indexPageMinUseCount does not depend on the size of a page, since the cost of its miss grows with that too.
	indexPageMinUseCount = 2
)

// CanEndPage reports whether byteCount of index entries may end with a separator of separatorBytes,
// which the level above repeats. After a long one, a page continues, across index blocks if necessary.
func CanEndPage(byteCount, separatorBytes int) bool {
	const minSizeRatio = 16
	return minSizeRatio*separatorBytes <= max(byteCount, indexPageBytes)
}

// pagedBlockIndex is a table's block index.
type pagedBlockIndex struct {
	// directory has one entry for each page, with the page's last separator.
	directory blockIndex
	pages     []page[blockIndex]
	extents   []pageExtent
	// extentEnds has, for each page, the index that follows its last extent.
	extentEnds []uint32
	dataEnd    uint64 // the offset after the last data block
}

// pageExtent locates stored entries of a page: either part of an uncompressed block, or a whole compressed block.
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

// takeBlocks passes entries to builder until they reach maxBytes. Their blocks must be adjacent, from startOffset to endOffset.
func (e *storedEntries) takeBlocks(builder *blockIndexBuilder, maxBytes int, startOffset uint64) (endOffset uint64, err error) {
	if builder.index.entries == nil {
		builder.index.entries = make([]byte, 0, min(len(*e), maxBytes, 2*indexPageBytes)/2)
	}
	endOffset = startOffset
	for restBytes := max(len(*e)-maxBytes, 0); len(*e) > restBytes; {
		separator, handle, err := e.takeBlock()
		if err != nil || handle.Offset != endOffset {
			return 0, errUnsupported
		}
		builder.add(separator, handle)
		endOffset = getEndOffset(handle)
	}
	return endOffset, nil
}

// buildPage returns the content of a page with all entries.
func (e storedEntries) buildPage() (*blockIndex, error) {
	var builder blockIndexBuilder
	rest := e
	_, first, err := rest.takeBlock()
	if err == nil {
		_, err = e.takeBlocks(&builder, len(e), first.Offset)
	}
	if err != nil {
		return nil, err
	}
	return new(builder.finish()), nil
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
		if !slices.IsSortedFunc(handles, func(a, b block.Handle) int { return cmp.Compare(a.Offset, b.Offset) }) {
			return errUnsupported
		}
	}
	var directory, builder blockIndexBuilder
	var contents []*blockIndex
	var pageBytes int
	indexEnd := getEndOffset(handles[len(handles)-1])
	for blockNumber, handle := range handles {
		entries, err := readStoredEntries(reader, handle, min(indexEnd-getEndOffset(handle), maxReadAheadBytes))
		if err != nil {
			return err
		}
		for rest := entries; len(rest) > 0; {
			start, maxBytes, isCompressed := len(entries)-len(rest), indexPageBytes, reader.isCompressed(handle)
			if isCompressed {
				maxBytes = len(entries)
			}
			if x.dataEnd, err = rest.takeBlocks(&builder, maxBytes, x.dataEnd); err != nil {
				return err
			}
			stored := entries[start : len(entries)-len(rest)]
			extent := pageExtent{uint32(handle.Offset) + uint32(start), uint32(len(stored)), computeChecksum(stored), isCompressed}
			if isCompressed {
				extent.byteCount = uint32(handle.Length)
			}
			x.extents, pageBytes = append(x.extents, extent), pageBytes+len(stored)
			if isLast := len(rest) == 0 && blockNumber == len(handles)-1; isLast || CanEndPage(pageBytes, len(builder.lastSeparator)) {
				directory.add(builder.lastSeparator, block.Handle{})
				contents, x.extentEnds = append(contents, new(builder.finish())), append(x.extentEnds, uint32(len(x.extents)))
				builder, pageBytes = blockIndexBuilder{}, 0
			}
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
	return x.directory.getMemoryBytes() + len(x.pages)*int(unsafe.Sizeof(x.pages[0])) +
		cap(x.extents)*int(unsafe.Sizeof(x.extents[0])) + 4*cap(x.extentEnds)
}

func (x *pagedBlockIndex) listExtents(pageIndex int) []pageExtent {
	if pageIndex == 0 {
		return x.extents[:x.extentEnds[0]]
	}
	return x.extents[x.extentEnds[pageIndex-1]:x.extentEnds[pageIndex]]
}

// locatePage returns the part of the file that holds the page.
func (x *pagedBlockIndex) locatePage(pageIndex int) (offset, byteCount uint64) {
	extents := x.listExtents(pageIndex)
	first, last := extents[0], extents[len(extents)-1]
	return uint64(first.offset), uint64(last.offset-first.offset) + uint64(last.byteCount) + block.TrailerLen
}

// readPage returns the page's entries, in a buffer of reader.
func (x *pagedBlockIndex) readPage(reader *blockReader, pageIndex int) (storedEntries, error) {
	if err := reader.fillBuffer(x.locatePage(pageIndex)); err != nil {
		return nil, err
	}
	extents := x.listExtents(pageIndex)
	if len(extents) == 1 {
		return extents[0].decodeEntries(reader)
	}
	reader.joined = reader.joined[:0]
	for _, extent := range extents {
		entries, err := extent.decodeEntries(reader)
		if err != nil {
			return nil, err
		}
		reader.joined = append(reader.joined, entries...)
	}
	return reader.joined, nil
}

// decodeEntries requires that reader has buffered the extent. It returns its entries, in a buffer of reader.
func (e pageExtent) decodeEntries(reader *blockReader) (entries storedEntries, err error) {
	if e.isCompressed {
		entries, err = readStoredEntries(reader, block.Handle{Offset: uint64(e.offset), Length: uint64(e.byteCount)}, 0)
	} else {
		entries = reader.buffer[uint64(e.offset)-reader.bufferOffset:][:e.byteCount]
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
	entries, err := i.index.readPage(i.reader, pageIndex)
	if err != nil {
		return err
	}
	if _, err := page.admit(i.cache, entries.buildPage); err != nil {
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
