package raftlog

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
)

const testDirectory = "/data/log"

// manualRuntime runs tasks only when a test asks, on the test's goroutine.
type manualRuntime struct {
	*rand.Rand
	elapsed time.Duration
	tasks   []*manualTask
}

type manualTask struct {
	due time.Duration
	run func()
}

func (r *manualRuntime) Now() ids.Timestamp       { return ids.Timestamp(0).Add(r.elapsed) }
func (r *manualRuntime) Elapsed() time.Duration   { return r.elapsed }
func (r *manualRuntime) Go(task func())           { r.After(0, task) }
func (r *manualRuntime) NewYielder() *env.Yielder { return nil }
func (r *manualRuntime) HitFailpoint(string)      {}

func (r *manualRuntime) RunParallel(int, func(int) error) error { return errors.ErrUnsupported }

func (r *manualRuntime) After(delay time.Duration, run func()) func() {
	task := &manualTask{r.elapsed + delay, run}
	r.tasks = append(r.tasks, task)
	return func() { r.removeTask(task) }
}

func (r *manualRuntime) removeTask(task *manualTask) {
	r.tasks = slices.DeleteFunc(r.tasks, func(other *manualTask) bool { return other == task })
}

// runDueTask runs a random task that is due and reports whether there was one.
func (r *manualRuntime) runDueTask() bool {
	for _, i := range r.Perm(len(r.tasks)) {
		if task := r.tasks[i]; task.due <= r.elapsed {
			r.removeTask(task)
			task.run()
			return true
		}
	}
	return false
}

// advanceTime runs all tasks that become due within duration.
func (r *manualRuntime) advanceTime(duration time.Duration) {
	for end := r.elapsed + duration; ; {
		if r.runDueTask() {
			continue
		}
		if r.elapsed == end {
			return
		}
		r.elapsed = end
		for _, task := range r.tasks {
			r.elapsed = min(r.elapsed, task.due)
		}
	}
}

// harness is a Log on a file system that can crash and fail.
type harness struct {
	t       require.TestingT
	random  *rand.Rand
	runtime *manualRuntime
	memory  *vfs.MemFS
	options Options
	log     *Log

	beforeOperation func(errorfs.Op) error // may be nil
	failures        []error
}

func newHarness(t require.TestingT, seed uint64) *harness {
	h := &harness{t: t, random: rand.New(rand.NewPCG(seed, 0)), memory: vfs.NewCrashableMem()}
	h.options = Options{
		Directory:    testDirectory,
		SegmentBytes: 8 * blockBytes,
		CacheBytes:   4 * blockBytes,
		OnFailure:    func(err error) { h.failures = append(h.failures, err) },
	}
	return h
}

// tryOpen abandons the current Log, as SIGKILL does, and opens h.memory.
func (h *harness) tryOpen() (err error) {
	h.runtime = &manualRuntime{Rand: h.random}
	h.options.Runtime = h.runtime
	h.options.FS = errorfs.Wrap(h.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if h.beforeOperation == nil {
			return nil
		}
		return h.beforeOperation(operation)
	}))
	h.log, err = Open(h.options)
	return err
}

func (h *harness) openLog() *harness {
	require.NoError(h.t, h.tryOpen())
	return h
}

func (h *harness) closeLog() error {
	var results []error
	h.log.Close(func(err error) { results = append(results, err) })
	h.runtime.advanceTime(0)
	require.Len(h.t, results, 1)
	return results[0]
}

func (h *harness) cloneAfterPowerLoss() *vfs.MemFS {
	percent := []int{0, 50, 90, 100}[h.random.IntN(4)]
	return h.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: h.random})
}

func (h *harness) appendDurably(writes ...Write) {
	isDone := false
	h.log.Append(func() { isDone = true }, writes...)
	h.runtime.advanceTime(0)
	require.True(h.t, isDone)
}

// appendEntries appends count entries to the shard, in one batch each.
func (h *harness) appendEntries(shard ids.ShardID, count, dataBytes int) {
	for range count {
		entry := h.newRandomEntry(h.log.Group(shard).LastEntry().Index+1, 1, dataBytes)
		h.appendDurably(Write{Shard: shard, Entries: []*raftpb.Entry{entry}})
	}
}

func (h *harness) newRandomEntry(index ids.Index, term ids.Term, dataBytes int) *raftpb.Entry {
	data := make([]byte, dataBytes)
	for i := range data {
		data[i] = byte(h.random.Uint32())
	}
	return newEntry(uint64(index), uint64(term), raftpb.EntryType(h.random.IntN(3)), data)
}

func (h *harness) listSegments() []segmentNumber {
	numbers, err := h.log.segments.listSegments()
	require.NoError(h.t, err)
	return numbers
}

// plainEntry is a comparable raftpb.Entry.
type plainEntry struct {
	id        ids.EntryID
	entryType raftpb.EntryType
	data      string
}

func convertEntries(entries []*raftpb.Entry) (plain []plainEntry) {
	for _, entry := range entries {
		id := ids.EntryID{Term: ids.Term(entry.GetTerm()), Index: ids.Index(entry.GetIndex())}
		plain = append(plain, plainEntry{id, entry.GetType(), string(entry.Data)})
	}
	return plain
}

func (h *harness) readAllEntries(shard ids.ShardID) []plainEntry {
	group := h.log.Group(shard)
	first, err := group.FirstIndex()
	require.NoError(h.t, err)
	entries, err := group.Entries(first, uint64(group.LastEntry().Index)+1, math.MaxUint64)
	require.NoError(h.t, err)
	return convertEntries(entries)
}
