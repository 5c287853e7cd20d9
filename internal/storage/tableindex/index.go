// Package tableindex reads rows directly from Pebble's table files.
//
// Every conditional write reads its key first. Pebble opens an iterator on one
// table of each level for a read, and takes locks and reference counts in two
// shared caches for each. An Index instead caches the pages of each table's Bloom
// filter and block index, 1% to 2% of the table's size. It proves a key absent with
// one cache line per level, and reads a block with one system call. Each page that
// is not cached costs one more read, of at most about 4 KiB.
//
// An Index is only a shortcut. If a table is damaged or holds anything
// unexpected, it declines, and the caller asks Pebble.
// It supports databases that hold only sets, point deletions and range deletions.
package tableindex

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Index reads the newest rows in one version of a Pebble database. It is safe
// for concurrent use.
type Index struct {
	loader    *Loader
	directory string
	// intervals divide the key space at every bound of a table, so one search
	// finds the tables of a key in all levels. The first starts at the empty key.
	intervals      []interval
	tables         []*table // in order of file number
	referenceCount atomic.Int64
}

type interval struct {
	start  []byte
	tables []*table // newest first; those that are live in the whole interval
}

// NewIndex returns an index, with one reference, of the tables that
// DB.SSTables listed for the database in directory. It shares tables with
// previous, which is nil or an index in which no file number names another
// file: one of the same open database, or of the source of its checkpoint
// before that was taken.
func (l *Loader) NewIndex(directory string, levels [][]pebble.SSTableInfo, previous *Index) *Index {
	var infos []pebble.SSTableInfo // newest first
	for _, level := range levels {
		infos = append(infos, level...)
		slices.Reverse(infos[len(infos)-len(level):]) // level 0 is listed oldest first
	}
	x := &Index{loader: l, directory: directory}
	x.referenceCount.Store(1)
	x.acquireTables(infos, previous)
	x.divideKeySpace(infos)
	return x
}

func (x *Index) acquireTables(infos []pebble.SSTableInfo, previous *Index) {
	numbers := make([]uint64, len(infos))
	for index, info := range infos {
		numbers[index] = uint64(info.BackingSSTNum)
	}
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		t := previous.findTable(number)
		if t == nil {
			t = &table{loader: x.loader, number: number}
		}
		t.referenceCount.Add(1)
		x.tables = append(x.tables, t)
	}
}

// GetLastFileNumber returns the highest number of a file, or zero. It accepts a nil index.
func (x *Index) GetLastFileNumber() uint64 {
	if x == nil || len(x.tables) == 0 {
		return 0
	}
	return x.tables[len(x.tables)-1].number
}

func (x *Index) findTable(number uint64) *table {
	if x == nil {
		return nil
	}
	index := sort.Search(len(x.tables), func(index int) bool { return x.tables[index].number >= number })
	if index == len(x.tables) || x.tables[index].number != number {
		return nil
	}
	return x.tables[index]
}

func (x *Index) divideKeySpace(infos []pebble.SSTableInfo) {
	bounds := [][]byte{nil}
	for _, info := range infos {
		bounds = append(bounds, info.Smallest.UserKey, getEndKey(info))
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	packed := slices.Concat(bounds...) // a search touches few cache lines
	x.intervals = make([]interval, len(bounds))
	for index, bound := range bounds {
		x.intervals[index].start, packed = packed[:len(bound):len(bound)], packed[len(bound):]
	}
	for _, info := range infos {
		t := x.findTable(uint64(info.BackingSSTNum))
		for index, end := x.findInterval(info.Smallest.UserKey), x.findInterval(getEndKey(info)); index < end; index++ {
			x.intervals[index].tables = append(x.intervals[index].tables, t)
		}
	}
}

// getEndKey returns the exclusive end of the part of a file that is live.
func getEndKey(info pebble.SSTableInfo) []byte {
	if info.Largest.IsExclusiveSentinel() {
		return info.Largest.UserKey
	}
	return append(slices.Clip(info.Largest.UserKey), 0)
}

func (x *Index) findInterval(key []byte) int {
	return sort.Search(len(x.intervals)-1, func(index int) bool { return bytes.Compare(x.intervals[index+1].start, key) > 0 })
}

// Preload loads tables in the background while the loader's budget has room, and then calls done from
// the loader's task. The other tables follow at the pace of background I/O, so that no request has to load one.
func (x *Index) Preload(done func()) {
	for _, t := range x.tables {
		if t.loaded.Load() == nil && x.loader.pages.hasRoom() {
			x.Acquire()
			x.loader.queue.Post(func() {
				defer x.Release()
				if x.loader.pages.hasRoom() {
					t.load(x.directory)
				}
			})
		}
	}
	x.loader.queue.Post(func() {
		x.loadInBackground(x.tables)
		done()
	})
}

// loadInBackground holds no reference between two tables: that would keep deleted files open, and a later index continues the work.
func (x *Index) loadInBackground(tables []*table) {
	index := slices.IndexFunc(tables, func(t *table) bool { return t.loaded.Load() == nil && !t.isUnreadable.Load() })
	if index < 0 {
		return
	}
	x.loader.backgroundQueue.Post(func() {
		if x.tryAcquire() {
			defer x.Release()
			tables[index].loadInBackground(x.directory)
			x.loadInBackground(tables[index+1:])
		}
	})
}

func (x *Index) tryAcquire() bool {
	for {
		count := x.referenceCount.Load()
		if count == 0 || x.referenceCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

// Acquire adds a reference. The caller must hold one.
func (x *Index) Acquire() { x.referenceCount.Add(1) }

// Release drops a reference. The last one closes the files that no other index shares.
func (x *Index) Release() {
	if x.referenceCount.Add(-1) == 0 {
		for _, t := range x.tables {
			t.release()
		}
	}
}
