package objectstoretest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/finchline/splitkv/internal/platform/objectstore"
)

// ErrUnavailable is the error of a MemoryStore during an outage.
var ErrUnavailable = errors.New("the store is unavailable")

// MemoryStore is an objectstore.Store that never blocks. The zero value is empty.
type MemoryStore struct {
	// IsUnavailable fails every call, and LosesReplies every Put, after it has taken effect.
	IsUnavailable, LosesReplies atomic.Bool

	objects sync.Map
}

func (s *MemoryStore) String() string { return "/memory" }

func (s *MemoryStore) checkAvailable() error {
	if s.IsUnavailable.Load() {
		return ErrUnavailable
	}
	return nil
}

func (s *MemoryStore) getObject(name string) ([]byte, error) {
	data, isFound := s.objects.Load(name)
	if !isFound {
		return nil, cmp.Or(s.checkAvailable(), error(&fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}))
	}
	return data.([]byte), s.checkAvailable()
}

// Open implements objectstore.Store.
func (s *MemoryStore) Open(_ context.Context, name string, offset int64) (io.ReadCloser, error) {
	data, err := s.getObject(name)
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(data), offset, int64(len(data)))), err
}

// Stat implements objectstore.Store.
func (s *MemoryStore) Stat(_ context.Context, name string) (objectstore.Info, error) {
	data, err := s.getObject(name)
	return objectstore.Info{ByteCount: int64(len(data))}, err
}

// Put implements objectstore.Store.
func (s *MemoryStore) Put(_ context.Context, name string, content io.Reader, _ int64) error {
	data, err := io.ReadAll(content)
	if err = cmp.Or(err, s.checkAvailable()); err != nil {
		return err
	}
	if s.objects.Store(name, data); s.LosesReplies.Load() {
		return ErrUnavailable
	}
	return nil
}

// ListObjects returns, in order, the whole names that start with prefix.
func (s *MemoryStore) ListObjects(prefix string) (names []string) {
	for name := range s.objects.Range {
		if strings.HasPrefix(name.(string), prefix) {
			names = append(names, name.(string))
		}
	}
	slices.Sort(names)
	return names
}

// List implements objectstore.Store.
func (s *MemoryStore) List(_ context.Context, directory, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if err := s.checkAvailable(); err != nil {
			yield("", err)
			return
		}
		for _, name := range s.ListObjects(directory) {
			if name = strings.SplitAfter(name[len(directory):], "/")[0]; name > after {
				if after = name; !yield(name, nil) {
					return
				}
			}
		}
	}
}

// Delete implements objectstore.Store.
func (s *MemoryStore) Delete(_ context.Context, name string) error {
	err := s.checkAvailable()
	if err == nil {
		s.objects.Delete(name)
	}
	return err
}
