package raftlog

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
)

func (h *harness) readFile(name string) []byte {
	content, err := diskio.ReadFile(h.memory, path.Join(testDirectory, name))
	require.NoError(h.t, err)
	return content
}

func (h *harness) writeFile(name string, content []byte) {
	file, err := h.memory.Create(path.Join(testDirectory, name), vfs.WriteCategoryUnspecified)
	require.NoError(h.t, err)
	defer file.Close()
	_, err = file.WriteAt(content, 0)
	require.NoError(h.t, err)
}

func (h *harness) flipBit(name string, offset int64) {
	content := h.readFile(name)
	content[offset] ^= 1 << h.random.IntN(8)
	h.writeFile(name, content)
}

// newRecycledLog returns an open log of shard 1 that has freed its first segments.
func newRecycledLog(t *testing.T, seed uint64) *harness {
	h := newHarness(t, seed).openLog()
	h.appendDurably(Write{Shard: 1, Metadata: []byte("catalog")})
	h.appendEntries(1, 12, blockBytes)
	h.appendDurably(Write{Shard: 1, TruncateThrough: 10})
	h.appendEntries(1, 14, blockBytes)
	require.Greater(t, h.listSegments()[0], segmentNumber(1))
	return h
}

func TestFlippedBitIsReportedOrHarmless(t *testing.T) {
	reportedCount := 0
	for seed := range uint64(200) {
		h := newRecycledLog(t, seed)
		expected, position := h.readAllEntries(1), h.log.SyncedPosition()
		require.NoError(t, h.closeLog())
		segment := h.log.segments.live[h.random.IntN(len(h.log.segments.live))]
		offset := h.random.Int64N(max(segment.usedBytes, 1))
		if seed%2 == 0 {
			offset = offset/blockBytes*blockBytes + h.random.Int64N(batchHeaderBytes)
		}
		h.flipBit(segment.number.String(), offset)
		if err := h.tryOpen(); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			reportedCount++
			continue
		}
		require.Equal(t, position, h.log.SyncedPosition())
		require.Equal(t, expected, h.readAllEntries(1))
	}
	require.Greater(t, reportedCount, 100)
}

func TestMissingSegmentsAreReported(t *testing.T) {
	liveCount := len(newRecycledLog(t, 0).log.segments.live)
	for first := range liveCount {
		for last := first; last < liveCount; last++ {
			h := newRecycledLog(t, 0)
			for _, segment := range h.log.segments.live[first : last+1] {
				require.NoError(t, h.memory.Remove(h.log.segments.getPath(segment.number)))
			}
			require.ErrorIs(t, h.tryOpen(), ErrCorrupt, "live segments %d to %d removed", first, last)
		}
	}
}

func TestTruncatedSegmentIsReported(t *testing.T) {
	h := newRecycledLog(t, 0)
	name := h.log.segments.live[1].number.String()
	h.writeFile(name, h.readFile(name)[:2*blockBytes])
	require.ErrorIs(t, h.tryOpen(), ErrCorrupt)
}

func TestFormatVersionRisesWithFirstMoveOrDeletion(t *testing.T) {
	for _, write := range []Write{{Shard: 1, MoveTo: 2}, {Shard: 1, DeleteMetadata: true}} {
		h := newHarness(t, 1)
		for index, write := range []Write{{Shard: 1, Clear: true, Metadata: []byte("record")}, write} {
			h.openLog()
			h.log.Append(nil, write)
			require.NoError(t, h.closeLog())
			content, err := diskio.ReadFile(h.memory, path.Join(testDirectory, formatFileName))
			require.NoError(t, err)
			require.Contains(t, string(content), fmt.Sprintf(formatPrefix, initialFormatVersion+index))
		}
		require.NoError(t, h.tryOpen())
	}
}

func TestFormatFileIsChecked(t *testing.T) {
	h := newRecycledLog(t, 0)
	h.flipBit(formatFileName, 35)
	require.ErrorIs(t, h.tryOpen(), ErrCorrupt)

	h.writeFile(formatFileName, fmt.Appendf(nil, formatPrefix, formatVersion+1))
	err := h.tryOpen()
	require.ErrorContains(t, err, "format version 3 is newer")
	require.NotErrorIs(t, err, ErrCorrupt, "a caller may discard a corrupt log")

	require.NoError(t, h.memory.Remove(path.Join(testDirectory, formatFileName)))
	require.ErrorIs(t, h.tryOpen(), ErrCorrupt)
}

func TestEveryTornBatchIsDroppedWhole(t *testing.T) {
	const blockCount = 4
	for keptBlockMask := range 1<<blockCount - 1 {
		h := newHarness(t, 0).openLog()
		h.appendEntries(1, 1, 10)
		entry := h.newRandomEntry(2, 1, blockCount*blockBytes-200)
		h.appendDurably(Write{Shard: 2, Metadata: []byte("child")}, Write{Shard: 1, Entries: []*raftpb.Entry{entry}})
		name := segmentNumber(1).String()
		content := h.readFile(name)
		laterBlocks := slices.Clone(content[2*blockBytes:])
		for i := range blockCount {
			if keptBlockMask&(1<<i) == 0 {
				clear(content[(1+i)*blockBytes:][:blockBytes])
			}
		}
		h.writeFile(name, content)

		require.Equal(t, Position(1), h.openLog().log.SyncedPosition())
		// A second torn write with the same data must not complete the first.
		h.writeFile(name, append(h.readFile(name)[:2*blockBytes], laterBlocks...))
		require.Equal(t, Position(1), h.openLog().log.SyncedPosition())
		require.Empty(t, h.log.Shards())
		h.appendEntries(1, 1, 10)
		require.Equal(t, ids.Index(2), h.openLog().log.Group(1).LastEntry().Index)
	}
}

// FuzzReplay gives arbitrary payloads a valid frame, so that they reach the
// decoder and the groups.
func FuzzReplay(f *testing.F) {
	seed := mutation{
		shard: 1, clear: true, metadata: []byte("catalog"), reset: &ids.EntryID{Term: 1, Index: 4},
		entries: []*raftpb.Entry{
			newEntry(5, 1, raftpb.EntryNormal, []byte("data")), newEntry(6, 2, raftpb.EntryConfChangeV2, nil),
		},
		hardState: &HardState{2, 1, 5}, truncate: &ids.EntryID{Term: 1, Index: 5},
	}
	payload, _ := seed.appendTo(nil, nil)
	f.Add(payload)
	f.Add(payload[:len(payload)/2])
	f.Fuzz(func(t *testing.T, payload []byte) {
		h := newHarness(t, 0).openLog()
		header := h.log.writer.header
		header.PayloadBytes, header.PayloadChecksum = uint64(len(payload)), computeChecksum(payload)
		content := append(make([]byte, batchHeaderBytes), payload...)
		header.encodeInto(content)
		h.writeFile(segmentNumber(1).String(), content)
		if err := h.tryOpen(); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		for _, group := range h.log.listGroups() {
			require.Len(t, h.readAllEntries(group.shard), int(group.packedCount))
		}
	})
}
