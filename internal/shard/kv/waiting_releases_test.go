package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// The last release waits for the seat's. Meanwhile an earlier one changes its counter, and may leave the overlay.
func TestWaitingReleaseUsesNoStaleCounter(t *testing.T) {
	for _, isOverlayReleased := range []bool{false, true} {
		s := newTestShard(t)
		prepareIncrement := func(delta int64) *pb.TxnResolution {
			txn := newIncrement("p#counter", delta)
			txn.Mutations[0].Min = new(int64(0))
			return s.prepareWatched(txn)
		}
		earlier, seat, last := prepareIncrement(4), s.prepareWatched(newSizedPut("p#seat", 1)), prepareIncrement(2)
		require.True(t, s.executeUnanswered(&pb.Request{Resolution: last}).Failure.IsLocked())
		require.Nil(t, s.executeUnanswered(&pb.Request{Resolution: earlier}).Failure)
		if s.applyAll(); isOverlayReleased {
			s.evaluator.Release(ids.Index(len(s.log)))
		}
		require.Nil(t, s.executeUnanswered(&pb.Request{Resolution: seat}).Failure)
		require.Equal(t, isOverlayReleased, s.evaluator.txns.HasLocks())
		require.Nil(t, s.executeUnanswered(&pb.Request{Resolution: last}).Failure)
		require.Equal(t, "6", string(s.get("p#counter").Value))
		require.Empty(t, s.evaluator.waitingReleases)
	}
}
