package diskio

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/bootid"
)

// RollbackDetector remembers, outside the data directory, how far the node's log was
// synced. A disk restored from an old copy has forgotten votes and
// acknowledgements and cannot tell by itself; a RollbackDetector that is ahead of it can.
type RollbackDetector interface {
	// Load returns the last stored values. If ok is false, they are unknown.
	Load() (epoch, position uint64, ok bool)
	// Store replaces the values. Calls must not overlap.
	Store(epoch, position uint64)
	// LoadPeer returns another node that the node has heard from, or zero.
	LoadPeer() ids.NodeID
	// StorePeer replaces the result of LoadPeer.
	StorePeer(ids.NodeID)
	// LoadPeerPositions returns the last stored position of each peer.
	LoadPeerPositions() []PeerPosition
	// StorePeerPosition replaces a peer's position. It must not overlap with itself or Store.
	// It fails at most once, and Load then reports unknown until a later process calls Store.
	StorePeerPosition(PeerPosition) error
	// Close ends the use of the detector, and keeps its values.
	Close() error
}

// ErrDetectorInUse means that a process runs on another copy of the data directory.
var ErrDetectorInUse = errors.New("another process on this machine runs the same node, on a copy of the directory")

// detectorFormat is hashed into the stamp, so a file of any other format, older
// or newer, reads as unknown, which is always safe.
const detectorFormat = "splitkv rollback detector 2\x00"

// detectorRecord starts a rollback detector file, in native byte order. The
// absolute path of the data directory that used it last follows.
type detectorRecord struct {
	stamp    atomic.Uint64 // equals FileRollbackDetector.stamp while epoch and position belong together
	epoch    atomic.Uint64
	position atomic.Uint64
	peer     atomic.Uint64
}

const detectorBytes = int(unsafe.Sizeof(detectorRecord{}))

// FileRollbackDetector is a RollbackDetector in a memory-mapped file. It survives the death of
// the process. It is never synced, so it reads as unknown after a reboot.
type FileRollbackDetector struct {
	file    *os.File // locked
	mapping []byte
	record  *detectorRecord
	stamp   uint64 // identifies the format, the boot and the virtual machine's generation; never 0
	// positions has a file of its own, because 729ebc2 truncates this one after the path.
	positions positionTable
	// isIncomplete means that a peer's position could not be stored, so record.stamp stays zero.
	isIncomplete bool
}

func formatDetectorPath(name string) string {
	return filepath.Join(getRollbackDetectorDirectory(), fmt.Sprintf("splitkv-%d-%s.witness", os.Getuid(), name))
}

// OpenRollbackDetector opens or creates the rollback detector that all copies
// of the log with logID share, whatever their paths. Another vmGeneration counts as another boot.
func OpenRollbackDetector(logID uint64, dataDirectory string, vmGeneration uint64) (_ *FileRollbackDetector, err error) {
	if dataDirectory, err = filepath.Abs(dataDirectory); err != nil {
		return nil, err
	}
	bootID, err := bootid.Read()
	if err != nil {
		return nil, fmt.Errorf("read boot ID: %w", err)
	}
	file, err := lockDetectorFile(formatDetectorPath(fmt.Sprintf("%016x", logID)), os.O_CREATE)
	if err != nil {
		return nil, err
	}
	// A directory may be absent only while it is restored, and its peer must outlast that.
	removeDetectors(dataDirectory, false)
	mapping, err := mapDetectorFile(file.Name(), dataDirectory)
	if err != nil {
		return nil, errors.Join(err, os.Remove(file.Name()), file.Close())
	}
	digest := sha256.Sum256(append([]byte(detectorFormat), bootID...))
	d := &FileRollbackDetector{
		file: file, mapping: mapping,
		record: (*detectorRecord)(unsafe.Pointer(&mapping[0])),
		stamp:  (binary.LittleEndian.Uint64(digest[:]) + 2*vmGeneration) | 1,
	}
	_, _, isKnown := d.Load()
	isTableOutdated := os.Remove(file.Name()+format1PositionsSuffix) == nil
	if err := d.positions.open(file.Name()+positionsSuffix, isKnown && !isTableOutdated); err != nil {
		return nil, errors.Join(err, os.Remove(file.Name()), d.Close())
	}
	if !d.positions.hasSlot(0) {
		_ = d.positions.mapFile(0) // Shared memory may be full later. After an error, the first peer's position tries again.
	}
	if !isKnown {
		d.StorePeer(0)
	}
	return d, nil
}

