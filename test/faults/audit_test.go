package faults

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

const (
	// nodeCount leaves each shard one node to move to.
	nodeCount = 4
	// The static rows lie above the slots, so that every split passes them on.
	staticPrefix   = "static/"
	staticRowCount = 1000
	staticRowBytes = 256
	// slowCopyBytesPerSecond stretches a copy cut of the static rows to about half a second.
	slowCopyBytesPerSecond = 2 * staticRowCount * staticRowBytes
	// minWritesPerSplit is how many mixed writes must apply before each split begins.
	minWritesPerSplit = 50
	// cutoverWindow is how long after the proposal of a commit entry a fault still hits the cutover.
	cutoverWindow = 100 * time.Millisecond
	pollInterval  = 10 * time.Millisecond
)

const (
	eventHitBeforeEnd = "fault before the split's end"
	eventHitAtCutover = "fault at the split's end"
	eventMiss         = "fault that missed the split"
	eventLoadedSplit  = "split with concurrent applied writes"
	eventVerified     = "replica that verified its children"
	eventMove         = "move"
)

// audit is one run: a cluster under load, whose last shard is split again and again.
type audit struct {
	t          *testing.T
	cluster    *localcluster.Cluster
	images     harness.DiskImages
	kv         *client.Client
	logs       *logWatcher
	history    *history
	workload   *workload
	staticRows []client.Record
	counters   []*counter
	// split is the current or last split.
	split      *pb.Split
	splitCount int
	// artifactDirectory is deleted unless the test fails or -keep-logs is set.
	artifactDirectory string
}

func startAudit(t *testing.T) *audit {
	if *usesGateways {
		return startAuditOfBinary(t, harness.GetBinary(t), eagerRelaysFlag)
	}
	return startAuditOfBinary(t, harness.GetBinary(t))
}

func startAuditOfBinary(t *testing.T, binary string, nodeArguments ...string) *audit {
	a := &audit{t: t, history: newHistory()}
	a.logs = &logWatcher{t: t, history: a.history}
	var err error
	a.artifactDirectory, err = os.MkdirTemp("", "splitkv-faults-")
	require.NoError(t, err)
	options := localcluster.Options{
		Binary: binary, NodeCount: nodeCount, Output: a.logs, NodeArguments: append(nodeArguments, "--cache-size", "64MiB"),
	}
	a.images = harness.CreateDiskImages(t, &options)
	a.cluster = harness.StartCluster(t, options)
	t.Cleanup(a.saveArtifacts)
	a.kv = connect(t, a.cluster.Endpoints())
	random := rand.NewChaCha8([32]byte{})
	for index := range staticRowCount {
		row := client.Record{Key: fmt.Sprintf("%s%06d", staticPrefix, index), Value: make([]byte, staticRowBytes)}
		_, _ = random.Read(row.Value)
		a.staticRows = append(a.staticRows, row)
	}
	require.NoError(t, a.kv.Load(harness.NewContext(t), a.staticRows))
	a.workload = startWorkload(t, a.cluster.Endpoints(), a.history)
	// This counter's shard is the parent of every split.
	a.counters = append(a.counters, startCounter(t, a.kv, "z/counter"))
	return a
}

func (a *audit) saveArtifacts() {
	if !a.t.Failed() && !*keepsLogs {
		require.NoError(a.t, os.RemoveAll(a.artifactDirectory))
		return
	}
	for index := range nodeCount {
		path := a.cluster.LogPath(index)
		require.NoError(a.t, os.Link(path, filepath.Join(a.artifactDirectory, filepath.Base(path))))
	}
	a.t.Logf("logs and histories are in %s", a.artifactDirectory)
}

// expect returns the formatted error unless condition holds.
func expect(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

// waitUntil polls check until it returns nil. It stops the test after harness.Timeout or any other failure.
func waitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(pollInterval + time.Since(start)/20) {
		err := check()
		if err == nil {
			return
		}
		if time.Since(start) > harness.Timeout || t.Failed() {
			require.NoError(t, err, "waited %v until %s", time.Since(start), description)
		}
	}
}

// splitPlan describes one split, and what happens during it.
type splitPlan struct {
	cut               pb.Cut
	isSlow, isAborted bool
	// extraChildCount adds that many children to the usual two.
	extraChildCount int
	fault           *fault
	// targetsLeader selects the parent's leader, or else one of its followers.
	targetsLeader bool
	trigger       trigger
	downtime      time.Duration
}

