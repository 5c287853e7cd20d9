package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
)

// An index file holds the segmentSummary of one sealed segment:
//
//	the headers of the first and the last batch
//	indexFileVersion, and the segment's fileBytes, usedBytes, and shrunkLiveBytes plus one if it is shrunk
//	each mutation without entries, followed by its blocks
//	a CRC-32C of all that
//
// It is only a cache. Open reads the segment itself if the file is missing or invalid, or names
// another size or first batch, as after a shrink by a release that does not know index files.
const (
	indexFileSuffix  = ".index"
	indexFileVersion = 1
)

var errIndexMismatch = errors.New("the index file is damaged, or describes another file")

// IndexSegments starts to write the index files of the segments that are older than the newest keepBytes.
func (l *Log) IndexSegments(keepBytes int64) {
	s, firstKept := l.segments, l.segments.findFirstKept(keepBytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, old := range s.live {
		if old.number >= firstKept || s.indexCount.Load() >= maxPendingShrinks {
			break
		}
		if old.mayHaveIndexFile.Swap(true) {
			continue
		}
		s.postIndexWrite(old, func() ([]byte, error) {
			content, err := s.readSealedContent(old)
			if err != nil {
				return nil, err
			}
			return s.buildIndexFile(old, content)
		})
	}
}

// postIndexWrite requires sealed.mayHaveIndexFile.
func (s *segmentSet) postIndexWrite(sealed *segment, buildIndex func() ([]byte, error)) {
	s.indexCount.Add(1)
	s.postSlowTask(slowTask{segment: sealed, run: func() error {
		index, err := buildIndex()
		if err != nil {
			return err
		}
		return diskio.WriteFile(s.fs, sealed.path+indexFileSuffix, index, vfs.WriteCategoryUnspecified)
	}, finish: func(isLive bool, err error) {
		if s.indexCount.Add(-1); !isLive && !s.isClosed {
			err = sealed.removeIndexFile() // freeSegment may have preceded the write.
		}
		if err != nil && !s.isClosed {
			s.log.options.Logger.Warn("cannot index a segment of the raft log", "segment", sealed.number.String(), "error", err)
		}
	}})
}

func (s *segmentSet) buildIndexFile(sealed *segment, content []byte) ([]byte, error) {
	summary, err := summarizeSegment(content, batchAddress{LogID: s.log.id, Segment: sealed.number})
	if err != nil {
		return nil, err
	}
	if !summary.last.IsSealed {
		return nil, fmt.Errorf("%w: the batch at offset %d is invalid", ErrCorrupt, summary.usedBytes)
	}
	return encodeIndexFile(sealed, summary), nil
}

func encodeIndexFile(sealed *segment, summary *segmentSummary) []byte {
	data := make([]byte, 2*batchHeaderBytes)
	summary.first.encodeInto(data)
	summary.last.encodeInto(data[batchHeaderBytes:])
	var shrunkSize uint64
	if sealed.isShrunk {
		shrunkSize = uint64(sealed.shrunkLiveBytes) + 1
	}
	data = appendNumbers(data, indexFileVersion, uint64(sealed.fileBytes), uint64(summary.usedBytes), shrunkSize)
	for m := range summary.iterateMutations {
		data, _ = m.appendTo(data, nil)
		data = appendNumbers(data, uint64(len(m.listBlocks())))
		for _, b := range m.listBlocks() {
			data = appendNumbers(data, uint64(b.firstIndex), uint64(b.lastIndex), uint64(b.term),
				uint64(b.endBytes-b.startBytes), uint64(b.endOffset), uint64(len(b.encoded)))
			data = append(data, b.encoded...)
		}
	}
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data))
}

// decodeIndexFile takes the header of sealed's first batch. It restores what sealed's shrink has recorded.
func decodeIndexFile(data []byte, sealed *segment, first batchHeader) (*segmentSummary, error) {
	end := len(data) - crc32.Size
	if end < 2*batchHeaderBytes || computeChecksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, errIndexMismatch
	}
	summary := &segmentSummary{mutations: map[ids.ShardID]*[]mutation{}}
	summary.first, _ = decodeHeaderFields(data)
	summary.last, _ = decodeHeaderFields(data[batchHeaderBytes:])
	d := decoder{data: data[:end], offset: 2 * batchHeaderBytes}
	if summary.first != first || !summary.last.IsSealed || d.readNumber() != indexFileVersion || d.readNumber() != uint64(sealed.fileBytes) {
		return nil, errIndexMismatch
	}
	summary.usedBytes = int64(d.readNumber())
	shrunkSize := d.readNumber()
	for d.offset < end && !d.isMalformed {
		m, _, err := d.readLocations(nil)
		if err != nil {
			return nil, err
		}
		m.metadata, m.packed = bytes.Clone(m.metadata), &packedIndex{}
		for count := d.readNumber(); count > 0 && !d.isMalformed; count-- {
			m.packed.blocks = append(m.packed.blocks, slotBlock{
				firstIndex: ids.Index(d.readNumber()), lastIndex: ids.Index(d.readNumber()), term: ids.Term(d.readNumber()),
				endBytes: int64(d.readNumber()), endOffset: int64(d.readNumber()), encoded: bytes.Clone(d.readBytes()),
			})
		}
		mutations := summary.getMutations(m.shard)
		*mutations = append(*mutations, m)
	}
	if d.isMalformed {
		return nil, errIndexMismatch
	}
	if sealed.isShrunk = shrunkSize > 0; sealed.isShrunk {
		sealed.shrunkLiveBytes = int64(shrunkSize - 1)
	}
	return summary, nil
}

func (r *recovery) readIndexFile(sealed *segment) (*segmentSummary, error) {
	header := make([]byte, batchHeaderBytes)
	if err := sealed.readAt(header, 0); err != nil {
		return nil, err
	}
	first, ok := decodeBatchHeader(header, r.end)
	if !ok {
		return nil, errIndexMismatch
	}
	indexFile, err := r.log.segments.openFile(sealed.number, sealed.path+indexFileSuffix)
	if err == nil {
		err = r.readContent(indexFile)
	}
	if err != nil {
		return nil, err
	}
	return decodeIndexFile(r.content, sealed, first)
}

// findIndexFiles marks the live segments that have one, and deletes the others.
func (s *segmentSet) findIndexFiles() error {
	names, err := s.fs.List(s.log.options.Directory)
	for _, name := range slices.Sorted(slices.Values(names)) {
		segmentName, isIndexFile := strings.CutSuffix(name, indexFileSuffix)
		number, isSegment := parseSegmentName(segmentName)
		switch position := number - s.live[0].number; {
		case !isIndexFile || !isSegment:
		case position < segmentNumber(len(s.live)):
			s.live[position].mayHaveIndexFile.Store(true)
		default:
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.log.options.Directory, name)))
		}
	}
	return err
}

func (s *segment) removeIndexFile() error {
	if !s.mayHaveIndexFile.Load() {
		return nil
	}
	if err := s.fs.Remove(s.path + indexFileSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
