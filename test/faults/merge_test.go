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
)

var mergeCount = flag.Int("merges", 4, "merges with a random fault in TestMergesUnderFaults")

// beginMerge retries through moves and elections. A request that failed may still have begun the merge.
func (a *audit) beginMerge(boundary []byte) {
	previousID := a.split.GetId()
	waitUntil(a.t, "the merge begins", func() error {
		owner := a.getOwner(boundary)
		if record := owner.Split; record.IsMerge() && slices.Equal(record.Key, boundary) && record.Id > previousID {
			a.split = record
			return nil
		}
		response, err := a.cluster.Admin().MergeShards(a.t.Context(), &pb.MergeShardsRequest{ShardId: owner.Route.Shard.Id})
		if err == nil && response.Merge != nil {
			a.split = response.Merge
			return nil
		}
		return expect(false, "response {%v}, error %v", response, err)
	})
}

// runMerge divides the active slots, merges the halves again under plan, and returns the longest pause of a write during the merge.
func (a *audit) runMerge(plan splitPlan) (longestPause time.Duration) {
	if plan.fault.losesData {
		a.waitForRepair()
		defer a.waitForRepair()
	}
	target := a.chooseTarget(plan.targetsLeader)
	if plan.fault.prepare != nil {
		plan.fault.prepare(a, target)
	}
	a.runSplit(splitPlan{})
	boundarySlot := int(a.workload.generator.firstSlot.Add(-activeSlotCount/4)) + activeSlotCount/4
	if plan.fault.prepare == nil {
		target = a.chooseTarget(plan.targetsLeader)
	}
	var counters []*counter
	for _, slot := range []int{boundarySlot - 2, boundarySlot + 1} {
		counters = append(counters, startCounter(a.t, a.kv, formatSlot(slot)+counterSuffix))
		counters[len(counters)-1].waitForProgress(a.t)
	}
	a.counters = append(a.counters, counters...)
	a.waitForTraffic()
	a.beginMerge([]byte(formatSlot(boundarySlot)))
	if plan.isAborted {
		go a.cluster.Admin().AbortSplit(a.t.Context(), &pb.AbortSplitRequest{SplitId: a.split.Id}) //nolint:errcheck // It races the commit.
	}
	a.runFault(plan, target)
	a.waitForSplit()
	for _, c := range counters {
		c.waitForProgress(a.t)
		c.stop()
		longestPause = max(longestPause, c.longestPause)
	}
	a.t.Logf("merge %d (%v): %s of node%d for %v; longest write pause %v", a.split.Id, a.split.State, plan.fault.name, target, plan.downtime, longestPause)
	a.workload.generator.firstSlot.Store(int64(boundarySlot))
	return longestPause
}

// mergeAllShards leaves one user shard.
func (a *audit) mergeAllShards() {
	for end := a.getOwner([]byte{0}).Route.Shard.End; len(end) > 0; end = a.getOwner([]byte{0}).Route.Shard.End {
		a.beginMerge(end)
		a.waitForSplit()
	}
}

func TestMergesUnderFaults(t *testing.T) {
	t.Parallel()
	a := startAudit(t)
	for range *mergeCount {
		if rand.IntN(3) == 0 {
			a.startMove()
		}
		a.runMerge(newRandomPlan(new(chooseOne(allFaults...))))
	}
	a.mergeAllShards()
	a.finish()
}

// TestMergePause is TestCutoverPause for a merge.
func TestMergePause(t *testing.T) {
	if *pauseTrialCount == 0 {
		t.Skip("it asserts a duration, so it runs only with -pause-trials")
	}
	for _, f := range singleFaults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			a := startAudit(t)
			var pauses []time.Duration
			for index := range 2 * *pauseTrialCount {
				a.waitForRepair()
				pauses = append(pauses, a.runMerge(splitPlan{
					trigger: []trigger{atProposal, atEnd}[index/2%2], fault: &f, targetsLeader: index%2 == 0, downtime: maxWritePause + time.Second,
				}).Round(time.Millisecond))
				require.Equal(t, pb.Split_STATE_COMPLETED, a.split.State, a.split.AbortReason)
			}
			slices.Sort(pauses)
			t.Logf("longest write pause of each trial: %v", pauses)
			assert.LessOrEqual(t, slices.Max(pauses), maxWritePause)
			a.finish()
		})
	}
}
