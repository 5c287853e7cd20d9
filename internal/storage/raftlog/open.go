package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/platform/diskio"
)

// Open opens the log in options.Directory, or creates it. It drops a torn tail.
// For any other damage it returns an error that matches ErrCorrupt. Everything
// that the returned log shows is durable.
func Open(options Options) (*Log, error) {
	options.setDefaults()
	l := &Log{options: options}
	l.segments = &segmentSet{log: l, fs: options.FS, queue: env.NewQueue(options.Runtime)}
	l.segments.retry = noSpaceRetry{log: l, queue: l.segments.queue}
	l.writer = &writer{log: l, queue: env.NewQueue(options.Runtime), cache: entryCache{limitBytes: options.CacheBytes}}
	l.writer.retry = noSpaceRetry{log: l, queue: l.writer.queue}
	l.writer.flushTask = l.writer.flush

	r := recovery{log: l}
	if err := r.recoverLog(); err != nil {
		return nil, fmt.Errorf("open raft log in %s: %w", options.Directory, err)
	}
	return l, nil
}

// recovery replays the segments into a new Log.
type recovery struct {
	log     *Log
	content []byte // of the segment being read

	end        batchAddress // where the next batch is expected
	last       batchHeader  // of the last valid batch
	isTailTorn bool         // a valid header with an invalid payload is at end
}

func (r *recovery) recoverLog() error {
	l, s := r.log, r.log.segments
	logID, err := s.readOrCreateFormat()
	if err != nil {
		return err
	}
	l.id = logID
	// A process that was killed may have left file names that are not durable.
	if err := diskio.SyncDirectory(s.fs, l.options.Directory); err != nil {
		return err
	}
	if err := r.openSegments(); err != nil {
		return err
	}
	oldest := s.live[0].number
	r.end, r.last.FirstSegment = batchAddress{LogID: logID, Segment: oldest}, 1
	for _, segment := range s.live {
		if err := r.replaySegment(segment); err != nil {
			return fmt.Errorf("segment %s: %w", segment.number, err)
		}
	}
	liveCount := int(r.end.Segment-oldest) + 1
	if r.last.FirstSegment < oldest {
		return fmt.Errorf("%w: segment %s is missing", ErrCorrupt, oldest-1)
	}
	if liveCount > len(s.live) {
		return fmt.Errorf("%w: segment %s is missing", ErrCorrupt, r.end.Segment)
	}
	s.live, s.spares = slices.Clone(s.live[:liveCount]), s.live[liveCount:]
	if err := r.repairTail(); err != nil {
		return err
	}

	l.groups = slices.DeleteFunc(l.groups, (*Group).isEmpty)
	w := l.writer
	if w.file, err = s.openForWriting(r.end.Segment); err != nil {
		return err
	}
	bypassPageCache(w.file)
	w.segment, w.header = s.live[liveCount-1], r.last
	w.header.Address = r.end
	l.position, l.mayFreeSegment = r.last.Position, true
	l.syncedPosition.Store(uint64(l.position))
	s.recordBatch(r.end.Offset, r.last.FirstSegment)
	s.queue.Post(s.maintainFiles)
	return nil
}

// openSegments takes the newest segments without a gap as live. Any others must
// be obsolete ones whose deletion did not survive a crash.
func (r *recovery) openSegments() error {
	s := r.log.segments
	numbers, err := s.listSegments()
	if err != nil {
		return err
	}
	if len(numbers) == 0 {
		return fmt.Errorf("%w: all segments are missing", ErrCorrupt)
	}
	for i, number := range numbers {
		segment, err := s.openSegment(number)
		if err != nil {
			return err
		}
		if i > 0 && number != numbers[i-1]+1 {
			s.obsolete, s.live = append(s.obsolete, s.live...), nil
		}
		s.live = append(s.live, segment)
	}
	return s.findIndexFiles()
}

// replaySegment applies the segment's batches and, unless the last one seals
// it, checks that no batch lies beyond the end of the log.
func (r *recovery) replaySegment(segment *segment) error {
	if segment.mayHaveIndexFile.Load() {
		summary, err := r.readIndexFile(segment)
		if err == nil {
			return r.applySummary(segment, summary)
		}
		r.log.options.Logger.Info("ignoring an index file of the raft log", "segment", segment.number.String(), "error", err)
		if err := segment.removeIndexFile(); err != nil {
			return err
		}
		segment.mayHaveIndexFile.Store(false)
	}
	if err := r.readContent(segment); err != nil {
		return err
	}
	if r.end.Segment == segment.number {
		summary, err := summarizeSegment(r.content, r.end)
		if err == nil {
			err = r.applySummary(segment, summary)
		}
		if err != nil || summary.last.IsSealed {
			return err
		}
	}
	address := batchAddress{LogID: r.end.LogID, Segment: segment.number}
	if r.end.Segment == segment.number {
		address.Offset = r.end.Offset + blockBytes
	}
	for ; address.Offset < segment.fileBytes; address.Offset += blockBytes {
		if _, ok := decodeBatchHeader(r.content, address); ok {
			return fmt.Errorf("%w: the batch at offset %d follows an invalid batch at offset %d of segment %s",
				ErrCorrupt, address.Offset, r.end.Offset, r.end.Segment)
		}
	}
	return nil
}

func (r *recovery) readContent(file *segment) error {
	r.content = slices.Grow(r.content[:0], int(file.fileBytes))[:file.fileBytes]
	return file.readAt(r.content, 0)
}

func (r *recovery) applySummary(segment *segment, summary *segmentSummary) error {
	if r.isTailTorn = summary.isTailTorn; summary.usedBytes == 0 {
		return nil
	}
	if summary.first.Position < r.last.Position {
		return fmt.Errorf("%w: the batch at offset 0 is out of order", ErrCorrupt)
	}
	for m := range summary.iterateMutations {
		for position := range m.listBlocks() {
			m.packed.blocks[position].segment = segment
		}
		r.log.getGroup(m.shard).applyMutation(m)
	}
	r.last, r.end.Offset, segment.usedBytes = summary.last, summary.usedBytes, summary.usedBytes
	if r.last.IsSealed {
		r.end.Segment, r.end.Offset = segment.number+1, 0
	}
	return nil
}

// repairTail makes what was replayed durable, and what was dropped stay dropped.
func (r *recovery) repairTail() error {
	// The last batch may be in the page cache only, and after a failed sync the
	// kernel counts those pages as clean. Only a new write reaches the disk.
	if last := r.last.Address; last.Segment != 0 {
		live := r.log.segments.live
		batch := make([]byte, batchHeaderBytes+r.last.PayloadBytes)
		if err := live[last.Segment-live[0].number].readAt(batch, last.Offset); err != nil {
			return err
		}
		if err := r.overwriteDurably(last, batch); err != nil {
			return err
		}
	}
	if !r.isTailTorn {
		return nil
	}
	r.log.options.Logger.Info("dropping torn tail of raft log", "segment", r.end.Segment.String(), "offset", r.end.Offset)
	return r.overwriteDurably(r.end, make([]byte, batchHeaderBytes))
}

func (r *recovery) overwriteDurably(address batchAddress, data []byte) error {
	file, err := r.log.segments.openForWriting(address.Segment)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, address.Offset)
	return errors.Join(err, file.SyncData(), file.Close())
}
