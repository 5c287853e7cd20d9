package sim

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
)

// sectorBytes is the unit that a disk writes atomically.
const sectorBytes = 512

var zeroSector [sectorBytes]byte

// inode is a file or a directory, with both its cached and its durable state.
type inode struct {
	sectors           []sector
	size, durableSize int64

	// Both maps are nil in a file.
	entries, durableEntries map[string]*inode
	unsyncedChanges         []directoryChange
}

// sector holds immutable data, which clones share. Nil data reads as zeros.
type sector struct {
	cached, durable *[sectorBytes]byte
	isDirty         bool
}

// directoryChange removes one name, adds one, or atomically does both.
type directoryChange struct {
	removedName, addedName string
	added                  *inode
}

func (c directoryChange) applyTo(entries map[string]*inode) {
	delete(entries, c.removedName)
	if c.added != nil {
		entries[c.addedName] = c.added
	}
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (n *inode) isDirectory() bool { return n.entries != nil }

func (n *inode) changeEntries(change directoryChange) {
	change.applyTo(n.entries)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

func (n *inode) readAt(buffer []byte, offset int64) (byteCount int) {
	buffer = buffer[:max(min(int64(len(buffer)), n.size-offset), 0)]
	for byteCount < len(buffer) {
		position := offset + int64(byteCount)
		data := cmp.Or(n.sectors[position/sectorBytes].cached, &zeroSector)
		byteCount += copy(buffer[byteCount:], data[position%sectorBytes:])
	}
	return byteCount
}

func (n *inode) writeAt(data []byte, offset int64) {
	n.size = max(n.size, offset+int64(len(data)))
	for int64(len(n.sectors))*sectorBytes < n.size {
		n.sectors = append(n.sectors, sector{})
	}
	for len(data) > 0 {
		s := &n.sectors[offset/sectorBytes]
		var content [sectorBytes]byte
		if s.cached != nil {
			content = *s.cached
		}
		byteCount := copy(content[offset%sectorBytes:], data)
		s.cached, s.isDirty = nil, true
		if content != [sectorBytes]byte{} {
			s.cached = new(content)
		}
		data, offset = data[byteCount:], offset+int64(byteCount)
	}
}

func (n *inode) sync() {
	for index := range n.sectors {
		if s := &n.sectors[index]; s.isDirty {
			s.durable, s.isDirty = s.cached, false
		}
	}
	for _, change := range n.unsyncedChanges {
		change.applyTo(n.durableEntries)
	}
	n.durableSize, n.unsyncedChanges = n.size, nil
}

// failSync does what Linux does: the data stays readable, and no later sync writes it.
func (n *inode) failSync() {
	for index := range n.sectors {
		n.sectors[index].isDirty = false
	}
}

// clone copies the tree below n. It uses clones to preserve hard links.
func (n *inode) clone(clones map[*inode]*inode) *inode {
	if n == nil || clones[n] != nil {
		return clones[n]
	}
	result := &inode{
		sectors: slices.Clone(n.sectors), size: n.size, durableSize: n.durableSize,
		entries: maps.Clone(n.entries), durableEntries: maps.Clone(n.durableEntries),
		unsyncedChanges: slices.Clone(n.unsyncedChanges),
	}
	clones[n] = result
	for _, entries := range []map[string]*inode{result.entries, result.durableEntries} {
		for name, child := range entries {
			entries[name] = child.clone(clones)
		}
	}
	for index, change := range result.unsyncedChanges {
		result.unsyncedChanges[index].added = change.added.clone(clones)
	}
	return result
}

// losePower drops a random part of the unsynced state below n. A file keeps
// any subset of its dirty sectors. A directory keeps a prefix of its changes,
// as under a journal, but independently of other directories and of file data.
func (n *inode) losePower(random *rand.Rand, keptFraction float64) {
	for index := range n.sectors {
		s := &n.sectors[index]
		if s.isDirty && random.Float64() < keptFraction {
			s.durable, n.durableSize = s.cached, max(n.durableSize, min(int64(index+1)*sectorBytes, n.size))
		}
		s.cached, s.isDirty = s.durable, false
	}
	n.size = n.durableSize
	n.sectors = n.sectors[:(n.size+sectorBytes-1)/sectorBytes]

	for _, change := range n.unsyncedChanges {
		if random.Float64() >= keptFraction {
			break
		}
		change.applyTo(n.durableEntries)
	}
	n.entries, n.unsyncedChanges = maps.Clone(n.durableEntries), nil
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].losePower(random, keptFraction)
	}
}
