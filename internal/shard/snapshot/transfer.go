package snapshot

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Transfer is what the two ends of a snapshot have in common.
type Transfer struct {
	*Options
	manager *Manager
	queue   *env.Queue
	id      uint64
	peer    ids.NodeID
	// initialRank disregards blocksCommits, which a receiver takes from its sender.
	initialRank   rank
	blocksCommits atomic.Bool

	byteCount, totalBytes, index atomic.Uint64
	senderWait                   atomic.Int64 // a time.Duration
	// isInTask is set while the queue runs a task, which on a receiver may wait seconds for a saturated disk.
	isInTask atomic.Bool
	// isStopping is isFinished, for the steps that run off the queue.
	isStopping atomic.Bool

	// The queue owns the rest.
	end   end
	offer *peerpb.SnapshotOffer
	// firstChunks holds the index of each file's first chunk, then the chunk count.
	firstChunks     []uint64
	silentIntervals int
	// isBusy is set while a step of the stream, a verification or an installation runs off the queue.
	isBusy     bool
	isFinished bool
	result     error
}

// end is a sender or a receiver.
type end interface {
	handle(*peerpb.SnapshotMessage) error
	// repeat sends again whatever may have been lost.
	repeat()
	// recordTask follows each task, which began at start.
	recordTask(start time.Duration)
	cleanUp(result error)
}

// Cancel ends the transfer with an error.
func (t *Transfer) Cancel() { t.post(func() { t.finish(errClosed) }) }

// SetBlocksCommits makes an outgoing transfer urgent while no majority can do without its receiver.
func (t *Transfer) SetBlocksCommits(blocksCommits bool) { t.blocksCommits.Store(blocksCommits) }

func (t *Transfer) getRank() rank {
	return rank{isUrgent: t.initialRank.isUrgent || t.blocksCommits.Load(), dueTime: t.initialRank.dueTime}
}

// GetProgress returns the bytes moved so far, and in all.
func (t *Transfer) GetProgress() (byteCount, totalBytes uint64) {
	return min(t.byteCount.Load(), t.totalBytes.Load()), t.totalBytes.Load()
}

// GetSenderWait returns for how long the receiver has been held up by the sender or the network, and not by its own disk or pace.
func (t *Transfer) GetSenderWait() time.Duration { return time.Duration(t.senderWait.Load()) }

// GetIndex returns the log index of the store that is being sent, or zero before the receiver accepts.
func (t *Transfer) GetIndex() ids.Index { return ids.Index(t.index.Load()) }

func (t *Transfer) post(task func()) {
	t.queue.Post(func() {
		if !t.isFinished {
			t.isInTask.Store(true)
			start := t.Runtime.Elapsed()
			task()
			t.end.recordTask(start)
			t.isInTask.Store(false)
		}
	})
}

func (t *Transfer) send(message *peerpb.SnapshotMessage) {
	message.TransferId = t.id
	t.Send(t.peer, message)
}

func (t *Transfer) tick() {
	if t.silentIntervals++; t.silentIntervals > maxSilentIntervals {
		t.finish(errTimeout)
		return
	}
	t.end.repeat()
	t.Runtime.After(repeatInterval, func() { t.post(t.tick) })
}

func (t *Transfer) receive(message *peerpb.SnapshotMessage) {
	t.silentIntervals = 0
	switch {
	case message.End == nil:
		if err := t.end.handle(message); err != nil {
			t.finish(err)
		}
	case message.End.Error == "":
		t.finish(nil)
	default:
		t.finish(errors.New(message.End.Error))
	}
}

// runBusy starts work on the transfer's stream or directory, which must outlive it.
func (t *Transfer) runBusy(start func(done func(error)), done func(error)) {
	t.isBusy = true
	start(func(err error) {
		t.queue.Post(func() {
			t.isBusy = false
			done(err)
			if t.isFinished && t.manager != nil {
				t.release()
			}
		})
	})
}

// runStep runs work off the queue, and then finish on it. An error of either ends the transfer.
func (t *Transfer) runStep(work func(done func(error)), finish func() error) {
	t.runBusy(work, func(err error) {
		if err == nil && !t.isFinished {
			err = finish()
		}
		if err != nil {
			t.finish(err)
		}
	})
}

func (t *Transfer) finish(result error) {
	if t.isFinished {
		return
	}
	t.isFinished, t.result = true, result
	t.isStopping.Store(true)
	t.Send(t.peer, newEndMessage(t.id, result))
	if !t.isBusy {
		t.release()
	}
}

func (t *Transfer) release() {
	t.end.cleanUp(t.result)
	t.manager.remove(t)
	t.manager = nil
}

func (t *Transfer) removeDirectory(path string) {
	if err := t.FS.RemoveAll(path); err != nil {
		t.Logger.Warn("cannot delete snapshot files; the next start will", "directory", path, "error", err)
	}
}

// setFiles numbers the chunks.
func (t *Transfer) setFiles(offer *peerpb.SnapshotOffer) {
	t.offer, t.firstChunks = offer, []uint64{0}
	var totalBytes uint64
	for index, file := range offer.Files {
		t.firstChunks = append(t.firstChunks, t.firstChunks[index]+countChunks(file.Size))
		totalBytes += file.Size
	}
	if offer.IsProvisional {
		totalBytes = max(totalBytes+chunkBytes, offer.EstimatedBytes)
	}
	t.totalBytes.Store(totalBytes)
}

func (t *Transfer) getChunkCount() uint64 {
	if len(t.firstChunks) == 0 {
		return 0
	}
	return t.firstChunks[len(t.firstChunks)-1]
}

// locateChunk returns the position in offer.Files, the offset and the size of a chunk below getChunkCount.
func (t *Transfer) locateChunk(index uint64) (position int, offset, size uint64) {
	next, _ := slices.BinarySearchFunc(t.firstChunks, index+1, cmp.Compare[uint64])
	position, offset = next-1, (index-t.firstChunks[next-1])*chunkBytes
	return position, offset, min(t.offer.Files[position].Size-offset, chunkBytes)
}
