package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
)

const checkpointVersion = 3

// ErrResumeMismatch means that an import or export would continue the work of
// one that had other arguments, or ran on another cluster.
var ErrResumeMismatch = errors.New("cannot resume")

// inputSpan identifies consecutive lines of an input.
type inputSpan struct {
	LineCount int    `json:"line_count"`
	ByteCount int64  `json:"byte_count"`
	CRC32     uint32 `json:"crc32"`
}

// checkpoint describes an import, and the prefix of its input that has been handled.
type checkpoint struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Overwrite     bool   `json:"overwrite"`
	inputSpan
	ExpiredCount int64 `json:"expired_count"`
	// Started is the chunk after the prefix. No later line has been sent.
	Started inputSpan `json:"started"`
	// JournalByteCount bytes of the key journal belong to the prefix, and the rest to Started.
	JournalByteCount  int64 `json:"journal_byte_count"`
	HasMaxLoadTimeout bool  `json:"has_max_load_timeout"`
	// SessionID is the ID of the client.LoadSession of every run.
	SessionID string `json:"session_id"`
	// IsSessionRefused means that a node has refused the session, so that later loads left no receipts.
	IsSessionRefused bool `json:"is_session_refused"`
	// VersionTag is the tag of the last chunk of the prefix that has a record, or zero if none has.
	VersionTag uint16 `json:"version_tag"`
}

func (c *checkpoint) isEmpty() bool { return c.ByteCount == 0 && c.Started.ByteCount == 0 }

// readCheckpoint returns the empty prefix if path does not exist, or has format version 1, which names no cluster.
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
		min(int64(saved.LineCount), saved.ByteCount, saved.ExpiredCount, saved.Started.ByteCount, saved.JournalByteCount) < 0 ||
		saved.Started.ByteCount > maxLineBytes:
		return empty, fmt.Errorf("%s is not an import checkpoint of format version 1 to %d", path, checkpointVersion)
	case saved.FormatVersion == 2:
		return empty, fmt.Errorf("%w: %s has format version 2, which does not record the lines that were sent; "+
			"finish the import with the release that began it, or delete the file to start over", ErrResumeMismatch, path)
	case saved.FormatVersion == 1 || saved.isEmpty():
		return empty, nil
	case saved.ClusterID == "":
		return empty, fmt.Errorf("%w: %s records an import through nodes that report no cluster ID; delete it to start over",
			ErrResumeMismatch, path)
	case saved.ClusterID != clusterID:
		return empty, fmt.Errorf("%w: %s records an import into cluster %q, but this is cluster %q; delete it to start over",
			ErrResumeMismatch, path, saved.ClusterID, clusterID)
	case saved.Overwrite != overwrite:
		return empty, fmt.Errorf("%w: %s records an import with --overwrite=%t; delete it to start over",
			ErrResumeMismatch, path, saved.Overwrite)
	}
	saved.IsSessionRefused = saved.IsSessionRefused || saved.SessionID == ""
	return saved, nil
}

func (c *checkpoint) save(path string) error {
	if path == "" {
		return nil
	}
	return replaceUserFile(path, func(output io.Writer) error { return json.NewEncoder(output).Encode(c) })
}

func (s *inputSpan) addLines(data []byte, lineCount int) {
	s.LineCount += lineCount
	s.ByteCount += int64(len(data))
	s.CRC32 = crc32.Update(s.CRC32, crc32.IEEETable, data)
}

// skipPrefix copies the prefix to skipped, and returns the lines of the started chunk. It does
// not seek, to support pipes and to prove that this is the same input.
func (c *checkpoint) skipPrefix(input io.Reader, skipped io.Writer) (startedLines []byte, _ error) {
	copySpan := func(output io.Writer, span inputSpan) error {
		digest := crc32.NewIEEE()
		byteCount, err := io.Copy(io.MultiWriter(output, digest), io.LimitReader(input, span.ByteCount))
		if err == nil && (byteCount < span.ByteCount || digest.Sum32() != span.CRC32) {
			return fmt.Errorf("%w: the first %d lines differ from those that the checkpoint records; delete it to start over",
				ErrResumeMismatch, c.LineCount+c.Started.LineCount)
		}
		return err
	}
	if err := copySpan(skipped, c.inputSpan); err != nil {
		return nil, err
	}
	var started bytes.Buffer
	err := copySpan(&started, c.Started)
	return started.Bytes(), err
}
