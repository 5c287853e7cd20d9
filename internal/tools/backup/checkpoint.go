package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
)

const checkpointVersion = 2

// ErrResumeMismatch means that an import or export would continue the work of
// one that had other arguments, or ran on another cluster.
var ErrResumeMismatch = errors.New("cannot resume")

// checkpoint describes an import, and the prefix of its input that has been applied.
type checkpoint struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Overwrite     bool   `json:"overwrite"`
	LineCount     int    `json:"line_count"`
	ByteCount     int64  `json:"byte_count"`
	CRC32         uint32 `json:"crc32"`
	Omissions
}

// readCheckpoint returns the empty prefix if path is empty or does not exist.
// So it does for a checkpoint that does not name its cluster, as in format version 1.
func readCheckpoint(path, clusterID string, overwrite bool) (checkpoint, error) {
	empty := checkpoint{FormatVersion: checkpointVersion, ClusterID: clusterID, Overwrite: overwrite}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return empty, nil
	} else if err != nil {
		return empty, err
	}
	var saved checkpoint
	switch err := json.Unmarshal(data, &saved); {
	case err != nil || saved.FormatVersion < 1 || saved.FormatVersion > checkpointVersion ||
		min(int64(saved.LineCount), saved.ByteCount, saved.ExpiredCount, saved.ConflictCount) < 0:
		return empty, fmt.Errorf("%s is not an import checkpoint of format version 1 to %d", path, checkpointVersion)
	case saved.ClusterID == "" || saved.ByteCount == 0:
		return empty, nil
	case saved.ClusterID != clusterID:
		return empty, fmt.Errorf("%w: %s records an import into cluster %q, but this is cluster %q; delete it to start over",
			ErrResumeMismatch, path, saved.ClusterID, clusterID)
	case saved.Overwrite != overwrite:
		return empty, fmt.Errorf("%w: %s records an import with --overwrite=%t; delete it to start over",
			ErrResumeMismatch, path, saved.Overwrite)
	}
	return saved, nil
}

func (c *checkpoint) save(path string) error {
	if path == "" {
		return nil
	}
	return replaceFile(path, func(output io.Writer) error { return json.NewEncoder(output).Encode(c) })
}

func (c *checkpoint) addLines(data []byte, lineCount int) {
	c.LineCount += lineCount
	c.ByteCount += int64(len(data))
	c.CRC32 = crc32.Update(c.CRC32, crc32.IEEETable, data)
}

// skipPrefix passes the applied prefix to readAll, rather than seeking, to
// support pipes and to prove that this is the same input.
func (c *checkpoint) skipPrefix(input io.Reader, readAll func(io.Reader) error) error {
	digest, prefix := crc32.NewIEEE(), &io.LimitedReader{R: input, N: c.ByteCount}
	err := readAll(io.TeeReader(prefix, digest))
	if err == nil && (prefix.N > 0 || digest.Sum32() != c.CRC32) {
		return fmt.Errorf("%w: the first %d lines differ from those that the checkpoint records; delete it to start over",
			ErrResumeMismatch, c.LineCount)
	}
	return err
}
