package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestDeferredResultsYieldTheSameTable(t *testing.T) {
	intervals := rapid.SampledFrom([]time.Duration{0, time.Millisecond, time.Millisecond, maxBusyEntryInterval, generationInterval})
	detailSizes := rapid.SampledFrom([]int{0, 0, 20, maxDeferredBytes / 3})
	rapid.Check(t, func(t *rapid.T) {
		expected, applied := &RetryTable{}, NewAppliedRetries(&RetryTable{})
		builder := entryBuilder{Entry: Entry{Format: EntryFormatCompact}}
		var logTime ids.Timestamp
		var sequence uint64
		for range rapid.IntRange(1, 30).Draw(t, "entryCount") {
			logTime = logTime.Add(intervals.Draw(t, "interval"))
			builder.begin() // overwrites the previous entry
			for range rapid.IntRange(0, 4).Draw(t, "resultCount") {
				sequence++
				stored := storedResult{sequence, logTime.Add(intervals.Draw(t, "timeout")), result{detail: make([]byte, detailSizes.Draw(t, "detail"))}}
				builder.addResult(clientID{1, rapid.Uint64Range(0, 2).Draw(t, "client")}, rapid.Uint64Range(0, sequence).Draw(t, "watermark"), stored)
			}
			entry, err := DecodeEntry(builder.finish(nil))
			require.NoError(t, err)
			require.NoError(t, entry.ApplyResults(expected, logTime))
			require.NoError(t, applied.ApplyResults(&entry, logTime))
			require.Less(t, len(applied.deferred), 2*maxDeferredBytes)
			if rapid.IntRange(0, 9).Draw(t, "clones") == 0 {
				require.Equal(t, expected.Clone().Encode(), applied.Clone().Encode())
			}
		}
		require.Equal(t, expected.Encode(), applied.GetTable().Encode())
		require.Equal(t, expected.GetSize(), applied.GetSize())
	})
}

func TestMalformedResultsAreNotDeferred(t *testing.T) {
	entry := Entry{Format: EntryFormatCompact, results: []byte{resultHasClient}}
	require.ErrorIs(t, NewAppliedRetries(&RetryTable{}).ApplyResults(&entry, 1), ErrMalformed)
}
