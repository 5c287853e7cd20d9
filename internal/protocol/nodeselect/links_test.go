package nodeselect

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

const linkIntervalBytes = 32 << 10

func newDirectFixture() *fixture {
	f := newFixture(1, 1, 2, 3)
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	return f
}

// checkBacklogLater lets call's link carry linkIntervalBytes of a lasting backlog in one check interval.
func (f *fixture) checkBacklogLater(call *Call, isLinkLimited bool) Action {
	f.now += f.GetCheckInterval()
	f.RecordSendSample(call.Node, SendSample{call.Node.send.sample.AcknowledgedBytes + linkIntervalBytes, 1 << 20, 0, isLinkLimited, false}, f.now)
	return f.CheckLink(call, f.now)
}

func (f *fixture) serveLinkProbe(t *testing.T, stalled *Call, expectedBytes int, latency time.Duration) {
	probe, _ := f.NewLinkProbe(stalled)
	require.NoError(t, probe.Request.Validate())
	require.InEpsilon(t, expectedBytes, probe.Request.SizeVT(), 0.01)
	require.NotSame(t, stalled.Node, f.attempt(&probe).Node)
	f.now += latency
	f.serve(&probe, nil)
}

func TestCongestedLinkIsLeftWithinBudget(t *testing.T) {
	f := newDirectFixture()
	var calls []*Call
	for range 30 {
		calls = append(calls, f.send(strings.Repeat("k", pb.MaxKeyBytes)))
	}
	leader := calls[0].Node
	require.Equal(t, Wait, f.checkBacklogLater(calls[0], true))
	require.Equal(t, ProbeLink, f.checkBacklogLater(calls[0], true))
	f.serveLinkProbe(t, calls[0], linkIntervalBytes, time.Millisecond)
	require.Same(t, leader, f.send("a").Node, "one probe is no verdict")
	require.Equal(t, ProbeLink, f.RecheckAttempt(calls[0], f.now))
	f.serveLinkProbe(t, calls[0], confirmationFactor*linkIntervalBytes, time.Millisecond)
	f.serve(calls[0], nil)
	require.NotSame(t, leader, f.send("a").Node, "an answer does not end the bypass")

	repeatCount := 0
	for _, call := range calls[1:] {
		if f.RecheckAttempt(call, f.now) == Abandon {
			repeatCount++
		}
	}
	require.Equal(t, 10, repeatCount)

	f.MarkFailed(leader, f.now)
	f.MarkReady(leader, 1, f.now)
	require.NotSame(t, leader, f.send("a").Node, "nor does a new connection")
	f.now += bypassDuration
	require.Same(t, leader, f.send("a").Node)
}

func TestSharedLinkAndBusyNodeAreNotLeft(t *testing.T) {
	for isLinkLimited, expectedCount := range map[bool]int{true: maxLinkProbeCount, false: 0} {
		f, probeCount := newDirectFixture(), 0
		call := f.send("a")
		for f.now-call.SentAt < bypassDuration {
			action := f.checkBacklogLater(call, isLinkLimited)
			if require.NotEqual(t, Abandon, action); action == ProbeLink {
				probeCount++
				f.serveLinkProbe(t, call, linkIntervalBytes, f.GetCheckInterval())
			}
		}
		require.Equal(t, expectedCount, probeCount)
		require.Same(t, call.Node, f.send("a").Node)
	}
}

func TestOvertakenAttemptAvoidsItsRelayAfterLateResponse(t *testing.T) {
	f, relay := newRelayedFixture(1)
	stalled := f.send("a")
	require.Equal(t, Probe, f.checkLater(stalled))
	recent := f.send("a")
	f.now += time.Millisecond
	f.serveProbe(stalled)
	require.Equal(t, Abandon, f.RecheckAttempt(recent, f.now))
	f.RecordRetry(recent, true, f.now)
	f.RecordResponse(relay, nil, &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}, f.now)
	require.NotSame(t, relay, f.attempt(recent).Node)
}

func TestAttemptWaitsOnlyForBacklogThatDrains(t *testing.T) {
	for intervalCount, expectedAge := range map[uint64]time.Duration{8: 8 * time.Second, 32: time.Second} {
		f := newDirectFixture()
		call, sample := f.send("a"), SendSample{BacklogBytes: intervalCount * linkIntervalBytes, IsLinkLimited: true}
		for f.checkLater(call) != Abandon {
			sample.AcknowledgedBytes += linkIntervalBytes
			f.RecordSendSample(call.Node, sample, f.now)
		}
		require.Equal(t, expectedAge, f.now-call.SentAt)
	}
}

