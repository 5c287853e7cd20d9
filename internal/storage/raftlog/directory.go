package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

const (
	// A log keeps initialFormatVersion until its first move or deletion of metadata, which earlier releases would take for damage.
	initialFormatVersion = 1
	formatVersion        = 2
	formatFileName       = "FORMAT"
	// Every version starts the file with formatPrefix.
	formatPrefix = "splitkv raft log version %d\n"
	formatLayout = formatPrefix + "id %016x\n"
)

func encodeFormat(version, logID uint64) []byte {
	content := fmt.Appendf(nil, formatLayout, version, logID)
	return fmt.Appendf(content, "checksum %08x\n", computeChecksum(content))
}

func decodeFormat(content string) (version, logID uint64, err error) {
	if _, err := fmt.Sscanf(content, formatPrefix, &version); err == nil && version > formatVersion {
		return 0, 0, fmt.Errorf("format version %d is newer than version %d, the latest that this binary reads",
			version, formatVersion)
	}
	if _, err := fmt.Sscanf(content, formatLayout, &version, &logID); err != nil || content != string(encodeFormat(version, logID)) {
		return 0, 0, fmt.Errorf("%w: file %s is damaged", ErrCorrupt, formatFileName)
	}
	return version, logID, nil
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
	version, logID, err := decodeFormat(string(content))
	s.hasLatestFormat = version == formatVersion
	return logID, err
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
	return s.writeFormat(formatPath, initialFormatVersion, logID)
}

// raiseFormat makes formatVersion durable.
func (s *segmentSet) raiseFormat() error {
	directory := s.log.options.Directory
	err := s.writeFormat(s.fs.PathJoin(directory, formatFileName), formatVersion, s.log.id)
	if err == nil {
		err = diskio.SyncDirectory(s.fs, directory)
	}
	s.hasLatestFormat = err == nil
	return err
}

func (s *segmentSet) writeFormat(formatPath string, version, logID uint64) error {
	temporaryPath := formatPath + ".tmp"
	if err := diskio.WriteFile(s.fs, temporaryPath, encodeFormat(version, logID), diskio.LogCategory); err != nil {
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
