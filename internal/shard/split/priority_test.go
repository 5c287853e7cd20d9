package split

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
	"github.com/finchline/splitkv/test/busycore"
)

// startSplits begins count splits of one node at the same time.
func startSplits(t *testing.T, node *storagetest.Node, count int) (stagings []*Staging) {
	var parents []*storage.Store
	for index := range count {
		parent, err := node.Engine.Create(fmt.Sprint("/parent", index), storagetest.MakeMark(0), nil, nil)
		require.NoError(t, err)
		parents = append(parents, parent)
	}
	t.Cleanup(node.Engine.Close)
	for index, parent := range parents {
		staging := StartStaging(StagingOptions{
			Engine: node.Engine, FS: node.Disk, Runtime: node.Process, Parent: parent, Directory: fmt.Sprint("/splits/", index),
			Children: makeChildren(fmt.Sprint("/children", index), keys.Range{}, storagetest.FormatPartition(1)),
		})
		t.Cleanup(func() {
			node.WaitForCallback(t, staging.Close)
			node.WaitForCallback(t, parent.Close)
		})
		stagings = append(stagings, staging)
	}
	return stagings
}

func requireReadyWithin(t *testing.T, node *storagetest.Node, stagings []*Staging, count int, timeout time.Duration) {
	require.True(t, node.Scheduler.RunUntil(func() bool {
		return len(slices.DeleteFunc(slices.Clone(stagings), func(s *Staging) bool { return s.Progress().Stage != StageReady })) == count
	}, timeout))
}

func TestConcurrentSplitsCutOneAtATime(t *testing.T) {
	t.Parallel()
	node := storagetest.NewNode(1, sim.NewDisk())
	stagings, maxCutCount := startSplits(t, node, 34), 0
	node.OnFailpoint = func(string) {
		cutCount := 0
		for _, staging := range stagings {
			if _, err := node.Disk.Stat(staging.options.Directory); err == nil && staging.progress.Stage == StageCutting {
				cutCount++
			}
		}
		maxCutCount = max(maxCutCount, cutCount)
	}
	requireReadyWithin(t, node, stagings, len(stagings), time.Second)
	require.Equal(t, 1, maxCutCount)
}

func TestStalledOrAbortedSplitBlocksNoOtherCut(t *testing.T) {
	t.Parallel()
	node := storagetest.NewNode(1, sim.NewDisk())
	stagings := startSplits(t, node, 8)
	node.OnFailpoint = func(string) {
		node.OnFailpoint = nil
		node.Process.Sleep(30 * time.Second)
	}
	node.Scheduler.RunFor(500 * time.Millisecond)
	waiting := slices.DeleteFunc(slices.Clone(stagings), func(s *Staging) bool {
		_, err := node.Disk.Stat(s.options.Directory)
		return err == nil
	})
	require.Len(t, waiting, 7)
	for _, aborted := range waiting[:3] {
		node.WaitForCallback(t, aborted.Discard)
	}
	requireReadyWithin(t, node, stagings, 4, time.Second)
	requireReadyWithin(t, node, stagings, 5, 30*time.Second)
	names, err := node.Disk.List("/splits")
	require.NoError(t, err)
	require.Len(t, names, 5)
}

// yieldingProcess has the Yielder of production.
type yieldingProcess struct{ *sim.Process }

func (yieldingProcess) NewYielder() *env.Yielder { return &env.Yielder{} }

func TestVerifyYieldsOnBusyCore(t *testing.T) {
	engine := storage.NewEngine(storage.Options{
		FS: sim.NewDisk(), Runtime: yieldingProcess{sim.NewScheduler(1).NewProcess("node")}, Deterministic: true,
	})
	defer engine.Close()
	writer, err := engine.NewTableWriter("/seed.sst")
	require.NoError(t, err)
	span := keys.Range{}.Spans()[0]
	for index := range byte(20) {
		require.NoError(t, writer.Add(append(slices.Clone(span.Start), index), make([]byte, 16<<10)))
	}
	require.NoError(t, writer.Close())
	store, err := engine.Create("/store", storagetest.MakeMark(0), nil, []string{"/seed.sst"})
	require.NoError(t, err)
	defer store.CloseUnused()
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()

	t.Run("within a scan", func(t *testing.T) {
		core := busycore.Occupy(t)
		require.NoError(t, snapshot.ScanInBackground(span, func(_, _ []byte) bool {
			core.RunStep()
			return true
		}))
		require.Greater(t, core.GetYieldShare(), 0.75)
	})
	t.Run("before each page", func(t *testing.T) {
		core, page := busycore.Occupy(t), keys.Span{Start: span.Start, End: append(slices.Clone(span.Start), 1)}
		for range 10 {
			rows, _, err := readPage(snapshot, page)
			require.NoError(t, err)
			core.RunStep()
			require.NoError(t, comparePage(snapshot, page, rows))
			core.RunStep()
		}
		require.Greater(t, core.GetYieldShare(), 0.75)
	})
}