func TestAttemptLeavesBacklogThatStopsDraining(t *testing.T) {
	f := newDirectFixture()
	call, sample := f.send("a"), SendSample{BacklogBytes: 8 * linkIntervalBytes, IsLinkLimited: true}
	for f.checkLater(call) != Abandon {
		if f.now-call.SentAt < time.Second {
			sample.AcknowledgedBytes += linkIntervalBytes
		} else {
			sample.AcknowledgedBytes += linkIntervalBytes / 16
		}
		f.RecordSendSample(call.Node, sample, f.now)
	}
	require.LessOrEqual(t, f.now-call.SentAt, 2*time.Second)
}

// slowSaturatedLink spends the probes of a saturated link, which then carries each of intervalBytes in one check interval.
func (f *fixture) slowSaturatedLink(call *Call, intervalBytes ...uint64) (lastAction Action) {
	sample := SendSample{BacklogBytes: 1 << 20, IsLinkLimited: true}
	for _, byteCount := range append(slices.Repeat([]uint64{8 * linkIntervalBytes}, 8), intervalBytes...) {
		f.now += f.GetCheckInterval()
		sample.AcknowledgedBytes += byteCount
		f.RecordSendSample(call.Node, sample, f.now)
		lastAction = f.CheckLink(call, f.now)
	}
	return lastAction
}

func TestSaturatedLinkIsProbedAgainAfterSlowdown(t *testing.T) {
	f := newDirectFixture()
	call := f.send("a")
	require.Equal(t, ProbeLink, f.slowSaturatedLink(call, linkIntervalBytes, linkIntervalBytes))
	f.serveLinkProbe(t, call, linkIntervalBytes, time.Millisecond)
	require.Equal(t, ProbeLink, f.RecheckAttempt(call, f.now))
	f.serveLinkProbe(t, call, confirmationFactor*linkIntervalBytes, time.Millisecond)
	require.NotSame(t, call.Node, f.send("a").Node)
}

func TestBriefOrSmallSlowdownCausesNoProbe(t *testing.T) {
	for _, intervalBytes := range [][]uint64{{linkIntervalBytes}, {0, 0}, {2 * linkIntervalBytes, 2 * linkIntervalBytes}} {
		f := newDirectFixture()
		require.Equal(t, Wait, f.slowSaturatedLink(f.send("a"), intervalBytes...), "intervalBytes=%v", intervalBytes)
	}
}

func TestKnownBugSaturatedLinkIsNotProbedAtVeryLowRate(t *testing.T) {
	isWaiting := true
	for intervalCount := 1; intervalCount <= 8; intervalCount++ {
		f := newDirectFixture()
		isWaiting = isWaiting && f.slowSaturatedLink(f.sendPut(), slices.Repeat([]uint64{minLinkProbeBytes / 2}, intervalCount)...) == Wait
	}
	knownbugs.ExpectFailure(t, "LOAD-33", isWaiting, "a saturated link that slows to 131 kbit/s gets no padded probe within 2 s")
}

func TestKnownBugSaturatedLinkIsNotProbedAtQuarterOfItsRate(t *testing.T) {
	isWaiting := true
	for intervalCount := 3; intervalCount <= 8; intervalCount++ {
		f := newDirectFixture()
		isWaiting = isWaiting && f.slowSaturatedLink(f.sendPut(), slices.Repeat([]uint64{2 * linkIntervalBytes}, intervalCount)...) == Wait
	}
	knownbugs.ExpectFailure(t, "LOAD-33", isWaiting, "a saturated link that slows to a quarter of its rate gets no padded probe within 2 s")
}

// Behind a TCP proxy, or without Linux, a sample shows no backlog. The link delivers one earlier write in each interval.
func TestKnownBugWriteWaitsBehindUnobservedBacklog(t *testing.T) {
	f := newDirectFixture()
	var earlierCalls []*Call
	for range 8 {
		earlierCalls = append(earlierCalls, f.sendPut())
	}
	call, isWaiting := f.sendPut(), true
	for _, earlier := range earlierCalls {
		f.now += f.GetCheckInterval()
		f.serveWithDelay(earlier, 0)
		f.RecordSendSample(call.Node, SendSample{IsLinkLimited: true}, f.now)
		isWaiting = isWaiting && f.CheckAttempt(call, time.Second, f.now) == Wait
	}
	knownbugs.ExpectFailure(t, "LOAD-28", isWaiting, "a write behind a backlog that the socket does not show causes no probe within 2 s")
}
