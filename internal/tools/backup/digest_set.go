package backup

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// digestSet holds record digests on disk, so that memory stays bounded. Most imports
// never look one up, so it only appends them to a file until getIndex is called.
// It is safe for concurrent use.
type digestSet struct {
	directory string

	mutex     sync.Mutex
	unindexed *os.File
	index     *pebble.DB // nil until the first getIndex
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newDigestSet() (*digestSet, error) {
	directory, err := os.MkdirTemp("", "splitkv-import-")
	if err != nil {
		return nil, err
	}
	unindexed, err := os.OpenFile(filepath.Join(directory, "unindexed"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &digestSet{directory: directory, unindexed: unindexed}, nil
}

// addDigests takes a concatenation of recordDigests.
func (s *digestSet) addDigests(digests []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.unindexed.Write(digests)
	return err
}

// getIndex returns a database whose keys include every digest added so far.
func (s *digestSet) getIndex() (_ *pebble.DB, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.index == nil {
		if s.index, err = pebble.Open(filepath.Join(s.directory, "index"), &pebble.Options{
			DisableWAL: true, MemTableSize: 16 << 20, MemTableStopWritesThreshold: 4,
			L0CompactionThreshold: 32, L0StopWritesThreshold: 128, Logger: quietLogger{pebble.DefaultLogger},
		}); err != nil {
			return nil, err
		}
	}
	_, err = s.unindexed.Seek(0, io.SeekStart)
	var digest recordDigest
	for input := bufio.NewReader(s.unindexed); err == nil; {
		if _, err = io.ReadFull(input, digest[:]); errors.Is(err, io.EOF) {
			return s.index, s.unindexed.Truncate(0)
		} else if err == nil {
			err = s.index.Set(digest[:], nil, pebble.NoSync)
		}
	}
	return nil, err
}

func (s *digestSet) close() {
	if s.index != nil {
		_ = s.index.Close()
	}
	_ = s.unindexed.Close()
	_ = os.RemoveAll(s.directory)
}
