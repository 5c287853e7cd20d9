package capture

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
)

const (
	// unclaimedRetention is how long a capture waits for its backup's first Retain.
	unclaimedRetention = time.Minute
	// completeMarker is the last file of a capture's directory to become durable. encodeCommits gives its content.
	completeMarker = "COMPLETE"
	// saveTaskCount shards are saved at once, because each waits for a series of syncs.
	saveTaskCount = 2
)

var (
	// ErrNotFound means that the node does not hold the capture.
	ErrNotFound = errors.New("the capture has expired, or was deleted to free disk space")

	errDiskLow = errors.New("its disk has too little free space to keep a capture")
	errClosed  = errors.New("the node is stopping")
)

// ArchiveOptions configures an Archive.
type ArchiveOptions struct {
	Runtime   env.Runtime
	Logger    *slog.Logger
	FS        vfs.FS
	Directory string
	Engine    *storage.Engine
	// IsDiskLow reports that the node needs the space of its captures to keep serving.
	IsDiskLow func() bool
}

// Archive keeps a node's captured shards on disk, as hard links to their tables.
// They depend on no replica, so a backup of hours delays no split, move or log
// truncation, and survives a restart. An Archive is safe for concurrent use.
type Archive struct {
	options ArchiveOptions

	mu       sync.Mutex
	captures map[uint64]*savedCapture
	// userCount counts the saves, readers and removals that Close waits for.
	userCount int
	isClosed  bool
	onClosed  func()
}

type savedCapture struct {
	deadline time.Duration
	// isDiscarded is final. The files stay until userCount is zero.
	isDiscarded bool
	// revoked is closed when isDiscarded is set.
	revoked    chan struct{}
	isClaimed  bool
	userCount  int
	openShards []ids.ShardID
	byteCount  int64
	// waitingExports is nil once all have been linked and flushed.
	waitingExports []*storage.Export
	// The outcome of the save; both are nil while it runs.
	shards []*pb.ShardStatus
	err    error
}

func (c *savedCapture) discard() {
	c.isDiscarded = true
	close(c.revoked)
	c.cancelWaits()
}

func (c *savedCapture) cancelWaits() {
	for _, export := range c.waitingExports {
		export.CancelWait()
	}
}

// OpenArchive finds the complete captures of an earlier process, and deletes the others. It blocks.
func OpenArchive(options ArchiveOptions) (*Archive, error) {
	a, fs := &Archive{options: options, captures: map[uint64]*savedCapture{}}, options.FS
	names, err := fs.List(options.Directory)
	if errors.Is(err, os.ErrNotExist) {
		return a, nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		id, parseErr := strconv.ParseUint(name, 10, 64)
		if _, statErr := fs.Stat(a.getPath(id, completeMarker)); parseErr != nil || statErr != nil {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(options.Directory, name)))
			continue
		}
		a.captures[id] = &savedCapture{
			deadline: options.Runtime.Elapsed() + pb.CaptureRetention, isClaimed: true, byteCount: a.measureFiles(a.getPath(id, "")),
			err: errors.New("it restarted"), revoked: make(chan struct{}),
		}
	}
	return a, err
}

func (a *Archive) getPath(id uint64, name any) string {
	return a.options.FS.PathJoin(a.options.Directory, fmt.Sprint(id), fmt.Sprint(name))
}

// ListShardDirectories returns the paths of the captured shards. It blocks on I/O, and skips what it cannot read.
func (a *Archive) ListShardDirectories() (paths []string) {
	a.mu.Lock()
	captureIDs := slices.Sorted(maps.Keys(a.captures))
	a.mu.Unlock()
	for _, id := range captureIDs {
		names, _ := a.options.FS.List(a.getPath(id, ""))
		for _, name := range names {
			if name != completeMarker {
				paths = append(paths, a.getPath(id, name))
			}
		}
	}
	return paths
}

// measureFiles returns the size of the files under path. It skips what it cannot read.
func (a *Archive) measureFiles(path string) (byteCount int64) {
	fs := a.options.FS
	if info, err := fs.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		byteCount += a.measureFiles(fs.PathJoin(path, name))
	}
	return byteCount
}

