package snapshot

import (
	"hash/crc32"
	"time"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage"
)

type sender struct {
	*Transfer
	openStream Source
	done       func(error)

	// share is nil until the receiver has accepted, and limits until the stream has opened.
	share  *memoryShare
	limits *streamLimits
	// reader is nil before the stream has opened, and once all of it has been read.
	reader *streamReader
	// The receiver has written the chunks below writtenCount, and requested those below pulledCount.
	// Those below readCount have been read from the stream, and those below sentCount sent.
	writtenCount, sentCount, readCount, pulledCount uint64
	// batches holds the chunks from writtenCount, or earlier, up to readCount.
	batches []*chunkBatch
}

// repeat also tells a receiver that is paced or installing that the sender is alive.
func (s *sender) repeat() {
	delays := &s.manager.delays
	message := &peerpb.SnapshotMessage{Offer: s.offer, Pace: delays.getPace(), AcceptsPullCount: true, BlocksCommits: s.blocksCommits.Load()}
	if s.limits != nil {
		message.MaxWindowChunks = s.limits.windowChunks
	}
	s.send(message)
}

func (*sender) recordTask(time.Duration) {}

func (s *sender) handle(message *peerpb.SnapshotMessage) error {
	s.senderWait.Store(max(s.senderWait.Load(), message.SenderWaitMicros*int64(time.Microsecond)))
	switch pull := message.Pull; {
	case message.Accept && s.share == nil:
		s.share = s.manager.memory.openShare()
		s.startStream(message.AcceptsTables)
	case pull != nil && pull.Index < s.getChunkCount():
		end, writtenCount := pull.Index+min(message.PullCount, s.getChunkCount()-pull.Index), message.WrittenCount
		if message.PullCount == 0 { // 7502f6a has a fixed window.
			end, writtenCount = pull.Index+1, max(pull.Index+1, minWindowChunks)-minWindowChunks
		}
		s.releaseChunks(min(writtenCount, s.sentCount))
		for index := max(pull.Index, s.writtenCount); index < min(end, s.sentCount); index++ {
			s.sendChunk(index)
		}
		s.pulledCount = max(s.pulledCount, end)
		s.continueStream()
	}
	return nil
}

func (s *sender) releaseChunks(writtenCount uint64) {
	s.writtenCount = max(s.writtenCount, writtenCount)
	for len(s.batches) > 0 && s.batches[0].getEndIndex() <= s.writtenCount {
		s.batches[0].release()
		s.batches[0], s.batches = nil, s.batches[1:]
	}
}

func (s *sender) startStream(mayCopyTables bool) {
	var stream Stream
	s.runBusy(func(done func(error)) {
		s.openStream(mayCopyTables, func(opened Stream, err error) {
			stream = opened
			done(err)
		})
	}, func(err error) {
		if err != nil {
			s.finish(err)
			return
		}
		s.reader = &streamReader{stream: stream, addFiles: s.postRound, addBatch: s.postBatch}
		s.index.Store(uint64(stream.GetIndex()))
		s.continueStream()
	})
}

// continueStream serves the pulls, and lets the reader work until it is far enough ahead of them.
func (s *sender) continueStream() {
	reader := s.reader
	if limits := s.share.updateLimits(s.getChunkCount(), s.writtenCount); limits != nil {
		s.limits = limits
	}
	if reader != nil {
		reader.limits.Store(s.limits)
		reader.writtenCount.Store(s.writtenCount)
		reader.pulledCount.Store(s.pulledCount)
	}
	switch {
	case reader == nil || s.isBusy || s.isFinished:
	case reader.isAtEnd():
		s.closeStream()
	case reader.findStep() != nil:
		s.startReader(reader)
	}
	for ; s.sentCount < min(s.pulledCount, s.readCount); s.sentCount++ {
		s.byteCount.Add(uint64(s.sendChunk(s.sentCount)))
	}
}

func (s *sender) startReader(reader *streamReader) {
	s.runStep(func(done func(error)) {
		s.manager.steps.submit(job{rank: s.getRank(), runStep: func() (hasResult, hasMore bool) {
			var err error
			if step := reader.findStep(); step != nil && !s.isStopping.Load() {
				hasResult, err = step()
			}
			if hasMore = err == nil && !s.isStopping.Load() && reader.findStep() != nil; !hasMore {
				done(err)
			}
			return hasResult, hasMore
		}})
	}, func() error {
		s.continueStream()
		return nil
	})
}

func (s *sender) postRound(files []storage.StreamedFile, isLast bool) {
	s.post(func() {
		offer := s.offer.CloneVT()
		offer.Index, offer.Round, offer.IsProvisional = s.index.Load(), offer.Round+1, !isLast
		for _, file := range files {
			offer.Files = append(offer.Files, &peerpb.SnapshotFile{Name: file.Name, Size: uint64(file.ByteCount)})
		}
		s.setFiles(offer)
		s.repeat()
	})
}

func (s *sender) postBatch(batch *chunkBatch) {
	s.post(func() {
		s.batches, s.readCount = append(s.batches, batch), batch.getEndIndex()
		s.continueStream()
	})
}

func (s *sender) sendChunk(index uint64) (byteCount int) {
	position := 0
	for s.batches[position].getEndIndex() <= index {
		position++
	}
	batch := s.batches[position]
	chunk := batch.chunks[index-batch.firstIndex]
	if index < s.sentCount {
		batch.isRepeated = true
	} else { // Here, the checksum overlaps the next read from the disk.
		chunk.Checksum = crc32.Checksum(chunk.Data, checksumTable)
	}
	s.send(&peerpb.SnapshotMessage{Chunk: chunk})
	return len(chunk.Data)
}

func (s *sender) closeStream() {
	if s.reader != nil {
		s.reader.stream.Close()
		s.reader = nil
	}
}

func (s *sender) cleanUp(result error) {
	s.closeStream()
	if result == nil {
		s.releaseChunks(s.sentCount)
	}
	if s.batches = nil; s.share != nil {
		s.share.close()
	}
	s.done(result)
}
