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
	for _, observed := range []ids.Timestamp{ahead, 0, n.getTrueTime(), ahead.Add(maxHybridOffset)} {
		n.ObserveHybridTime(observed)
		n.ObserveClientTime(ahead.Add(time.Second))
		require.Equal(t, ahead, n.GetHybridTime())
	}
}
