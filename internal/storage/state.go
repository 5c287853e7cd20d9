package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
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
		return stateRecord{}, fmt.Errorf("%w: malformed state record of %d bytes", errCorruption, len(encoded))
	}
	return stateRecord{
		mark: Mark{
			Index:   ids.Index(binary.BigEndian.Uint64(encoded[1:])),
			LogTime: ids.Timestamp(binary.BigEndian.Uint64(encoded[9:])),
		},
		state: append([]byte(nil), encoded[stateHeaderBytes:]...),
	}, nil
}

func readStateRecord(db *pebble.DB) (stateRecord, error) {
	encoded, closer, err := db.Get(keys.StateKey())
	if errors.Is(err, pebble.ErrNotFound) {
		return stateRecord{}, fmt.Errorf("%w: no state record", errCorruption)
	}
	if err != nil {
		return stateRecord{}, err
	}
	record, err := decodeStateRecord(encoded)
	return record, errors.Join(err, closer.Close())
}
