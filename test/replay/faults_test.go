package replay

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// oldDiskIndex is the only node that returns with old disks, because a shard tolerates one.
const oldDiskIndex = 1

func (r *run) checkSteps(results ...error) {
	for _, err := range results {
		assert.NoError(r.t, err)
	}
}

func (r *run) restartNode(index int) error { return r.cluster.Restart(harness.NewContext(r.t), index) }

// cutPower kills the node, whose next start is then that after a reboot.
func (r *run) cutPower(index int) error {
	r.checkSteps(r.cluster.Kill(index), r.images.DiscardUnsyncedWrites(index))
	return r.cluster.RemoveRollbackDetector(index)
}

func (r *run) injectFault() {
	c, index := r.cluster, rand.IntN(nodeCount)
	waitForDowntime := func() error {
		time.Sleep(rand.N(chooseOne(time.Second, 4*time.Second)))
		return nil
	}
	name := chooseOne("kill", "reboot", "stop", "pause", "partition", "outbound partition", "inbound partition",
		"slow node", "old disk", "old disk", "kill all", "overload")
	if r.images != nil && rand.IntN(4) == 0 {
		name = chooseOne("reboot", "kill all")
	}
	r.logEvent("fault: "+name, index)
	switch name {
	case "kill":
		r.checkSteps(c.Kill(index), waitForDowntime(), r.restartNode(index))
	case "reboot":
		r.checkSteps(r.cutPower(index), waitForDowntime(), r.restartNode(index))
	case "stop":
		r.checkSteps(c.Stop(index), waitForDowntime(), r.restartNode(index))
	case "pause":
		r.checkSteps(c.Pause(index), waitForDowntime(), c.Resume(index))
	case "partition", "outbound partition":
		r.checkSteps(c.Isolate(index, name != "partition"), waitForDowntime(), c.Heal())
	case "inbound partition":
		r.checkSteps(c.BlockInbound(index), waitForDowntime(), c.Heal())
	case "slow node":
		undo, err := c.SlowDown(index, chooseOne(localcluster.Slowdown{SendDelay: 80 * time.Millisecond},
			localcluster.Slowdown{LogSyncDelay: 150 * time.Millisecond}, localcluster.Slowdown{LossRate: 0.1}))
		r.checkSteps(err, waitForDowntime(), waitForDowntime(), undo())
	case "old disk":
		r.checkSteps(c.Kill(oldDiskIndex), r.swapDisk(), r.restartNode(oldDiskIndex))
	case "kill all":
		runParallel(len(r.images), func(index int) { r.checkSteps(r.cutPower(index)) })
		runParallel(nodeCount, func(index int) { r.checkSteps(r.restartNode(index)) })
	case "overload":
		r.sendOverload()
	}
	time.Sleep(rand.N(3 * time.Second))
}

func (r *run) sendOverload() {
	deadline := time.Now().Add(2 * time.Second)
	runParallel(4000, func(int) {
		for time.Now().Before(deadline) {
			r.sendRequest()
			time.Sleep(20 * time.Millisecond)
		}
	})
}

// swapDisk copies the disk at first. From then on the node alternates between two disks that diverge.
func (r *run) swapDisk() error {
	path, err := filepath.EvalSymlinks(r.cluster.NodeDirectory(oldDiskIndex))
	if err != nil {
		return err
	}
	defer func() { r.checkSteps(r.images.SyncWrites(oldDiskIndex)) }()
	if _, err := os.Stat(path + ".copy"); err != nil {
		return exec.Command("cp", "-a", path, path+".copy").Run()
	}
	r.checkSteps(os.Rename(path, path+".swap"), os.Rename(path+".copy", path))
	return os.Rename(path+".swap", path+".copy")
}

func runParallel(count int, task func(index int)) {
	var tasks sync.WaitGroup
	for index := range count {
		tasks.Go(func() { task(index) })
	}
	tasks.Wait()
}