// save runs done once listSaved has the outcome.
func (a *Archive) save(id uint64, captures []replica.Capture, commits []*peerpb.TxnCommit, done func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.isClosed || a.captures[id] != nil {
		return
	}
	saved := &savedCapture{deadline: a.options.Runtime.Elapsed() + unclaimedRetention, revoked: make(chan struct{})}
	a.captures[id] = saved
	if a.options.IsDiskLow() {
		saved.err = errDiskLow
		a.options.Runtime.Go(done)
		return
	}
	release := a.acquireLocked(saved)
	for _, capture := range captures {
		capture.Export.Reserve(a.getPath(id, capture.Shard.Id))
		saved.waitingExports = append(saved.waitingExports, capture.Export)
	}
	// A linked shard needs no store, so its split or move cannot void the capture while the memory tables are written.
	linkExports(captures, func() {
		awaitFlushes(captures, func() {
			a.mu.Lock()
			saved.waitingExports = nil
			a.mu.Unlock()
			a.saveExports(id, saved, captures, encodeCommits(commits), func() {
				done()
				release()
			})
		})
	})
}

// awaitFlushes runs done after the AwaitFlush of every export. captures must not be empty.
func awaitFlushes(captures []replica.Capture, done func()) {
	var finishedCount atomic.Int64
	for _, capture := range captures {
		capture.Export.AwaitFlush(func() {
			if int(finishedCount.Add(1)) == len(captures) {
				done()
			}
		})
	}
}

// linkExports links saveTaskCount exports at a time, and then runs done.
func linkExports(captures []replica.Capture, done func()) {
	var callCount atomic.Int64
	var linkNext func()
	linkNext = func() {
		if index := int(callCount.Add(1)) - 1; index < len(captures) {
			captures[index].Export.Link(linkNext)
		} else if index == len(captures)+saveTaskCount-1 { // Each task ends with one index past the last.
			done()
		}
	}
	for range saveTaskCount {
		linkNext()
	}
}

func (a *Archive) saveExports(id uint64, saved *savedCapture, captures []replica.Capture, marker []byte, done func()) {
	fs := a.options.FS
	env.ForEach(a.options.Runtime, len(captures), saveTaskCount, func(index int) error {
		if a.options.IsDiskLow() {
			return errDiskLow
		}
		if _, err := a.listSaved(id); err != nil {
			return err
		}
		export := captures[index].Export
		captures[index].Export = nil // frees its memory tables once they are written
		return export.Save(a.getPath(id, captures[index].Shard.Id))
	}, func(err error) {
		if err == nil {
			err = errors.Join(diskio.WriteFile(fs, a.getPath(id, completeMarker), marker, vfs.WriteCategoryUnspecified),
				diskio.SyncDirectory(fs, a.getPath(id, "")))
		}
		byteCount := a.measureFiles(a.getPath(id, ""))
		a.mu.Lock()
		for _, capture := range captures {
			saved.shards = append(saved.shards, describeCapture(capture.Shard.Id, capture.Index))
		}
		saved.byteCount, saved.err = byteCount, err
		a.mu.Unlock()
		done()
	})
}

// listSaved returns nothing while the save runs. It extends an unclaimed capture's deadline.
func (a *Archive) listSaved(id uint64) ([]*pb.ShardStatus, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	saved, err := a.findLocked(id)
	if err != nil {
		return nil, err
	}
	if !saved.isClaimed {
		saved.deadline = a.options.Runtime.Elapsed() + unclaimedRetention
	}
	return saved.shards, saved.err
}

func (a *Archive) findLocked(id uint64) (*savedCapture, error) {
	switch saved := a.captures[id]; {
	case a.isClosed:
		return nil, errClosed
	case saved == nil || saved.isDiscarded:
		return nil, ErrNotFound
	default:
		return saved, nil
	}
}

// acquireLocked keeps the capture's files and the engine until release is called.
func (a *Archive) acquireLocked(saved *savedCapture) (release func()) {
	a.userCount++
	saved.userCount++
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		saved.userCount--
		if a.userCount--; a.userCount == 0 && a.isClosed {
			a.options.Runtime.Go(a.onClosed)
		}
	}
}

