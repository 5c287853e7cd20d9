package sim

import (
	"io"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DiskBytes is the capacity of a Disk.
const DiskBytes = 1 << 40

// Disk is a file system in memory that can fill up, fail a sync and lose
// power. Pebble's MemFS does not serve here: its listings and crash clones
// follow map order, and its clones break hard links.
type Disk struct {
	// OnSync, if set, runs before each sync, with no lock held. An error fails the sync.
	OnSync func(path string) error
	// OnFull, if set, runs before a create or write that may not fit, with no lock held.
	OnFull func(path string)
	// OnAccess, if set, runs before each "create", "mkdir", "read" and "remove" (RemoveAll only), with no lock held.
	// An error fails the operation.
	OnAccess func(operation, path string) error

	mu        sync.Mutex // Pebble closes files from its own goroutines
	root      *inode
	locked    map[string]bool
	freeBytes int64
}

var _ vfs.FS = (*Disk)(nil)

// NewDisk returns an empty disk.
func NewDisk() *Disk {
	return &Disk{root: newDirectory(), locked: map[string]bool{}, freeBytes: DiskBytes}
}

// Clone returns what a new process sees after the disk's user is killed:
// the same data, still unsynced, and no lock. The clone has no hooks.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Disk{root: d.root.clone(map[*inode]*inode{}), locked: map[string]bool{}, freeBytes: d.freeBytes}
}

// CloneAfterPowerLoss is like Clone, but keeps none or a random part of the unsynced changes.
func (d *Disk) CloneAfterPowerLoss(random *rand.Rand) *Disk {
	clone := d.Clone()
	keptFractions := []float64{0, 0, 0.5, 0.9}
	clone.root.losePower(random, keptFractions[random.IntN(len(keptFractions))])
	return clone
}

// SetFreeBytes sets how much can be written before ENOSPC. Deleting files
// returns no space, as if another program took it at once.
func (d *Disk) SetFreeBytes(freeBytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.freeBytes = freeBytes
}

// CorruptByte inverts one byte of a file, in the cache and on the medium.
func (d *Disk) CorruptByte(name string, offset int64) error {
	return d.withInode("corrupt", name, func(n *inode) error {
		var data [1]byte
		if n.readAt(data[:], offset) == 0 {
			return io.EOF
		}
		n.writeAt([]byte{^data[0]}, offset)
		s := &n.sectors[offset/sectorBytes]
		s.durable = s.cached
		return nil
	})
}

// splitPath returns the elements of name, with an empty one for the root.
func splitPath(name string) iter.Seq[string] {
	if !path.IsAbs(name) {
		name = "/" + name
	}
	return strings.SplitSeq(path.Clean(name)[1:], "/")
}

func (d *Disk) findInode(name string) *inode {
	n := d.root
	for element := range splitPath(name) {
		if element != "" && n != nil {
			n = n.entries[element]
		}
	}
	return n
}

