package snapshot

import (
	"sync/atomic"

	"github.com/finchline/splitkv/internal/storage"
)

// streamReader prepares and reads a Stream ahead of the pulls, in steps on the stepQueue. It chooses each step by itself.
// A step that waited for the transfer's queue would lose its turn to another stream, and on a saturated core also to requests.
type streamReader struct {
	stream Stream
	// addFiles and addBatch get the results, in order.
	addFiles func(files []storage.StreamedFile, isLast bool)
	addBatch func(*chunkBatch)
	// The receiver has written the chunks below writtenCount, and requested those below pulledCount. Any task may raise them.
	writtenCount, pulledCount atomic.Uint64
	limits                    atomic.Pointer[streamLimits]

	// The rest belongs to the running step, if there is one.
	hasAllFiles bool
	// unreadSizes has the unread bytes of each prepared file with unread chunks.
	unreadSizes              []int
	readCount, preparedCount uint64
}

// findStep returns nil unless there is work. It serves the pulls, and then keeps the largest window prepared, and one batch read beyond the pulls.
// Only a pull raises writtenCount, so a receiver whose window exceeds the limit must always find a chunk to pull.
func (r *streamReader) findStep() (step func() (hasResult bool, err error)) {
	limits := r.limits.Load()
	switch pulledCount := r.pulledCount.Load(); {
	case !r.hasAllFiles && r.readCount >= pulledCount &&
		r.preparedCount < max(r.writtenCount.Load()+limits.windowChunks+limits.batchChunks, pulledCount+1):
		return r.prepareFiles
	case r.readCount < min(pulledCount+limits.batchChunks, r.preparedCount):
		return r.readBatch
	default:
		return nil
	}
}

func (r *streamReader) isAtEnd() bool { return r.hasAllFiles && r.readCount == r.preparedCount }

func (r *streamReader) prepareFiles() (hasResult bool, err error) {
	files, isLast, err := r.stream.PrepareFiles(r.limits.Load().tableBytes)
	if err != nil || len(files) == 0 {
		return false, err
	}
	for _, file := range files {
		r.unreadSizes, r.preparedCount = append(r.unreadSizes, file.ByteCount), r.preparedCount+countChunks(uint64(file.ByteCount))
	}
	r.hasAllFiles = isLast
	r.addFiles(files, isLast)
	return true, nil
}

func (r *streamReader) readBatch() (hasResult bool, err error) {
	batch := &chunkBatch{firstIndex: r.readCount}
	for end := r.readCount + r.limits.Load().batchChunks; r.readCount < end && len(r.unreadSizes) > 0; {
		size := min(r.unreadSizes[0], int(end-r.readCount)*chunkBytes)
		batch.partSizes, r.readCount = append(batch.partSizes, size), r.readCount+countChunks(uint64(size))
		if r.unreadSizes[0] -= size; r.unreadSizes[0] == 0 {
			r.unreadSizes = r.unreadSizes[1:]
		}
	}
	if err := batch.readChunks(r.stream); err != nil {
		return false, err
	}
	r.addBatch(batch)
	return true, nil
}
