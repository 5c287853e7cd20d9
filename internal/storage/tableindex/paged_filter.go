package tableindex

import (
	"bytes"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

const (
	// A miss reads one sector. Pages are larger, so that the garbage collector has fewer objects to mark.
	filterSectorBytes = 512
	filterPageBytes   = 8 << 10
	// After expectedKeyCount consecutive lookups have found their keys in a table, its filter is not worth a read.
	expectedKeyCount = 3
)

// pagedFilter is a table's filter block, which is never compressed.
type pagedFilter struct {
	// The content of a page is the first of its memoryBytes bytes. A slice would cost a probe another cache miss.
	pages     []page[byte]
	byteCount int
	// foundCount counts the consecutive lookups that found their keys, up to expectedKeyCount. Those with a cached page do not write to it.
	foundCount      atomic.Int32
	fileOffset      uint64
	sectorChecksums []uint32
}

func (f *pagedFilter) readPages(reader *blockReader, metaindexHandle block.Handle) error {
	handle, err := findFilterBlock(reader, metaindexHandle)
	if err != nil {
		return err
	}
	data, err := reader.readBlock(handle, 0)
	if err != nil {
		return err
	}
	if reader.isCompressed(handle) {
		return errUnsupported
	}
	f.fileOffset, f.byteCount = handle.Offset, len(data)
	f.sectorChecksums = make([]uint32, 0, (len(data)-1)/filterSectorBytes+1)
	for sector := range slices.Chunk(data, filterSectorBytes) {
		f.sectorChecksums = append(f.sectorChecksums, computeChecksum(sector))
	}
	f.pages = make([]page[byte], (len(data)-1)/filterPageBytes+1)
	for index := range f.pages {
		page, content := &f.pages[index], bytes.Clone(data[index*filterPageBytes:min((index+1)*filterPageBytes, len(data))])
		page.memoryBytes, page.minUseCount = int64(len(content)), int32((len(content)-1)/filterSectorBytes+1)
		page.content.Store(&content[0])
	}
	return nil
}

func findFilterBlock(reader *blockReader, metaindexHandle block.Handle) (block.Handle, error) {
	metaindex, err := reader.readBlock(metaindexHandle, 0)
	if err != nil {
		return block.Handle{}, err
	}
	iterator, err := rowblk.NewRawIter(bytes.Compare, metaindex)
	if err != nil {
		return block.Handle{}, err
	}
	for hasEntry := iterator.First(); hasEntry; hasEntry = iterator.Next() {
		if handle, _ := block.DecodeHandle(iterator.Value()); handle.Length >= lineBytes &&
			string(iterator.Key().UserKey) == "fullfilter."+(FilterPolicy{}).Name() {
			return handle, nil
		}
	}
	return block.Handle{}, errUnsupported
}

func (f *pagedFilter) getPinnedBytes() int {
	return len(f.pages)*int(unsafe.Sizeof(f.pages[0])) + len(f.sectorChecksums)*int(unsafe.Sizeof(f.sectorChecksums[0]))
}

// findLine returns the page of p, and its line if that page is cached.
func (f *pagedFilter) findLine(p *probe) (*page[byte], *[lineBytes]byte) {
	if len(f.pages) == 0 {
		return &emptyFilter.page, &emptyFilter.line
	}
	offset := uint(p.getLineOffset(f.byteCount))
	page := &f.pages[offset/filterPageBytes]
	if content := page.content.Load(); content != nil {
		return page, (*[lineBytes]byte)(unsafe.Slice(content, page.memoryBytes)[offset%filterPageBytes:])
	}
	return page, nil
}

// getSectorOffset returns the offset in the filter of the sector of p.
func (f *pagedFilter) getSectorOffset(p *probe) int {
	return p.getLineOffset(f.byteCount) &^ (filterSectorBytes - 1)
}

// probeFile is for a p whose page is not cached.
func (f *pagedFilter) probeFile(p *probe, reader *blockReader, cache *pageCache) (mayContain bool, err error) {
	offset := p.getLineOffset(f.byteCount)
	var data []byte
	start := offset &^ (filterPageBytes - 1)
	content, err := f.pages[offset/filterPageBytes].admit(cache, func() (_ *byte, err error) {
		data, err = f.readSectors(reader, start, filterPageBytes)
		return unsafe.SliceData(bytes.Clone(data)), err
	})
	if content == nil && err == nil {
		start = f.getSectorOffset(p)
		data, err = f.readSectors(reader, start, filterSectorBytes)
	}
	return err == nil && p.findMissingBits((*[lineBytes]byte)(data[offset-start:])) == 0, err
}

// readSectors returns up to maxBytes of the filter from offset start, in the buffer of reader.
func (f *pagedFilter) readSectors(reader *blockReader, start, maxBytes int) ([]byte, error) {
	if err := reader.fillBuffer(f.fileOffset+uint64(start), uint64(min(maxBytes, f.byteCount-start))); err != nil {
		return nil, err
	}
	checksums := f.sectorChecksums[start/filterSectorBytes:]
	for sector := range slices.Chunk(reader.buffer, filterSectorBytes) {
		if computeChecksum(sector) != checksums[0] {
			return nil, errChecksum
		}
		checksums = checksums[1:]
	}
	return reader.buffer, nil
}

func (f *pagedFilter) isKeyExpected() bool { return f.foundCount.Load() >= expectedKeyCount }

func (f *pagedFilter) recordResult(found bool) {
	if count := f.foundCount.Load(); found && count < expectedKeyCount {
		f.foundCount.Store(count + 1)
	} else if !found && count > 0 {
		f.foundCount.Store(0)
	}
}

// emptyFilter stands for the filter of a table without rows, which has none.
var emptyFilter struct {
	page page[byte]
	line [lineBytes]byte
}
