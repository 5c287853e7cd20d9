package diskio

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// backgroundWriter appends in pieces, and sends each to the disk once the one before has arrived.
type backgroundWriter struct {
	vfs.File
	limiter  *limiter
	category vfs.DiskWriteCategory
	// The first sentBytes of writtenBytes have been sent to the disk.
	writtenBytes, sentBytes int
}

// getTurnCount gives a compaction an eighth of the bandwidth of a flush beside it.
func (f *backgroundWriter) getTurnCount() int {
	if f.category == CompactionCategory {
		return 8
	}
	return 1
}

func (f *backgroundWriter) Write(data []byte) (count int, err error) {
	// A split makes dozens of small writes, one after another.
	if f.category == manifestCategory || f.writtenBytes+len(data) <= minPieceBytes {
		f.limiter.admitAtOnce(len(data), false)
		f.writtenBytes += len(data)
		return f.File.Write(data)
	}
	for count < len(data) && err == nil {
		pieceBytes := f.limiter.getPieceBytes()
		if f.category == IdleCategory || f.category == UrgentCategory {
			pieceBytes = f.limiter.getLargePieceBytes()
		}
		piece := data[count:min(count+pieceBytes, len(data))]
		switch f.category {
		case CutoverCategory:
			f.limiter.admitAtOnce(len(piece), false)
		case UrgentCategory:
			f.limiter.bookPiece(len(piece), 1)
		default:
			f.limiter.admitPiece(len(piece), f.getTurnCount())
		}
		var pieceCount int
		pieceCount, err = f.File.Write(piece)
		count += pieceCount
		if f.writtenBytes += pieceCount; err == nil && f.writtenBytes-f.sentBytes >= pieceBytes {
			f.sentBytes = f.writtenBytes / minPieceBytes * minPieceBytes
			err = startWriteBack(f.File, int64(f.sentBytes), f.limiter.queuePiece(pieceBytes))
		}
	}
	return count, err
}

// SyncTo leaves the write-back to Write. Pebble's is a full sync on every file system but ext4.
func (*backgroundWriter) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *backgroundWriter) Sync() error {
	f.limiter.countOperation()
	return syncFile(f.File)
}

func (f *backgroundWriter) SyncData() error {
	f.limiter.countOperation()
	return syncFileData(f.File)
}

// directoryFile releases the processor during a sync, of which a split makes about ten for each child.
type directoryFile struct{ vfs.File }

func (f directoryFile) Sync() error { return syncFile(f.File) }

// foregroundReader times the reads that miss the page cache.
type foregroundReader struct {
	vfs.File
	limiter *limiter
	prober  *readProber
	// isUntimed is set once the file system could not tell a miss from a hit.
	isUntimed atomic.Bool
}

func (f *foregroundReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isUntimed.Load() {
		return f.prober.readForRequest(f.File, buffer, offset)
	}
	switch isCached, err := readCached(f.File, buffer, offset); {
	case errors.Is(err, errors.ErrUnsupported):
		f.isUntimed.Store(true)
	case isCached:
		return len(buffer), nil
	case err == nil:
		defer f.limiter.endForeground(f.limiter.beginForeground())
		f.limiter.admitAtOnce(len(buffer), true)
	}
	return f.prober.readForRequest(f.File, buffer, offset)
}

// backgroundReader fetches what the page cache lacks, a piece at a time.
type backgroundReader struct {
	vfs.File
	limiter   *limiter
	keepsCore bool
	// lastPiece holds the start and the end of the last piece that was fetched.
	lastPiece atomic.Pointer[[2]int64]
}

func (f *backgroundReader) admitPiece(byteCount int) {
	if f.keepsCore {
		f.limiter.yieldDisk()
		f.limiter.bookPiece(byteCount, 1)
	} else {
		f.limiter.admitPiece(byteCount, 1)
	}
}

func (f *backgroundReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) && err == nil {
		start, pieceBytes := offset+int64(count), f.limiter.getPieceBytes()
		part := buffer[count:min(count+pieceBytes, len(buffer))]
		if last := f.lastPiece.Load(); last != nil && last[0] <= start && start < last[1] {
			part = part[:min(int64(len(part)), last[1]-start)]
		} else if isCached, err := readCached(f.File, part, start); isCached {
			count += len(part)
			continue
		} else if !errors.Is(err, io.EOF) {
			f.admitPiece(pieceBytes)
			f.lastPiece.Store(&[2]int64{start, start + int64(pieceBytes)})
			_ = f.Prefetch(start, int64(pieceBytes)) // a hint
		}
		var partCount int
		partCount, err = f.File.ReadAt(part, start)
		count += partCount
	}
	return count, err
}
