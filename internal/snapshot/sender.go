package snapshot

import (
	"errors"
	"hash/crc32"
	"slices"

	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/peerpb"
)

type sender struct {
	*Transfer
	checkpoint Checkpoint
	done       func(error)
	isAccepted bool
}

func (s *sender) getDirectory() string { return s.Layout.Snapshot(s.id) }

// repeat also tells a receiver that is paced or installing that the sender is alive.
func (s *sender) repeat() { s.send(&peerpb.SnapshotMessage{Offer: s.offer}) }

func (s *sender) handle(message *peerpb.SnapshotMessage) error {
	switch {
	case message.Accept && !s.isAccepted:
		s.isAccepted = true
		s.runBusy(s.writeCheckpoint, func(err error) {
			if err == nil && !s.isFinished {
				err = s.offerFiles()
			}
			if err != nil {
				s.finish(err)
			}
		})
	case message.Pull != nil && message.Pull.Index < s.getChunkCount():
		return s.sendChunk(message.Pull.Index)
	}
	return nil
}

func (s *sender) writeCheckpoint(done func(error)) {
	s.checkpoint(s.getDirectory(), func(index ids.Index, err error) {
		s.index.Store(uint64(index))
		done(err)
	})
}

func (s *sender) offerFiles() error {
	names, err := s.FS.List(s.getDirectory())
	if err != nil {
		return err
	}
	slices.Sort(names)
	offer := s.offer.CloneVT()
	offer.Index = s.index.Load()
	for _, name := range names {
		info, err := s.FS.Stat(s.FS.PathJoin(s.getDirectory(), name))
		if err != nil {
			return err
		}
		offer.Files = append(offer.Files, &peerpb.SnapshotFile{Name: name, Size: uint64(info.Size())})
	}
	s.setFiles(offer)
	s.repeat()
	return nil
}

func (s *sender) sendChunk(index uint64) error {
	described, offset, size := s.locateChunk(index)
	path := s.FS.PathJoin(s.getDirectory(), described.Name)
	if offset == 0 {
		if err := s.VerifyFile(path, s.offer.Shard.Range().Spans()); err != nil {
			return err
		}
	}
	data := make([]byte, size)
	if size > 0 {
		file, err := s.FS.Open(path)
		if err != nil {
			return err
		}
		_, err = file.ReadAt(data, int64(offset))
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	s.byteCount.Add(size)
	s.send(&peerpb.SnapshotMessage{
		Chunk: &peerpb.SnapshotChunk{Index: index, Data: data, Checksum: crc32.Checksum(data, checksumTable)},
	})
	return nil
}

func (s *sender) cleanUp(result error) {
	s.removeDirectory(s.getDirectory())
	s.done(result)
}
