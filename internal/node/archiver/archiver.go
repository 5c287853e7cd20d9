// Package archiver is a node's part in the continuous backup.
//
// Each leader uploads its shard's new entries, and then logs how far it has come. That entry releases the
// replicas' holds on the log, and its own timestamp shows the archive that an idle shard is current. Entries that no
// leader has, after a split or a move, are uploaded by whichever node still has them. Leaders also write the bases.
//
// No request waits for any of this. While the store fails, the log is held up to the node's limits. What is lost
// beyond those, or by the store, is a gap, after which the shard gets a new base. No leader can tell lost entries from
// those of a node that is down or lacks the store, so the position lists a gap for as long as an upload could close it.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	// TickInterval is the period of Archiver.Tick.
	TickInterval = 250 * time.Millisecond
	// uploadInterval separates a shard's segments.
	uploadInterval = 2 * time.Second
	// maxUploadCount shards use the store at once.
	maxUploadCount = 16
	// A step that runs for slowStepTimeout is an error in the status. It goes on, because only the store can tell a
	// slow link from a stalled connection, and a call of a file system cannot be interrupted.
	slowStepTimeout = 30 * time.Second
	// A failure stays in the status for errorLifetime, and one is logged in each errorLogInterval.
	errorLifetime, errorLogInterval = 5 * uploadInterval, time.Minute
)

// Log is a node's log of one shard, as of an applied entry.
type Log struct {
	Shard *pb.Shard
	// Position is nil if the shard is not archived.
	Position *pb.ArchivePosition
	Through  ids.Index
	// ClusterVersion is the node's, read after Through.
	ClusterVersion ids.ClusterVersion
	// Cutover is set if Through is one.
	Cutover archive.Cutover
	// IsFinal means that this log will not grow.
	IsLeader, IsFinal bool
	// IsHalfRestored means that a restore has cleared keys of the shard, and not released them. No such state can be restored.
	IsHalfRestored bool
	Entries        interface {
		FirstIndex() (uint64, error)
		Term(index uint64) (uint64, error)
		GetEntryChecksum(ids.EntryID) (uint32, error)
		Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
	}
}

// getLogStart returns the index that precedes the local log.
func (l *Log) getLogStart() ids.Index {
	first, _ := l.Entries.FirstIndex() // cannot fail
	return ids.Index(first - 1)
}

// getCompleteIndex returns the index through which Position needs no entry of the local log.
func (l *Log) getCompleteIndex() ids.Index {
	return l.Position.GetCompleteIndex(l.Shard.ShardID(), l.getLogStart())
}

// Host is the archiver's view of its node. No method blocks.
type Host interface {
	GetConfig() *pb.ArchiveConfig
	ReadClusterTime() (now ids.Timestamp, isConfirmed bool)
	// ListLogs returns, in order, the node's log groups of user shards. That of a replica has its shard's ID.
	ListLogs() []ids.ShardID
	IsLeader(ids.ShardID) bool
	// ReadLog calls visit at most once, from another task.
	ReadLog(group ids.ShardID, visit func(Log))
	// LogPosition tries to replace a shard's position.
	LogPosition(shard ids.ShardID, position *pb.ArchivePosition)
	// ReadShard opens a snapshot of a shard that the node leads.
	ReadShard(shard ids.ShardID, done func(*kv.ShardReader, error))
	IsDiskLow() bool
}

// Options configures an Archiver.
type Options struct {
	Runtime   env.Runtime
	Logger    *slog.Logger
	Host      Host
	ClusterID string
	OpenStore func(location string) (objectstore.Store, error)
	// MemoryBytes bounds the segments of all running uploads.
	MemoryBytes int64
	// FileBytes, if set, is the size at which a piece or a segment ends.
	FileBytes int64
}

// Archiver is safe for concurrent use.
type Archiver struct {
	Options
	yielder       *env.Yielder
	uploadedBytes atomic.Int64

	// mu is never held while the store is used.
	mu sync.Mutex
	// session is nil until a configuration is known.
	session                    *session
	isClosed                   bool
	lastError                  error
	errorTime, nextErrorLogged time.Duration
}

