package diskio

import (
	"errors"
	"unsafe"
)

// directAlignment suits the address, the offset and the size of a direct read on any disk.
const directAlignment = 4096

// sequentialReader is a backgroundReader for one task that reads a file once. After its first miss it bypasses
// the page cache: filling that takes four times the CPU of the read, and evicts what requests need.
type sequentialReader struct {
	backgroundReader
	hasMissed bool
}

func (f *sequentialReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if (uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))|uintptr(offset))%directAlignment == 0 {
		if count, err = f.readAligned(buffer[:len(buffer)&^(directAlignment-1)], offset); err != nil {
			return count, err
		}
	}
	restCount, err := f.backgroundReader.ReadAt(buffer[count:], offset+int64(count))
	return count + restCount, err
}

// readAligned leaves the file's last, partial block unread.
func (f *sequentialReader) readAligned(buffer []byte, offset int64) (count int, err error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	buffer = buffer[:min(int64(len(buffer)), max(info.Size()-offset, 0)&^(directAlignment-1))]
	for count < len(buffer) && err == nil {
		part, start := buffer[count:min(count+f.limiter.getLargePieceBytes(), len(buffer))], offset+int64(count)
		if !f.hasMissed {
			// A miss starts to fill the page cache with all that was requested, so one page stands for the part.
			f.hasMissed = isMiss(readCached(f.File, part[:directAlignment], start))
		}
		var partCount int
		if f.hasMissed {
			f.limiter.yieldDisk() // readDirect itself yields the core.
			f.limiter.bookPiece(len(part), 1)
			partCount, err = readDirect(f.File, part, start)
		} else if isCached, probeErr := readCached(f.File, part, start); isCached {
			partCount = len(part)
		} else {
			f.admitPiece(len(part))
			partCount, err = f.File.ReadAt(part, start)
			f.hasMissed = isMiss(false, probeErr)
		}
		count += partCount
	}
	return count, err
}

// isMiss takes the result of readCached. tmpfs cannot tell, and its direct reads would only cost the task its core. The next read repeats any other error.
func isMiss(isCached bool, err error) bool {
	return !isCached && !errors.Is(err, errors.ErrUnsupported)
}
