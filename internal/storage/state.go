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
		state: append([]byte(nil), encoded[stateHeaderBytes:]...),
	}, nil
}

func readStateRecord(db *database.DB) (stateRecord, error) {
	encoded, err := db.ReadState()
	if err != nil {
		return stateRecord{}, err
	}
	return decodeStateRecord(encoded)
}

func (e *Engine) writeStateTable(db *database.DB, record stateRecord) (path string, err error) {
	path = makeTemporaryPath(db, "state")
	return path, e.writeStateFile(db.FS, path, record)
}

func (e *Engine) writeStateFile(fs vfs.FS, path string, record stateRecord) error {
	writer, err := e.shared.Tables.Create(fs, path)
	if err != nil {
		return err
	}
	return errors.Join(writer.Add(keys.StateKey(), record.encode()), writer.Close())
}