// session is the state for one ArchiveConfig.Id. Archiver.mu guards it.
type session struct {
	config *pb.ArchiveConfig
	ctx    context.Context
	cancel context.CancelFunc
	shards map[ids.ShardID]*shardTask

	// archive is nil unless the latest check has found this cluster's header. A volume that is not mounted has none.
	archive                                           *archive.Archive
	store                                             objectstore.Store
	headerCheck, base, retention, lineageCheck, scrub schedule
	// damageReports is replaced, never changed in place.
	damageReports []*archive.Damage
	// retentionSince is the cluster's time since which the node has known the current retention, or zero.
	retentionSince ids.Timestamp
	// cancelRevokedBase is nil unless a base holds a snapshot.
	cancelRevokedBase func()
	// finishFailedBase, if set, completes or deletes the last base. No other starts meanwhile.
	finishFailedBase   func(context.Context) error
	finishFailureCount int
	uploadCount        int
	waitingUploads     []func()
	// slowUntil is shortly after the last tick at which a step had run for longer than uploadInterval.
	slowUntil time.Duration
	// openTime is the end of the store's last outage.
	openTime time.Duration
	// stopError is set, and ctx canceled, once a leader has found another history in the archive.
	stopError error
}

// schedule is the state of a task that repeats.
type schedule struct {
	isRunning bool
	nextTime  time.Duration
	// startTime is zero unless the task uses the store.
	startTime time.Duration
}

func (s *schedule) isDue(now time.Duration) bool { return !s.isRunning && now >= s.nextTime }

type shardTask struct {
	schedule
	group ids.ShardID
	// log is the latest reading, and wasLeader the role at the last tick.
	log       Log
	wasLeader bool
	// finishedBase is the last that this node has written.
	finishedBase                        archive.BaseName
	nextBaseTime, baseRetryDelay        time.Duration
	nextLineageCheckTime, nextScrubTime time.Duration
	// lostThrough is the uploader's, as a check of the lineage has found it.
	lostThrough ids.Index
	// uploader is a copy while a step runs.
	uploader uploader
}

// New returns an Archiver that does nothing between calls of Tick, unless an archive runs.
func New(options Options) *Archiver {
	options.FileBytes = cmp.Or(options.FileBytes, pieceBytes)
	return &Archiver{Options: options, yielder: options.Runtime.NewYielder()}
}

// Close cancels all tasks. It does not wait for them, because a file system can block for ever.
func (a *Archiver) Close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.isClosed = true; a.session != nil {
		a.session.cancel()
	}
}

// Tick starts the tasks that are due.
func (a *Archiver) Tick() {
	config := a.Host.GetConfig()
	if config == nil {
		return
	}
	shards, now := a.Host.ListLogs(), a.Runtime.Elapsed()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.isClosed {
		return
	}
	s := a.updateSessionLocked(config)
	maps.DeleteFunc(s.shards, func(id ids.ShardID, _ *shardTask) bool {
		_, isFound := slices.BinarySearch(shards, id)
		return !isFound
	})
	for _, id := range shards {
		if s.shards[id] == nil {
			s.shards[id] = &shardTask{group: id}
		}
		task, isLeader := s.shards[id], a.Host.IsLeader(id)
		if a.checkDurationLocked(&task.schedule, now) > uploadInterval {
			s.slowUntil = now + takeoverTimeout
		}
		if task.isDue(now) || !task.isRunning && isLeader != task.wasLeader {
			task.nextTime, task.wasLeader = now+uploadInterval-TickInterval/2, isLeader
			a.Host.ReadLog(id, func(log Log) { a.receiveLog(s, task, log) })
		}
	}
	if config.IsRunning() && s.stopError == nil {
		a.checkDurationLocked(&s.headerCheck, now)
		a.checkHeaderLocked(s)
		a.startBaseLocked(s)
		a.startRetentionLocked(s)
		a.startLineageCheckLocked(s)
		a.startScrubLocked(s)
	}
}

// checkDurationLocked returns for how long task has been using the store.
func (a *Archiver) checkDurationLocked(task *schedule, now time.Duration) time.Duration {
	duration := now - cmp.Or(task.startTime, now)
	if duration > slowStepTimeout {
		a.recordErrorLocked(fmt.Errorf("the archive's store is slow or hangs: a step has not finished in %v", duration.Round(time.Second)))
	}
	return duration
}

func (a *Archiver) updateSessionLocked(config *pb.ArchiveConfig) *session {
	if a.session == nil || a.session.config.Id != config.Id {
		if a.session != nil {
			a.session.cancel()
		}
		a.session, a.lastError = &session{shards: map[ids.ShardID]*shardTask{}}, nil
		a.uploadedBytes.Store(0)
		a.session.ctx, a.session.cancel = context.WithCancel(objectstore.WithCallOptions(context.Background(), objectstore.CallOptions{FailsFast: true}))
	}
	if a.session.config.GetRetentionSeconds() != config.RetentionSeconds {
		a.session.retention.nextTime, a.session.retentionSince = 0, 0
		for _, task := range a.session.shards {
			task.nextScrubTime = 0
		}
	}
	a.session.config = config
	return a.session
}

