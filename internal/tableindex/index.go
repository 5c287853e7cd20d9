// Package tableindex reads single keys directly from Pebble's table files.
//
// Every conditional write reads its key first. Pebble opens an iterator on one
// table of each level for that read, and takes locks and reference counts in
// two shared caches for each. An Index instead keeps each table's Bloom filter
// and block index in memory, about 1.5% of the table's size. It proves a key
// absent with one cache line per level, and reads a present key with one
// system call.
//
// An Index is only a shortcut. If a table is not loaded yet, is damaged or
// holds anything unexpected, it declines, and the caller asks Pebble.
// It supports databases that hold only sets and point deletions.
package tableindex

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// Index reads the newest row of a key in one version of a Pebble database.
// It is safe for concurrent use.
type Index struct {
	loader *Loader
	// runs is ordered from newest to oldest. Each is disjoint and in key order.
	runs           [][]boundedTable
	tables         map[string]*table // by file name
	referenceCount atomic.Int64
}

// boundedTable is the part of a file that is live: the keys in [start, end).
type boundedTable struct {
	start, end []byte
	table      *table
}

// NewIndex returns an index, with one reference, of the tables that
// DB.SSTables listed for the database in directory. It shares loaded tables
// with previous, which is nil, an index of the same open database, or the
// result of ShareLoaded.
func (l *Loader) NewIndex(directory string, levels [][]pebble.SSTableInfo, previous *Index) *Index {
	x := &Index{loader: l, tables: map[string]*table{}}
	x.referenceCount.Store(1)
	for level, infos := range levels {
		var run []boundedTable
		for _, info := range infos {
			name := info.BackingSSTNum.String() + ".sst"
			if x.tables[name] == nil {
				var t *table
				if previous != nil {
					t = previous.tables[name]
				}
				t = cmp.Or(t, &table{loader: l, directory: directory, name: name})
				t.referenceCount.Add(1)
				x.tables[name] = t
			}
			end := slices.Clip(info.Largest.UserKey)
			if !info.Largest.IsExclusiveSentinel() {
				end = append(end, 0)
			}
			run = append(run, boundedTable{info.Smallest.UserKey, end, x.tables[name]})
		}
		if level == 0 {
			x.runs = divideLevelZero(run)
		} else if len(run) > 0 {
			x.runs = append(x.runs, run)
		}
	}
	return x
}

// divideLevelZero puts each of tables, which are ordered from oldest to
// newest, in a later run than every newer table that it overlaps.
func divideLevelZero(tables []boundedTable) (runs [][]boundedTable) {
	for _, t := range slices.Backward(tables) {
		depth := len(runs)
		for ; depth > 0; depth-- {
			run := runs[depth-1]
			if index := searchRun(run, t.start); index < len(run) && bytes.Compare(run[index].start, t.end) < 0 {
				break
			}
		}
		if depth == len(runs) {
			runs = append(runs, nil)
		}
		runs[depth] = slices.Insert(runs[depth], searchRun(runs[depth], t.start), t)
	}
	return runs
}

// searchRun returns the index of the first table that ends after key.
func searchRun(run []boundedTable, key []byte) int {
	low, high := 0, len(run)
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(run[middle].end, key) > 0 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// ShareLoaded returns an index, with one reference, that serves only as the
// previous index of a later checkpoint of the database. A checkpoint keeps the
// files' names, and gives none of them to a new file. Unloaded tables are
// omitted, because their directory may be deleted before they are loaded.
func (x *Index) ShareLoaded() *Index {
	shared := &Index{loader: x.loader, tables: map[string]*table{}}
	shared.referenceCount.Store(1)
	for name, t := range x.tables {
		if t.loaded.Load() != nil {
			t.referenceCount.Add(1)
			shared.tables[name] = t
		}
	}
	return shared
}

// LoadAll starts to load every table, and calls done from the loader's task
// once it has tried them all.
func (x *Index) LoadAll(done func()) {
	for _, run := range x.runs {
		for _, t := range run {
			t.table.getLoaded()
		}
	}
	x.loader.queue.Post(done)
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

// Get returns the value of key, or nil if it has none. The value is valid
// until reader is used again. If ok is false, the caller must ask Pebble.
func (x *Index) Get(reader *BlockReader, key []byte) (value []byte, ok bool) {
	type candidate struct {
		table       *loadedTable // nil if it is not loaded
		line        *[lineBytes]byte
		missingBits uint64
	}
	p := newProbe(xxhash.Sum64(key))
	candidates := make([]candidate, 0, 24)
	for _, run := range x.runs {
		if index := searchRun(run, key); index < len(run) && bytes.Compare(run[index].start, key) <= 0 {
			c := candidate{table: run[index].table.getLoaded()}
			if c.table != nil {
				c.line = p.selectLine(c.table.filter)
			}
			candidates = append(candidates, c)
		}
	}
	// No branch here depends on a line, so the cache misses overlap.
	for index := range candidates {
		if c := &candidates[index]; c.line != nil {
			c.missingBits = p.findMissingBits(c.line)
		}
	}
	for _, c := range candidates {
		if c.table == nil {
			return nil, false
		}
		if c.missingBits == 0 {
			if value, found, err := c.table.get(reader, key); found || err != nil {
				return value, err == nil
			}
		}
	}
	return nil, true
}
