package diskio

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// LogCategory marks the files of the Raft log, whose writes go first.
const LogCategory vfs.DiskWriteCategory = "raft-log"

const (
	// A piece is the budget of one millisecond, but at least minPieceBytes.
	piecesPerSecond = 1000
	minPieceBytes   = 4 << 10
	// burstPieces is the budget that an idle disk saves. It absorbs timer overshoot.
	burstPieces = 10
)

// Throttle returns a file system whose writes together take at most
// bytesPerSecond, which must be positive. Reads are not limited. A write
// sleeps in real time, so a simulation must not use the result.
//
// A write to a LogCategory file waits behind at most one piece of all other
// writes, however large and many those are.
func Throttle(fs vfs.FS, bytesPerSecond int64) vfs.FS {
	pieceBytes := int(max(bytesPerSecond/piecesPerSecond, minPieceBytes))
	return &throttledFS{
		FS:                  fs,
		pieceBytes:          pieceBytes,
		limiter:             rate.NewLimiter(rate.Limit(bytesPerSecond), burstPieces*pieceBytes),
		backgroundSemaphore: make(chan struct{}, 1),
	}
}

type throttledFS struct {
	vfs.FS
	pieceBytes int
	limiter    *rate.Limiter
	// backgroundSemaphore admits one background reservation at a time, in arrival order.
	backgroundSemaphore chan struct{}
}

func (fs *throttledFS) Unwrap() vfs.FS { return fs.FS }

func (fs *throttledFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.wrapFile(file, category, err)
}

func (fs *throttledFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return fs.wrapFile(file, category, err)
}

func (fs *throttledFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, newName, category)
	return fs.wrapFile(file, category, err)
}

func (fs *throttledFS) wrapFile(file vfs.File, category vfs.DiskWriteCategory, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if category == LogCategory {
		return &throttledFile{File: file, admitBytes: fs.admitAtOnce}, nil
	}
	return &throttledFile{File: file, admitBytes: fs.admitInPieces}, nil
}

// admitAtOnce reserves all of byteCount and then waits for it.
func (fs *throttledFS) admitAtOnce(byteCount int) {
	var delay time.Duration
	for ; byteCount > 0; byteCount -= fs.limiter.Burst() {
		delay = fs.limiter.ReserveN(time.Now(), min(byteCount, fs.limiter.Burst())).Delay()
	}
	time.Sleep(delay)
}

func (fs *throttledFS) admitInPieces(byteCount int) {
	for ; byteCount > 0; byteCount -= fs.pieceBytes {
		fs.backgroundSemaphore <- struct{}{}
		fs.admitAtOnce(min(byteCount, fs.pieceBytes))
		<-fs.backgroundSemaphore
	}
}

type throttledFile struct {
	vfs.File
	admitBytes func(byteCount int)
}

func (f *throttledFile) Write(data []byte) (int, error) {
	f.admitBytes(len(data))
	return f.File.Write(data)
}

func (f *throttledFile) WriteAt(data []byte, offset int64) (int, error) {
	f.admitBytes(len(data))
	return f.File.WriteAt(data, offset)
}