// withInode calls action, under the lock, with the existing inode at name.
func (d *Disk) withInode(operation, name string, action func(*inode) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	var err error = syscall.ENOENT
	if n := d.findInode(name); n != nil {
		if err = action(n); err == nil {
			return nil
		}
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}

// addEntry links n at name. The caller holds the lock.
func (d *Disk) addEntry(name string, n *inode) error {
	parent := d.findInode(path.Dir(name))
	switch {
	case parent == nil:
		return syscall.ENOENT
	case !parent.isDirectory():
		return syscall.ENOTDIR
	case d.freeBytes == 0:
		return syscall.ENOSPC
	}
	parent.changeEntries(directoryChange{addedName: path.Base(name), added: n})
	return nil
}

func (d *Disk) checkSpace(name string, byteCount int) {
	if usage, _ := d.GetDiskUsage(name); usage.AvailBytes < uint64(byteCount) && d.OnFull != nil {
		d.OnFull(name)
	}
}

func (d *Disk) checkAccess(operation, name string) error {
	if d.OnAccess != nil {
		if err := d.OnAccess(operation, name); err != nil {
			return &fs.PathError{Op: operation, Path: name, Err: err}
		}
	}
	return nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.checkAccess("create", name); err != nil {
		return nil, err
	}
	d.checkSpace(name, 1)
	n := &inode{}
	if err := d.withInode("create", path.Dir(name), func(*inode) error { return d.addEntry(name, n) }); err != nil {
		return nil, err
	}
	return &file{disk: d, path: name, inode: n}, nil
}

// Link implements vfs.FS.
func (d *Disk) Link(oldName, newName string) error {
	return d.withInode("link", oldName, func(n *inode) error {
		if d.findInode(newName) != nil {
			return syscall.EEXIST
		}
		return d.addEntry(newName, n)
	})
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (opened vfs.File, err error) {
	err = d.withInode("open", name, func(n *inode) error {
		opened = &file{disk: d, path: name, inode: n}
		return nil
	})
	return opened, err
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if opened, err := d.Open(name); err == nil {
		return opened, nil
	}
	return d.Create(name, category)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	return d.withInode("remove", name, func(n *inode) error {
		if len(n.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		d.findInode(path.Dir(name)).changeEntries(directoryChange{removedName: path.Base(name)})
		return nil
	})
}

// RemoveAll implements vfs.FS. It is not atomic: a power loss may undo any part.
func (d *Disk) RemoveAll(name string) error {
	info, err := d.Stat(name)
	if err != nil {
		return nil // as in os.RemoveAll, a missing path is no error
	}
	if err := d.checkAccess("remove", name); err != nil {
		return err
	}
	if info.IsDir() {
		children, err := d.List(name)
		for index := 0; err == nil && index < len(children); index++ {
			err = d.RemoveAll(path.Join(name, children[index]))
		}
		if err != nil {
			return err
		}
	}
	return d.Remove(name)
}

// Rename implements vfs.FS. Only within one directory is it atomic under a power loss.
func (d *Disk) Rename(oldName, newName string) error {
	return d.withInode("rename", oldName, func(n *inode) error {
		source, target := d.findInode(path.Dir(oldName)), d.findInode(path.Dir(newName))
		if target == nil {
			return syscall.ENOENT
		}
		if replaced := target.entries[path.Base(newName)]; replaced != nil && len(replaced.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		change := directoryChange{removedName: path.Base(oldName), addedName: path.Base(newName), added: n}
		if source != target {
			source.changeEntries(directoryChange{removedName: change.removedName})
			change.removedName = ""
		}
		target.changeEntries(change)
		return nil
	})
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.Open(newName)
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, _ fs.FileMode) error {
	if err := d.checkAccess("mkdir", name); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	prefix := "/"
	for element := range splitPath(name) {
		if prefix = path.Join(prefix, element); d.findInode(prefix) != nil {
			continue
		}
		if err := d.addEntry(prefix, newDirectory()); err != nil {
			return &fs.PathError{Op: "mkdir", Path: prefix, Err: err}
		}
	}
	return nil
}

// Lock implements vfs.FS.
func (d *Disk) Lock(name string) (io.Closer, error) {
	if _, err := d.OpenReadWrite(name, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.locked[name] {
		return nil, syscall.EAGAIN
	}
	d.locked[name] = true
	return fileLock{d, name}, nil
}

type fileLock struct {
	disk *Disk
	path string
}

func (l fileLock) Close() error {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	delete(l.disk.locked, l.path)
	return nil
}

// List implements vfs.FS. The order is descending, because a caller must not rely on it.
func (d *Disk) List(name string) (names []string, err error) {
	err = d.withInode("list", name, func(n *inode) error {
		if !n.isDirectory() {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(n.entries))
		slices.Reverse(names)
		return nil
	})
	return names, err
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	opened, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return vfs.DiskUsage{AvailBytes: uint64(d.freeBytes), TotalBytes: DiskBytes, UsedBytes: uint64(DiskBytes - d.freeBytes)}, nil
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
