package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

const (
	checkpointVersion  = 4
	maxCheckpointBytes = 64 << 10
)

// ErrResumeMismatch means that an import or export would continue the work of
// one that had other arguments, or ran on another cluster.
var ErrResumeMismatch = errors.New("cannot resume")

// checkpoint names an import. Its position is in the cluster, so it is written only once.
type checkpoint struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Overwrite     bool   `json:"overwrite"`
	InputDigest   string `json:"input_digest"`
	// Generation is that of the root mark, or zero if the import has not begun.
	Generation uint64 `json:"generation,string"`
	// ComparesEarlierRuns means that the import began without this checkpoint.
	ComparesEarlierRuns bool `json:"compares_earlier_runs"`
	// RecoveryEpoch is the recoveryCheck.startEpoch of the run that wrote the checkpoint.
	RecoveryEpoch uint64 `json:"recovery_epoch,omitempty"`
}

// decodeCheckpoint takes the arguments of the command that would resume.
func decodeCheckpoint(data []byte, path, clusterID string, overwrite bool) (checkpoint, error) {
	empty := checkpoint{FormatVersion: checkpointVersion, ClusterID: clusterID, Overwrite: overwrite}
	var saved checkpoint
	switch err := json.Unmarshal(data, &saved); {
	case len(data) == 0:
		return empty, nil
	case err != nil || saved.FormatVersion < 1 || saved.FormatVersion > checkpointVersion ||
		saved.FormatVersion == checkpointVersion && saved.Generation == 0:
		return empty, fmt.Errorf("%s is not an import checkpoint of format version 1 to %d", path, checkpointVersion)
	case saved.FormatVersion < checkpointVersion:
		return empty, fmt.Errorf("%w: %s has format version %d; finish the import with the release that began it, "+
			"or delete the file to start over", ErrResumeMismatch, path, saved.FormatVersion)
	case saved.ClusterID != clusterID:
		return empty, fmt.Errorf("%w: %s records an import into cluster %q, but this is cluster %q; delete it to start over",
			ErrResumeMismatch, path, saved.ClusterID, clusterID)
	case saved.Overwrite != overwrite:
		return empty, fmt.Errorf("%w: %s records an import with --overwrite=%t; delete it to start over",
			ErrResumeMismatch, path, saved.Overwrite)
	}
	return saved, nil
}

// checkpointFile holds the lock of a checkpoint. The file is empty until the import has begun.
type checkpointFile struct {
	checkpoint
	file *os.File // nil without a path
}

func openCheckpoint(path, clusterID string, overwrite bool) (*checkpointFile, error) {
	if path == "" {
		return &checkpointFile{}, nil
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("the checkpoint %s is not a regular file", path)
	}
	file, err := openLockedFile(path, 0)
	if err != nil {
		return nil, err
	}
	c := &checkpointFile{file: file}
	data, err := io.ReadAll(io.LimitReader(file, maxCheckpointBytes))
	if err == nil {
		c.checkpoint, err = decodeCheckpoint(data, path, clusterID, overwrite)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return c, nil
}

func (c *checkpointFile) checkInput(digest [sha256.Size]byte) error {
	if c.Generation != 0 && c.InputDigest != hex.EncodeToString(digest[:]) {
		return fmt.Errorf("%w: the input differs from the one that %s records; delete it to start over", ErrResumeMismatch, c.file.Name())
	}
	return nil
}

func (c *checkpointFile) saveImport(digest [sha256.Size]byte, generation, recoveryEpoch uint64, comparesEarlierRuns bool) error {
	if c.file == nil {
		return nil
	}
	saved := c.checkpoint
	saved.RecoveryEpoch = recoveryEpoch
	saved.InputDigest, saved.Generation, saved.ComparesEarlierRuns = hex.EncodeToString(digest[:]), generation, comparesEarlierRuns
	if err := errors.Join(json.NewEncoder(c.file).Encode(saved), c.file.Sync()); err != nil {
		return err
	}
	c.checkpoint = saved
	return c.syncDirectory()
}

// clearImport is durable, because a checkpoint of an abandoned import would pass for that of a finished one.
func (c *checkpointFile) clearImport() error {
	if c.Generation == 0 {
		return nil
	}
	_, err := c.file.Seek(0, io.SeekStart)
	if err = errors.Join(err, c.file.Truncate(0), c.file.Sync()); err == nil {
		c.Generation = 0
	}
	return err
}

func (c *checkpointFile) syncDirectory() error {
	return diskio.SyncDirectory(vfs.Default, filepath.Dir(c.file.Name()))
}

// removeFile is durable, because a checkpoint that reappeared would keep the next import from writing.
func (c *checkpointFile) removeFile() error {
	if c.file == nil {
		return nil
	}
	err := errors.Join(os.Remove(c.file.Name()), c.syncDirectory(), c.file.Close())
	c.file = nil
	return err
}

// close keeps the file only if it names an import.
func (c *checkpointFile) close() {
	if c.Generation == 0 {
		_ = c.removeFile() // An empty file is a valid checkpoint.
	} else if c.file != nil {
		c.file.Close()
	}
}
