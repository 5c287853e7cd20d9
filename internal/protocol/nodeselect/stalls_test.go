package nodeselect

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// checkLater lets one check interval pass for call's first attempt.
func (f *fixture) checkLater(call *Call) Action {
	f.now += f.GetCheckInterval()
	return f.CheckAttempt(call, time.Second, f.now)
}

// serveProbe sends the probe for stalled, and answers it at once.
func (f *fixture) serveProbe(stalled *Call, routes ...*pb.Route) {
	probe, _ := f.NewProbe(stalled)
	f.RecordResponse(f.attempt(&probe).Node, &probe, &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Routes: routes}, f.now)
}

func (f *fixture) learnSplit() {
	f.LearnRoute(newRoute(3, 2, "", "m", 2, 3, 1))
	f.LearnRoute(newRoute(4, 2, "m", "", 1, 2, 3))
}

func TestAnswersForSiblingNeitherHideStallNorEndBypass(t *testing.T) {
	f, relay := newRelayedFixture(1)
	stalled, sibling := f.send("z"), f.send("a")
	f.learnSplit()
	f.now += f.GetCheckInterval()
	f.serve(sibling, nil)
	require.Equal(t, Probe, f.CheckAttempt(stalled, time.Second, f.now))

	sibling = f.send("a")
	f.now += time.Millisecond
	f.serveProbe(stalled)
	require.Equal(t, Abandon, f.RecheckAttempt(stalled, f.now))
	require.Equal(t, Wait, f.RecheckAttempt(sibling, f.now))
	f.serve(sibling, nil)
	require.NotSame(t, relay, f.send("z").Node)
	require.Same(t, relay, f.send("a").Node)
}

func TestTimedOutAttemptAvoidsItsRelayAndItsLeaderAcrossSplit(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(seed, 1, 2, 3)
		f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
		f.serve(f.send("a"), newAdvice(7, map[uint64]uint32{1: 1, 2: 1, 3: 1}))
		call := f.send("a")
		relay := call.Node
		probe, _ := f.NewProbe(call)
		require.NotEqualValues(t, 1, parseID(f.attempt(&probe).Node))

		f.now += time.Second
		require.Equal(t, Abandon, f.CheckAttempt(call, time.Second, f.now))
		f.RecordRetry(call, true, f.now)
		f.learnSplit()
		require.NotSame(t, relay, f.attempt(call).Node)
		require.NotEqualValues(t, 1, parseID(call.Node))
	}
}

func TestRelayIsProbedAgainOnceItsStallOutlastsItsExplanation(t *testing.T) {
	f, _ := newRelayedFixture(1)
	previous := f.send("a")
	f.now += 165 * time.Millisecond
	f.serve(previous, nil)
	stalled := f.send("a")
	for _, expected := range []Action{Wait, Abandon} {
		require.Equal(t, Probe, f.checkLater(stalled))
		f.serveProbe(stalled)
		require.Equal(t, expected, f.RecheckAttempt(stalled, f.now))
	}
}

func TestRetryReturnsOnlyToNodeElectedDuringAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		firstLeader, firstTerm uint64
		expectedNode           int
	}{
		"child's first route":     {firstLeader: 1, firstTerm: 0, expectedNode: 2},
		"same leader's old term":  {firstLeader: 1, firstTerm: 1, expectedNode: 2},
		"forwarder became leader": {firstLeader: 3, firstTerm: 1, expectedNode: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f, route := newFixture(1, 1, 2), newRoute(3, 2, "", "", 1, 2, 3)
			route.LeaderNodeId, route.Term = test.firstLeader, test.firstTerm
			f.LearnRoute(route)
			call := f.send("a")
			require.EqualValues(t, 1, parseID(call.Node))

			route.LeaderNodeId, route.Term = 1, 2
			require.True(t, f.LearnRoute(route))
			f.RecordRetry(call, true, f.now)
			require.EqualValues(t, test.expectedNode, parseID(f.attempt(call).Node))
		})
	}
}

func TestOnlyProbesThatFindNoFailureSpendBudget(t *testing.T) {
	const shardCount = 100
	for nextLeader, expectedCount := range map[uint64]int{1: 10, 2: shardCount} {
		f, probeCount := newFixture(1, 1, 2, 3), 0
		for f.options.Budget.Withdraw(retry.CauseFailover) {
			continue
		}
		for index := range uint64(shardCount) {
			route := newRoute(index+2, 1, fmt.Sprintf("%03d", index), fmt.Sprintf("%03d", index+1), 1, 2, 3)
			f.LearnRoute(route.CloneVT())
			if call := f.send(string(route.Shard.Start)); f.checkLater(call) == Probe {
				probeCount++
				route.LeaderNodeId, route.Term = nextLeader, 2
				f.serveProbe(call, route)
			}
		}
		require.Equal(t, expectedCount, probeCount)
	}
}

func TestOnlyRepeatsThatWaitSpendBudget(t *testing.T) {
	const callCount = 100
	for latency, expectedCount := range map[time.Duration]int{time.Millisecond: callCount, 200 * time.Millisecond: 10} {
		f, repeatCount := newFixture(1, 1, 2, 3), 0
		f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
		for range callCount {
			call := f.send("a")
			if f.now += LiveTimeoutFactor * time.Second; f.CheckAttempt(call, time.Second, f.now) == Abandon {
				repeatCount++
				f.RecordRetry(call, true, f.now)
				f.attempt(call)
			}
			f.now += latency
			f.serve(call, nil)
			f.now += avoidDuration
		}
		require.Equal(t, expectedCount, repeatCount)
	}
}

func TestLeaderThatServesOnlyOtherShardsIsProbed(t *testing.T) {
	f := newFixture(1, 1, 2, 3)
	f.LearnRoute(newRoute(2, 1, "", "m", 1, 2, 3))
	f.LearnRoute(newRoute(3, 1, "m", "", 1, 2, 3))
	stalled := f.send("z")
	for _, expected := range []Action{Wait, Wait, Wait, Probe, Wait} {
		f.now += f.GetCheckInterval()
		f.serve(f.send("a"), nil)
		require.Equal(t, expected, f.CheckAttempt(stalled, time.Second, f.now))
	}
}

func TestLearnedRouteDoesNotAliasItsFrame(t *testing.T) {
	frame, err := newRoute(2, 1, "a", "m", 1, 2, 3).MarshalVT()
	require.NoError(t, err)
	route, f := &pb.Route{}, newFixture(1, 1)
	require.NoError(t, route.UnmarshalVTUnsafe(frame))
	f.LearnRoute(route)
	clear(frame)
	require.True(t, newRoute(2, 1, "a", "m", 1, 2, 3).EqualVT(f.Routes.Get(2)))
}
