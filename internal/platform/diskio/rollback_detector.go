package diskio

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RollbackDetector remembers, outside the data directory, how far the node's log was
// synced. A disk restored from an old copy has forgotten votes and
// acknowledgements and cannot tell by itself; a RollbackDetector that is ahead of it can.
type RollbackDetector interface {
	// Load returns the last stored values. If ok is false, they are unknown.
	Load() (epoch, position uint64, ok bool)
	// Store replaces the values. Calls must not overlap.
	Store(epoch, position uint64)
}

// detectorFormat is hashed into the stamp, so a file of any other format, older
// or newer, reads as unknown, which is always safe.
const detectorFormat = "splitkv witness 1\x00"

// detectorRecord is the content of a rollback detector file, in native byte order.
type detectorRecord struct {
	stamp    atomic.Uint64 // equals FileRollbackDetector.stamp while epoch and position belong together
	epoch    atomic.Uint64
	position atomic.Uint64
}

const detectorBytes = int(unsafe.Sizeof(detectorRecord{}))

// FileRollbackDetector is a RollbackDetector in a memory-mapped file. It survives the death of
// the process. It is never synced, so it reads as unknown after a reboot.
type FileRollbackDetector struct {
	mapping []byte
	record  *detectorRecord
	stamp   uint64 // identifies the format and the current boot; never 0
}

// DefaultRollbackDetectorPath returns a rollback detector path that is unique to the current user
// and to dataDirectory.
func DefaultRollbackDetectorPath(dataDirectory string) string {
	// Without a working directory, a relative dataDirectory cannot be opened either.
	if absolute, err := filepath.Abs(dataDirectory); err == nil {
		dataDirectory = absolute
	}
	digest := sha256.Sum256([]byte(dataDirectory))
	return filepath.Join(getRollbackDetectorDirectory(), fmt.Sprintf("splitkv-%d-%x.witness", os.Getuid(), digest[:12]))
}

// OpenRollbackDetector opens or creates the rollback detector file at path.
func OpenRollbackDetector(path string) (*FileRollbackDetector, error) {
	bootID, err := readBootID()
	if err != nil {
		return nil, fmt.Errorf("open rollback detector %s: read boot ID: %w", path, err)
	}
	mapping, err := mapRollbackDetectorFile(path)
	if err != nil {
		return nil, fmt.Errorf("open rollback detector %s: %w", path, err)
	}
	digest := sha256.Sum256(append([]byte(detectorFormat), bootID...))
	return &FileRollbackDetector{
		mapping: mapping,
		record:  (*detectorRecord)(unsafe.Pointer(&mapping[0])),
		stamp:   binary.LittleEndian.Uint64(digest[:]) | 1,
	}, nil
}

func mapRollbackDetectorFile(path string) (mapping []byte, err error) {
	// The directory is shared by all users, hence O_NOFOLLOW and the owner check.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return nil, fmt.Errorf("file belongs to user %d, expected user %d", owner, os.Geteuid())
	}
	if info.Size() < int64(detectorBytes) {
		// A write allocates the page. A hole could raise SIGBUS on a full file system.
		if _, err := file.Write(make([]byte, detectorBytes)); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(file.Fd()), 0, detectorBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Load implements RollbackDetector.
func (w *FileRollbackDetector) Load() (epoch, position uint64, ok bool) {
	if w.record.stamp.Load() != w.stamp {
		return 0, 0, false
	}
	return w.record.epoch.Load(), w.record.position.Load(), true
}

// Store implements RollbackDetector. If the process dies inside it, the file holds the
// old values, the new values or unknown, never a mixture.
func (w *FileRollbackDetector) Store(epoch, position uint64) {
	if storedEpoch, _, ok := w.Load(); ok && storedEpoch == epoch {
		w.record.position.Store(position)
		return
	}
	w.record.stamp.Store(0)
	w.record.epoch.Store(epoch)
	w.record.position.Store(position)
	w.record.stamp.Store(w.stamp)
}

// Close unmaps the file and keeps it. No method may be called afterwards.
func (w *FileRollbackDetector) Close() error {
	w.record = nil
	return unix.Munmap(w.mapping)
}
