package raftlog

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// interruptFirstWrite runs interrupt, and the tasks that it awaits, while the first write to a file with suffix blocks.
func (h *harness) interruptFirstWrite(suffix string, interrupt func()) {
	h.beforeOperation = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, suffix) {
			h.beforeOperation = nil
			interrupt()
		}
		return nil
	}
}

// startSlowTasks starts to shrink, or else to index, a first segment that one entry of shard 2 pins.
func (h *harness) startSlowTasks(suffix string) {
	if suffix == shrinkFileName {
		h.log.ShrinkSegments(0, false)
	} else {
		h.log.IndexSegments(0)
	}
	h.runtime.advanceTime(0)
	require.Nil(h.t, h.beforeOperation)
}

func newPinnedLog(t *testing.T) *harness {
	h := newHarness(t, 1).openLog()
	h.appendEntries(2, 1, 100)
	h.appendEntries(3, 12, 100)
	h.appendDurably(Write{Shard: 3, TruncateThrough: 12})
	return h
}

// A shrink, a scrub and a start each read a whole segment into memory.
func TestSegmentsKeepTheirSizeWhilePacedWriteBlocks(t *testing.T) {
	for _, suffix := range []string{shrinkFileName, indexFileSuffix} {
		h := newPinnedLog(t)
		expected := h.readAllEntries(2)
		h.interruptFirstWrite(suffix, func() { h.appendEntries(3, 100, 100) })
		h.startSlowTasks(suffix)
		for _, live := range h.log.segments.live {
			require.LessOrEqual(t, live.usedBytes, h.options.SegmentBytes, suffix)
		}
		require.Equal(t, expected, h.openLog().readAllEntries(2))
	}
}

func TestSegmentThatIsFreedDuringPacedWriteLeavesNoFile(t *testing.T) {
	for _, suffix := range []string{shrinkFileName, indexFileSuffix} {
		h := newPinnedLog(t)
		h.interruptFirstWrite(suffix, func() {
			h.appendDurably(Write{Shard: 2, TruncateThrough: 1})
			require.NotContains(t, h.listSegments(), segmentNumber(1))
			h.appendEntries(3, 20, 100) // reuses the file
		})
		h.startSlowTasks(suffix)
		expected := h.readAllEntries(3)
		names, err := h.memory.List(testDirectory)
		require.NoError(t, err)
		require.Len(t, names, len(h.listSegments())+1, names)
		require.NotContains(t, h.listSegments(), segmentNumber(1))
		require.Equal(t, expected, h.openLog().readAllEntries(3))
	}
}

func TestCloseWaitsForPacedWrite(t *testing.T) {
	h, isClosed := newPinnedLog(t), false
	h.interruptFirstWrite(shrinkFileName, func() {
		h.log.Close(func(err error) { isClosed = err == nil })
		h.runtime.advanceTime(0)
		require.False(t, isClosed)
	})
	h.startSlowTasks(shrinkFileName)
	require.True(t, isClosed)
}

func TestOversizedSegmentIsNotReused(t *testing.T) {
	h := newHarness(t, 1).openLog()
	h.appendEntries(1, 1, 5*int(h.options.SegmentBytes))
	h.appendEntries(1, 2, 100)
	h.appendDurably(Write{Shard: 1, TruncateThrough: 3})
	require.Less(t, h.log.DiskBytes(), 3*h.options.SegmentBytes)
}
