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

func TestRepeatedMergesKeepNoExpiredResults(t *testing.T) {
	const lifetime = 10
	table := &RetryTable{}
	for logTime := range ids.Timestamp(1000) {
		right := &RetryTable{}
		right.add(clientID{high: 1, low: uint64(logTime)}, 0, storedResult{sequence: 1, deadline: logTime + lifetime})
		right.add(clientID{high: 2}, 0, storedResult{sequence: uint64(logTime + 1), deadline: logTime + lifetime})
		table = MergeRetryTables(logTime, table, right)
	}
	require.Equal(t, (lifetime+2)*sessionBytes+2*(lifetime+1)*storedResultBytes, table.GetSize())
}
