package replay

import (
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func skipIfDurationIsShort(t *testing.T) {
	if *duration < time.Minute {
		t.Skip("it needs a -duration of at least 1m")
	}
	t.Parallel()
}

// TestFaultsDuringOverload injects each fault while requests wait for credit in their home gateways, and are refused there.
func TestFaultsDuringOverload(t *testing.T) {
	skipIfDurationIsShort(t)
	const clientCount = 200
	r := startRun(t, localcluster.Options{NodeArguments: []string{"--memory-limit", "512MiB", "--eager-relays"}})
	for len(r.clients) < clientCount {
		kv, err := client.New(harness.NewContext(t), client.Config{Endpoints: r.cluster.Endpoints()})
		require.NoError(t, err)
		t.Cleanup(kv.Close)
		r.clients = append(r.clients, kv)
	}
	r.recordAndCheck(func() {
		var overload sync.WaitGroup
		overload.Go(r.sendOverload)
		time.Sleep(rand.N(time.Second))
		r.injectFault()
		overload.Wait()
	})
}

// TestUpgradesAndDowngrades switches random nodes between the releases, between faults. The run's last third finishes the upgrade.
func TestUpgradesAndDowngrades(t *testing.T) {
	skipIfDurationIsShort(t)
	r := startRun(t, localcluster.Options{Binary: newReleaseSelector(t), NodeArguments: []string{"--eager-relays"}})
	harness.RunOn(t, r.cluster, "cluster", "freeze").RequireSuccess(t)
	var isUpgraded [nodeCount]bool
	switchRelease := func(index int) {
		path := r.cluster.NodeDirectory(index) + upgradedSuffix
		if isUpgraded[index] = !isUpgraded[index]; isUpgraded[index] {
			r.logEvent("upgrade", index)
			r.checkSteps(os.WriteFile(path, nil, 0o600))
		} else {
			r.logEvent("downgrade", index)
			r.checkSteps(os.Remove(path))
		}
		r.checkSteps(chooseOne(r.cluster.Stop, r.cluster.Kill)(index), r.restartNode(index))
	}
	finishUpgrade := sync.OnceFunc(func() {
		for index := range nodeCount {
			if !isUpgraded[index] {
				switchRelease(index)
			}
		}
		assert.Zero(t, harness.RunOn(t, r.cluster, "cluster", "unfreeze").ExitCode)
	})
	r.recordAndCheck(func() {
		if time.Since(r.start) < *duration*2/3 {
			switchRelease(rand.IntN(nodeCount))
		} else {
			finishUpgrade()
		}
		r.injectFault()
	})
}

// TestLongOutages returns a node after many splits, moves and log segments, so that it catches up from retained logs.
func TestLongOutages(t *testing.T) {
	skipIfDurationIsShort(t)
	r := startRun(t, localcluster.Options{NodeArguments: []string{"--memory-limit", "512MiB", "--disk-throttle", "16MB"}})
	r.recordAndCheck(func() {
		index := chooseOne(oldDiskIndex, rand.IntN(nodeCount))
		r.logEvent("fault: long outage", index)
		if r.checkSteps(r.cluster.Kill(index)); index == oldDiskIndex && rand.IntN(2) == 0 {
			r.checkSteps(r.swapDisk())
		}
		r.sendOverload()
		time.Sleep(10*time.Second + rand.N(20*time.Second))
		r.checkSteps(r.restartNode(index))
		r.injectFault()
	})
}
