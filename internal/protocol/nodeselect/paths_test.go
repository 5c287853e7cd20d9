package nodeselect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// pathRun is what a client did about the unanswered calls on its first home.
type pathRun struct {
	pingCount, repeatCount, dialCount int
	// These count from the calls' start, and are zero if the event did not occur.
	leaveTime, firstRepeatTime, closeTime time.Duration
}

type pathCase struct {
	// The round trips of pings to the first home, and to every other node.
	firstRoundTrip, otherRoundTrip time.Duration
	// recoveryTime, if set, is when otherRoundTrip falls to a millisecond.
	recoveryTime time.Duration
	// isAnswering makes the first home deliver a response every 100 ms.
	isAnswering bool
	sample      PathSample
	// lossShare of the first home's segments, one each 20 ms, are retransmissions.
	lossShare float64
}

const stalledCallCount = 100

func (c pathCase) run(t *testing.T, duration time.Duration) (run pathRun) {
	f, first, _ := newHomeFixture(t)
	start, pongTimes := f.now, map[*Node]time.Duration{}
	var calls []*Call
	for range stalledCallCount {
		f.grant.requestRate = 0
		calls = append(calls, f.send("a"))
	}
	recordTime := func(field *time.Duration, hasOccurred bool) {
		if *field == 0 && hasOccurred {
			*field = f.now - start
		}
	}
	for f.now < start+duration && run.closeTime == 0 {
		run.dialCount += f.completeDials(time.Millisecond)
		if c.isAnswering && (f.now-start)%(100*time.Millisecond) == 0 {
			f.serve(first)
		}
		if f.now-start == c.recoveryTime {
			c.otherRoundTrip = time.Millisecond
		}
		for node, pongTime := range pongTimes {
			if pongTime == f.now {
				f.RecordResponse(node, nil, &pb.Response{Id: PingID}, f.now)
			}
		}
		for _, node := range f.TakeDueChecks(f.now) {
			sample := c.sample
			if count := (f.now - start) / (20 * time.Millisecond); node == first {
				sample.Segments = SegmentCounts{SentCount: uint32(count), RetransmittedCount: uint32(c.lossShare * float64(count))}
			}
			action := f.CheckPath(node, sample, f.now)
			if target := action.PingTarget; target != nil {
				if run.pingCount, pongTimes[target] = run.pingCount+1, f.now+c.otherRoundTrip; target == first {
					pongTimes[target] = f.now + c.firstRoundTrip
				}
			}
			for action.MayRepeat && node == first && len(calls) > 0 && f.ClaimRepeat(calls[0], f.now) {
				calls, run.repeatCount = calls[1:], run.repeatCount+1
			}
			recordTime(&run.closeTime, action.MustClose)
		}
		recordTime(&run.firstRepeatTime, run.repeatCount > 0)
		recordTime(&run.leaveTime, f.findGateway(2, f.now) != first)
	}
	return run
}

func TestSlownessAloneCausesOnlyPings(t *testing.T) {
	for name, test := range map[string]struct {
		pathCase
		maxPingCount int
	}{
		"busy shard":                  {pathCase{firstRoundTrip: time.Millisecond, otherRoundTrip: time.Millisecond}, 7},
		"busy shard and mild loss":    {pathCase{firstRoundTrip: time.Millisecond, otherRoundTrip: time.Millisecond, lossShare: 0.05}, 7},
		"loss on a full shared link":  {pathCase{firstRoundTrip: 200 * time.Millisecond, otherRoundTrip: 200 * time.Millisecond, lossShare: 0.4}, 17},
		"gateway is short of CPU":     {pathCase{firstRoundTrip: 110 * time.Millisecond, otherRoundTrip: time.Millisecond, sample: PathSample{QueueingDelay: 45 * time.Millisecond}}, 7},
		"all paths share a queue":     {pathCase{firstRoundTrip: 110 * time.Millisecond, otherRoundTrip: 100 * time.Millisecond, sample: PathSample{QueueingDelay: 110 * time.Millisecond}}, 13},
		"all paths are slow":          {pathCase{firstRoundTrip: time.Second, otherRoundTrip: 800 * time.Millisecond}, 13},
		"all paths are saturated":     {pathCase{firstRoundTrip: time.Hour, otherRoundTrip: time.Hour, isAnswering: true}, 3},
		"saturated node that answers": {pathCase{firstRoundTrip: time.Millisecond, otherRoundTrip: time.Millisecond, isAnswering: true, sample: PathSample{IsNodeSaturated: true}}, 2},
		"client is short of CPU":      {pathCase{firstRoundTrip: time.Hour, otherRoundTrip: time.Millisecond, sample: PathSample{IsProcessLate: true}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run := test.run(t, 3500*time.Millisecond)
			require.LessOrEqual(t, run.pingCount, test.maxPingCount)
			require.Equal(t, pathRun{pingCount: run.pingCount}, run)
		})
	}
}

func TestSilentNodeIsLeftAndLaterClosed(t *testing.T) {
	silent := pathCase{firstRoundTrip: time.Hour, otherRoundTrip: time.Millisecond}
	require.Equal(t, 10, silent.run(t, 900*time.Millisecond).repeatCount, "a new client's budget")
	run := silent.run(t, time.Minute)
	require.InDelta(t, 375*time.Millisecond, run.leaveTime, float64(10*time.Millisecond))
	require.Equal(t, run.leaveTime, run.firstRepeatTime)
	require.Equal(t, stalledCallCount, run.repeatCount)
	require.InDelta(t, closeTimeoutFactor*time.Second, run.closeTime, float64(100*time.Millisecond))
	require.Zero(t, run.dialCount)
}

