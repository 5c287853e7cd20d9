// Package rebuild makes the store of a shard that replaces one without a majority.
//
// It hard-links a surviving replica's files, and replays that replica's whole log into them: an entry
// that the survivor does not know to be committed may have been acknowledged. The survivor does not
// change, so an interrupted rebuild leaves only a directory that no catalog record claims.
package rebuild

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

const (
	flushPollInterval = 5 * time.Millisecond
	// MaxVersionOffset bounds the versions that a new shard skips, as a restore does, so that a lost one never matches.
	MaxVersionOffset = 2 * minVersionOffset
	minVersionOffset = 1 << 44
)

var errCanceled = errors.New("the node is stopping")

// Source is a surviving replica.
type Source struct {
	// Store must have flushed since the split that created it.
	Store *storage.Store
	Log   *raftlog.Group
	// Range selects the rows, locks and decisions to keep.
	Range keys.Range
}

// Options describes one rebuild.
type Options struct {
	Runtime    env.Runtime
	FS         vfs.FS
	Engine     *storage.Engine
	IsCanceled func() bool

	Directory string
	Shard     *pb.Shard
	// Entry, after which the new log starts, must be above all entries of Source.
	Entry ids.EntryID
	// Source is nil for an empty shard.
	Source *Source
	// The new versions are above LastVersion, and above those of Source.
	LastVersion ids.Version
	// Records are added to the rows of Source.
	Records     []*pb.Record
	ClusterTime ids.Timestamp
}

type job struct {
	Options
	replayer replayer
	// store is the one that the job must close, or nil.
	store *storage.Store
	done  func(*storage.Store, *statemachine.State, error)
}

// BuildStore passes done a durable store and its state. After an error, it leaves no file.
func BuildStore(options Options, done func(*storage.Store, *statemachine.State, error)) {
	j := &job{Options: options, done: done}
	if j.Source == nil {
		j.Runtime.Go(j.newTask(j.createEmptyStore))
	} else {
		j.Source.Store.PostIO(j.newTask(j.cutSource))
	}
}

// newTask returns a task that runs step, and ends the job if that fails. Otherwise step arranges the next one.
func (j *job) newTask(step func() error) func() {
	return func() {
		err := errCanceled
		if !j.IsCanceled() {
			err = step()
		}
		if err == nil {
			return
		}
		fail := func() {
			j.done(nil, nil, errors.Join(err, j.FS.RemoveAll(j.getReplayDirectory()), j.FS.RemoveAll(j.Directory)))
		}
		if j.store == nil {
			fail()
		} else {
			j.store.Close(func() { j.Runtime.Go(fail) })
		}
	}
}

// getReplayDirectory names the store that has the source's whole range, because any entry may write anywhere in that.
func (j *job) getReplayDirectory() string { return j.Directory + "-replay" }

func (j *job) createEmptyStore() (err error) {
	j.replayer.Retries = &kv.RetryTable{}
	if j.store, err = j.Engine.Create(j.Directory, storage.Mark{}, nil, nil); err != nil {
		return err
	}
	return j.writeState()
}

func (j *job) cutSource() (err error) {
	if j.store, err = j.Source.Store.CutByLink(j.getReplayDirectory(), keys.Range{}.Spans()); err != nil {
		return err
	}
	j.Runtime.HitFailpoint("recover.cut.after")
	state, err := statemachine.LoadState(j.store)
	if err != nil {
		return err
	}
	j.replayer = replayer{State: *state, log: j.Source.Log, lastIndex: j.Source.Log.LastEntry().Index, store: j.store}
	j.Runtime.Go(j.newTask(j.replayLog))
	return nil
}

func (j *job) replayLog() error {
	r := &j.replayer
	if r.isFinished() {
		j.store.PostIO(j.newTask(j.cutRange))
		return nil
	}
	if err := r.applyBatch(); err != nil {
		return err
	}
	if r.isFinished() || j.store.NeedsSeal() {
		j.store.Seal(nil) // Nothing loads this store's state.
		return j.awaitFlush(r.Entry.Index, j.replayLog)
	}
	j.Runtime.Go(j.newTask(j.replayLog))
	return nil
}

func (j *job) awaitFlush(index ids.Index, next func() error) error {
	if j.store.DurableIndex() >= index {
		return next()
	}
	err := j.store.GetFailure()
	if err == nil {
		j.Runtime.After(flushPollInterval, j.newTask(func() error { return j.awaitFlush(index, next) }))
	}
	return err
}

func (j *job) cutRange() error {
	j.Runtime.HitFailpoint("recover.replay.after")
	replayed := j.store
	store, err := replayed.CutByLink(j.Directory, j.Source.Range.Spans())
	if err == nil {
		j.store = store
		replayed.Close(func() { j.Runtime.Go(j.newTask(j.writeState)) })
	}
	return err
}

// writeState keeps no split and no watch lease, because the new log does not continue the source's.
func (j *job) writeState() error {
	if err := errors.Join(j.FS.RemoveAll(j.getReplayDirectory()), diskio.SyncDirectory(j.FS, j.FS.PathDir(j.Directory))); err != nil {
		return err
	}
	replayed := &j.replayer.State
	state := &statemachine.State{Retries: replayed.Retries, Applied: statemachine.Applied{
		Entry: j.Entry, Shard: j.Shard, LogTime: replayed.LogTime, LatestExpiry: replayed.LatestExpiry,
		LastVersion: max(replayed.LastVersion, j.LastVersion) + ids.Version(minVersionOffset+j.Runtime.Uint64()%minVersionOffset),
		Txns:        replayed.Txns.CopyRange(j.Shard.Range()), ReceiptStarts: replayed.ReceiptStarts,
	}}
	state.Retries.MarkResultsMissing(max(j.ClusterTime, state.LogTime))

	var effects []byte
	header := kv.AppendRecordHeader(nil, state.LastVersion, 0)
	for _, record := range j.Records {
		effects = storage.AppendEffect(effects, keys.AppendRecordKey(nil, record.Key), header, record.Value)
	}
	if err := j.store.Apply(effects, storage.Mark{Index: j.Entry.Index, LogTime: state.LogTime}); err != nil {
		return err
	}
	j.store.SealWithEncoder(state.NewEncoder())
	return j.awaitFlush(j.Entry.Index, func() error {
		j.store.ResumeCompactions()
		j.done(j.store, state, nil)
		return nil
	})
}
