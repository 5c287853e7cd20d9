package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

const shrinkFileName = "shrink.tmp"

// minShrinkGain is the least ratio of a segment to the live entries that a shrink copies.
const minShrinkGain = 4

// extentMap has an element for the offset of each live entry of a segment. A shrink sets it to the entry's new extent.
type extentMap map[int64]extent

// ShrinkSegments starts to drop the data of dead entries from the segments that are older than
// the newest keepBytes, and hold little else. It is for segments that cannot be freed yet.
// Every mutation stays, with each entry's index and term, so a replay ends in the same state.
func (l *Log) ShrinkSegments(keepBytes int64) {
	s, groups, firstKept := l.segments, l.listGroups(), l.segments.findFirstKept(keepBytes)
	s.mu.Lock()
	segments := slices.Clone(s.live)
	s.mu.Unlock()
	var tasks []func()
	for _, old := range segments {
		if old.number >= firstKept || old.isShrunk.Load() {
			continue
		}
		var liveBytes int64
		visitSlots(groups, old, func(slots []slot) {
			last := &slots[len(slots)-1]
			liveBytes += last.bytesBefore + int64(last.extent.length) - slots[0].bytesBefore
		})
		if minShrinkGain*liveBytes > l.options.SegmentBytes || old.isShrunk.Swap(true) {
			continue
		}
		live := extentMap{}
		visitSlots(groups, old, func(slots []slot) {
			for i := range slots {
				live[slots[i].extent.offset] = extent{}
			}
		})
		tasks = append(tasks, func() {
			if err := s.shrinkSegment(old, live); err != nil {
				l.options.Logger.Warn("cannot shrink a segment of the raft log", "segment", old.number.String(), "error", err)
				l.options.Runtime.After(spareTimeout, func() { old.isShrunk.Store(false) })
			}
		})
	}
	if len(tasks) == 0 {
		return
	}
	// The writes that dropped the other entries must be durable first.
	l.Append(func() {
		for _, task := range tasks {
			s.queue.Post(task)
		}
	})
}

// visitSlots passes each group's live entries in a sealed segment, if it has any, under the group's mutex.
func visitSlots(groups []*Group, sealed *segment, visit func([]slot)) {
	for _, g := range groups {
		g.mu.Lock()
		start := sort.Search(len(g.slots), func(i int) bool { return g.slots[i].segmentNumber() >= sealed.number })
		if end := sort.Search(len(g.slots), func(i int) bool { return g.slots[i].segmentNumber() > sealed.number }); end > start {
			visit(g.slots[start:end])
		}
		g.mu.Unlock()
	}
}

// shrinkSegment replaces old's file atomically. After a crash, either version is valid.
func (s *segmentSet) shrinkSegment(old *segment, live extentMap) error {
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
	content, err := dropEntryData(content, batchAddress{LogID: s.log.id, Segment: old.number}, live)
	if err != nil {
		return err
	}
	temporaryPath := s.fs.PathJoin(s.log.options.Directory, shrinkFileName)
	if err := diskio.WriteFile(s.fs, temporaryPath, content, diskio.LogCategory); err != nil {
		return err
	}
	shrunk := &segment{number: old.number, usedBytes: int64(len(content)), fileBytes: int64(len(content))}
	if shrunk.file, err = s.fs.Open(temporaryPath); err != nil {
		return err
	}
	if err := s.fs.Rename(temporaryPath, s.getPath(old.number)); err != nil {
		return errors.Join(err, shrunk.file.Close())
	}
	s.syncNames()
	s.replaceSegment(old, shrunk, live)
	if len(live) == 0 {
		err = shrunk.close(errSegmentFreed)
	}
	// A read that still has an old extent then looks its entry up again.
	return errors.Join(err, old.close(errSegmentFreed))
}

func (s *segmentSet) replaceSegment(old, shrunk *segment, live extentMap) {
	shrunk.isShrunk.Store(true)
	visitSlots(s.log.listGroups(), old, func(slots []slot) {
		for i := range slots {
			slots[i].segment, slots[i].extent = shrunk, live[slots[i].extent.offset]
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, segments := range [...][]*segment{s.obsolete, s.live} {
		if i := slices.Index(segments, old); i >= 0 {
			segments[i] = shrunk
		}
	}
}

// dropEntryData returns one batch with the mutations of the sealed segment that begins at start,
// and the data of only the entries in live.
func dropEntryData(content []byte, start batchAddress, live extentMap) ([]byte, error) {
	buffer := make([]byte, batchHeaderBytes)
	for address := start; ; {
		header, ok := decodeBatchHeader(content, address)
		if !ok || !header.hasValidPayload(content) {
			return nil, fmt.Errorf("%w: the batch at offset %d is invalid", ErrCorrupt, address.Offset)
		}
		payload := header.newDecoder(content)
		for payload.offset < len(payload.data) {
			m, oldExtents, err := payload.readMutation()
			if err != nil {
				return nil, err
			}
			for i, entry := range m.entries {
				if _, isLive := live[oldExtents[i].offset]; !isLive {
					entry.Data = nil
				}
			}
			var extents []extent
			buffer, extents = m.appendTo(buffer, nil)
			for i, old := range oldExtents {
				if _, isLive := live[old.offset]; isLive {
					live[old.offset] = extents[i]
				}
			}
		}
		if address.Offset = roundUpToBlock(int64(payload.offset)); header.IsSealed {
			header.Address = start
			buffer = header.finishPayload(buffer)
			header.encodeInto(buffer)
			return buffer, nil
		}
	}
}
