package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// runWithMessageDelays makes the replica messages of sender reach each node delays[node] late, while
// pings stay prompt. It reports whether any node has called sender impaired.
func (m *model) runWithMessageDelays(duration time.Duration, sender ids.NodeID, delays map[int]time.Duration) (wasImpaired bool) {
	for end := m.now + duration; m.now < end; m.runFor(updateInterval) {
		for node, delay := range delays {
			m.monitors[node].ObserveMessages(sender, []*peerpb.Message{{EchoMicros: (m.now - delay).Microseconds()}}, m.now)
			wasImpaired = wasImpaired || m.monitors[node].IsImpaired(sender)
		}
	}
	return wasImpaired
}

func TestPeerIsCongestedOnlyIfAMajorityWithFastLinksReceivesItLate(t *testing.T) {
	for name, test := range map[string]struct {
		secondDelay, networkDelay, duration time.Duration
		isExpected                          bool
	}{
		"both links":    {time.Second, 0, time.Second, true},
		"uneven shares": {200 * time.Millisecond, 0, time.Second, true},
		"one link":      {time.Millisecond, 0, 5 * time.Second, false},
		"whole network": {time.Second, 100 * time.Millisecond, 5 * time.Second, false},
		"burst":         {time.Second, 0, delayConfirmationPeriod, false},
	} {
		m, even := newModel(), impairment{sendDelay: test.networkDelay}
		m.impairments = [3]impairment{even, even, even}
		require.Equal(t, test.isExpected, m.runWithMessageDelays(test.duration, 0, map[int]time.Duration{1: time.Second, 2: test.secondDelay}), name)
		m.runFor(time.Second)
		require.Equal(t, test.isExpected, m.monitors[0].GetSlowReason() != "", name)
	}
}

func TestSilenceIsCongestionOnlyAfterALateMessage(t *testing.T) {
	for delay, isExpected := range map[time.Duration]bool{time.Millisecond: false, minLateDelay: true} {
		m := newModel()
		m.runWithMessageDelays(updateInterval, 0, map[int]time.Duration{1: delay, 2: delay})
		for end := m.now + time.Second; m.now < end; m.runFor(updateInterval) {
			m.monitors[1].ObserveSilence(0, m.now)
			m.monitors[2].ObserveSilence(0, m.now)
		}
		require.Equal(t, isExpected, m.monitors[1].IsImpaired(0), delay)
	}
}

func TestCongestionThatFollowsLeadershipGetsOneVerdict(t *testing.T) {
	m, successorDelays := newModel(), map[int]time.Duration{0: time.Second, 2: time.Second}
	require.True(t, m.runWithMessageDelays(time.Second, 0, map[int]time.Duration{1: time.Second, 2: time.Second}))
	require.False(t, m.runWithMessageDelays(time.Minute, 1, successorDelays))
	m.runFor(successorTrialPeriod + delaySampleLifetime)
	require.True(t, m.runWithMessageDelays(time.Second, 1, successorDelays))
}

func TestPausesOfTheReceiversAreNotCongestion(t *testing.T) {
	m := newModel()
	for range 8 {
		m.monitors[1].ObserveTimerDelay(300 * time.Millisecond)
		m.monitors[2].ObserveTimerDelay(300 * time.Millisecond)
		require.False(t, m.runWithMessageDelays(500*time.Millisecond, 0, map[int]time.Duration{1: 600 * time.Millisecond, 2: 600 * time.Millisecond}))
	}
}