// runTaskLocked runs work without the mutex, and then finish with it.
func (a *Archiver) runTaskLocked(s *session, task *schedule, work func(context.Context) error, finish func(error)) {
	task.isRunning, task.startTime = true, a.Runtime.Elapsed()
	a.Runtime.Go(func() {
		err := work(s.ctx)
		a.mu.Lock()
		defer a.mu.Unlock()
		if task.isRunning, task.startTime = false, 0; s.ctx.Err() == nil {
			a.recordErrorLocked(err)
			finish(err)
		}
	})
}

func (a *Archiver) recordErrorLocked(err error) {
	if err == nil || errors.Is(err, errBaseRevoked) {
		return
	}
	if a.lastError, a.errorTime = err, a.Runtime.Elapsed(); a.errorTime >= a.nextErrorLogged {
		a.nextErrorLogged = a.errorTime + errorLogInterval
		a.Logger.Warn("cannot update the archive", "error", err)
	}
}

func (a *Archiver) checkHeaderLocked(s *session) {
	if !s.headerCheck.isDue(a.Runtime.Elapsed()) {
		return
	}
	var opened *archive.Archive
	store, location := s.store, s.config.Location
	a.runTaskLocked(s, &s.headerCheck, func(ctx context.Context) (err error) {
		if store == nil {
			if store, err = a.OpenStore(location); err != nil {
				return err
			}
		}
		if opened, err = archive.Open(ctx, store); err != nil {
			return fmt.Errorf("open the archive in %s: %w", location, err)
		} else if opened.ClusterID != a.ClusterID {
			return fmt.Errorf("%s holds the archive of cluster %s", location, opened.ClusterID)
		}
		return nil
	}, func(err error) {
		if s.archive == nil {
			s.openTime = a.Runtime.Elapsed()
		}
		if s.store, s.archive, s.headerCheck.nextTime = store, opened, a.Runtime.Elapsed()+uploadInterval; err != nil {
			s.archive = nil
		}
	})
}

func (a *Archiver) receiveLog(s *session, task *shardTask, log Log) {
	a.mu.Lock()
	defer a.mu.Unlock()
	hasObsoletePosition := log.Position != nil && log.Position.ArchiveId < s.config.Id
	if hasObsoletePosition {
		log.Position = nil
	}
	switch task.log = log; {
	case s.ctx.Err() != nil, task.isRunning, log.Position.GetArchiveId() > s.config.Id: // This node's configuration lags.
	case log.Position == nil && log.IsLeader && s.config.IsRunning():
		// The entries after this command have timestamps, which a base needs.
		a.Host.LogPosition(log.Shard.ShardID(), &pb.ArchivePosition{ArchiveId: s.config.Id, Index: uint64(log.Through), SinceIndex: uint64(log.Through)})
		task.nextTime = 0
	case hasObsoletePosition && log.IsLeader:
		a.Host.LogPosition(log.Shard.ShardID(), &pb.ArchivePosition{})
	case log.Position != nil && s.archive != nil:
		task.isRunning = true
		s.waitingUploads = append(s.waitingUploads, func() { a.startStepLocked(s, task) })
		a.startWaitingUploadLocked(s)
	}
}

func (a *Archiver) startWaitingUploadLocked(s *session) {
	for len(s.waitingUploads) > 0 && s.uploadCount < maxUploadCount {
		start := s.waitingUploads[0]
		s.waitingUploads = s.waitingUploads[1:]
		start()
	}
}

func (a *Archiver) startStepLocked(s *session, task *shardTask) {
	if s.archive == nil {
		task.isRunning = false
		return
	}
	s.uploadCount++
	task.uploader.lostThrough = max(task.uploader.lostThrough, task.lostThrough)
	clusterTime, isConfirmed := a.Host.ReadClusterTime()
	current := &step{
		uploader: task.uploader, Log: task.log, archive: s.archive, runtime: a.Runtime, logger: a.Logger, now: a.Runtime.Elapsed(),
		maxSegmentBytes: min(a.MemoryBytes/(2*maxUploadCount), maxSegmentBytes, a.FileBytes),
		isStoreSlow:     a.Runtime.Elapsed() < s.slowUntil, openTime: s.openTime,
		clusterTime: clusterTime, isTimeConfirmed: isConfirmed, retention: time.Duration(s.config.RetentionSeconds) * time.Second,
	}
	a.runTaskLocked(s, &task.schedule, current.run, func(err error) {
		if current.IsLeader && errors.Is(err, errOtherHistory) {
			a.Logger.Error("stopped writing the archive", "error", err)
			s.stopError = err
			s.cancel()
			return
		}
		task.uploader = current.uploader
		a.uploadedBytes.Add(int64(current.uploadedBytes))
		if current.IsLeader {
			task.log.Position = current.finishPosition(task.finishedBase)
			a.Host.LogPosition(current.Shard.ShardID(), task.log.Position)
		}
		if current.hasBacklog {
			a.Host.ReadLog(task.group, func(log Log) { a.receiveLog(s, task, log) })
		} else if current.isWaiting {
			task.nextTime = min(task.nextTime, current.now+uploadInterval/2-TickInterval/2)
		}
		s.uploadCount--
		a.startWaitingUploadLocked(s)
	})
}

