package split

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

func TestStagingResumesAfterACrashAtEveryStep(t *testing.T) {
	runWithBothCuts(t, func(t *testing.T, isCopy bool) {
		type crash struct {
			name      string
			disk      *sim.Disk
			isCut     bool // the first manifest was durable, and clean-up had not begun
			fileCount int  // copied files that the manifest recorded
		}
		f := createStagingFixture(t, 1, isCopy)
		random := rand.New(rand.NewPCG(1, 1))
		var crashes []crash
		var state crash
		counts := map[string]int{}
		addCrashes := func(name string) {
			for _, state.disk = range []*sim.Disk{f.Disk.Clone(), f.Disk.CloneAfterPowerLoss(random)} {
				state.name = fmt.Sprintf("%s, crash %d", name, len(crashes))
				crashes = append(crashes, state)
			}
		}
		f.OnFailpoint = func(failpoint string) {
			if counts[failpoint]++; failpoint == "staging.manifest.after" {
				state.isCut, state.fileCount = true, f.staging.manifest.FileCounts[0]+f.staging.manifest.FileCounts[1]
			}
			addCrashes(failpoint)
		}
		f.Disk.OnSync = func(path string) error {
			addCrashes("sync of " + path)
			return nil
		}
		f.start()
		f.applyThrough(stagingBeginIndex+40, 50*time.Millisecond)
		f.waitForStage(StageReady)
		f.applyThrough(f.applied+12, 10*time.Millisecond)
		totalFileCount := state.fileCount
		state.isCut = false
		f.finish()

		steps := []string{
			"flush.ingest", "checkpoint", "staging.manifest", "run.link", "replay.ingest", "child.first-flush",
			"staging.remove", "excise",
		}
		if isCopy {
			steps = append(steps[:len(steps)-1], "copy.file", "copy.create")
			require.Greater(t, totalFileCount, 4)
		}
		for _, step := range steps {
			require.Positive(t, counts[step+".before"], step)
			require.Equal(t, counts[step+".before"], counts[step+".after"], step)
		}

		for _, c := range crashes {
			next := f.restart(c.disk)
			counts := next.countCrashPoints()
			next.start()
			next.applyThrough(next.applied+12, 10*time.Millisecond)
			next.waitForStage(StageReady)
			if c.isCut {
				require.Zero(t, counts["checkpoint.before"], "%s: the cut started over", c.name)
				require.LessOrEqual(t, counts["copy.file.before"], totalFileCount-c.fileCount, c.name)
			}
			next.finish()
		}
	})
}

// A chain of splits, each activated at a random moment. The next parent is a
// child of the last split, and may not have flushed yet. All generations share
// row cache entries, and every store is read again as the later ones change.
func TestRepeatedSplitsMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := createStagingFixture(t, rapid.Uint64().Draw(t, "seed"), false)
		f.options.CopyBytesPerSecond = 20_000
		drawInterval := func() time.Duration {
			return rapid.SampledFrom([]time.Duration{0, 300 * time.Microsecond, 10 * time.Millisecond}).Draw(t, "interval")
		}
		var stores []*storage.Store
		var stagings []*Staging
		var checks []func()
		runChecks := func() {
			for _, check := range checks {
				check()
			}
			f.log.RequireStore(t, f.parent, f.applied, f.parentRange)
		}
		low, high := 0, storagetest.PartitionCount
		for depth := 0; depth < 3 && high-low > 1; depth++ {
			middle := rapid.IntRange(low+1, high-1).Draw(t, "middle")
			f.options.Directory = fmt.Sprint("/splits/", depth)
			f.options.Children = makeChildren(fmt.Sprint("/children/", depth), f.parentRange, storagetest.FormatPartition(middle))
			f.options.Copy, f.options.BeginIndex = rapid.Bool().Draw(t, "copy"), f.applied
			if f.options.Deferred = rapid.IntRange(0, 4).Draw(t, "deferred") == 4; !f.options.Deferred {
				f.parent.Seal(nil)
			}
			f.start()
			for range rapid.IntRange(0, 4).Draw(t, "batchCount") {
				f.applyThrough(f.applied+15, drawInterval())
				runChecks()
			}
			if rapid.IntRange(0, 6).Draw(t, "drop") == 6 {
				f.staging.Drop(errors.New("over the cap"))
			}
			children := f.activate(childStates)

			side := rapid.IntRange(0, 1).Draw(t, "side")
			parent, parentRange, cutover := f.parent, f.parentRange, f.applied
			sibling, siblingRange, siblingIndex := children[1-side], f.options.Children[1-side].Range, f.applied
			stores = append(stores, parent, sibling)
			stagings = append(stagings, f.staging)
			checks = append(checks, func() {
				for range 3 {
					siblingIndex++
					f.log.Apply(t, sibling, siblingIndex, siblingRange)
				}
				sibling.Seal(nil)
				f.log.RequireStore(t, sibling, siblingIndex, siblingRange)
				f.log.RequireStore(t, parent, cutover, parentRange)
			})
			f.parent, f.parentRange = children[side], f.options.Children[side].Range
			low, high = []int{low, middle}[side], []int{middle, high}[side]
		}
		for range 3 {
			f.applyThrough(f.applied+15, drawInterval())
			runChecks()
		}
		f.Scheduler.RunFor(time.Second)
		runChecks()
		for _, staging := range stagings {
			f.WaitForCallback(t, staging.Discard)
		}
		f.requireEmpty("/splits")
		f.close(stores...)
	})
}

