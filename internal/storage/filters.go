package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// A read probes a dozen filters, and each errs with a probability of 0.2%.
	filterPolicy = bloom.FilterPolicy(14)
	// maxFilterBytes covers about 300 million rows on a node.
	maxFilterBytes = 512 << 20
)

// filterIndex proves that a key is new without a read through Pebble, which
// opens an iterator on one table of each level before it tests the table's
// Bloom filter. A conditional write of a new key always pays for that proof.
//
// The index lists Pebble's tables at some moment while a fileSet is open. Its
// Pebble snapshot keeps every row that it can see in those tables, and later
// compactions do not change which keys the listed tables held.
type filterIndex struct {
	runs    [][]filteredTable // each in key order, with disjoint bounds
	filters map[string]*tableFilter
}

type filteredTable struct {
	firstKey, lastKey []byte
	filter            *tableFilter
}

// tableFilter is the Bloom filter of one file. It is loaded in the background
// after its first use, and matches every key until then.
type tableFilter struct {
	path        string
	isRequested atomic.Bool
	bits        atomic.Pointer[[]byte]
}

// buildFilterIndex reuses the filters of the store's previous index.
func (s *Store) buildFilterIndex() (*filterIndex, error) {
	levels, err := s.db.SSTables()
	if err != nil {
		return nil, err
	}
	var previous map[string]*tableFilter
	if last := s.lastFilterIndex.Load(); last != nil {
		previous = last.filters
	}
	index := &filterIndex{filters: make(map[string]*tableFilter, len(previous))}
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for _, info := range tables {
		name := info.BackingSSTNum.String() + tableSuffix
		filter := cmp.Or(previous[name], index.filters[name])
		if filter == nil {
			filter = &tableFilter{path: s.engine.fs.PathJoin(s.directory, name)}
		}
		index.filters[name] = filter
		index.addTable(filteredTable{info.Smallest.UserKey, info.Largest.UserKey, filter})
	}
	s.lastFilterIndex.Store(index)
	return index, nil
}

// addTable must be called in order of firstKey.
func (x *filterIndex) addTable(table filteredTable) {
	for index, run := range x.runs {
		if bytes.Compare(run[len(run)-1].lastKey, table.firstKey) < 0 {
			x.runs[index] = append(run, table)
			return
		}
	}
	x.runs = append(x.runs, []filteredTable{table})
}

func (x *filterIndex) mayContain(e *Engine, key []byte) bool {
	isUnknown := false
	for _, run := range x.runs {
		index, _ := slices.BinarySearchFunc(run, key, func(table filteredTable, key []byte) int {
			return bytes.Compare(table.lastKey, key)
		})
		if index == len(run) || bytes.Compare(key, run[index].firstKey) < 0 {
			continue
		}
		filter := run[index].filter
		if bits := filter.bits.Load(); bits == nil {
			isUnknown = true
			e.requestFilter(filter)
		} else if filterPolicy.MayContain(pebble.TableFilter, *bits, key) {
			return true
		}
	}
	return isUnknown
}

// requestFilter ignores errors: a compaction may have deleted the file, and
// the read through Pebble reports any damage.
func (e *Engine) requestFilter(filter *tableFilter) {
	if filter.isRequested.Load() || e.filterBytes.Load() > maxFilterBytes || filter.isRequested.Swap(true) {
		return
	}
	e.filterQueue.Post(func() {
		if bits, err := e.readFilter(filter.path); err == nil {
			filter.bits.Store(&bits)
			e.filterBytes.Add(int64(len(bits)))
			runtime.AddCleanup(filter, func(byteCount int64) { e.filterBytes.Add(-byteCount) }, int64(len(bits)))
		}
	})
}

func (e *Engine) readFilter(path string) (_ []byte, err error) {
	file, err := e.fs.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	handle, found := layout.FilterByName("fullfilter." + filterPolicy.Name())
	if !found {
		return nil, fmt.Errorf("table %s has no Bloom filter", path)
	}
	// A filter block is never compressed.
	encoded := make([]byte, handle.Length+block.TrailerLen)
	if err := readable.ReadAt(context.Background(), encoded, int64(handle.Offset)); err != nil {
		return nil, err
	}
	return encoded[:handle.Length], block.ValidateChecksum(block.ChecksumTypeCRC32c, encoded, handle)
}
