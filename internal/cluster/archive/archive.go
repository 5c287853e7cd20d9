// Package archive defines the files of a continuous backup.
//
//	archive.json                            names the cluster
//	bases/TIME-SHARD-INDEX.base             one shard's state at a log index: its locks, decisions and pieces
//	pieces/TIME-SHARD-INDEX.N.piece         its records
//	log/SHARD/N/THROUGH-AFTER-TIME.segment  the entries (AFTER, THROUGH], of which the last has the hybrid time TIME
//
// Nothing lists the files, and no node coordinates the others. A name determines its content, so any replica may
// upload any committed entries, and segments may overlap. A key's state at a time is its latest base
// before that, and the entries that follow in the base's shard and in its descendants.
//
// Every function that takes a context blocks.
package archive

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

const (
	// formatVersion covers all files.
	formatVersion = 1
	// HeaderName is the file that makes a location an archive.
	HeaderName = "archive.json"
)

// Archive is the continuous backup of one cluster.
type Archive struct {
	Store     objectstore.Store
	ClusterID string
}

type header struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
}

// Create makes store an archive.
func Create(ctx context.Context, store objectstore.Store, clusterID string) error {
	data, _ := json.Marshal(header{formatVersion, clusterID}) // cannot fail
	return objectstore.WriteObject(ctx, store, HeaderName, append(data, '\n'))
}

// Open fails with fs.ErrNotExist if store is no archive.
func Open(ctx context.Context, store objectstore.Store) (*Archive, error) {
	data, err := objectstore.ReadObject(ctx, store, HeaderName)
	if err != nil {
		return nil, err
	}
	var decoded header
	if err := json.Unmarshal(data, &decoded); decoded.FormatVersion > formatVersion {
		return nil, fmt.Errorf("archive has format version %d, but this program reads up to version %d", decoded.FormatVersion, formatVersion)
	} else if err != nil {
		return nil, newCorruptionError(HeaderName, err)
	}
	return &Archive{Store: objectstore.RequireMarker(store, HeaderName), ClusterID: decoded.ClusterID}, nil
}

func newCorruptionError(name string, cause any) error {
	return fmt.Errorf("%w: %s: %v", piece.ErrCorrupt, name, cause)
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// writeChecksummed appends a CRC-32C to data.
func (a *Archive) writeChecksummed(ctx context.Context, name string, data []byte) error {
	return objectstore.WriteObject(ctx, a.Store, name, binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable)))
}

func (a *Archive) readChecksummed(ctx context.Context, name string) ([]byte, error) {
	data, err := objectstore.ReadObject(ctx, a.Store, name)
	if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], checksumTable) {
		return nil, newCorruptionError(name, "checksum mismatch")
	}
	return data[:end], nil
}