// The rule needs no sample of a socket, so it holds for any rate, in both directions, and behind a proxy.
func TestSlowLinkIsLeftWithinBudget(t *testing.T) {
	run := pathCase{firstRoundTrip: 3 * time.Second, otherRoundTrip: time.Millisecond, isAnswering: true}.run(t, 2*time.Second)
	require.InDelta(t, 475*time.Millisecond, run.leaveTime, float64(10*time.Millisecond))
	require.InDelta(t, 1250*time.Millisecond, run.firstRepeatTime, float64(50*time.Millisecond))
	require.Equal(t, 10, run.repeatCount, "a new client's budget")
	require.Zero(t, run.closeTime)
}

// A queue of 110 ms makes no ping late, and one of 3 s outlasts the budget.
func TestAllRequestsLeaveCappedGateway(t *testing.T) {
	for _, delay := range []time.Duration{110 * time.Millisecond, 3 * time.Second} {
		capped := pathCase{firstRoundTrip: delay, otherRoundTrip: time.Millisecond, isAnswering: true, sample: PathSample{QueueingDelay: delay}}
		run := capped.run(t, 600*time.Millisecond)
		require.Equal(t, stalledCallCount, run.repeatCount, "queue of %v", delay)
		require.Zero(t, run.dialCount)
	}
}

func TestLossyPathIsLeftAlthoughItsPingsArePrompt(t *testing.T) {
	run := pathCase{firstRoundTrip: time.Millisecond, otherRoundTrip: time.Millisecond, lossShare: 0.4}.run(t, 2*time.Second)
	require.InDelta(t, 315*time.Millisecond, run.leaveTime, float64(10*time.Millisecond))
	require.Equal(t, run.leaveTime, run.firstRepeatTime)
	require.Equal(t, stalledCallCount, run.repeatCount)
	require.Zero(t, run.dialCount)
}

func TestOnlyConnectionIsRedialedLessAndLessOften(t *testing.T) {
	f, dialCount := newFixture(1, 1), 0
	for end := f.now + time.Minute; f.now < end; dialCount += f.completeDials(50 * time.Millisecond) {
		f.send("a")
		for _, node := range f.TakeDueChecks(f.now) {
			if f.CheckPath(node, PathSample{}, f.now).MustClose {
				f.MarkFailed(node, f.now)
			}
		}
	}
	require.InDelta(t, 9, dialCount, 1)
}

func TestLateAttemptLeavesOnlyADeposedLeader(t *testing.T) {
	for _, isDeposed := range []bool{true, false} {
		f := newFixture(1, 1, 2, 3)
		f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
		f.runLoad(100, time.Second)
		late := f.send("a")
		f.now = f.GetAttemptCheckTime(late, f.now)
		action := f.CheckAttempt(late, f.now)
		require.False(t, action.MustRepeat)
		require.NotNil(t, action.Query.GetRoutes)
		require.NotSame(t, late.Node, action.QueryTarget)
		// A child's first leader has the term of its parent's last, which forwards its backlog.
		child := newRoute(3, 2, "", "m", 2, 1, 3)
		if isDeposed {
			child.Term++
		}
		f.RecordResponse(action.QueryTarget, nil, &pb.Response{Id: LeaderQueryID, Routes: []*pb.Route{child}}, f.now)
		require.Equal(t, AttemptAction{MustRepeat: isDeposed}, f.CheckAttempt(late, f.now))
	}
}

func TestSaturatedNodeIsLeftOnceItFallsSilent(t *testing.T) {
	run := pathCase{firstRoundTrip: time.Hour, otherRoundTrip: time.Millisecond, sample: PathSample{IsNodeSaturated: true}}.run(t, time.Second)
	require.Positive(t, run.leaveTime)
	require.LessOrEqual(t, run.leaveTime, 510*time.Millisecond)
}

func TestStarvedNodeKeepsItsRequestsUnlessItIsDeadOrAnotherIsPrompt(t *testing.T) {
	starved := pathCase{firstRoundTrip: time.Hour, otherRoundTrip: 600 * time.Millisecond, sample: PathSample{IsNodeSaturated: true}}
	run := starved.run(t, time.Minute)
	require.Zero(t, run.repeatCount)
	require.InDelta(t, starvedCloseFactor*time.Second, run.closeTime, float64(300*time.Millisecond))

	dead, besidePrompt := starved, starved
	dead.lossShare, besidePrompt.otherRoundTrip = 0.1, 200*time.Millisecond
	for _, other := range []pathCase{dead, besidePrompt} {
		run = other.run(t, time.Minute)
		require.Positive(t, run.repeatCount)
		require.InDelta(t, closeTimeoutFactor*time.Second, run.closeTime, float64(300*time.Millisecond))
	}
}

func TestSilentStarvedNodeLosesItsRequestsOnceAnotherRecovers(t *testing.T) {
	const recoveryTime = 2500 * time.Millisecond
	hung := pathCase{firstRoundTrip: time.Hour, otherRoundTrip: 600 * time.Millisecond, recoveryTime: recoveryTime, sample: PathSample{IsNodeSaturated: true}}
	run := hung.run(t, recoveryTime+time.Second)
	require.Equal(t, stalledCallCount, run.repeatCount)
	require.Greater(t, run.firstRepeatTime, recoveryTime)
	require.LessOrEqual(t, run.pingCount, 14, "two pings a second for each other node")
}