func TestStagingStartsOverWhenItsFilesAreUnusable(t *testing.T) {
	for name, damage := range map[string]func(*stagingFixture){
		"missed flush": func(f *stagingFixture) {
			f.applyThrough(f.applied+5, 0)
			f.parent.Seal(nil)
			f.WaitForDurable(t, f.parent, f.applied)
		},
		"corrupt manifest": func(f *stagingFixture) { require.NoError(t, f.Disk.CorruptByte("/splits/1/manifest", 30)) },
		"missing stores": func(f *stagingFixture) {
			require.NoError(t, errors.Join(f.Disk.RemoveAll("/children"), f.Disk.RemoveAll("/splits/1/copy/source")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBothCuts(t, func(t *testing.T, isCopy bool) {
				f := createStagingFixture(t, 2, isCopy)
				f.start()
				f.applyThrough(f.applied+30, 10*time.Millisecond)
				f.close()
				f = f.restart(f.Disk)
				damage(f)
				counts := f.countCrashPoints()
				f.start()
				f.waitForStage(StageReady)
				require.Positive(t, counts["checkpoint.before"])
				f.finish()
			})
		})
	}
}

func TestFullDiskFailsStagingAndDelaysActivation(t *testing.T) {
	runWithBothCuts(t, func(t *testing.T, isCopy bool) {
		f := createStagingFixture(t, 3, isCopy)
		f.WaitForDurable(t, f.parent, f.applied)
		f.Disk.SetFreeBytes(0)
		f.start()
		f.waitForStage(StageFailed)
		require.ErrorContains(t, f.staging.Progress().Err, "no space")
		f.Scheduler.After(5*time.Second, func() { f.Disk.SetFreeBytes(sim.DiskBytes) })
		f.finish()
	})
}

func TestDiscardLeavesNoFilesAndTheParentServes(t *testing.T) {
	runWithBothCuts(t, func(t *testing.T, isCopy bool) {
		for _, entryCount := range []ids.Index{0, 1, 20, 100} {
			f := createStagingFixture(t, 4, isCopy)
			f.start()
			f.applyThrough(f.applied+entryCount, 30*time.Millisecond)
			f.WaitForCallback(t, f.staging.Discard)
			f.applyThrough(f.applied+30, 30*time.Millisecond)
			f.requireEmpty("/splits")
			f.requireEmpty("/children")
			f.log.RequireStore(t, f.parent, f.applied, keys.Range{})
			f.close()
		}
	})
}

func TestDiscardDeletesAChildThatWasNotActivated(t *testing.T) {
	for _, deferred := range []bool{false, true} {
		f := createStagingFixture(t, 5, false)
		f.options.Deferred = deferred
		f.start()
		f.Scheduler.RunFor(time.Second)
		child := f.activate([]StateEncoder{nil, childStates[1]})[1]
		f.Scheduler.RunFor(time.Second)
		f.WaitForCallback(t, f.staging.Discard)
		f.requireEmpty("/children/left")

		var durable storage.Mark
		child.SetHooks(storage.Hooks{OnDurable: func(mark storage.Mark) { durable = mark }})
		require.Equal(t, storagetest.MakeMark(f.applied), durable, "SetHooks reports an earlier first flush")
		f.close(child)
	}
}

func TestProgressCountsTheBacklog(t *testing.T) {
	f := createStagingFixture(t, 6, true)
	f.start()
	f.applyThrough(f.applied+40, 10*time.Millisecond)
	progress := f.staging.Progress()
	require.Equal(t, StageCutting, progress.Stage)
	require.Positive(t, progress.CutBytes)
	require.Less(t, progress.CutBytes, progress.CutTotalBytes)
	require.Positive(t, progress.RecordedBytes)
	require.Positive(t, progress.DiskBytes)
	require.Zero(t, progress.ReplayedBytes)

	// Arrivals count at once, and a flush does not change the count.
	f.applyThrough(f.applied+2, 0)
	recordedBytes := f.staging.Progress().RecordedBytes
	require.Greater(t, recordedBytes, progress.RecordedBytes)
	f.parent.Seal(nil)
	f.WaitForDurable(t, f.parent, f.applied)
	require.Equal(t, recordedBytes, f.staging.Progress().RecordedBytes)

	f.waitForStage(StageReady)
	progress = f.staging.Progress()
	require.Equal(t, progress.RecordedBytes, progress.ReplayedBytes)
	require.Zero(t, progress.DiskBytes)
	f.finish()
}

func TestVerifyFindsEachKindOfDifference(t *testing.T) {
	node := storagetest.NewNode(7, sim.NewDisk())
	defer node.Engine.Close()
	large := string(make([]byte, verifyPageBytes))
	createSnapshot := func(rows ...string) *storage.Snapshot {
		store, err := node.Engine.Create(fmt.Sprint("/", node.Process.Uint64()), storage.Mark{}, nil, nil)
		require.NoError(t, err)
		var effects []byte
		for index := 0; index < len(rows); index += 2 {
			effects = storage.AppendEffect(effects, keys.AppendRecordKey(nil, []byte(rows[index])), nil, []byte(rows[index+1]))
		}
		require.NoError(t, store.Apply(effects, storage.Mark{}))
		snapshot, err := store.Snapshot()
		require.NoError(t, err)
		t.Cleanup(func() {
			snapshot.Close()
			node.WaitForCallback(t, store.Close)
		})
		return snapshot
	}
	parent := createSnapshot("a", large, "c", "1", "e", "2", "x", "3")
	verify := func(rows ...string) (rowCount int64, err error) {
		err = Verify(parent, createSnapshot(rows...), keys.Range{End: []byte("m")}, func(_, _ []byte) { rowCount++ })
		return rowCount, err
	}
	rowCount, err := verify("a", large, "c", "1", "e", "2")
	require.NoError(t, err)
	require.EqualValues(t, 3, rowCount)
	for expected, rows := range map[string][]string{
		`"dc" of the parent is missing`: {"a", large, "e", "2"},
		`"de" of the parent is missing`: {"a", large, "c", "1"},
		`"db" is not in the parent`:     {"a", large, "b", "0", "c", "1", "e", "2"},
		`"de" has a different value`:    {"a", large, "c", "1", "e", "0"},
		`"dx" is outside the range`:     {"a", large, "c", "1", "e", "2", "x", "3"},
	} {
		_, err := verify(rows...)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeStagingFiles(f *testing.F) {
	f.Add(manifest{Version: manifestVersion, NextKey: []byte("key")}.encode())
	f.Add([]byte(run{from: 1, to: 2, fileCounts: []int{3, 4}, byteCount: 5}.formatName()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if m, err := decodeManifest(encoded); err == nil {
			decoded, err := decodeManifest(m.encode())
			require.NoError(t, err)
			require.Equal(t, m, decoded)
		}
		if r, ok := parseRunName(string(encoded), 2); ok {
			require.Equal(t, string(encoded), r.formatName())
		}
	})
}

func TestStagingBecomesReadyWhileTheParentFlushesWithoutAGap(t *testing.T) {
	const flushDuration = time.Second
	f := createStagingFixture(t, 1, false)
	f.OnFailpoint = func(failpoint string) {
		if failpoint == "flush.ingest.before" {
			f.Process.Sleep(flushDuration)
		}
	}
	f.start()
	for range 6 {
		f.applyThrough(f.applied+1, 0)
		f.parent.Seal(nil)
		f.Scheduler.RunFor(flushDuration * 9 / 10)
	}
	require.Equal(t, StageReady, f.staging.Progress().Stage)
	f.finish()
}
