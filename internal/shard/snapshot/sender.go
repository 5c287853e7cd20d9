package snapshot

import (
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// A draft that took minDraftDuration is followed by another, up to maxDraftCount.
	minDraftDuration = 3 * time.Second
	maxDraftCount    = 5
	// A file's verification and the next round take the sender a while, so they
	// start when the pulls are within prefetchChunks; the next round, no earlier
	// than in the last quarter of this one.
	prefetchChunks = (128 << 20) / chunkBytes
)

type sender struct {
	*Transfer
	source Source
	done   func(error)

	isAccepted bool
	// locations has an element for each of offer.Files.
	locations []location
	// roundStart and roundBytes describe the last round that was offered.
	roundStart     time.Duration
	roundBytes     uint64
	directoryCount int

	// verifiedCount is the number of files that may be sent. The pulls of later ones wait.
	verifiedCount int
	waitingPulls  []uint64
	// pulledCount is one more than the highest chunk index that was pulled.
	pulledCount uint64
}

type location struct {
	fs   vfs.FS
	path string
}

func (s *sender) getDirectory() string { return s.Layout.Snapshot(s.id) }

// repeat also tells a receiver that is paced or installing that the sender is alive.
func (s *sender) repeat() { s.send(&peerpb.SnapshotMessage{Offer: s.offer}) }

func (s *sender) handle(message *peerpb.SnapshotMessage) error {
	switch pull := message.Pull; {
	case message.Accept && !s.isAccepted:
		s.isAccepted = true
		if message.AcceptsRounds {
			s.startDraft()
		} else {
			s.startLastRound(nil)
		}
	case pull != nil && pull.Index < s.getChunkCount() && !slices.Contains(s.waitingPulls, pull.Index):
		s.waitingPulls, s.pulledCount = append(s.waitingPulls, pull.Index), max(s.pulledCount, pull.Index+1)
		return s.advance()
	}
	return nil
}

// advance answers the pulls of verified files, and starts the next step that needs the disk.
func (s *sender) advance() error {
	verifiedChunkCount := s.firstChunks[s.verifiedCount]
	slices.Sort(s.waitingPulls)
	for ; len(s.waitingPulls) > 0 && s.waitingPulls[0] < verifiedChunkCount; s.waitingPulls = s.waitingPulls[1:] {
		if err := s.sendChunk(s.waitingPulls[0]); err != nil {
			return err
		}
	}
	switch {
	case s.isBusy:
	case s.verifiedCount < len(s.locations):
		if verifiedChunkCount < s.pulledCount+prefetchChunks {
			s.verifyNextFile()
		}
	case !s.offer.IsProvisional || s.pulledCount+min(prefetchChunks, s.roundBytes/chunkBytes/4) < s.getChunkCount():
	case s.isAnotherDraftUseful():
		s.startDraft()
	default:
		s.startLastRound(vfs.NewMem())
	}
	return nil
}

// isAnotherDraftUseful reports that flushes have had time to add files.
func (s *sender) isAnotherDraftUseful() bool {
	return s.Runtime.Elapsed()-s.roundStart >= minDraftDuration && s.offer.Round < maxDraftCount
}

func (s *sender) verifyNextFile() {
	file, spans := s.locations[s.verifiedCount], s.offer.Shard.Range().Spans()
	s.runStep(func(done func(error)) {
		if file.fs != s.FS {
			done(nil) // It was just written to memory.
			return
		}
		s.Runtime.Go(func() { done(s.VerifyFile(file.path, spans)) })
	}, func() error {
		s.verifiedCount++
		return s.advance()
	})
}

func (s *sender) startDraft() { s.startRound(true, nil, s.source.WriteDraft) }

func (s *sender) startLastRound(memory vfs.FS) {
	s.startRound(false, memory, func(directory string, done func(ids.Index, error)) {
		s.source.WriteCheckpoint(directory, memory, done)
	})
}

// startRound offers the files that write puts in a new directory, and in memory if that is set.
func (s *sender) startRound(isDraft bool, memory vfs.FS, write func(string, func(ids.Index, error))) {
	directories := []location{{s.FS, s.FS.PathJoin(s.getDirectory(), strconv.Itoa(s.directoryCount))}}
	s.directoryCount++
	if memory != nil {
		directories = append(directories, location{memory, ""})
	}
	s.runStep(func(done func(error)) {
		write(directories[0].path, func(index ids.Index, err error) {
			s.index.Store(uint64(index))
			done(err)
		})
	}, func() error { return s.offerFiles(directories, isDraft) })
}

// offerFiles offers the files in directories that the receiver lacks.
func (s *sender) offerFiles(directories []location, isDraft bool) error {
	offer := s.offer.CloneVT()
	offer.Index, offer.Round, offer.IsProvisional = s.index.Load(), offer.Round+1, isDraft
	locations, roundBytes := s.locations, uint64(0)
	isObsolete := map[string]bool{}
	for _, file := range offer.Files {
		isObsolete[file.Name] = true
	}
	for _, directory := range directories {
		names, err := directory.fs.List(directory.path)
		if err != nil {
			return err
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			wasSent := isObsolete[name]
			delete(isObsolete, name)
			// A store never changes a table file, and never reuses its name.
			if wasSent && strings.HasSuffix(name, ".sst") {
				continue
			}
			path := directory.fs.PathJoin(directory.path, name)
			info, err := directory.fs.Stat(path)
			if err != nil {
				return err
			}
			offer.Files = append(offer.Files, &peerpb.SnapshotFile{Name: name, Size: uint64(info.Size())})
			locations = append(locations, location{directory.fs, path})
			roundBytes += uint64(info.Size())
		}
	}
	// If the store gains files as fast as they are copied, each draft only makes the last round longer.
	if isDraft && s.offer.Round > 0 && roundBytes >= s.roundBytes {
		s.startLastRound(vfs.NewMem())
		return nil
	}
	s.locations, s.roundStart, s.roundBytes = locations, s.Runtime.Elapsed(), roundBytes
	offer.ObsoleteNames = slices.Sorted(maps.Keys(isObsolete))
	s.setFiles(offer)
	s.repeat()
	return s.advance()
}

func (s *sender) sendChunk(index uint64) error {
	position, offset, size := s.locateChunk(index)
	data := make([]byte, size)
	if size > 0 {
		file, err := s.locations[position].fs.Open(s.locations[position].path)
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
