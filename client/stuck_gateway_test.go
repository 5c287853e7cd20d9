package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/test/knownbugs"
)

// The gateway answers pings, so the client waits for nodeselect.LiveTimeoutFactor attempt timeouts.
func TestKnownBugStuckGatewayThatAnswersPingsHoldsRequests(t *testing.T) {
	const step = 250 * time.Millisecond
	f := newStalledFixtureWithLeader(t, 2)
	require.Zero(t, f.attempts[0].nodeIndex)
	require.True(t, f.attempts[0].IsRelayed())
	var delay time.Duration
	for ; f.countRepeats() == 0 && delay < 20*time.Second; delay += step {
		f.advanceClock(step)
	}
	knownbugs.ExpectFailure(t, "HANG-66", delay > 2*time.Second, fmt.Sprint("the first write left the stuck gateway after ", delay))
}
