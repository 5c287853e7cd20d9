package diskio

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// logWriter times each batch of the log, from its WriteAt to the end of its SyncData.
type logWriter struct {
	vfs.File
	limiter    *limiter
	isInBatch  bool
	batchStart time.Duration

	// Unless hasIdleCore, a wait for the disk would hold up other work, so thread writes and syncs in one step.
	hasIdleCore func() bool
	thread      *syncThread // nil until it is needed
	// isSynced means that thread has synced the last write. syncErr is the first error of those syncs.
	isSynced bool
	syncErr  error
}

func (f *logWriter) Write(data []byte) (int, error) {
	f.limiter.admitAtOnce(len(data), true)
	f.isSynced = false
	return f.File.Write(data)
}

func (f *logWriter) WriteAt(data []byte, offset int64) (int, error) {
	if !f.isInBatch {
		f.isInBatch, f.batchStart = true, f.limiter.beginForeground()
	}
	f.limiter.admitAtOnce(len(data), true)
	if f.isSynced = len(data) > 0 && !f.hasIdleCore() && f.writeOnThread(data, offset); f.isSynced {
		return len(data), nil
	}
	return f.File.WriteAt(data, offset) // It repeats a write that failed or was short.
}

func (f *logWriter) writeOnThread(data []byte, offset int64) (isWritten bool) {
	if f.thread == nil && f.Fd() != vfs.InvalidFd {
		f.thread, _ = startSyncThread(f.Fd()) // The log must work without free descriptors.
	}
	if f.thread == nil {
		return false
	}
	isWritten, resumeDelay, syncErr := f.thread.writeAndSync(data, offset)
	f.batchStart, f.syncErr = f.batchStart+resumeDelay, cmp.Or(f.syncErr, syncErr)
	return isWritten
}

func (f *logWriter) SyncData() error {
	if f.isInBatch {
		f.isInBatch = false
		defer f.limiter.endForeground(f.batchStart)
	}
	if f.isSynced || f.syncErr != nil {
		f.isSynced = false
		return f.syncErr
	}
	return f.File.SyncData()
}

func (f *logWriter) Close() (err error) {
	if f.thread != nil {
		err, f.thread = f.thread.stop(), nil
	}
	return errors.Join(err, f.File.Close())
}
