package bootstrap

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
)

const (
	// recordFile holds a formationpb.Record, then its CRC-32 in little-endian order.
	recordFile    = "FORMATION"
	formatVersion = 1
)

// GetRecordPath returns the path of a file that each member's dataDirectory has.
func GetRecordPath(dataDirectory string) string { return filepath.Join(dataDirectory, recordFile) }

func newRecord() *formationpb.Record {
	return &formationpb.Record{FormatVersion: formatVersion, DiskId: rand.Text()}
}

// ReadClusterID returns the cluster to which a data directory belongs, or "".
// It needs no lock and changes nothing.
func ReadClusterID(dataDirectory string) (string, error) {
	record, err := readRecord(dataDirectory)
	return record.GetClusterId(), err
}

// readRecord returns nil if the directory has no record.
func readRecord(dataDirectory string) (*formationpb.Record, error) {
	path := GetRecordPath(dataDirectory)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record, err := decodeRecord(content)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return record, nil
}

func decodeRecord(content []byte) (*formationpb.Record, error) {
	end := len(content) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(content[:end]) != binary.LittleEndian.Uint32(content[end:]) {
		return nil, errors.New("checksum mismatch; start the node with an empty directory and --join, " +
			"and its replicas will be rebuilt from their peers")
	}
	record := &formationpb.Record{}
	if err := record.UnmarshalVT(content[:end]); err != nil {
		return nil, err
	}
	if record.FormatVersion != formatVersion {
		return nil, fmt.Errorf("format version is %d; this binary reads version %d", record.FormatVersion, formatVersion)
	}
	return record, nil
}

func encodeRecord(record *formationpb.Record) ([]byte, error) {
	content, err := record.MarshalVT()
	return binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), err
}

func writeRecord(dataDirectory string, record *formationpb.Record) error {
	content, err := encodeRecord(record)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(GetRecordPath(dataDirectory), content, 0o600,
		renameio.WithTempDir(dataDirectory)); err != nil {
		return err
	}
	return diskio.SyncDirectory(vfs.Default, dataDirectory)
}