func newRandomPlan(f *fault) splitPlan {
	return splitPlan{
		cut: chooseOne(pb.Cut_CUT_LINK, pb.Cut_CUT_COPY), isSlow: rand.IntN(4) == 0, isAborted: rand.IntN(12) == 0,
		fault: f, targetsLeader: rand.IntN(3) > 0, trigger: rand.N(triggerCount), downtime: rand.N(2 * time.Second),
	}
}

type splitResult struct {
	// isHit reports that the fault struck one of the parent's nodes while it was splitting.
	isHit        bool
	longestPause time.Duration
}

// runSplit splits the active slots in half, and returns once both halves take writes again.
func (a *audit) runSplit(plan splitPlan) (result splitResult) {
	target := -1
	if f := plan.fault; f != nil && f.losesData {
		a.waitForRepair()
		defer a.waitForRepair()
		if f.prepare != nil {
			target = a.chooseTarget(plan.targetsLeader)
			f.prepare(a, target)
			a.runSplit(splitPlan{})
		}
	}
	middleSlot := int(a.workload.generator.firstSlot.Load()) + activeSlotCount/2
	counters := a.startSplitCounters(middleSlot)
	a.waitForTraffic()
	if target < 0 && plan.fault != nil {
		target = a.chooseTarget(plan.targetsLeader)
	}
	a.beginSplit(plan, middleSlot)
	appliedCount := a.history.getCount(eventApplied)
	if plan.isAborted {
		// The abort races the commit and the fault, so it may fail.
		go a.cluster.Admin().AbortSplit(a.t.Context(), &pb.AbortSplitRequest{SplitId: a.split.Id}) //nolint:errcheck // see above
	}
	var faultTime time.Duration
	var targetID ids.NodeID
	if plan.fault != nil {
		targetID = a.cluster.NodeID(target)
		faultTime = a.runFault(plan, target)
	}
	a.waitForSplit()
	for _, c := range counters {
		c.waitForProgress(a.t)
		c.stop()
		result.longestPause = max(result.longestPause, c.longestPause)
	}
	if a.history.getCount(eventApplied) > appliedCount {
		a.history.count(eventLoadedSplit)
	}
	if plan.fault != nil {
		event := a.classifyFault(faultTime, targetID)
		a.history.count(event)
		a.t.Logf("%s split %d (%v, %v): %s of node%d for %v: %s; longest write pause %v",
			time.Now().Format(time.TimeOnly), a.split.Id,
			a.split.Cut, a.split.State, plan.fault.name, target, plan.downtime.Round(time.Millisecond),
			event, result.longestPause.Round(time.Millisecond))
		result.isHit = event != eventMiss
	}
	a.workload.generator.firstSlot.Store(int64(middleSlot))
	return result
}

// startSplitCounters starts a counter on each side of slot's first key.
func (a *audit) startSplitCounters(slot int) (counters []*counter) {
	for _, key := range []string{formatSlot(slot-1) + counterSuffix, formatSlot(slot) + counterSuffix} {
		c := startCounter(a.t, a.kv, key)
		c.waitForProgress(a.t)
		counters = append(counters, c)
	}
	a.counters = append(a.counters, counters...)
	return counters
}

func (a *audit) waitForTraffic() {
	target := a.history.getCount(eventApplied) + minWritesPerSplit
	waitUntil(a.t, "the mixed workload applies writes", func() error {
		return expect(a.history.getCount(eventApplied) >= target, "fewer than %d have applied", minWritesPerSplit)
	})
}

// getOwner returns the leader's status of the shard that owns key.
func (a *audit) getOwner(key []byte) (owner *pb.ShardStatus) {
	waitUntil(a.t, fmt.Sprintf("the owner of %q answers", key), func() error {
		response, err := a.cluster.Admin().ListShards(a.t.Context(),
			&pb.ListShardsRequest{Start: key, End: append(slices.Clone(key), 0)})
		if err != nil {
			return err
		}
		owner = response.Shards[0]
		return expect(owner.UnavailableReason == "", "%v", owner)
	})
	return owner
}

func (a *audit) getActiveShard() *pb.ShardStatus {
	return a.getOwner([]byte(formatSlot(int(a.workload.generator.firstSlot.Load()) + activeSlotCount/2)))
}

