package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/health"
)

// Mark is the log position that a state of the store reflects.
type Mark struct {
	Index   ids.Index
	LogTime ids.Timestamp
}

// stateRecord is the row at keys.StateKey(): the format version of the whole
// store, the mark as two big-endian integers, then the caller's state.
type stateRecord struct {
	mark  Mark
	state []byte
}

const (
	formatVersion    = 1
	stateHeaderBytes = 1 + 8 + 8
)

func (r stateRecord) encode() []byte {
	encoded := append(make([]byte, 0, stateHeaderBytes+len(r.state)), formatVersion)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(r.mark.Index))
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(r.mark.LogTime))
	return append(encoded, r.state...)
}

// decodeStateRecord returns a state that aliases encoded.
func decodeStateRecord(encoded []byte) (stateRecord, error) {
	if len(encoded) > 0 && encoded[0] > formatVersion {
		return stateRecord{}, fmt.Errorf("store format version %d is newer than supported version %d", encoded[0], formatVersion)
	}
	if len(encoded) < stateHeaderBytes || encoded[0] != formatVersion {
		return stateRecord{}, fmt.Errorf("%w: malformed state record of %d bytes", health.ErrCorruption, len(encoded))
	}
	return stateRecord{
		mark: Mark{
			Index:   ids.Index(binary.BigEndian.Uint64(encoded[1:])),
			LogTime: ids.Timestamp(binary.BigEndian.Uint64(encoded[9:])),
		},
		state: encoded[stateHeaderBytes:],
	}, nil
}

// visitStateRecord passes visit a record whose state is valid only during the call.
func visitStateRecord(db *database.DB, visit func(stateRecord) error) error {
	return db.VisitState(func(encoded []byte) error {
		record, err := decodeStateRecord(encoded)
		if err != nil {
			return err
		}
		return visit(record)
	})
}

func readMark(db *database.DB) (mark Mark, err error) {
	err = visitStateRecord(db, func(record stateRecord) error {
		mark = record.mark
		return nil
	})
	return mark, err
}

func (e *Engine) writeStateTable(db *database.DB, encodeRecord func() []byte) (path string, err error) {
	path = makeTemporaryPath(db, "state")
	return path, e.writeStateFile(db.FS, path, encodeRecord)
}

// writeStateFile calls encodeRecord only once no other task holds the copies of a large state.
func (e *Engine) writeStateFile(fs vfs.FS, path string, encodeRecord func() []byte) error {
	unlock := e.shared.LockLargeState()
	defer unlock()
	encoded := encodeRecord()
	if len(encoded) < database.LargeStateBytes {
		unlock()
	}
	return e.writeRowFile(fs, path, keys.StateKey(), encoded, unlock)
}

// writeRowFile writes a table with one row. It calls beforeSync once it holds no copy of value.
func (e *Engine) writeRowFile(fs vfs.FS, path string, key, value []byte, beforeSync func()) error {
	writer, err := e.shared.Tables.Create(fs, path)
	if err != nil {
		return err
	}
	err = errors.Join(writer.Add(key, value), writer.Finish())
	beforeSync()
	return errors.Join(err, writer.Close())
}