// listLeaders returns, in order, the tasks of the shards that the node leads.
func (s *session) listLeaders() (tasks []*shardTask) {
	for _, id := range slices.Sorted(maps.Keys(s.shards)) {
		if task := s.shards[id]; task.wasLeader && task.log.IsLeader {
			tasks = append(tasks, task)
		}
	}
	return tasks
}

// getMaintenanceInterval separates the runs of the retention, and the checks of a shard's lineage.
func (s *session) getMaintenanceInterval() time.Duration {
	return min(time.Duration(s.config.RetentionSeconds)*time.Second/4, time.Hour)
}

// startRetentionLocked makes the leader of the first shard delete expired files.
func (a *Archiver) startRetentionLocked(s *session) {
	now, isConfirmed := a.Host.ReadClusterTime()
	if s.archive == nil || !isConfirmed || !s.retention.isDue(a.Runtime.Elapsed()) ||
		!slices.ContainsFunc(s.listLeaders(), func(task *shardTask) bool { return len(task.log.Shard.Start) == 0 }) {
		return
	}
	opened, retention := s.archive, time.Duration(s.config.RetentionSeconds)*time.Second
	// An archive's ID is the time of its start. Its first bases may take a while.
	horizon := now.Add(-retention)
	isNew := ids.Timestamp(s.config.Id) > horizon
	a.runTaskLocked(s, &s.retention, func(ctx context.Context) error {
		// The next run is up to an hour away, so this one outlasts throttling.
		err := opened.DeleteExpired(objectstore.WithCallOptions(ctx, objectstore.CallOptions{}), a.Runtime, horizon)
		if isNew && errors.Is(err, archive.ErrNoBase) {
			return nil
		}
		return err
	}, func(error) { s.retention.nextTime = a.Runtime.Elapsed() + s.getMaintenanceInterval() })
}

// GetArchivedIndex returns the index through which the archive needs nothing of group, a final log of shard
// that begins after logStart and has the given position.
func (a *Archiver) GetArchivedIndex(group, shard ids.ShardID, logStart ids.Index, position *pb.ArchivePosition) ids.Index {
	if position == nil || position.ArchiveId < a.Host.GetConfig().GetId() {
		return math.MaxUint64
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.session == nil || a.session.shards[group] == nil {
		return position.GetCompleteIndex(shard, logStart)
	}
	return max(position.GetCompleteIndex(shard, logStart), a.session.shards[group].uploader.filledIndex)
}

// CountUnarchivedLogs returns how many of the node's logs may still grow, or have entries that the archive lacks.
func (a *Archiver) CountUnarchivedLogs() int {
	groups := a.Host.ListLogs()
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(slices.DeleteFunc(groups, func(group ids.ShardID) bool {
		if a.session == nil || a.session.shards[group] == nil {
			return false
		}
		task := a.session.shards[group]
		log := &task.log
		return log.IsFinal && (log.Position == nil || max(log.getCompleteIndex(), task.uploader.filledIndex) >= log.Through)
	}))
}

// GetStatus returns nil unless an archive runs.
func (a *Archiver) GetStatus() *pb.NodeArchiveStatus {
	now, _ := a.Host.ReadClusterTime()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.session == nil || !a.session.config.IsRunning() {
		return nil
	}
	status := &pb.NodeArchiveStatus{ArchiveId: a.session.config.Id, UploadedBytes: uint64(a.uploadedBytes.Load())}
	if a.session.stopError != nil {
		status.Error = a.session.stopError.Error()
	} else if a.lastError != nil && (a.session.archive == nil || a.Runtime.Elapsed()-a.errorTime < errorLifetime) {
		status.Error = a.lastError.Error()
	} else {
		status.Error = a.session.describeDamage()
	}
	for _, task := range a.session.listLeaders() {
		shard, position := task.log.Shard, task.log.Position
		if a.session.stopError != nil { // The archive restores the other history.
			position = nil
		}
		status.Shards = append(status.Shards, &pb.NodeArchiveStatus_Shard{Id: shard.Id, Start: shard.Start, End: shard.End, Position: position})
		// An archive's ID is the time of its start.
		status.LagSeconds = max(status.LagSeconds, now.Sub(ids.Timestamp(cmp.Or(position.GetRestorableTimeMicros(), int64(status.ArchiveId)))).Abs().Seconds())
	}
	return status
}