// openDetectorFile refuses links and the files of other users, because all users share the directory.
func openDetectorFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return nil, errors.Join(fmt.Errorf("%s belongs to user %d, expected user %d", path, owner, os.Geteuid()), file.Close())
	}
	return file, nil
}

func lockDetectorFile(path string, flags int) (*os.File, error) {
	file, err := openDetectorFile(path, flags)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		return file, nil
	} else if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrDetectorInUse
	}
	return nil, errors.Join(err, file.Close())
}

// mapDetectorFile opens the file again, because a mapping keeps the lock of its
// descriptor, and can outlast a killed process for a moment.
func mapDetectorFile(path, dataDirectory string) ([]byte, error) {
	file, err := openDetectorFile(path, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The write allocates the record's page. A hole could raise SIGBUS on a full file system.
	if _, err := file.WriteAt([]byte(dataDirectory), int64(detectorBytes)); err != nil {
		return nil, err
	}
	if err := file.Truncate(int64(detectorBytes + len(dataDirectory))); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, detectorBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// RemoveRollbackDetectors deletes the unused detectors of dataDirectory. A node
// without its detector starts as after a reboot.
func RemoveRollbackDetectors(dataDirectory string) { removeDetectors(dataDirectory, true) }

// removeDetectors deletes the unused detectors of dataDirectory, and of directories that
// no longer exist. It keeps those that name a peer, except dataDirectory's if isForced.
func removeDetectors(dataDirectory string, isForced bool) {
	// Each failure below leaves a file of one page until the next reboot.
	dataDirectory, _ = filepath.Abs(dataDirectory)
	paths, _ := filepath.Glob(formatDetectorPath("*"))
	for _, path := range paths {
		directory, hasPeer := describeDetectorFile(path)
		_, err := os.Stat(directory)
		isOwn, isGone := directory == dataDirectory, directory != "" && errors.Is(err, fs.ErrNotExist)
		if isRemovable := isOwn && isForced || (isOwn || isGone) && !hasPeer; !isRemovable {
			continue
		}
		if file, err := lockDetectorFile(path, 0); err == nil {
			_ = errors.Join(os.Remove(path), os.Remove(path+positionsSuffix), file.Close())
		}
	}
}

// describeDetectorFile returns the data directory that the file at path names, or "".
func describeDetectorFile(path string) (directory string, hasPeer bool) {
	file, err := openDetectorFile(path, 0)
	if err != nil {
		return "", false
	}
	defer file.Close()
	content, _ := io.ReadAll(file)
	if len(content) < detectorBytes {
		return "", false
	}
	return string(content[detectorBytes:]), binary.NativeEndian.Uint64(content[unsafe.Offsetof(detectorRecord{}.peer):]) != 0
}

// Load implements RollbackDetector.
func (d *FileRollbackDetector) Load() (epoch, position uint64, ok bool) {
	if d.record.stamp.Load() != d.stamp {
		return 0, 0, false
	}
	return d.record.epoch.Load(), d.record.position.Load(), true
}

// Store implements RollbackDetector. If the process dies inside it, the file holds the
// old values, the new values or unknown, never a mixture.
func (d *FileRollbackDetector) Store(epoch, position uint64) {
	if d.isIncomplete {
		return
	}
	if storedEpoch, _, ok := d.Load(); ok && storedEpoch == epoch {
		d.record.position.Store(position)
		return
	}
	d.record.stamp.Store(0)
	d.record.epoch.Store(epoch)
	d.record.position.Store(position)
	d.record.stamp.Store(d.stamp)
}

// LoadPeer implements RollbackDetector.
func (d *FileRollbackDetector) LoadPeer() ids.NodeID { return ids.NodeID(d.record.peer.Load()) }

// StorePeer implements RollbackDetector.
func (d *FileRollbackDetector) StorePeer(peer ids.NodeID) { d.record.peer.Store(uint64(peer)) }

// Close implements RollbackDetector. No method may be called afterwards.
func (d *FileRollbackDetector) Close() error {
	d.record = nil
	return errors.Join(d.positions.unmap(), unix.Munmap(d.mapping), d.file.Close())
}
