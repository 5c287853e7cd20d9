package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// incarnation is one process of a machine.
type incarnation struct {
	machine   *Machine
	process   *sim.Process
	disk      *sim.Disk
	node      *node.Node
	isStarted bool
	isClosing bool
	// isDead cuts the process off from the cluster. It still runs, on a disk of
	// its own, until it has closed its stores, which own goroutines.
	isDead bool
	// mayFail is set once a disk fault has given the process a reason to stop.
	mayFail bool
	// isMachineRestored means that the generation counter has changed since the process started.
	isMachineRestored bool
	// watchCall is nil until a Watcher needs it.
	watchCall *watchCall
}

// Send implements node.Network.
func (i *incarnation) Send(to ids.NodeID, message *peerpb.Message) bool {
	return i.machine.cluster.Network.send(i, to, message)
}

// post runs task in the process, unless the process dies first.
func (i *incarnation) post(task func()) {
	i.process.Go(func() {
		if !i.isDead {
			task()
		}
	})
}

func (i *incarnation) startNode() {
	if i.isDead {
		return
	}
	_, i.machine.ID = i.node.Identity()
	i.isStarted, i.machine.unusedTokens = true, nil
	if err := i.node.Start(); err != nil {
		i.fail(err)
	}
}

func (i *incarnation) startAfterInitialize(err error) {
	if err != nil {
		i.fail(err)
		return
	}
	i.post(i.startNode)
}

// join asks random members for a node ID until one grants it.
func (i *incarnation) join(token uint64) {
	c := i.machine.cluster
	cancelRetry := c.After(time.Second, func() { i.post(func() { i.join(token) }) })
	member := c.drawRunningMachine()
	if member == nil {
		return
	}
	deadline := c.Elapsed() + time.Second
	member.Call(func(n *node.Node) {
		n.Directory().Join(i.machine.describeNode(), token, i.machine.unusedTokens, func(id ids.NodeID, state []byte, err error) {
			if err == nil && c.Elapsed() < deadline {
				cancelRetry()
				i.post(func() { i.node.Initialize(clusterID, id, nil, state, nil, i.startAfterInitialize) })
			}
		})
	})
}

// fail ends the process, which a supervisor then restarts.
func (i *incarnation) fail(err error) {
	if m := i.machine; !i.isDead {
		if !i.mayFail && !errors.Is(err, node.ErrMachineRestored) && !errors.Is(err, node.ErrRetired) {
			m.cluster.Failf("%s failed without a disk fault: %v", m.Name, err)
		}
		m.cluster.Logf("%s: failed: %v", m.Name, err)
		m.Kill()
		m.cluster.After(restartDelay, m.Start)
	}
}

func (i *incarnation) closeNode(done func()) {
	if !i.isStarted {
		return
	}
	i.isStarted, i.isClosing = false, true
	i.node.Close(func(err error) {
		if err != nil {
			i.fail(err)
		}
		if !i.isDead {
			i.machine.Kill()
			done()
		}
	})
}

func (i *incarnation) shutDown() {
	i.isDead = true
	i.disk.SetFreeBytes(sim.DiskBytes)
	i.process.Resume()
	i.process.Go(func() {
		if i.node != nil && !i.isClosing {
			i.node.Close(func(error) { i.process.Kill() })
		}
	})
	i.process.After(closeTimeout, i.process.Kill)
}

func (i *incarnation) beforeSync(path string) error {
	m := i.machine
	if i.isDead {
		return nil
	}
	m.cluster.runTriggers(m, syncPointPrefix+path)
	if m.syncsUntilFailure == 0 || i.isDead {
		return nil
	}
	// If a store's directory fails to sync, Pebble ends the process by a panic,
	// sometimes on a goroutine of its own, where no test could recover.
	if info, err := m.Disk.Stat(path); err == nil && info.IsDir() && path != catalog.Layout(dataDirectory).Log() {
		return nil
	}
	if m.syncsUntilFailure--; m.syncsUntilFailure > 0 {
		return nil
	}
	m.cluster.Logf("%s: fail sync of %s", m.Name, path)
	if i.mayFail = true; i.exitIfManifest(path, syscall.EIO) {
		return nil
	}
	return syscall.EIO
}

// exitIfManifest ends the process just before an error that Pebble treats as
// fatal. A real process exits there; one that went on could retry forever.
func (i *incarnation) exitIfManifest(path string, err error) bool {
	isManifest := strings.Contains(path, "MANIFEST-")
	if isManifest {
		i.fail(fmt.Errorf("%s: %w", path, err))
	}
	return isManifest
}

// handleFailpoint gives each durable step its latency, during which other tasks run.
func (i *incarnation) handleFailpoint(failpoint string) {
	m, c := i.machine, i.machine.cluster
	if i.isDead {
		return
	}
	if c.runTriggers(m, failpoint); strings.HasPrefix(failpoint, "txn.") { // A coordinator uses no disk.
		return
	}
	isStalled := func(prefix *string) bool { return !i.isDead && strings.HasPrefix(failpoint, *prefix) }
	for isInTask := true; isInTask && slices.ContainsFunc(m.stalls, isStalled); {
		isInTask = i.process.Sleep(5 * time.Millisecond)
	}
	if failpoint == "raftlog.before-sync" && m.slowdown.LogSyncDelay > 0 {
		i.process.Sleep(m.slowdown.LogSyncDelay)
	}
	if failpoint == "read.before" && m.slowdown.ReadDelay > 0 {
		i.process.Sleep(m.slowdown.ReadDelay)
	}
	limit := maxDiskDelay
	if !c.options.HasUniformDisks && c.Rand().IntN(slowDiskPeriod) == 0 {
		limit = maxSlowDiskDelay
	}
	i.process.Sleep(c.DrawDuration(0, limit))
}
