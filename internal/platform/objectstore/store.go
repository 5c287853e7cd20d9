// Package objectstore keeps whole files in a directory or in an S3 bucket, behind one interface.
//
// A location never holds a secret, so it may be stored and logged. Each process finds its own
// endpoint and credentials, in its environment.
package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// ErrInvalidLocation marks a location that is neither a directory nor an S3 URL.
var ErrInvalidLocation = errors.New("invalid location")

// Store holds objects, whose names are relative paths with slashes. It is safe for concurrent use.
// An error for an absent object wraps fs.ErrNotExist.
type Store interface {
	// Open reads an object from the byte at offset, which is zero or within it.
	Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error)
	Stat(ctx context.Context, name string) (Info, error)
	// Put creates or replaces an object, atomically and durably. After an error, it may yet do so.
	// byteCount is the length of content, or -1 if that is unknown.
	Put(ctx context.Context, name string, content io.Reader, byteCount int64) error
	// List yields the names within directory, those of objects in order. directory is empty or ends in a slash, as the name
	// of a subdirectory does. It skips those through after. An absent directory has none.
	List(ctx context.Context, directory, after string) iter.Seq2[string, error]
	// Delete accepts an absent object.
	Delete(ctx context.Context, name string) error
	// String returns the location, with an absolute path.
	String() string
}

// Info describes an object.
type Info struct {
	ByteCount  int64
	ModifiedAt time.Time
}

// Open returns the store at location: a directory, or s3://BUCKET/PREFIX. It does not access the store.
func Open(location string) (Store, error) {
	switch scheme, rest, isURL := strings.Cut(location, "://"); {
	case isURL && scheme == "s3":
		return openBucket(rest)
	case isURL && !strings.Contains(scheme, "/"):
		return nil, fmt.Errorf("%w: the scheme is %q; expected a directory, or s3://BUCKET/PREFIX", ErrInvalidLocation, scheme)
	case location == "":
		return nil, fmt.Errorf("%w: it is empty", ErrInvalidLocation)
	}
	path, err := filepath.Abs(location)
	return Directory(path), err
}

// ReadObject returns a whole object.
func ReadObject(ctx context.Context, store Store, name string) ([]byte, error) {
	input, err := store.Open(ctx, name, 0)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return io.ReadAll(input)
}

// WriteObject is Store.Put for data in memory.
func WriteObject(ctx context.Context, store Store, name string, data []byte) error {
	return store.Put(ctx, name, bytes.NewReader(data), int64(len(data)))
}

// CreateObject is WriteObject, but fails with fs.ErrExist if the object exists with other content.
// That is atomic on a server with conditional writes. Other stores need a lock.
func CreateObject(ctx context.Context, store Store, name string, data []byte) error {
	_, err := store.Stat(ctx, name)
	if b, isBucket := store.(*bucket); err == nil {
		err = &fs.PathError{Op: "create", Path: store.String() + "/" + name, Err: fs.ErrExist}
	} else if errors.Is(err, fs.ErrNotExist) && isBucket {
		err = b.createObject(ctx, name, data)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = WriteObject(ctx, store, name, data)
	}
	if errors.Is(err, fs.ErrExist) { // A repeated request may have found its own object.
		if existing, readErr := ReadObject(ctx, store, name); readErr == nil && bytes.Equal(existing, data) {
			return nil
		}
	}
	return err
}

// DeleteObjects is Store.Delete for each of names, in as few requests as the store allows.
func DeleteObjects(ctx context.Context, store Store, names []string) error {
	if b, isBucket := store.(*bucket); isBucket && len(names) > 1 {
		return b.deleteObjects(ctx, names)
	}
	for _, name := range names {
		if err := cmp.Or(ctx.Err(), store.Delete(ctx, name)); err != nil {
			return err
		}
	}
	return nil
}

// StreamObject is Store.Put for the output of write. It returns once ctx ends, even if a file system hangs.
func StreamObject(ctx context.Context, store Store, name string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	defer context.AfterFunc(ctx, func() { reader.CloseWithError(context.Cause(ctx)) })()
	result := make(chan error, 1)
	go func() {
		err := store.Put(ctx, name, reader, -1)
		reader.CloseWithError(err)
		result <- err
	}()
	writeErr := write(writer)
	if writeErr != nil {
		// Put must not take io.EOF or io.ErrUnexpectedEOF from write for the end of the content.
		writer.CloseWithError(errors.New("the content is incomplete"))
	}
	writer.Close()
	select {
	case err := <-result:
		return cmp.Or(writeErr, err)
	case <-ctx.Done():
		return cmp.Or(writeErr, context.Cause(ctx))
	}
}

// ListNames collects Store.List.
func ListNames(ctx context.Context, store Store, directory, after string) ([]string, error) {
	return collectNames(store.List(ctx, directory, after))
}

func collectNames(listing iter.Seq2[string, error]) (names []string, _ error) {
	for name, err := range listing {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// yieldSortedNames is Store.List for a store that has returned all names, in any order, or err.
func yieldSortedNames(names []string, err error, after string, yield func(string, error) bool) {
	if err != nil {
		yield("", err)
		return
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after })
	slices.Sort(names)
	for _, name := range names {
		if !yield(name, nil) {
			return
		}
	}
}
