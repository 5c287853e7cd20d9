package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/tablefile"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const (
	// seedVersion is below every version that a shard assigns.
	seedVersion ids.Version = 1
	// seedTableBytes keeps seed tables the size of those that compaction writes.
	seedTableBytes = 64 << 20
)

// writeSeedTables writes a sale's preload as table files, for a node's --seed-dir.
func writeSeedTables(ctx context.Context, sale *workload.Sale, directory string) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	// A failed sync is also returned by the writer.
	engine := storage.NewEngine(storage.Options{FS: vfs.Default, Runtime: env.NewSystem(), OnFailure: func(error) {}})
	defer engine.Close()
	return sale.ExportPreload(ctx, seedVersion, func(chunk int) workload.RowWriter {
		return &seedWriter{engine: engine, pathPrefix: filepath.Join(directory, fmt.Sprintf("%04d", chunk))}
	})
}

// seedWriter writes one key range to a series of tables.
type seedWriter struct {
	engine        *storage.Engine
	pathPrefix    string
	tableCount    int
	table         *tablefile.Writer
	storeKey, row []byte
}

func (w *seedWriter) WriteRow(key, value []byte) (err error) {
	if w.table == nil {
		if w.table, err = w.engine.NewTableWriter(fmt.Sprintf("%s-%04d.sst", w.pathPrefix, w.tableCount)); err != nil {
			return err
		}
		w.tableCount++
	}
	w.storeKey = keys.AppendRecordKey(w.storeKey[:0], key)
	w.row = append(kv.AppendRecordHeader(w.row[:0], seedVersion, 0), value...)
	if err := w.table.Add(w.storeKey, w.row); err != nil || w.table.ByteCount() < seedTableBytes {
		return err
	}
	return w.Close()
}

// Close completes the current table, if any.
func (w *seedWriter) Close() error {
	table := w.table
	if w.table = nil; table == nil {
		return nil
	}
	return table.Close()
}
