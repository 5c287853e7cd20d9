package tablefile

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// estimatedHandleBytes is what Pebble assumes of an index entry's value.
const estimatedHandleBytes = 2 * binary.MaxVarintLen64

// From longSeparatorBytes on, an index block exceeds its limit. The top level would otherwise
// approach the size of the whole index, and a compaction or a scan holds that of each table of level 0.
const longSeparatorBytes = 512

// indexBuilder holds a table's index blocks, which follow its filter.
type indexBuilder struct {
	limit    block.FlushGovernor
	finished []indexBlock
	last     rowblk.Writer
}

type indexBlock struct {
	lastKey sstable.InternalKey
	content []byte
}

func (b *indexBuilder) addBlock(separator sstable.InternalKey, handle block.Handle, properties string) error {
	if blockBytes := b.last.EstimatedSize(); isBlockFull(&b.limit, blockBytes, true, len(separator.UserKey), estimatedHandleBytes) {
		if keyBytes := len(b.last.CurUserKey()); keyBytes < longSeparatorBytes || tableindex.CanEndPage(blockBytes, keyBytes) {
			b.finishBlock()
		}
	}
	return b.last.Add(separator, append(appendHandle(make([]byte, 0, estimatedHandleBytes), handle), properties...))
}

func (b *indexBuilder) finishBlock() {
	b.finished = append(b.finished, indexBlock{b.last.CurKey().Clone(), bytes.Clone(b.last.Finish())})
}

func appendHandle(buffer []byte, handle block.Handle) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, handle.Offset), handle.Length)
}

// Finish writes the rest of the table. It must be called once.
func (e *Encoder) Finish() error {
	e.finishDataBlock(nil)
	p, metaindex := &e.properties, map[string][]byte{}
	p.DataSize = uint64(e.GetByteCount())
	if e.lastKey != nil {
		e.buffer = e.filter.Finish(e.buffer)
	}
	filter := e.finishBlock(blockkind.Filter)
	metaindex["fullfilter."+e.options.FilterPolicy.Name()], p.FilterSize = appendHandle(nil, filter), filter.Length
	index := e.writeIndex()
	if p.NumRangeDeletions = uint64(e.spans.EntryCount()); p.NumRangeDeletions > 0 {
		metaindex["rocksdb.range_del2"] = appendHandle(nil, e.writeBlock(e.spans.Finish(), blockkind.RangeDel))
	}
	metaindex["rocksdb.properties"] = appendHandle(nil, e.writeNamedValues(e.listProperties(), math.MaxInt32))

	footer := appendHandle(appendHandle([]byte{byte(e.checksummer.Type)}, e.writeNamedValues(metaindex, 1)), index)
	magic, version := e.options.TableFormat.AsTuple()
	footer = append(footer, make([]byte, e.options.TableFormat.FooterSize()-len(footer)-4-len(magic))...)
	e.buffer = append(binary.LittleEndian.AppendUint32(append(e.buffer, footer...), version), magic...)
	e.writeBuffer()
	e.compressor.Close()
	outputBuffers.Put(e.pooled)
	e.buffer, e.pooled = nil, nil
	return e.err
}

func (e *Encoder) writeBlock(content []byte, kind block.Kind) block.Handle {
	e.buffer = append(e.buffer, content...)
	return e.finishBlock(kind)
}

func (e *Encoder) writeNamedValues(values map[string][]byte, restartInterval int) block.Handle {
	writer := rowblk.Writer{RestartInterval: restartInterval}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		_ = e.fail(writer.AddRawString(name, values[name]))
	}
	return e.writeBlock(writer.Finish(), blockkind.Metadata)
}

// writeIndex returns the only index block, or that which lists the others.
func (e *Encoder) writeIndex() block.Handle {
	p, top := &e.properties, &e.index.last
	if len(e.index.finished) > 0 {
		e.index.finishBlock()
		for _, part := range e.index.finished {
			_ = e.fail(top.Add(part.lastKey, appendHandle(nil, e.writeBlock(part.content, blockkind.SSTableIndex))))
			p.IndexSize += uint64(len(part.content))
		}
		const twoLevelIndex = 2
		p.IndexType, p.IndexPartitions, p.TopLevelIndexSize = twoLevelIndex, uint64(len(e.index.finished)), uint64(top.EstimatedSize())
	}
	p.IndexSize += uint64(top.EstimatedSize()) + block.TrailerLen
	return e.writeBlock(top.Finish(), blockkind.SSTableIndex)
}

func (e *Encoder) listProperties() map[string][]byte {
	p := &e.properties
	obsoleteProperty := "\x00"
	if e.lastKey == nil {
		obsoleteProperty += "t"
	}
	values := map[string][]byte{
		"obsolete-key":                         []byte(obsoleteProperty),
		"rocksdb.block.based.table.index.type": binary.LittleEndian.AppendUint32(nil, p.IndexType),
		"rocksdb.comparator":                   []byte(e.options.Comparer.Name),
		"rocksdb.compression":                  []byte(e.options.Compression.Name),
		"rocksdb.compression_options":          []byte("window_bits=-14; level=32767; strategy=0; max_dict_bytes=0; zstd_max_train_bytes=0; enabled=0; "),
		"rocksdb.filter.policy":                []byte(e.options.FilterPolicy.Name()),
		"rocksdb.merge.operator":               []byte(e.options.MergerName),
		"rocksdb.property.collectors":          []byte("[obsolete-key]"),
	}
	for name, number := range map[string]uint64{
		"rocksdb.data.size": p.DataSize, "rocksdb.filter.size": p.FilterSize, "rocksdb.index.size": p.IndexSize,
		"rocksdb.num.data.blocks": p.NumDataBlocks, "rocksdb.num.entries": p.NumEntries, "rocksdb.merge.operands": 0,
		"rocksdb.deleted.keys": p.NumDeletions + p.NumRangeDeletions, "rocksdb.num.range-deletions": p.NumRangeDeletions,
		"rocksdb.raw.key.size": p.RawKeySize, "rocksdb.raw.value.size": p.RawValueSize,
	} {
		values[name] = binary.AppendUvarint(nil, number)
	}
	for name, number := range map[string]uint64{
		"rocksdb.index.partitions": p.IndexPartitions, "rocksdb.top-level.index.size": p.TopLevelIndexSize,
		"pebble.raw.point-tombstone.key.size": p.RawPointTombstoneKeySize, "pebble.num.tombstone-dense-blocks": p.NumTombstoneDenseBlocks,
	} {
		if number > 0 {
			values[name] = binary.AppendUvarint(nil, number)
		}
	}
	return values
}
