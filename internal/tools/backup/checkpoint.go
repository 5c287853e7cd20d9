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

const checkpointVersion = 1

// checkpoint describes the prefix of an import's input that has been applied.
type checkpoint struct {
	FormatVersion int    `json:"format_version"`
	LineCount     int    `json:"line_count"`
	ByteCount     int64  `json:"byte_count"`
	CRC32         uint32 `json:"crc32"`
}

// readCheckpoint returns the empty prefix if path is empty or does not exist.
func readCheckpoint(path string) (checkpoint, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return checkpoint{FormatVersion: checkpointVersion}, nil
	} else if err != nil {
		return checkpoint{}, err
	}
	var saved checkpoint
	if err := json.Unmarshal(data, &saved); err != nil || saved.FormatVersion != checkpointVersion {
		return checkpoint{}, fmt.Errorf("%s is not an import checkpoint of format version %d", path, checkpointVersion)
	}
	return saved, nil
}

func (c *checkpoint) save(path string) error {
	if path == "" {
		return nil
	}
	return replaceFile(path, func(output io.Writer) error { return json.NewEncoder(output).Encode(c) })
}

func (c *checkpoint) advance(data []byte, lineCount int) {
	c.LineCount += lineCount
	c.ByteCount += int64(len(data))
	c.CRC32 = crc32.Update(c.CRC32, crc32.IEEETable, data)
}

// skipPrefix reads past the applied prefix, rather than seeking, to support
// pipes and to prove that this is the same input.
func (c *checkpoint) skipPrefix(input io.Reader) error {
	digest := crc32.NewIEEE()
	_, err := io.CopyN(digest, input, c.ByteCount)
	if errors.Is(err, io.EOF) || err == nil && digest.Sum32() != c.CRC32 {
		return fmt.Errorf("the first %d lines differ from those that the checkpoint records; delete it to start over", c.LineCount)
	}
	return err
}
