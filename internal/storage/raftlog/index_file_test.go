package raftlog

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

// newIndexedLog returns a log of two shards whose sealed segments all have index files.
func newIndexedLog(t testing.TB) *harness {
	h := newHarness(t, 1).openLog()
	for range 5 {
		h.appendEntries(1, 7, 3000)
		h.appendEntries(2, 1, 3000)
	}
	h.appendEntries(1, 1, 10)
	h.log.IndexSegments(0)
	h.runtime.advanceTime(0)
	require.Len(t, h.listIndexFiles(), 5)
	return h
}

func (h *harness) listIndexFiles() []string {
	names, err := h.memory.List(testDirectory)
	require.NoError(h.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, indexFileSuffix) })
}

func (h *harness) transformFile(path string, transform func(content []byte) []byte) {
	content, err := diskio.ReadFile(h.memory, path)
	require.NoError(h.t, err)
	require.NoError(h.t, diskio.WriteFile(h.memory, path, transform(content), vfs.WriteCategoryUnspecified))
}

func TestOpenSkipsIndexedSegmentUntilAReadFindsItsDamage(t *testing.T) {
	h := newIndexedLog(t)
	expected, path := h.readAllEntries(2), h.log.segments.getPath(2)
	h.transformFile(path, func(content []byte) []byte { content[1000]++; return content })
	require.Equal(t, expected, h.openLog().readAllEntries(2))

	_, err := h.log.Group(1).Entries(1, 20, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
	require.True(t, h.log.HasDamagedSegment())
	require.Empty(t, h.failures)
	require.Equal(t, expected, h.openLog().readAllEntries(2), "a start before the repair")
	require.ErrorIs(t, h.log.Group(1).VerifyEntries(0), ErrCorrupt)
}

func TestBadIndexFileChangesNoEntry(t *testing.T) {
	h := newIndexedLog(t)
	expected, path := h.readAllEntries(1), h.log.segments.getPath(2)+indexFileSuffix
	intact, err := diskio.ReadFile(h.memory, path)
	require.NoError(t, err)
	ofOtherSegment, err := diskio.ReadFile(h.memory, h.log.segments.getPath(3)+indexFileSuffix)
	require.NoError(t, err)
	variants := [][]byte{ofOtherSegment}
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1 << (offset % 8)
		variants = append(variants, flipped, slices.Clone(intact[:offset]))
	}
	for _, variant := range variants {
		require.NoError(t, diskio.WriteFile(h.memory, path, variant, vfs.WriteCategoryUnspecified))
		require.Equal(t, expected, h.openLog().readAllEntries(1))
	}
}

func TestIndexFileFromBeforeAShrinkIsIgnored(t *testing.T) {
	h := newIndexedLog(t)
	expected := h.readAllEntries(2)
	h.beforeOperation = func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, indexFileSuffix) {
			return errorfs.ErrInjected
		}
		return nil
	}
	h.appendDurably(Write{Shard: 1, TruncateThrough: 35})
	h.log.ShrinkSegments(0, false)
	h.runtime.advanceTime(0)
	require.True(t, h.log.segments.live[0].isShrunk)
	h.beforeOperation = nil
	require.Equal(t, expected, h.openLog().readAllEntries(2))
}

func TestIndexFilesAreDeletedWithTheirSegments(t *testing.T) {
	h := newIndexedLog(t)
	h.appendDurably(Write{Shard: 1, Clear: true}, Write{Shard: 2, Clear: true})
	require.Empty(t, h.listIndexFiles())
	require.NoError(t, diskio.WriteFile(h.memory, h.log.segments.getPath(1)+indexFileSuffix, nil, vfs.WriteCategoryUnspecified))
	require.Empty(t, h.openLog().listIndexFiles())
}

func FuzzDecodeIndexFile(f *testing.F) {
	h := newIndexedLog(f)
	sealed := h.log.segments.live[0]
	seed, err := diskio.ReadFile(h.memory, sealed.path+indexFileSuffix)
	require.NoError(f, err)
	first, _ := decodeHeaderFields(seed)
	f.Add(seed[:len(seed)-4])
	f.Fuzz(func(t *testing.T, data []byte) {
		summary, err := decodeIndexFile(binary.LittleEndian.AppendUint32(slices.Clip(data), computeChecksum(data)), sealed, first)
		if err != nil {
			return
		}
		decoded, err := decodeIndexFile(encodeIndexFile(sealed, summary), sealed, first)
		require.NoError(t, err)
		require.Equal(t, summary, decoded)
	})
}
