package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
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
		table = MergeRetryTables(logTime, table.Clone(), right.Clone())
	}
	require.Equal(t, 2*(lifetime+1)*(sessionBytes+storedResultBytes), table.GetSize())
}

func TestMergeCopiesNoResult(t *testing.T) {
	parents := []*RetryTable{{}, {}}
	for sequence := range uint64(40_000) {
		parents[sequence%2].add(clientID{low: 1}, 0, storedResult{sequence: sequence + 1, deadline: 1})
	}
	merged := MergeRetryTables(0, parents[0].Clone(), parents[1].Clone())
	require.Zero(t, merged.ownBytes)
	require.Equal(t, parents[0].GetSize()+parents[1].GetSize(), merged.GetSize())
}

func TestInheritedClientsDoNotEndExemption(t *testing.T) {
	s, parents := newTestShard(t), []*RetryTable{{}, {}}
	deadline := s.now.Add(time.Minute)
	for client := range uint64(maxSessionCount) {
		parents[client%2].add(clientID{high: 1, low: client}, 0, storedResult{deadline: deadline})
	}
	parents[0].add(clientID{low: 1}, 2, storedResult{sequence: 2, deadline: deadline})
	s.evaluator.retries = MergeRetryTables(s.now, parents[0].Clone(), parents[1].Clone()).Clone()
	hold := newHold("seat", 0)
	hold.WriteId = s.newWriteID(1, false)
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(hold).Outcome)
}
