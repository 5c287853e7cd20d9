package raftlog

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func (h *harness) countDamagedSegments() (count int) {
	for _, name := range h.log.ListSegmentNames() {
		if _, isDamaged, _ := h.log.ScrubSegment(name); isDamaged {
			count++
		}
	}
	return count
}

func TestLogOpensAfterScrubOfFlippedBit(t *testing.T) {
	damagedCount := 0
	for seed := range uint64(200) {
		h := newRecycledLog(t, seed)
		h.appendEntries(1, int(seed%4), blockBytes)
		require.Zero(t, h.countDamagedSegments())
		segment := h.log.segments.live[h.random.IntN(len(h.log.segments.live))]
		if segment.usedBytes == 0 {
			continue
		}
		file, err := h.memory.OpenReadWrite(segment.path, "")
		require.NoError(t, err)
		offset := h.random.Int64N(segment.usedBytes)
		_, err = file.WriteAt([]byte{^h.readFile(segment.number.String())[offset]}, offset)
		require.NoError(t, err)
		require.NoError(t, file.Sync())

		damagedCount += h.countDamagedSegments()
		h.runtime.advanceTime(time.Second)
		if h.log.HasDamagedSegment() {
			h.log.RewriteEntries(1)
		}
		for _, blocker := range h.log.ListBlockers(1 << 30) {
			h.appendDurably(Write{Shard: blocker.Shard, TruncateThrough: blocker.Through})
		}
		h.runtime.advanceTime(time.Second)
		require.False(t, h.log.HasDamagedSegment())
		require.Empty(t, h.failures)

		expected, last := h.readAllEntries(1), h.log.Group(1).LastEntry()
		h.memory = h.cloneAfterPowerLoss()
		h.openLog()
		require.Equal(t, expected, h.readAllEntries(1))
		require.Equal(t, last, h.log.Group(1).LastEntry())
		require.Equal(t, "catalog", string(h.log.Group(1).Metadata()))
	}
	require.Greater(t, damagedCount, 50)
}

func TestScrubNeedsTwoFailedReadsThatBlameTheDisk(t *testing.T) {
	for _, test := range []struct {
		err                         error
		failureCount, expectedCount int
	}{{syscall.EIO, 1, 0}, {syscall.EIO, 2, 1}, {syscall.EMFILE, 2, 0}} {
		h := newRecycledLog(t, 1)
		h.beforeOperation = func(errorfs.Op) error {
			if test.failureCount--; test.failureCount >= 0 {
				return test.err
			}
			return nil
		}
		require.Equal(t, test.expectedCount, h.countDamagedSegments())
	}
}
