package split

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

const stagingBeginIndex = 40

var childStates = []StateEncoder{func() []byte { return []byte("left") }, func() []byte { return []byte("right") }}

// stagingFixture is a parent store on a simulated node, and its split.
type stagingFixture struct {
	*storagetest.Node
	t           require.TestingT
	log         storagetest.Log
	parent      *storage.Store
	parentRange keys.Range
	applied     ids.Index
	options     StagingOptions
	staging     *Staging
}

func makeChildren(directory string, parent keys.Range, key []byte) []Child {
	left, right := parent.Split(key)
	return []Child{{Directory: directory + "/left", Range: left}, {Directory: directory + "/right", Range: right}}
}

// createStagingFixture returns a parent that is sealed at stagingBeginIndex.
func createStagingFixture(t require.TestingT, seed uint64, isCopy bool) *stagingFixture {
	f := &stagingFixture{Node: storagetest.NewNode(seed, sim.NewDisk()), t: t, log: storagetest.Log(seed)}
	f.options = StagingOptions{
		Directory:          "/splits/1",
		Children:           makeChildren("/children", keys.Range{}, storagetest.FormatPartition(storagetest.PartitionCount/2)),
		Copy:               isCopy,
		CopyBytesPerSecond: 2000,
		BeginIndex:         stagingBeginIndex,
	}
	var err error
	f.parent, err = f.Engine.Create("/parent", storagetest.MakeMark(0), nil, nil)
	require.NoError(t, err)
	f.applyThrough(stagingBeginIndex, time.Millisecond)
	f.parent.Seal(nil)
	return f
}

// restart returns the fixture of a new process on disk.
func (f *stagingFixture) restart(disk *sim.Disk) *stagingFixture {
	next := &stagingFixture{Node: storagetest.NewNode(uint64(f.log)+1, disk), t: f.t, log: f.log, options: f.options}
	var err error
	next.parent, err = next.Engine.Open("/parent")
	require.NoError(f.t, err)
	if next.applied = next.parent.DurableIndex(); next.applied < stagingBeginIndex {
		next.applyThrough(stagingBeginIndex, 0)
		next.parent.Seal(nil)
	}
	return next
}

func (f *stagingFixture) start() {
	f.options.Engine, f.options.FS, f.options.Runtime, f.options.Parent = f.Engine, f.Disk, f.Process, f.parent
	f.options.WaitsForFlush = f.options.Copy
	f.staging = StartStaging(f.options)
}

func (f *stagingFixture) applyThrough(index ids.Index, interval time.Duration) {
	for f.applied < index {
		if f.parent.NeedsSeal() {
			f.parent.Seal(nil)
		}
		f.Scheduler.RunFor(interval)
		f.applied++
		f.log.Apply(f.t, f.parent, f.applied, f.parentRange)
	}
}

func (f *stagingFixture) waitForStage(stage Stage) {
	f.WaitUntil(f.t, func() bool { return f.staging.Progress().Stage >= stage })
	require.Equal(f.t, stage, f.staging.Progress().Stage, "%v", f.staging.Progress().Err)
}

// activate applies the cutover entry and verifies the children against the parent.
func (f *stagingFixture) activate(states []StateEncoder) (children []*storage.Store) {
	f.applyThrough(f.applied+1, 0)
	wasReady := f.staging.progress.Stage == StageReady // whether or not the table indexes are loaded
	f.staging.Activate(states, func(stores []*storage.Store, _ bool, err error) {
		require.NoError(f.t, err)
		children = stores
	})
	require.Equal(f.t, wasReady, children != nil, "Activate is synchronous exactly when ready")
	f.WaitUntil(f.t, func() bool { return children != nil })

	parent, err := f.parent.Snapshot()
	require.NoError(f.t, err)
	defer parent.Close()
	for index, child := range children {
		if require.Equal(f.t, states[index] == nil, child == nil); child == nil {
			continue
		}
		snapshot, err := child.Snapshot()
		require.NoError(f.t, err)
		f.log.RequireRows(f.t, snapshot, f.options.Children[index].Range)
		require.NoError(f.t, Verify(parent, snapshot, f.options.Children[index].Range, func(_, _ []byte) {}))
		snapshot.Close()
	}
	return children
}

// finish activates both children, and checks what a power loss leaves of them.
func (f *stagingFixture) finish() {
	children := f.activate(childStates)
	f.parent.ReleaseMemory()
	_, err := f.parent.Snapshot()
	require.ErrorIs(f.t, err, storage.ErrClosed)
	for _, child := range children {
		f.WaitForDurable(f.t, child, f.applied)
	}
	f.WaitForCallback(f.t, f.staging.Discard)
	f.requireEmpty("/splits")
	require.Less(f.t, f.parent.DurableIndex(), f.applied)

	node := storagetest.NewNode(0, f.Disk.CloneAfterPowerLoss(f.Scheduler.Rand()))
	defer node.Engine.Close()
	for index, child := range f.options.Children {
		store, err := node.Engine.Open(child.Directory)
		require.NoError(f.t, err)
		_, state, err := store.DurableState()
		require.NoError(f.t, err)
		require.Equal(f.t, childStates[index](), state)
		f.log.RequireStore(f.t, store, f.applied, child.Range)
		store.CloseUnused()
	}
	f.close(children...)
}

func (f *stagingFixture) requireEmpty(directory string) {
	names, _ := f.Disk.List(directory) // a missing directory is empty
	require.Empty(f.t, names, directory)
}

func (f *stagingFixture) close(stores ...*storage.Store) {
	f.WaitForCallback(f.t, f.staging.Close)
	for _, store := range append(stores, f.parent) {
		f.WaitForCallback(f.t, store.Close)
	}
	require.NoError(f.t, f.Failure)
	require.Zero(f.t, f.Engine.Stats().MemoryTableBytes)
	f.Engine.Close()
}

func (f *stagingFixture) countCrashPoints() map[string]int {
	counts := map[string]int{}
	f.OnFailpoint = func(failpoint string) { counts[failpoint]++ }
	return counts
}

func runWithBothCuts(t *testing.T, test func(t *testing.T, isCopy bool)) {
	t.Parallel()
	for name, isCopy := range map[string]bool{"link": false, "copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, isCopy)
		})
	}
}
