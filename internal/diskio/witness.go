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

// Witness remembers, outside the data directory, how far the node's log was
// synced. A disk restored from an old copy has forgotten votes and
// acknowledgements and cannot tell by itself; a Witness that is ahead of it can.
type Witness interface {
	// Load returns the last stored values. If ok is false, they are unknown.
	Load() (epoch, position uint64, ok bool)
	// Store replaces the values. Calls must not overlap.
	Store(epoch, position uint64)
}

// witnessFormat is hashed into the stamp, so a file of any other format, older
// or newer, reads as unknown, which is always safe.
const witnessFormat = "splitkv witness 1\x00"

// witnessRecord is the content of a witness file, in native byte order.
type witnessRecord struct {
	stamp    atomic.Uint64 // equals FileWitness.stamp while epoch and position belong together
	epoch    atomic.Uint64
	position atomic.Uint64
}

const witnessBytes = int(unsafe.Sizeof(witnessRecord{}))

// FileWitness is a Witness in a memory-mapped file. It survives the death of
// the process. It is never synced, so it reads as unknown after a reboot.
type FileWitness struct {
	mapping []byte
	record  *witnessRecord
	stamp   uint64 // identifies the format and the current boot; never 0
}

// DefaultWitnessPath returns a witness path that is unique to the current user
// and to dataDirectory.
func DefaultWitnessPath(dataDirectory string) string {
	// Without a working directory, a relative dataDirectory cannot be opened either.
	if absolute, err := filepath.Abs(dataDirectory); err == nil {
		dataDirectory = absolute
	}
	digest := sha256.Sum256([]byte(dataDirectory))
	return filepath.Join(getWitnessDirectory(), fmt.Sprintf("splitkv-%d-%x.witness", os.Getuid(), digest[:12]))
}

// OpenWitness opens or creates the witness file at path.
func OpenWitness(path string) (*FileWitness, error) {
	bootID, err := readBootID()
	if err != nil {
		return nil, fmt.Errorf("open witness %s: read boot ID: %w", path, err)
	}
	mapping, err := mapWitnessFile(path)
	if err != nil {
		return nil, fmt.Errorf("open witness %s: %w", path, err)
	}
	digest := sha256.Sum256(append([]byte(witnessFormat), bootID...))
	return &FileWitness{
		mapping: mapping,
		record:  (*witnessRecord)(unsafe.Pointer(&mapping[0])),
		stamp:   binary.LittleEndian.Uint64(digest[:]) | 1,
	}, nil
}

func mapWitnessFile(path string) (mapping []byte, err error) {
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
	if info.Size() < int64(witnessBytes) {
		// A write allocates the page. A hole could raise SIGBUS on a full file system.
		if _, err := file.Write(make([]byte, witnessBytes)); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(file.Fd()), 0, witnessBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Load implements Witness.
func (w *FileWitness) Load() (epoch, position uint64, ok bool) {
	if w.record.stamp.Load() != w.stamp {
		return 0, 0, false
	}
	return w.record.epoch.Load(), w.record.position.Load(), true
}

// Store implements Witness. If the process dies inside it, the file holds the
// old values, the new values or unknown, never a mixture.
func (w *FileWitness) Store(epoch, position uint64) {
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
func (w *FileWitness) Close() error {
	w.record = nil
	return unix.Munmap(w.mapping)
}
