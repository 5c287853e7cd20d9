package replay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// TestTwoFaultsWithFiveReplicas requires every range to take a write while two of its voters are down.
func TestTwoFaultsWithFiveReplicas(t *testing.T) {
	skipIfDurationIsShort(t)
	r := startRun(t, localcluster.Options{NodeArguments: []string{"--memory-limit", "512MiB", "--eager-follower-reads"}})
	r.replicaCount = 5
	harness.RunOn(t, r.cluster, "cluster", "set-replicas", "5").RequireSuccess(t)
	r.recordAndCheckWithMerges(func() {
		assert.Zero(t, harness.RunOn(t, r.cluster, "cluster", "status", "--wait").ExitCode)
		var repairs []func() error
		for _, index := range rand.Perm(nodeCount)[:2] {
			repairs = append(repairs, r.beginOutage(index))
			time.Sleep(rand.N(chooseOne(time.Millisecond, time.Second)))
		}
		r.writeToAllRanges()
		time.Sleep(rand.N(2 * time.Second))
		for _, repair := range repairs {
			r.checkSteps(repair())
		}
		time.Sleep(2 * time.Second)
	})
}

func (r *run) beginOutage(index int) (repair func() error) {
	c, name := r.cluster, chooseOne("kill", "reboot", "pause", "partition", "outbound partition")
	r.logEvent("fault: "+name, index)
	switch name {
	case "pause":
		r.checkSteps(c.Pause(index))
		return func() error { return c.Resume(index) }
	case "partition", "outbound partition":
		r.checkSteps(c.Isolate(index, name != "partition"))
		return c.Heal
	case "kill":
		r.checkSteps(c.Kill(index))
	case "reboot":
		if r.checkSteps(r.cutPower(index)); index == oldDiskIndex {
			r.checkSteps(r.swapDisk())
		}
	}
	return func() error { return r.restartNode(index) }
}

// writeToAllRanges writes keys that the checker ignores.
func (r *run) writeToAllRanges() {
	const stride = 20
	start, ctx := time.Now(), harness.NewContext(r.t)
	runParallel(partitionCount/stride, func(index int) {
		for key := formatPartition(index*stride) + "z"; ; {
			if _, err := chooseOne(r.clients...).Put(ctx, key, nil); err == nil || ctx.Err() != nil {
				assert.NoError(r.t, err, key)
				return
			}
		}
	})
	r.logEvent("write to all ranges", time.Since(start))
}
