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
	startTime  time.Duration

	isAccepted bool
	// stream is nil before it has opened, and after its last file.
	stream Stream
	// contents has an element for each of offer.Files, which is nil once the receiver has written it.
	contents      [][]byte
	releasedCount int
	// roundStart is the index of the last round's first chunk.
	roundStart uint64
	// pulledCount is one more than the highest chunk index that was pulled.
	pulledCount uint64
	// repeatedCount is the same for the chunks that were sent twice. The network may still hold such a chunk's memory.
	repeatedCount uint64
}

// repeat also tells a receiver that is paced or installing that the sender is alive.
func (s *sender) repeat() {
	s.send(&peerpb.SnapshotMessage{Offer: s.offer, Pace: s.manager.delays.getPace()})
}

func (s *sender) handle(message *peerpb.SnapshotMessage) error {
	switch pull := message.Pull; {
	case message.Accept && !s.isAccepted:
		s.isAccepted = true
		s.startStream(message.AcceptsTables)
	case pull != nil && pull.Index < s.getChunkCount() && pull.Index >= s.firstChunks[s.releasedCount]:
		s.sendChunk(pull.Index)
		// The receiver pulls no further than windowChunks beyond what it has written.
		for ; s.firstChunks[s.releasedCount+1]+windowChunks <= s.pulledCount; s.releasedCount++ {
			if s.stream != nil && s.firstChunks[s.releasedCount] >= s.repeatedCount {
				s.stream.Recycle(s.contents[s.releasedCount])
			}
			s.contents[s.releasedCount] = nil
		}
		s.continueStream()
	}
	return nil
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
		s.stream = stream
		s.index.Store(uint64(stream.GetIndex()))
		s.continueStream()
	})
}

// continueStream keeps about one round and one window ready beyond the pulls.
func (s *sender) continueStream() {
	if s.stream == nil || s.isBusy || s.isFinished || s.roundStart >= s.pulledCount+windowChunks {
		return
	}
	var files []storage.StreamedFile
	var isLast bool
	s.runStep(func(done func(error)) {
		s.manager.steps.submit(job{s.startTime, func() (hasMore bool) {
			var err error
			files, isLast, err = s.stream.WriteStep()
			if hasMore = len(files) == 0 && err == nil; !hasMore {
				done(err)
			}
			return hasMore
		}})
	}, func() error {
		s.offerFiles(files, isLast)
		s.continueStream()
		return nil
	})
}

func (s *sender) offerFiles(files []storage.StreamedFile, isLast bool) {
	offer := s.offer.CloneVT()
	offer.Index, offer.Round, offer.IsProvisional = s.index.Load(), offer.Round+1, !isLast
	s.roundStart = s.getChunkCount()
	for _, file := range files {
		offer.Files = append(offer.Files, &peerpb.SnapshotFile{Name: file.Name, Size: uint64(len(file.Data))})
		s.contents = append(s.contents, file.Data)
	}
	if isLast {
		s.closeStream()
	}
	s.setFiles(offer)
	s.repeat()
}

func (s *sender) sendChunk(index uint64) {
	if index < s.pulledCount {
		s.repeatedCount = max(s.repeatedCount, index+1)
	}
	for ; s.pulledCount <= index; s.pulledCount++ {
		_, _, size := s.locateChunk(s.pulledCount)
		s.byteCount.Add(size)
	}
	position, offset, size := s.locateChunk(index)
	data := s.contents[position][offset:][:size]
	s.send(&peerpb.SnapshotMessage{
		Chunk: &peerpb.SnapshotChunk{Index: index, Data: data, Checksum: crc32.Checksum(data, checksumTable)},
	})
}

func (s *sender) closeStream() {
	if s.stream != nil {
		s.stream.Close()
		s.stream = nil
	}
}

func (s *sender) cleanUp(result error) {
	s.closeStream()
	s.done(result)
}
