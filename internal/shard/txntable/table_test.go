package txntable

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func newIntentChange(id uint64, locks ...*statepb.TxnLock) *statepb.TxnChange {
	return &statepb.TxnChange{Intent: &statepb.TxnIntent{Attempt: &pb.TxnAttempt{IdLow: id}, Locks: locks}}
}

func newLock(key string) *statepb.TxnLock {
	return &statepb.TxnLock{Key: []byte(key), Mode: statepb.TxnLock_MODE_PUT}
}

func encodeChanges(changes ...*statepb.TxnChange) []byte {
	data, _ := (&statepb.TxnChanges{Changes: changes}).MarshalVT()
	return data
}

func newSampleTable(t testing.TB) *Table {
	table, err := Decode(encodeChanges(newIntentChange(1, newLock("a#2"), newLock("a#1")), newIntentChange(1, newLock("c#1")),
		&statepb.TxnChange{Decision: &statepb.TxnDecision{Attempt: &pb.TxnAttempt{IdLow: 1, Home: []byte("b#")}}}))
	require.NoError(t, err)
	return table
}

func TestSplitDividesTableByPartition(t *testing.T) {
	parent := newSampleTable(t)
	leftRange, rightRange := keys.Range{}.Split([]byte("b#"))
	left, right := parent.CopyRange(leftRange).GetStats(), parent.CopyRange(rightRange).GetStats()
	require.Equal(t, []int{2, 0, 1, 1}, []int{left.LockCount, left.DecisionCount, right.LockCount, right.DecisionCount})
	require.Equal(t, parent.GetStats().ByteCount, left.ByteCount+right.ByteCount)
}

func TestRevisionMatchesSnapshotThatIsOpenedDuringApply(t *testing.T) {
	applied, change := NewApplied(nil), newIntentChange(1, newLock("a#1"))
	oldest, notificationCount := applied.GetRevision(), 0
	require.NoError(t, applied.ApplyEntry(encodeChanges(change), 5, func() error {
		require.False(t, applied.GetRevision().GetTableAt(4).HasLocks())
		require.True(t, applied.GetRevision().GetTableAt(5).HasLocks())
		return nil
	}))
	require.True(t, applied.Subscribe(DescribeHolder(change.Intent), func() { notificationCount++ }))
	release := &statepb.TxnChange{Release: NewReference(change.Intent.Attempt, []byte("a#1"))}
	require.NoError(t, applied.ApplyEntry(encodeChanges(release), 9, func() error {
		require.True(t, applied.GetRevision().GetTableAt(8).HasLocks())
		return nil
	}))
	require.Equal(t, 1, notificationCount)
	require.False(t, applied.Subscribe(DescribeHolder(change.Intent), nil))
	require.True(t, oldest.GetTableAt(8).HasLocks())
	require.Zero(t, oldest.GetTableAt(9).GetStats())
}

func TestReservationsHoldExactlyIfEverySubsetMayPrecedeEach(t *testing.T) {
	number := rapid.OneOf(rapid.Int64Range(-6, 6), rapid.Int64Range(-6, 6), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64 - 3}))
	rapid.Check(t, func(t *rapid.T) {
		value := number.Draw(t, "value")
		reservations := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *statepb.TxnLock {
			return &statepb.TxnLock{
				Delta: number.Draw(t, "delta"), Min: new(min(number.Draw(t, "min"), 0)), Max: new(max(number.Draw(t, "max"), 0) + 3),
			}
		}), 1, 4).Draw(t, "reservations")
		expected := true
		for subset := range 1 << len(reservations) {
			sum := big.NewInt(value)
			for index, r := range reservations {
				sum.Add(sum, big.NewInt(r.Delta*int64(subset>>index&1)))
			}
			for index, r := range reservations {
				expected = expected && (subset>>index&1 == 0 || sum.IsInt64() && *r.Min <= sum.Int64() && sum.Int64() <= *r.Max)
			}
		}
		require.Equal(t, expected, holdsInEveryOrder(reservations, value))
	})
}

func TestDecisionWithoutItsValueSourceIsMalformed(t *testing.T) {
	newDecision := func(id uint64, home, value string, sources ...*statepb.TxnValueSource) *statepb.TxnChange {
		return &statepb.TxnChange{Decision: &statepb.TxnDecision{
			Attempt: &pb.TxnAttempt{IdLow: id, Home: []byte(home)}, CommitVersion: id, ValueSources: sources,
			Result: &pb.TxnResult{Records: []*pb.Record{{Value: []byte(value)}}},
		}}
	}
	for name, change := range map[string]*statepb.TxnChange{
		"attempt":      newDecision(2, "a#", "", &statepb.TxnValueSource{IdLow: 3}),
		"home":         newDecision(2, "b#", "", &statepb.TxnValueSource{IdLow: 1}),
		"source index": newDecision(2, "a#", "", &statepb.TxnValueSource{IdLow: 1, SourceIndex: 1}),
		"record index": newDecision(2, "a#", "", &statepb.TxnValueSource{IdLow: 1, RecordIndex: 1}),
	} {
		_, err := Decode(encodeChanges(newDecision(1, "a#", "map"), change))
		require.ErrorIs(t, err, ErrMalformed, name)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(newSampleTable(f).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		table, err := Decode(data)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		decoded, err := Decode(table.Encode())
		require.NoError(t, err)
		require.Len(t, slices.Collect(decoded.Decisions), table.GetStats().DecisionCount)
	})
}
