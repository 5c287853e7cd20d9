package diskio

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/finchline/splitkv/internal/base/ids"
)

// PeerPosition is the highest log position and round that another node has announced, with the process that announced it.
type PeerPosition struct {
	Peer                                                 ids.NodeID
	DiskEpoch, BootID, StartPosition, LogPosition, Round uint64
	// LocalRound is where the rounds of the local node's messages to Peer last began.
	LocalRound uint64
}

// positionsSuffix extends the path of a detector's file to that of its positionTable. Another format needs another suffix.
const positionsSuffix = ".positions2"

// format1PositionsSuffix names the table of a release that stores no LocalRound.
const format1PositionsSuffix = ".positions"

// positionSlot holds a PeerPosition in native byte order. The used slots precede those whose peer is zero.
type positionSlot struct {
	peer, diskEpoch, bootID, startPosition, logPosition, round, localRound atomic.Uint64
}

const positionSlotBytes = int(unsafe.Sizeof(positionSlot{}))

// positionTable is a memory-mapped file of slots.
type positionTable struct {
	path    string
	mapping []byte
	indexes map[ids.NodeID]int
}

// open maps the file of an earlier process, or deletes it unless isValid.
func (t *positionTable) open(path string, isValid bool) error {
	t.path, t.indexes = path, make(map[ids.NodeID]int)
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !isValid:
		return os.Remove(path)
	}
	if err := t.mapFile(int(info.Size())); err != nil {
		return err
	}
	for index := 0; t.hasSlot(index) && t.getSlot(index).peer.Load() != 0; index++ {
		t.indexes[ids.NodeID(t.getSlot(index).peer.Load())] = index
	}
	return nil
}

// mapFile extends the file to at least byteCount bytes, and maps those. After an error, the previous mapping is still valid.
func (t *positionTable) mapFile(byteCount int) error {
	byteCount = max(byteCount, os.Getpagesize())
	file, err := openDetectorFile(t.path, os.O_CREATE|os.O_APPEND)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// A hole could raise SIGBUS on a full file system.
	if _, err := file.Write(make([]byte, max(byteCount-int(info.Size()), 0))); err != nil {
		return err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		err = t.unmap()
		t.mapping = mapping
	}
	return err
}

func (t *positionTable) unmap() error {
	if t.mapping == nil {
		return nil
	}
	return unix.Munmap(t.mapping)
}

func (t *positionTable) hasSlot(index int) bool { return index < len(t.mapping)/positionSlotBytes }

func (t *positionTable) getSlot(index int) *positionSlot {
	return (*positionSlot)(unsafe.Pointer(&t.mapping[index*positionSlotBytes]))
}

func (t *positionTable) findOrAddSlot(peer ids.NodeID) (*positionSlot, error) {
	index, isListed := t.indexes[peer]
	if !isListed {
		if index = len(t.indexes); !t.hasSlot(index) {
			if err := t.mapFile(2 * len(t.mapping)); err != nil {
				return nil, err
			}
		}
		t.indexes[peer] = index
	}
	return t.getSlot(index), nil
}

// LoadPeerPositions implements RollbackDetector.
func (d *FileRollbackDetector) LoadPeerPositions() (positions []PeerPosition) {
	for index := range len(d.positions.indexes) {
		slot := d.positions.getSlot(index)
		positions = append(positions, PeerPosition{
			Peer: ids.NodeID(slot.peer.Load()), DiskEpoch: slot.diskEpoch.Load(), BootID: slot.bootID.Load(),
			StartPosition: slot.startPosition.Load(), LogPosition: slot.logPosition.Load(), Round: slot.round.Load(),
			LocalRound: slot.localRound.Load(),
		})
	}
	return positions
}

// StorePeerPosition implements RollbackDetector, with the same atomicity as Store.
func (d *FileRollbackDetector) StorePeerPosition(position PeerPosition) error {
	if d.isIncomplete {
		return nil
	}
	slot, err := d.positions.findOrAddSlot(position.Peer)
	if err != nil {
		d.isIncomplete = true
		d.record.stamp.Store(0)
		return err
	}
	if slot.peer.Load() != 0 && slot.diskEpoch.Load() == position.DiskEpoch && slot.bootID.Load() == position.BootID {
		slot.logPosition.Store(position.LogPosition)
		slot.round.Store(position.Round)
		slot.localRound.Store(position.LocalRound)
		return nil
	}
	stamp := d.record.stamp.Swap(0)
	slot.peer.Store(uint64(position.Peer))
	slot.diskEpoch.Store(position.DiskEpoch)
	slot.bootID.Store(position.BootID)
	slot.startPosition.Store(position.StartPosition)
	slot.logPosition.Store(position.LogPosition)
	slot.round.Store(position.Round)
	slot.localRound.Store(position.LocalRound)
	d.record.stamp.Store(stamp)
	return nil
}
