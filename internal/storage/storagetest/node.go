package storagetest

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage"
)

// Node is an engine in a simulated process. Other tasks run at each of its
// failpoints.
type Node struct {
	Scheduler *sim.Scheduler
	Process   *sim.Process
	Disk      *sim.Disk
	Engine    *storage.Engine
	// OnFailpoint, if set, runs at each failpoint.
	OnFailpoint func(failpoint string)
	// Failure is the error that the engine passed to OnFailure.
	Failure error
}

// NewNode starts a node on disk. The caller closes its stores, then its engine.
func NewNode(seed uint64, disk *sim.Disk) *Node {
	n := &Node{Scheduler: sim.NewScheduler(seed), Disk: disk}
	n.Process = n.Scheduler.NewProcess("node")
	n.Process.OnFailpoint = func(failpoint string) {
		if n.OnFailpoint != nil {
			n.OnFailpoint(failpoint)
		}
		n.Process.Sleep(n.Scheduler.DrawDuration(0, time.Millisecond))
	}
	n.Engine = storage.NewEngine(storage.Options{
		FS:                 disk,
		Runtime:            n.Process,
		BlockCacheBytes:    1 << 20,
		RowCacheBytes:      64 << 10,
		TableBytes:         2 << 10,
		Deterministic:      true,
		AlwaysCopiesTables: true,
		OnFailure:          func(err error) { n.Failure = err },
	})
	return n
}

// WaitUntil runs tasks until condition holds.
func (n *Node) WaitUntil(t require.TestingT, condition func() bool) {
	require.True(t, n.Scheduler.RunUntil(condition, time.Minute), "timeout")
}

// WaitForCallback calls start and runs tasks until it has called done.
func (n *Node) WaitForCallback(t require.TestingT, start func(done func())) {
	isDone := false
	start(func() { isDone = true })
	n.WaitUntil(t, func() bool { return isDone })
}

// WaitForDurable runs tasks until store is durable through index.
func (n *Node) WaitForDurable(t require.TestingT, store *storage.Store, index ids.Index) {
	n.WaitUntil(t, func() bool { return store.DurableIndex() >= index })
}