func (a *audit) chooseTarget(isLeader bool) int {
	route := a.getActiveShard().Route
	var candidates []int
	for _, replica := range route.Shard.Replicas {
		if replica.IsVoter() && (replica.NodeId == route.LeaderNodeId) == isLeader {
			candidates = append(candidates, a.cluster.FindIndex(replica.NodeID()))
		}
	}
	return chooseOne(candidates...)
}

// listExtraKeys returns count keys that divide the active slots below middleSlot.
func listExtraKeys(middleSlot, count int) (splitKeys [][]byte) {
	const slotCount = activeSlotCount / 2
	for index := range count {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "%s!%02d", formatSlot(middleSlot-slotCount+index*slotCount/count), index))
	}
	return splitKeys
}

// beginSplit retries through moves and elections. A request that failed may still have begun the split.
func (a *audit) beginSplit(plan splitPlan, middleSlot int) {
	key, request := []byte(formatSlot(middleSlot)), &pb.SplitShardRequest{Cut: plan.cut, Verify: true}
	request.SetKeys(append(listExtraKeys(middleSlot, plan.extraChildCount), key))
	if plan.cut == pb.Cut_CUT_COPY && plan.isSlow {
		request.CopyBytesPerSecond = slowCopyBytesPerSecond
	}
	waitUntil(a.t, "the split begins", func() error {
		owner := a.getOwner(key)
		if slices.Equal(owner.Split.GetKey(), request.ListKeys()[0]) {
			a.split = owner.Split
			return nil
		}
		request.ShardId = owner.Route.Shard.Id
		response, err := a.cluster.Admin().SplitShard(a.t.Context(), request)
		a.split = response.GetSplit()
		return err
	})
	a.splitCount++
}

// runFault returns the time at which it injected the fault.
func (a *audit) runFault(plan splitPlan, target int) time.Duration {
	event, timeout := splitEvent{a.split.Id, plan.trigger}, harness.Timeout
	if plan.trigger == afterDelay {
		event.trigger, timeout = atEnd, rand.N(chooseMilliseconds(20, 100, 400))
	}
	select {
	case <-a.logs.getSignal(event):
	case <-time.After(timeout):
	}
	faultTime := getTime()
	plan.fault.inject(a, target)
	time.Sleep(plan.downtime)
	plan.fault.heal(a, target)
	return faultTime
}

func (a *audit) classifyFault(faultTime time.Duration, target ids.NodeID) string {
	switch end := fromUnixMicros(a.split.EndTimeMicros); {
	case !slices.Contains(a.split.NodeIds, uint64(target)) || faultTime > end+cutoverWindow:
		return eventMiss
	case faultTime < end:
		return eventHitBeforeEnd
	default:
		return eventHitAtCutover
	}
}

// waitForSplit waits until the split has aborted or its children serve. The
// logWatcher sees a mismatch that a replica finds later.
func (a *audit) waitForSplit() {
	var response *pb.GetSplitResponse
	waitUntil(a.t, fmt.Sprintf("split %d ends", a.split.Id), func() (err error) {
		if response, err = a.cluster.Admin().GetSplit(a.t.Context(), &pb.GetSplitRequest{SplitId: a.split.Id}); err != nil {
			return err
		}
		return expect(response.ChildrenServing || response.Split.State == pb.Split_STATE_ABORTED, "%v", response)
	})
	a.split = response.Split
	a.history.count(fmt.Sprintf("split %v %v", a.split.Cut, a.split.State))
	for _, verification := range response.Verifications {
		if verification.Finished && verification.Index > 0 {
			require.Empty(a.t, verification.Error, "verification of split %d on node %d", a.split.Id, verification.NodeId)
			a.history.count(eventVerified)
		}
	}
}

// startMove asks to move a replica of the active shard. The move races the next split, or its fault.
func (a *audit) startMove() { a.moveReplica(a.getActiveShard().Route.Shard) }

func (a *audit) moveReplica(shard *pb.Shard) {
	for index := range nodeCount {
		if id := a.cluster.NodeID(index); shard.FindReplicaOnNode(id) == nil {
			request := &pb.MoveShardRequest{
				ShardId: shard.Id, FromNodeId: chooseOne(shard.Replicas...).NodeId, ToNodeId: uint64(id),
			}
			if _, err := a.cluster.Admin().MoveShard(a.t.Context(), request); err == nil {
				a.history.count(eventMove)
			}
			return
		}
	}
}
