package split

import (
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

var (
	parentMebibytes = flag.Int64("seed-mib", 2048, "size of the parent store")
	diskMebibytes   = flag.Int64("disk-mib-per-second", 64, "write throughput of the disk")
	copyMebibytes   = flag.Float64("copy-mib-per-second", 0, "pacing of the copy cut; 0 is the default")
	isCopyCut       = flag.Bool("copy", true, "false makes run-ingest cut by link")
	arrivalRate     = flag.Int("rows-per-second", 60_000, "rate of the parent's writes")
	replayTimeout   = flag.Duration("replay-timeout", time.Minute, "how long to observe replay")
)

const arrivalEntryRowCount = 250

// busyParent is a parent store that takes writes on a throttled disk, which
// also carries a stand-in for the Raft log.
type busyParent struct {
	StagingOptions
	start        time.Time
	appliedCount atomic.Int64 // entries
	stopWrites   func()
}

func newArrivalWorkload() *storagetest.Workload {
	return storagetest.NewWorkload(1, *parentMebibytes<<20, 0.2)
}

func startBusyParent(b *testing.B) *busyParent {
	runtime, directory := env.NewSystem(), b.TempDir()
	b.Cleanup(runtime.Close)
	newEngine := func(fs vfs.FS) *storage.Engine {
		engine := storage.NewEngine(storage.Options{FS: fs, Runtime: runtime, OnFailure: func(err error) { b.Error(err) }})
		b.Cleanup(engine.Close)
		return engine
	}
	seedTables := newArrivalWorkload().WriteSeedTables(b, newEngine(vfs.Default), directory)
	splitKey := keys.Partition(keys.UserKey(storagetest.AppendSeedKey(nil, newArrivalWorkload().SeedRowCount/2)))

	p := &busyParent{StagingOptions: StagingOptions{
		FS:                 diskio.NewScheduler(vfs.Default, *diskMebibytes<<20),
		Runtime:            runtime,
		Directory:          directory + "/split",
		Children:           makeChildren(directory, keys.Range{}, splitKey),
		Copy:               *isCopyCut,
		CopyBytesPerSecond: int64(*copyMebibytes * (1 << 20)),
	}}
	p.Engine = newEngine(p.FS)
	var err error
	p.Parent, err = p.Engine.Create(directory+"/parent", storage.Mark{}, nil, seedTables)
	require.NoError(b, err)
	b.Cleanup(func() { storagetest.WaitForCallback(p.Parent.Close) })

	p.start = time.Now()
	p.stopWrites = startLoop(b, p.makeWriter(b, directory+"/log"))
	return p
}

// startLoop repeats step on a goroutine until stop is called or the benchmark ends.
func startLoop(b *testing.B, step func()) (stop func()) {
	var stopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !stopped.Load() {
			step()
		}
	})
	stop = func() {
		stopped.Store(true)
		group.Wait()
	}
	b.Cleanup(stop)
	return stop
}

// makeWriter returns a function that logs and applies the next entry when it is due.
func (p *busyParent) makeWriter(b *testing.B, logPath string) func() {
	log, err := p.FS.Create(logPath, diskio.LogCategory)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, log.Close()) })
	workload := newArrivalWorkload()
	var effects []byte
	return func() {
		index := p.appliedCount.Load() + 1
		time.Sleep(time.Until(p.start.Add(time.Duration(index) * arrivalEntryRowCount * time.Second / time.Duration(*arrivalRate))))
		storagetest.WaitForAdmission(p.Parent)
		effects = workload.AppendEffects(effects[:0], arrivalEntryRowCount)
		_, err := log.WriteAt(effects, 0)
		require.NoError(b, err)
		require.NoError(b, p.Parent.Apply(effects, storage.Mark{Index: ids.Index(index)}))
		if p.Parent.NeedsSeal() {
			p.Parent.Seal(nil)
		}
		p.appliedCount.Store(index)
	}
}