// Retain keeps a capture for retention from now, or discards it if retention is
// zero. It returns the size of its files, which the live stores may share.
func (a *Archive) Retain(id uint64, retention time.Duration) (byteCount int64, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	saved, err := a.findLocked(id)
	if err != nil {
		return 0, err
	}
	saved.deadline, saved.isClaimed = a.options.Runtime.Elapsed()+retention, true
	if retention == 0 {
		saved.discard()
	}
	return saved.byteCount, nil
}

// GetByteCount returns the size of all captures' files.
func (a *Archive) GetByteCount() (byteCount int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, saved := range a.captures {
		byteCount += saved.byteCount
	}
	return byteCount
}

// OpenShard opens a captured shard, for one reader at a time. It blocks.
func (a *Archive) OpenShard(id uint64, shardID ids.ShardID) (*kv.ShardReader, error) {
	revoked, unlock, err := a.lockShard(id, shardID)
	if err != nil {
		return nil, err
	}
	store, err := a.options.Engine.OpenSaved(a.getPath(id, shardID))
	if err != nil {
		unlock()
		return nil, err
	}
	state, err := statemachine.LoadState(store)
	var snapshot *storage.Snapshot
	if err == nil {
		snapshot, err = store.Snapshot()
	}
	if err != nil {
		store.Close(unlock)
		return nil, err
	}
	reader := &kv.ShardReader{
		Shard: state.Shard, Index: state.Entry.Index, LastVersion: state.LastVersion, MissingResultsExpiry: state.Retries.GetMissingResultsExpiry(),
		Reader: kv.Reader{Source: snapshot, LogTime: state.LogTime, Locks: state.Txns}, Revoked: revoked,
		Close: func() {
			snapshot.Close()
			store.Close(unlock)
		},
	}
	if err := a.commitIntents(id, reader); err != nil {
		reader.Close()
		return nil, err
	}
	return reader, nil
}

func (a *Archive) lockShard(id uint64, shardID ids.ShardID) (revoked <-chan struct{}, unlock func(), err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	saved, err := a.findLocked(id)
	if err != nil {
		return nil, nil, err
	}
	if slices.Contains(saved.openShards, shardID) {
		return nil, nil, fmt.Errorf("another call is reading shard %d of the capture", shardID)
	}
	saved.openShards = append(saved.openShards, shardID)
	release := a.acquireLocked(saved)
	return saved.revoked, func() {
		a.mu.Lock()
		saved.openShards = slices.DeleteFunc(saved.openShards, func(other ids.ShardID) bool { return other == shardID })
		a.mu.Unlock()
		release()
	}, nil
}

// RemoveExpired starts to delete the captures that were discarded or have passed
// their deadline, or all if the disk is low. The node calls it periodically.
func (a *Archive) RemoveExpired() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(a.captures)) {
		saved := a.captures[id]
		if isDiskLow := a.options.IsDiskLow(); !saved.isDiscarded && (isDiskLow || a.options.Runtime.Elapsed() > saved.deadline) {
			a.options.Logger.Warn("deleting the capture of an unfinished backup", "capture", id, "is_disk_low", isDiskLow)
			saved.discard()
		}
		if !saved.isDiscarded || saved.userCount > 0 || a.isClosed {
			continue
		}
		delete(a.captures, id)
		release := a.acquireLocked(saved)
		a.options.Runtime.Go(func() {
			defer release()
			if err := a.removeFiles(id); err != nil {
				a.options.Logger.Warn("cannot delete a capture", "capture", id, "error", err)
			}
		})
	}
}

// removeFiles deletes the marker first, so that a restart finds no partly deleted capture complete.
func (a *Archive) removeFiles(id uint64) error {
	fs := a.options.FS
	if fs.Remove(a.getPath(id, completeMarker)) == nil {
		if err := diskio.SyncDirectory(fs, a.getPath(id, "")); err != nil {
			return err
		}
	}
	return fs.RemoveAll(a.getPath(id, ""))
}

// Close runs done once no save or reader uses the engine. The files stay.
func (a *Archive) Close(done func()) {
	a.mu.Lock()
	a.isClosed, a.onClosed = true, done
	for _, id := range slices.Sorted(maps.Keys(a.captures)) {
		a.captures[id].cancelWaits()
	}
	release := a.acquireLocked(&savedCapture{})
	a.mu.Unlock()
	release()
}
