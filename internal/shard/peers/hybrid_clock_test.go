package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestHybridTimeFollowsNodesUnlessFarAhead(t *testing.T) {
	n := newDelayedNetwork()
	n.peerBootID = 1
	n.runFor(time.Second)
	require.Zero(t, n.GetHybridTime())
	ahead := n.getTrueTime().Add(time.Minute)
	for _, observed := range []ids.Timestamp{ahead, 0, n.getTrueTime(), ahead.Add(MaxHybridOffset)} {
		n.ObserveHybridTime(observed)
		n.ObserveClientTime(ahead.Add(time.Second))
		require.Equal(t, ahead, n.GetHybridTime())
	}
}

func TestHybridTimeIgnoresOwnFastClockWhileVoterIsSilent(t *testing.T) {
	n := newDelayedNetwork()
	n.peerBootID = 1
	n.runFor(2 * time.Second)
	n.replyDelays[3], *n.getSkew(1) = time.Hour, time.Minute
	n.MarkDown(3)
	n.replyDelays[2] = time.Hour
	n.runFor(2 * boundsLifetime)
	n.replyDelays[2] = 0
	for range 200 {
		n.ConfirmTime(n.shard, func(ids.Timestamp) {})
		n.runFor(100 * time.Millisecond)
		require.Less(t, n.AdvanceHybridTime(n.shard).Sub(n.getTrueTime()).Abs(), time.Second)
	}
}
