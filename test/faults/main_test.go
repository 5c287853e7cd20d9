package faults

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/harness"
)

var (
	hitCount        = flag.Int("hits", int(triggerCount), "splits that each fault of TestEachFault must hit")
	splitCount      = flag.Int("splits", 12, "splits in TestConsecutiveSplits")
	faultInterval   = flag.Int("fault-interval", 6, "splits for each fault in TestConsecutiveSplits")
	pauseTrialCount = flag.Int("pause-trials", 0, "trials of each fault and role in TestCutoverPause")
	pausePartCount  = flag.Int("pause-parts", 2, "children of each split in TestCutoverPause")
	usesGateways    = flag.Bool("gateways", false, "make the Go clients of every test use gateways")
	usesTypeScript  = flag.Bool("typescript", false, "add the TypeScript client to the workload of every test")
	keepsLogs       = flag.Bool("keep-logs", false, "keep the node logs of a run that passes")
)

const (
	maxWritePause   = 1500 * time.Millisecond
	eagerRelaysFlag = "--eager-relays"
	// maxMissCount bounds the consecutive faults that may miss their split.
	maxMissCount = 10
)

func TestMain(m *testing.M) { harness.Main(m) }

// runUntilHit repeats plan until its fault hits the split, and returns the longest pause of all repeats.
func (a *audit) runUntilHit(plan splitPlan) (longestPause time.Duration) {
	for range maxMissCount {
		result := a.runSplit(plan)
		if longestPause = max(longestPause, result.longestPause); result.isHit {
			return longestPause
		}
	}
	require.FailNow(a.t, "the faults miss the splits", "fault %s missed %d in a row", plan.fault.name, maxMissCount)
	return 0
}

// TestEachFault injects each fault at each trigger in turn.
func TestEachFault(t *testing.T) {
	for _, f := range allFaults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			a := startAudit(t)
			a.runSplit(splitPlan{})
			for index := range *hitCount {
				plan := newRandomPlan(&f)
				plan.trigger = trigger(index) % triggerCount
				a.runUntilHit(plan)
			}
			// A corrupt byte, for one, may lie where no replica reads.
			for extraCount := 0; f.evidence != "" && a.history.getCount(f.evidence) == 0; extraCount++ {
				require.Less(t, extraCount, maxMissCount, "no node logged %q", f.evidence)
				a.runUntilHit(newRandomPlan(&f))
			}
			a.finish()
		})
	}
}

// TestConsecutiveSplits races splits against aborts, moves and random faults.
func TestConsecutiveSplits(t *testing.T) { runConsecutiveSplits(t, 0) }

// TestConsecutiveSplitsIntoParts is TestConsecutiveSplits with up to eight children in each split.
func TestConsecutiveSplitsIntoParts(t *testing.T) { runConsecutiveSplits(t, 6) }

func runConsecutiveSplits(t *testing.T, maxExtraChildCount int) {
	t.Parallel()
	newPlan := func(f *fault) splitPlan {
		plan := newRandomPlan(f)
		plan.extraChildCount = rand.IntN(maxExtraChildCount + 1)
		return plan
	}
	a := startAudit(t)
	for index := 1; a.splitCount < *splitCount; index++ {
		if rand.IntN(10) == 0 {
			a.startMove()
		}
		if index%*faultInterval != 0 {
			a.runSplit(newPlan(nil))
			continue
		}
		// A fault that loses data is drawn less often, because its repair verifies every shard twice.
		f := chooseOne(allFaults...)
		if f.losesData {
			f = chooseOne(allFaults...)
		}
		a.runUntilHit(newPlan(&f))
	}
	a.finish()
}

// TestFaultsWithGateways hits leaders and followers in turn. In so small a cluster, both are also gateways.
func TestFaultsWithGateways(t *testing.T) {
	t.Parallel()
	a := startAuditOfBinary(t, harness.GetBinary(t), eagerRelaysFlag)
	for index, f := range singleFaults {
		plan := newRandomPlan(&f)
		plan.targetsLeader = index%2 == 0
		a.runUntilHit(plan)
	}
	assert.Positive(t, a.workload.clients[len(a.workload.clients)-1].(goClient).Stats().RelayedAttemptCount)
	a.finish()
}

// TestCutoverPause measures how long writes stop when one node fails at the
// cutover, and does not return within the limit.
func TestCutoverPause(t *testing.T) {
	measureCutoverPauses(t, func() time.Duration { return maxWritePause + time.Second })
}

// A node that returns within the limit may still lead, or meet its successor's election.
func TestCutoverPauseWithBriefFault(t *testing.T) {
	measureCutoverPauses(t, func() time.Duration { return 100*time.Millisecond + rand.N(1200*time.Millisecond) })
}

func measureCutoverPauses(t *testing.T, drawDowntime func() time.Duration) {
	if *pauseTrialCount == 0 {
		t.Skip("it asserts a duration, so it runs only with -pause-trials")
	}
	for _, f := range singleFaults {
		for _, role := range []string{"leader", "follower"} {
			t.Run(f.name+"/"+role, func(t *testing.T) {
				t.Parallel()
				a := startAudit(t)
				var pauses []time.Duration
				for index := range *pauseTrialCount {
					a.waitForRepair()
					pauses = append(pauses, a.runUntilHit(splitPlan{
						cut:     []pb.Cut{pb.Cut_CUT_LINK, pb.Cut_CUT_COPY}[index/2%2],
						trigger: []trigger{atProposal, atEnd}[index%2],
						fault:   &f, targetsLeader: role == "leader", downtime: drawDowntime(),
						extraChildCount: *pausePartCount - 2,
					}).Round(time.Millisecond))
				}
				slices.Sort(pauses)
				t.Logf("longest write pause of each trial: %v", pauses)
				assert.LessOrEqual(t, slices.Max(pauses), maxWritePause)
				a.finish()
			})
		}
	}
}
