package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// VerifyFile checks the block checksums of a checkpoint's file, if it is a
// table. Open checks the other files.
func (e *Engine) VerifyFile(path string) error {
	if !strings.HasSuffix(path, ".sst") {
		return nil
	}
	file, err := e.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err == nil {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	} else {
		err = errors.Join(err, readable.Close())
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", errCorruption, path, err)
	}
	return nil
}

// VerifyFiles checks every block of the store's tables. After a link cut, that
// includes blocks outside its range, which no read visits but a snapshot sends.
func (s *Store) VerifyFiles() error {
	names, err := s.engine.fs.List(s.directory)
	for _, name := range names {
		// A compaction may have deleted the file.
		if err := s.engine.VerifyFile(s.engine.fs.PathJoin(s.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return ErrClosed
	}
	return err
}
