package recordsort

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
)

const (
	// A page of a spool file is a block, followed by its CRC-32C. Only the last may be short.
	pageBytes      = 32 << 10
	pageBlockBytes = pageBytes - crc32.Size
	// writeBufferBytes is a multiple of pageBytes.
	writeBufferBytes = 8 * pageBytes
	// A run's index has about maxIndexPointCount points at most, whose keys take at most 1/minIndexRatio of its size.
	maxIndexPointCount = 2048
	minIndexRatio      = 256
)

// spoolFile is the blockSource of a run that has been sorted.
type spoolFile struct {
	pages     io.ReaderAt
	byteCount int64
}

func (f *spoolFile) readBlock(blockIndex int, buffers *blockBuffers) ([]byte, error) {
	offset := int64(blockIndex) * pageBytes
	buffers.stored = slices.Grow(buffers.stored[:0], pageBytes)
	page := buffers.stored[:min(pageBytes, f.byteCount-offset)]
	if _, err := f.pages.ReadAt(page, offset); err != nil {
		return nil, fmt.Errorf("read a spool file: %w", err)
	}
	block := page[:len(page)-crc32.Size]
	if crc32.Checksum(block, castagnoliTable) != binary.LittleEndian.Uint32(page[len(block):]) {
		return nil, fmt.Errorf("a spool file has a wrong checksum at offset %d", offset)
	}
	return block, nil
}

func (f *spoolFile) close() {
	if file, isFile := f.pages.(*os.File); isFile {
		file.Close()
	}
}

// ErrSpool means that a spool file could not be created or written.
var ErrSpool = errors.New("cannot spool the input")

// createSpoolFile returns a file without a name, whose space is freed even after a kill.
func createSpoolFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "splitkv-import-")
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSpool, err)
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, fmt.Errorf("%w: %w", ErrSpool, err)
	}
	return file, nil
}

// runWriter builds a run from ascending entries.
type runWriter struct {
	// file is nil if the run stays in buffer.
	file   *os.File
	buffer []byte
	// blockLength bytes at the end of buffer belong to the unfinished page.
	blockLength        int
	indexIntervalBytes int64
	run                run
}

// newRunWriter takes an upper bound of the entries' size.
func newRunWriter(file *os.File, maxBytes int64) *runWriter {
	capacity := writeBufferBytes
	if file == nil {
		capacity = int(maxBytes/pageBlockBytes+1) * pageBytes
	}
	return &runWriter{file: file, buffer: make([]byte, 0, capacity), indexIntervalBytes: maxBytes / maxIndexPointCount}
}

func (w *runWriter) writeEntry(entry []byte) error {
	r, key := &w.run, getEntryKey(entry)
	if len(r.index) == 0 || r.index[len(r.index)-1].byteCount >= max(w.indexIntervalBytes, int64(minIndexRatio*len(key))) {
		r.index = append(r.index, indexPoint{key: bytes.Clone(key), blockIndex: r.blockCount, offset: w.blockLength})
	}
	r.index[len(r.index)-1].byteCount += int64(len(entry))
	r.lastKey, r.byteCount = append(r.lastKey[:0], key...), r.byteCount+int64(len(entry))
	for len(entry) > 0 {
		length := min(len(entry), pageBlockBytes-w.blockLength)
		w.buffer, entry = append(w.buffer, entry[:length]...), entry[length:]
		if w.blockLength += length; w.blockLength == pageBlockBytes {
			w.finishPage()
		}
		if w.file != nil && len(w.buffer) == writeBufferBytes {
			if err := w.flushPages(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *runWriter) finishPage() {
	w.buffer = binary.LittleEndian.AppendUint32(w.buffer, crc32.Checksum(w.buffer[len(w.buffer)-w.blockLength:], castagnoliTable))
	w.blockLength = 0
	w.run.blockCount++
}

func (w *runWriter) flushPages() error {
	if _, err := w.file.Write(w.buffer); err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	w.buffer = w.buffer[:0]
	return nil
}

func (w *runWriter) finishRun() (*run, error) {
	if w.blockLength > 0 {
		w.finishPage()
	}
	finished, byteCount := w.run, w.run.byteCount+int64(w.run.blockCount)*crc32.Size
	if w.file == nil {
		finished.blocks = &spoolFile{bytes.NewReader(w.buffer), byteCount}
		return &finished, nil
	}
	finished.blocks = &spoolFile{w.file, byteCount}
	return &finished, w.flushPages()
}
