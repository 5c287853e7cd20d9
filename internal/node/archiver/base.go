package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/piece"
)

const (
	// pieceBytes bounds what the restore of a few keys reads of a base.
	pieceBytes = 128 << 20
	// A base whose store accepts no data for baseStallTimeout starts over, and so releases its snapshot.
	baseStallTimeout = 2 * time.Minute
	// The delay after a shard's failed base doubles up to maxBaseRetryDelay, because each attempt may fill the store.
	maxBaseRetryDelay = time.Minute
	// After maxFinishFailureCount attempts, a failed base is left to the retention, so that a store that refuses deletes still gets bases.
	maxFinishFailureCount = 150
)

var (
	errBaseRevoked = errors.New("the shard has split, moved or changed its leader")
	errDiskLow     = errors.New("the node's disk has too little free space to keep a snapshot for the archive's base")
	errBaseExpired = fmt.Errorf("the archive's store did not accept a base within %v", archive.MaxBaseDuration/2)
	errBaseStalled = fmt.Errorf("the archive's store accepted no data of a base for %v", baseStallTimeout)
)

// findDueBase returns the task of the shard whose base is the most overdue, or nil.
func (a *Archiver) findDueBase(s *session) (due *shardTask) {
	now, _ := a.Host.ReadClusterTime()
	oldest := now.Add(-time.Duration(s.config.BaseIntervalSeconds) * time.Second)
	for _, task := range s.listLeaders() {
		position := task.log.Position
		// Once the archive has a stamped entry, a snapshot has a time, and the log after it will be archived.
		if position == nil || task.uploader.lastSegment.Time == 0 || task.uploader.isAhead ||
			uint64(task.finishedBase.Index) > position.BaseIndex || a.Runtime.Elapsed() < task.nextBaseTime {
			continue
		}
		var baseTime ids.Timestamp
		if position.HasBase() && !isStalledAfterBase(position, newBaseTimeout) {
			baseTime = ids.Timestamp(position.BaseTimeMicros)
		}
		if baseTime < oldest {
			due, oldest = task, baseTime
		}
	}
	return due
}

// startBaseLocked writes one base at a time.
func (a *Archiver) startBaseLocked(s *session) {
	if s.cancelRevokedBase != nil {
		s.cancelRevokedBase()
	}
	if !s.base.isDue(a.Runtime.Elapsed()) || s.archive == nil {
		return
	} else if s.finishFailedBase != nil {
		a.runTaskLocked(s, &s.base, s.finishFailedBase, func(err error) {
			if s.finishFailureCount++; err == nil || s.finishFailureCount == maxFinishFailureCount {
				s.finishFailedBase, s.finishFailureCount = nil, 0
			} else {
				s.base.nextTime = a.Runtime.Elapsed() + uploadInterval
			}
		})
		return
	}
	task, opened := a.findDueBase(s), s.archive
	if task == nil {
		return
	} else if a.Host.IsDiskLow() {
		a.recordErrorLocked(errDiskLow)
		return
	}
	s.base.isRunning, task.nextBaseTime = true, a.Runtime.Elapsed()+uploadInterval
	a.Host.ReadShard(task.log.Shard.ShardID(), func(reader *kv.ShardReader, err error) {
		a.Runtime.Go(func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			if s.base.isRunning = false; err == nil {
				a.uploadBaseLocked(s, task, opened, reader)
			}
		})
	})
}

func (a *Archiver) uploadBaseLocked(s *session, task *shardTask, opened *archive.Archive, reader *kv.ShardReader) {
	base := &archive.Base{BaseName: archive.BaseName{Time: reader.HybridTime, Shard: reader.Shard.ShardID(), Index: reader.Index}}
	var progressTime atomic.Int64
	reportProgress := func() { progressTime.Store(int64(a.Runtime.Elapsed())) }
	reportProgress()
	// Only this context's end can interrupt the pieces, during which the snapshot keeps a replica's store open.
	snapshotContext, cancel := context.WithCancelCause(objectstore.WithCallOptions(s.ctx, objectstore.CallOptions{ReportProgress: reportProgress}))
	s.cancelRevokedBase = func() {
		if err := a.checkSnapshot(reader, s.base.startTime, time.Duration(progressTime.Load())); err != nil {
			cancel(err)
		}
	}
	hasPieces := false
	a.runTaskLocked(s, &s.base, func(ctx context.Context) error {
		err := a.writePieces(snapshotContext, &piece.Writer{
			Store: opened.Store, Reader: reader, MaxBytes: int(a.FileBytes), Yielder: a.yielder, ReportProgress: func(_, _ int) { reportProgress() },
		}, base)
		if hasPieces = err == nil; hasPieces {
			err = opened.WriteBase(ctx, base)
		} else {
			err = cmp.Or(context.Cause(snapshotContext), err)
		}
		if err != nil {
			return fmt.Errorf("write a base of shard %d: %w", base.Shard, err)
		}
		return nil
	}, func(err error) {
		cancel(nil)
		if err == nil {
			a.Logger.Info("archived a base", "shard", base.Shard, "index", base.Index, "pieces", len(base.Pieces))
			task.finishedBase, task.baseRetryDelay = base.BaseName, 0
		} else {
			s.finishFailedBase = func(ctx context.Context) error { return finishFailedBase(ctx, opened, base, hasPieces) }
			task.baseRetryDelay = min(max(2*task.baseRetryDelay, uploadInterval), maxBaseRetryDelay)
		}
		s.cancelRevokedBase, task.nextBaseTime = nil, a.Runtime.Elapsed()+max(task.baseRetryDelay, uploadInterval)
		a.startBaseLocked(s)
	})
}

// finishFailedBase deletes no piece of a whole base, whose file may have been stored despite an error.
func finishFailedBase(ctx context.Context, opened *archive.Archive, base *archive.Base, hasPieces bool) error {
	if hasPieces {
		if err := opened.WriteBase(ctx, base); !errors.Is(err, archive.ErrPieceLost) {
			return err
		}
	}
	return opened.DeleteBase(ctx, base)
}

// checkSnapshot returns why a base must release its snapshot now.
func (a *Archiver) checkSnapshot(reader *kv.ShardReader, startTime, progressTime time.Duration) error {
	select {
	case <-reader.Revoked:
		return errBaseRevoked
	default:
	}
	switch {
	case !a.Host.IsLeader(reader.Shard.ShardID()):
		return errBaseRevoked
	case a.Host.IsDiskLow():
		return errDiskLow
	case a.Runtime.Elapsed()-progressTime > baseStallTimeout:
		return errBaseStalled
	case a.Runtime.Elapsed()-startTime > archive.MaxBaseDuration/2:
		return errBaseExpired
	}
	return nil
}

// writePieces closes the writer's reader.
func (a *Archiver) writePieces(ctx context.Context, writer *piece.Writer, base *archive.Base) error {
	reader := writer.Reader
	defer reader.Close()
	if base.Time == 0 { // The archive has been stopped meanwhile.
		return errBaseRevoked
	}
	base.TxnTable = reader.Reader.Locks.Encode()
	for start := reader.Shard.Start; ; {
		written, err := writer.WritePiece(ctx, base.NamePiece(len(base.Pieces)), start)
		if err != nil {
			return err
		}
		a.uploadedBytes.Add(int64(written.ByteCount))
		if base.Pieces, start = append(base.Pieces, written), written.End; string(start) == string(reader.Shard.End) {
			return nil
		}
	}
}
