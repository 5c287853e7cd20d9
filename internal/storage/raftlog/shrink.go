package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

const shrinkFileName = "shrink.tmp"

// ShrinkSegments starts to drop the entries' data from the segments that are older than the newest
// keepBytes and hold no live entry. It is for segments that an even older one keeps from being freed.
// Every mutation stays, with each entry's index and term, so a replay ends in the same state.
func (l *Log) ShrinkSegments(keepBytes int64) {
	s, groups, firstKept := l.segments, l.listGroups(), l.segments.findFirstKept(keepBytes)
	s.mu.Lock()
	segments := slices.Clone(s.live)
	s.mu.Unlock()
	segments = slices.DeleteFunc(segments, func(old *segment) bool {
		return old.number >= firstKept || old.isShrunk.Load() ||
			slices.ContainsFunc(groups, func(g *Group) bool { return g.hasEntryIn(old.number) }) || old.isShrunk.Swap(true)
	})
	if len(segments) == 0 {
		return
	}
	// The writes that dropped the entries must be durable first.
	l.Append(func() {
		for _, old := range segments {
			s.queue.Post(func() {
				if err := s.shrinkSegment(old); err != nil {
					l.options.Logger.Warn("cannot shrink a segment of the raft log", "segment", old.number.String(), "error", err)
					l.options.Runtime.After(spareTimeout, func() { old.isShrunk.Store(false) })
				}
			})
		}
	})
}

func (g *Group) hasEntryIn(number segmentNumber) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := sort.Search(len(g.slots), func(i int) bool { return g.slots[i].segmentNumber() >= number })
	return i < len(g.slots) && g.slots[i].segmentNumber() == number
}

// shrinkSegment replaces old's file atomically. After a crash, either version is valid.
func (s *segmentSet) shrinkSegment(old *segment) error {
	s.mu.Lock()
	isLive, usedBytes := old.number >= s.live[0].number, old.usedBytes
	s.mu.Unlock()
	if !isLive || s.isClosed || s.log.getFailure() != nil {
		return nil
	}
	content := make([]byte, usedBytes)
	if err := old.readAt(content, 0); err != nil {
		return err
	}
	content, err := dropEntryData(content, batchAddress{LogID: s.log.id, Segment: old.number})
	if err != nil {
		return err
	}
	temporaryPath := s.fs.PathJoin(s.log.options.Directory, shrinkFileName)
	if err := diskio.WriteFile(s.fs, temporaryPath, content, diskio.LogCategory); err != nil {
		return err
	}
	if err := s.fs.Rename(temporaryPath, s.getPath(old.number)); err != nil {
		return err
	}
	s.syncNames()
	s.mu.Lock()
	old.usedBytes, old.fileBytes = int64(len(content)), int64(len(content))
	s.mu.Unlock()
	return old.close(errSegmentFreed)
}

// dropEntryData returns one batch with the mutations of the sealed segment that begins at start.
func dropEntryData(content []byte, start batchAddress) ([]byte, error) {
	buffer := make([]byte, batchHeaderBytes)
	for address := start; ; {
		header, ok := decodeBatchHeader(content, address)
		if !ok || !header.hasValidPayload(content) {
			return nil, fmt.Errorf("%w: the batch at offset %d is invalid", ErrCorrupt, address.Offset)
		}
		payload := header.newDecoder(content)
		for payload.offset < len(payload.data) {
			m, _, err := payload.readMutation()
			if err != nil {
				return nil, err
			}
			for _, entry := range m.entries {
				entry.Data = nil
			}
			buffer, _ = m.appendTo(buffer, nil)
		}
		if address.Offset = roundUpToBlock(int64(payload.offset)); header.IsSealed {
			header.Address = start
			buffer = header.finishPayload(buffer)
			header.encodeInto(buffer)
			return buffer, nil
		}
	}
}