// observeReplay logs the backlog from the end of the cut until isDone or the timeout.
func (p *busyParent) observeReplay(b *testing.B, describeBacklog func() string, isDone func() bool) {
	cutEnd := time.Now()
	b.ReportMetric(cutEnd.Sub(p.start).Seconds(), "cut-s")
	b.ReportMetric(float64(p.appliedCount.Load()*arrivalEntryRowCount), "changes-in-cut")
	for tick := 0; !isDone() && time.Since(cutEnd) < *replayTimeout; tick++ {
		if tick%1000 == 0 {
			b.Logf("%3.0f s after the cut: backlog %s", time.Since(cutEnd).Seconds(), describeBacklog())
		}
		time.Sleep(10 * time.Millisecond)
	}
	b.Logf("%5.1f s after the cut: backlog %s, converged: %t", time.Since(cutEnd).Seconds(), describeBacklog(), isDone())
	b.ReportMetric(float64(p.appliedCount.Load()*arrivalEntryRowCount)/time.Since(p.start).Seconds(), "arrivals/s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkReplay copies a parent that takes writes on a throttled disk, and
// then replays the changes that arrived meanwhile. Run it with -benchtime=1x.
func BenchmarkReplay(b *testing.B) {
	b.Run("change-by-change", benchmarkReplayByChange)
	b.Run("run-ingest", benchmarkReplayByRun)
}

func benchmarkReplayByRun(b *testing.B) {
	p := startBusyParent(b)
	staging := StartStaging(p.StagingOptions)
	defer storagetest.WaitForCallback(staging.Discard)
	var peakMemoryBytes, peakDiskBytes int64
	hasReached := func(stage Stage) bool {
		progress := staging.Progress()
		require.NoError(b, progress.Err)
		peakMemoryBytes, peakDiskBytes = max(peakMemoryBytes, progress.MemoryBytes), max(peakDiskBytes, progress.DiskBytes)
		return progress.Stage >= stage
	}
	for !hasReached(StageReplaying) {
		time.Sleep(10 * time.Millisecond)
	}
	p.observeReplay(b, func() string {
		progress := staging.Progress()
		return fmt.Sprintf("%d MiB of %d MiB", (progress.RecordedBytes-progress.ReplayedBytes)>>20, progress.RecordedBytes>>20)
	}, func() bool { return hasReached(StageReady) })
	require.True(b, hasReached(StageReady))
	b.ReportMetric(float64(peakMemoryBytes>>20), "peak-memory-MiB")
	b.ReportMetric(float64(peakDiskBytes>>20), "peak-disk-MiB")

	p.stopWrites()
	require.NoError(b, p.Parent.Apply(nil, storage.Mark{Index: ids.Index(p.appliedCount.Load() + 1)}))
	var children []*storage.Store
	activateStart := time.Now()
	staging.Activate(childStates, func(stores []*storage.Store, _ bool, _ error) { children = stores })
	b.ReportMetric(float64(time.Since(activateStart).Microseconds()), "activate-us")
	var snapshots []*storage.Snapshot
	for _, child := range children {
		defer storagetest.WaitForCallback(child.Close)
	}
	for _, store := range append(children, p.Parent) {
		snapshot, err := store.Snapshot()
		require.NoError(b, err)
		defer snapshot.Close()
		snapshots = append(snapshots, snapshot)
	}
	var rowCount int64
	for index, child := range p.Children {
		require.NoError(b, Verify(snapshots[2], snapshots[index], child.Range, func(_, _ []byte) { rowCount++ }))
	}
	b.ReportMetric(float64(rowCount), "verified-rows")
}

// benchmarkReplayByChange writes each change to a plain Pebble child, in
// unsynced batches. Its change buffer is free: it regenerates the changes.
func benchmarkReplayByChange(b *testing.B) {
	p := startBusyParent(b)
	snapshot, err := p.Parent.Snapshot()
	require.NoError(b, err)
	var replayedCount atomic.Int64
	replayedCount.Store(int64(snapshot.Mark().Index))
	var children []*pebble.DB
	for _, child := range p.Children {
		children = append(children, copyToPebble(b, p, snapshot, child))
	}
	snapshot.Close()

	workload, leftSpan := newArrivalWorkload(), p.Children[0].Range.RecordSpan()
	for range replayedCount.Load() {
		workload.AppendEffects(nil, arrivalEntryRowCount)
	}
	getBacklog := func() int64 { return (p.appliedCount.Load() - replayedCount.Load()) * arrivalEntryRowCount }
	startLoop(b, func() {
		if getBacklog() == 0 {
			time.Sleep(time.Millisecond)
			return
		}
		left, right := children[0].NewBatch(), children[1].NewBatch()
		require.NoError(b, storage.RangeEffects(workload.AppendEffects(nil, arrivalEntryRowCount), func(key, value []byte) {
			batch := right
			if leftSpan.Contains(key) {
				batch = left
			}
			require.NoError(b, batch.Set(key, value, nil))
		}, nil))
		require.NoError(b, left.Commit(pebble.NoSync))
		require.NoError(b, right.Commit(pebble.NoSync))
		replayedCount.Add(1)
	})
	p.observeReplay(b, func() string { return fmt.Sprint(getBacklog(), " changes") }, func() bool { return getBacklog() == 0 })
}

func copyToPebble(b *testing.B, p *busyParent, snapshot *storage.Snapshot, child Child) *pebble.DB {
	db, err := pebble.Open(child.Directory, &pebble.Options{
		FS: p.FS, FormatMajorVersion: pebble.FormatNewest, Logger: storagetest.QuietLogger,
		MemTableSize: 64 << 20, LBaseMaxBytes: 512 << 20, L0CompactionThreshold: 20, L0StopWritesThreshold: 36,
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, db.Close()) })
	for span := child.Range.RecordSpan(); span.Start != nil; {
		path := child.Directory + "/copied"
		_, span.Start, err = copyRows(snapshot, span, path, maxCopyFileBytes, func(int64) error { return nil })
		require.NoError(b, err)
		require.NoError(b, db.Ingest(b.Context(), []string{path}))
	}
	return db
}
