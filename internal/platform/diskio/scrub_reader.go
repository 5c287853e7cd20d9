package diskio

import (
	"io"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A scrub reads at most scrubBytesPerSecond, so that one large file does not spend a capped disk's budget.
	scrubBytesPerSecond = 32 << 20
	scrubPieceBytes     = 256 << 10
	// scrubTurnCount ranks a scrub with the compactions.
	scrubTurnCount = 8
)

// ScrubFS opens files for a scrub. Over a Scheduler, their ReadAt reports what the disk
// holds, whatever the page cache has, and evicts nothing. Each file is for one task.
type ScrubFS struct{ vfs.FS }

type scrubOption struct{}

func (scrubOption) Apply(vfs.File) {}

// Open implements vfs.FS.
func (s ScrubFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return s.FS.Open(name, scrubOption{})
}

// scrubReader reads aligned pieces directly, and keeps the last one, which the next read usually overlaps.
type scrubReader struct {
	vfs.File
	limiter     *limiter
	piece       []byte
	pieceOffset int64
}

func (f *scrubReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		start := offset + int64(count)
		if start < f.pieceOffset || start >= f.pieceOffset+int64(len(f.piece)) {
			if err := f.readPiece(start); err != nil {
				return count, err
			}
		}
		count += copy(buffer[count:], f.piece[start-f.pieceOffset:])
	}
	return count, nil
}

// readPiece reads the piece that contains offset.
func (f *scrubReader) readPiece(offset int64) error {
	if f.piece == nil {
		storage := make([]byte, scrubPieceBytes+directAlignment)
		f.piece = storage[-uintptr(unsafe.Pointer(&storage[0]))%directAlignment:]
	}
	f.piece, f.pieceOffset = f.piece[:0], offset&^(directAlignment-1)
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if offset >= info.Size() {
		return io.EOF
	}
	byteCount := int(min(scrubPieceBytes, info.Size()-f.pieceOffset))
	time.Sleep(time.Duration(byteCount) * time.Second / scrubBytesPerSecond)
	f.limiter.admitPiece(byteCount, scrubTurnCount)
	// A direct read needs an aligned size, so that of the last piece ends in io.EOF.
	alignedCount := (byteCount + directAlignment - 1) &^ (directAlignment - 1)
	if count, err := readDirect(f.File, f.piece[:alignedCount], f.pieceOffset); count < byteCount {
		return err
	}
	f.piece = f.piece[:byteCount]
	return nil
}
