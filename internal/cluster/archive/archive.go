// Package archive defines the files of a continuous backup.
//
//	archive.json                            names the cluster
//	bases/TIME-SHARD-INDEX.base             one shard's state at a log index: its locks, decisions and pieces
//	pieces/TIME-SHARD-INDEX.N.piece         its records
//	log/SHARD/N/THROUGH-AFTER-TIME.segment  the entries (AFTER, THROUGH], of which the last has the hybrid time TIME
//	damage/TIME-SHARD.json                  a lost or corrupt file that a leader has found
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

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

const (
	// The format version covers all files. Version 2 may hold the entries and rows of cluster version 4, whose
	// unknown fields a reader of version 1 would ignore, such as a lock's TTL.
	firstFormatVersion, maxFormatVersion = 1, 2
	// HeaderName is the file that makes a location an archive.
	HeaderName = "archive.json"
)

// Archive is the continuous backup of one cluster.
type Archive struct {
	Store     objectstore.Store
	ClusterID string

	// formatVersion is the header's, as Open has read it.
	formatVersion int
}

type header struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
}

// selectFormatVersion returns the lowest that can hold the data of clusterVersion, so that all nodes of that cluster accept it.
func selectFormatVersion(clusterVersion ids.ClusterVersion) int {
	if clusterVersion.Allows(ids.FeatureCommitTimes) {
		return maxFormatVersion
	}
	return firstFormatVersion
}

// Create makes store an archive.
func Create(ctx context.Context, store objectstore.Store, clusterID string, clusterVersion ids.ClusterVersion) error {
	data, _ := json.Marshal(header{selectFormatVersion(clusterVersion), clusterID}) // cannot fail
	return objectstore.WriteObject(ctx, store, HeaderName, append(data, '\n'))
}

// RaiseFormatVersion must precede the upload of entries of clusterVersion. It rewrites the header if Open has read a lower version than they need.
func (a *Archive) RaiseFormatVersion(ctx context.Context, clusterVersion ids.ClusterVersion) error {
	if selectFormatVersion(clusterVersion) <= max(a.formatVersion, firstFormatVersion) {
		return nil
	}
	return Create(ctx, a.Store, a.ClusterID, clusterVersion)
}

// Open fails with fs.ErrNotExist if store is no archive.
func Open(ctx context.Context, store objectstore.Store) (*Archive, error) {
	data, err := objectstore.ReadObject(ctx, store, HeaderName)
	if err != nil {
		return nil, err
	}
	var decoded header
	if err := json.Unmarshal(data, &decoded); decoded.FormatVersion > maxFormatVersion {
		return nil, fmt.Errorf("archive has format version %d, but this program reads up to version %d", decoded.FormatVersion, maxFormatVersion)
	} else if err != nil {
		return nil, newCorruptionError(HeaderName, err)
	}
	return &Archive{Store: objectstore.RequireMarker(store, HeaderName), ClusterID: decoded.ClusterID, formatVersion: decoded.FormatVersion}, nil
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
