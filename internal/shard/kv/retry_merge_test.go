package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestMergedTableAnswersEveryWriteOfEitherParent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const logTime, deadline = 1000, 2000
		var sequences, watermarks [3]uint64
		versions := map[writeID]ids.Version{}
		addWrites := func(tables ...*RetryTable) {
			for range rapid.IntRange(0, 20).Draw(t, "write count") {
				client := rapid.IntRange(0, 2).Draw(t, "client")
				sequences[client]++
				watermarks[client] = rapid.Uint64Range(watermarks[client], sequences[client]).Draw(t, "watermark")
				id, table := writeID{client: clientID{low: uint64(client + 1)}, sequence: sequences[client]}, rapid.SampledFrom(tables).Draw(t, "table")
				versions[id] = ids.Version(len(versions) + 1)
				table.add(id.client, watermarks[client], storedResult{id.sequence, deadline, result{version: versions[id]}})
			}
		}
		left := &RetryTable{}
		addWrites(left)
		right := left.Clone()
		addWrites(left, right)
		right.MarkResultsMissing(logTime)

		merged := MergeRetryTables(logTime, left.Clone(), right.Clone())
		decoded, err := DecodeRetryTable(merged.Encode())
		require.NoError(t, err)
		for _, table := range []*RetryTable{merged, decoded} {
			require.Equal(t, right.GetMissingResultsExpiry(), table.GetMissingResultsExpiry())
			for id, version := range versions {
				stored, isAcknowledged := table.find(&id)
				require.Equal(t, id.sequence < watermarks[id.client.low-1], isAcknowledged)
				if !isAcknowledged {
					require.Equal(t, version, stored.version)
				}
			}
		}
	})
}
