package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

const (
	formatVersion  = 1
	formatFileName = "FORMAT"
	// Every version starts the file with formatPrefix.
	formatPrefix = "splitkv raft log version %d\n"
	formatLayout = formatPrefix + "id %016x\n"
)

func encodeFormat(logID uint64) []byte {
	content := fmt.Appendf(nil, formatLayout, formatVersion, logID)
	return fmt.Appendf(content, "checksum %08x\n", computeChecksum(content))
}

func decodeFormat(content string) (logID uint64, err error) {
	var version uint64
	if _, err := fmt.Sscanf(content, formatPrefix, &version); err == nil && version > formatVersion {
		return 0, fmt.Errorf("format version %d is newer than version %d, the latest that this binary reads",
			version, formatVersion)
	}
	if _, err := fmt.Sscanf(content, formatLayout, &version, &logID); err != nil || content != string(encodeFormat(logID)) {
		return 0, fmt.Errorf("%w: file %s is damaged", ErrCorrupt, formatFileName)
	}
	return logID, nil
}

// readOrCreateFormat returns the log's ID. It creates the log if there is none.
func (s *segmentSet) readOrCreateFormat() (logID uint64, err error) {
	path := s.fs.PathJoin(s.log.options.Directory, formatFileName)
	content, err := diskio.ReadFile(s.fs, path)
	if errors.Is(err, fs.ErrNotExist) {
		logID = s.log.options.Runtime.Uint64()
		return logID, s.createLog(path, logID)
	}
	if err != nil {
		return 0, err
	}
	return decodeFormat(string(content))
}

// createLog makes the first segment durable before the format file, so that a
// format file without a segment is known to be damage.
func (s *segmentSet) createLog(formatPath string, logID uint64) error {
	directory := s.log.options.Directory
	if err := diskio.CreateDirectory(s.fs, directory); err != nil {
		return err
	}
	numbers, err := s.listSegments()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		info, err := s.fs.Stat(s.getPath(number))
		if err != nil {
			return err
		}
		if number > 1 || info.Size() > 0 {
			return fmt.Errorf("%w: file %s is missing", ErrCorrupt, formatFileName)
		}
	}
	if err := s.createFile(1); err != nil {
		return err
	}
	if err := diskio.SyncDirectory(s.fs, directory); err != nil {
		return err
	}
	temporaryPath := formatPath + ".tmp"
	if err := diskio.WriteFile(s.fs, temporaryPath, encodeFormat(logID), diskio.LogCategory); err != nil {
		return err
	}
	return s.fs.Rename(temporaryPath, formatPath)
}

// listSegments returns the numbers of all segment files, in order.
func (s *segmentSet) listSegments() ([]segmentNumber, error) {
	names, err := s.fs.List(s.log.options.Directory)
	var numbers []segmentNumber
	for _, name := range names {
		if number, ok := parseSegmentName(name); ok {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}
