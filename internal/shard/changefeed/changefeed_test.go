package changefeed

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

// A frozen parent's later entries have the indexes of its children's first writes.
func TestFrozenParentReportsNoProgressPastItsCutover(t *testing.T) {
	log := raft.NewMemoryStorage()
	for index := range uint64(9) {
		require.NoError(t, log.Append([]*raftpb.Entry{{Index: new(index + 1)}}))
	}
	applied := &statemachine.Applied{
		Entry: ids.EntryID{Index: 9}, LogTime: 100, Shard: &pb.Shard{Id: 2}, WatchLease: &statepb.WatchLease{SinceIndex: 3},
		Split: &pb.Split{ParentId: 2, State: pb.Split_STATE_COMPLETED, EndIndex: 6},
	}
	readAfter := func(index uint64) *peerpb.WatchReply {
		return NewSource(applied, log).ReadChanges(&peerpb.WatchQuery{AfterIndex: index})
	}
	reply := readAfter(3)
	require.EqualValues(t, 6, reply.ThroughIndex)
	require.False(t, reply.IsCurrent)
	require.Zero(t, reply.LogTimeMicros)
	require.Equal(t, peerpb.WatchReply_STATUS_UNAVAILABLE, readAfter(7).Status)
	require.Equal(t, peerpb.WatchReply_STATUS_TRUNCATED, readAfter(2).Status)
	require.NoError(t, log.Compact(4))
	require.Equal(t, peerpb.WatchReply_STATUS_TRUNCATED, readAfter(3).Status)
}

func TestLeaseOnlyGrowsAndStaysSmall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var lease *statepb.WatchLease
		var requested []keys.Range
		for _, prefix := range rapid.SliceOfN(rapid.StringMatching(`[a-f]{1,3}`), 1, 100).Draw(t, "prefixes") {
			requested = append(requested, keys.Range{Start: []byte(prefix), End: keys.PrefixEnd([]byte(prefix + "#"))})
			lease = cmp.Or(PlanLease(lease, keys.Range{}, requested[len(requested)-1:], 0, time.Hour), lease)
		}
		require.LessOrEqual(t, len(lease.Ranges), maxLeaseRanges)
		for _, r := range requested {
			require.True(t, slices.ContainsFunc(ListRanges(lease, keys.Range{}), func(leased keys.Range) bool { return leased.Covers(r) }))
		}
		require.Nil(t, PlanLease(lease, keys.Range{}, requested, ids.Timestamp(0).Add(time.Minute), time.Hour))
		require.NotNil(t, PlanLease(lease, keys.Range{}, nil, ids.Timestamp(0).Add(10*time.Minute), time.Hour))
	})
}

func TestFullExpiryIndexKeepsTheEarliestKeysAndAsksForTheOthers(t *testing.T) {
	index := ExpiryIndex{MaxBytes: 2 * bucketOverheadBytes}
	for _, second := range []ids.Timestamp{3, 1, 4, 2} {
		index.Add(fmt.Append(nil, int64(second)), second*1_000_000, second*1_000_000)
	}
	require.Equal(t, [][]byte{[]byte("1")}, index.TakeDue(1_999_999, 10))
	require.Equal(t, [][]byte{[]byte("2")}, index.TakeDue(9_000_000, 10))
	require.False(t, index.IsEmpty())
	_, isNeeded := index.BeginRescan(2_000_000)
	require.False(t, isNeeded)
	rescan, isNeeded := index.BeginRescan(3_000_000)
	require.EqualValues(t, 3_000_000, rescan.MinExpiry)
	require.Equal(t, keys.Range{Start: []byte("3"), End: []byte("4\x00")}, rescan.Range)
	require.True(t, isNeeded && rescan.Floor >= 2_000_000 && rescan.Floor < 3_000_000)
	require.Zero(t, index.GetByteCount())
}

func TestMinExpiryCoversPostponedAndForgottenKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := ExpiryIndex{MaxBytes: rapid.IntRange(1, 8).Draw(t, "bucketCount") * bucketOverheadBytes}
		expected := ids.Timestamp(math.MaxInt64)
		for range rapid.IntRange(0, 12).Draw(t, "keyCount") {
			expiry := ids.Timestamp(rapid.IntRange(1, 1_000_000).Draw(t, "expiry"))
			index.Add([]byte("key"), expiry, expiry+rapid.SampledFrom([]ids.Timestamp{0, 0, 700_000}).Draw(t, "postponement"))
			expected = min(expected, expiry)
		}
		require.Equal(t, expected, index.FindMinExpiry())
	})
}

func TestRescanCoversExactlyTheForgottenKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := ExpiryIndex{MaxBytes: rapid.IntRange(1, 4).Draw(t, "bucketCount") * bucketOverheadBytes}
		for range 2 {
			forgotten := rapid.SliceOfDistinct(rapid.StringMatching(`[a-c]{1,3}`), rapid.ID).Draw(t, "keys")
			for _, key := range forgotten {
				expiry := ids.Timestamp(rapid.IntRange(1, 1_000_000).Draw(t, "expiry"))
				index.Add([]byte(key), expiry, expiry)
			}
			for _, kept := range index.TakeDue(math.MaxInt64, math.MaxInt) {
				forgotten = slices.DeleteFunc(forgotten, func(key string) bool { return key == string(kept) })
			}
			rescan, isNeeded := index.BeginRescan(math.MaxInt64)
			if require.Equal(t, len(forgotten) > 0, isNeeded); isNeeded {
				require.Equal(t, keys.Range{Start: []byte(slices.Min(forgotten)), End: []byte(slices.Max(forgotten) + "\x00")}, rescan.Range)
			}
		}
	})
}
