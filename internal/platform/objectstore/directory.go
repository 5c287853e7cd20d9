package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that a Put is writing, or that a killed process has left. The name starts with the object's.
const TemporarySuffix = ".tmp"

const (
	// The modes keep a copy of the data as private as the data.
	fileMode, directoryMode = 0o600, 0o700
	copyBufferBytes         = 1 << 20
)

// Directory is a Store at an absolute path. It never creates that path, which may be on a volume
// that is not mounted, and follows no link out of it.
type Directory string

func (d Directory) String() string { return string(d) }

// Open implements Store.
func (d Directory) Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	return markedDirectory{Directory: d}.Open(ctx, name, offset)
}

// Stat implements Store.
func (d Directory) Stat(ctx context.Context, name string) (Info, error) {
	return markedDirectory{Directory: d}.Stat(ctx, name)
}

// Put implements Store.
func (d Directory) Put(ctx context.Context, name string, content io.Reader, byteCount int64) error {
	return markedDirectory{Directory: d}.Put(ctx, name, content, byteCount)
}

// List implements Store.
func (d Directory) List(ctx context.Context, directory, after string) iter.Seq2[string, error] {
	return markedDirectory{Directory: d}.List(ctx, directory, after)
}

// Delete implements Store.
func (d Directory) Delete(ctx context.Context, name string) error {
	return markedDirectory{Directory: d}.Delete(ctx, name)
}

// RequireMarker returns store, but makes each call on a Directory fail unless it holds the object marker.
// A call looks for it through the handle that it then uses, so none reaches the mount point of an unmounted volume.
func RequireMarker(store Store, marker string) Store {
	if directory, isDirectory := store.(Directory); isDirectory {
		return markedDirectory{directory, marker}
	}
	return store
}

type markedDirectory struct {
	Directory
	// marker may be empty.
	marker string
}

func (d markedDirectory) openRoot() (*os.Root, error) {
	root, err := os.OpenRoot(string(d.Directory))
	if d.marker == "" {
		return root, err
	} else if err == nil {
		if _, err = root.Stat(d.marker); err == nil {
			return root, nil
		}
		root.Close()
	}
	// It must not wrap fs.ErrNotExist, which would say that the caller's object is absent.
	return nil, fmt.Errorf("cannot find %s in %s, whose volume may not be mounted: %s", d.marker, d, err.Error())
}

func callInRoot[T any](d markedDirectory, call func(*os.Root) (T, error)) (result T, err error) {
	root, err := d.openRoot()
	if err != nil {
		return result, err
	}
	defer root.Close()
	return call(root)
}

func (d markedDirectory) Open(_ context.Context, name string, offset int64) (io.ReadCloser, error) {
	file, err := callInRoot(d, func(root *os.Root) (*os.File, error) { return root.Open(name) })
	if err != nil {
		return nil, err
	}
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d markedDirectory) Stat(_ context.Context, name string) (Info, error) {
	info, err := callInRoot(d, func(root *os.Root) (fs.FileInfo, error) { return root.Stat(name) })
	if err != nil {
		return Info{}, err
	}
	return Info{ByteCount: info.Size(), ModifiedAt: info.ModTime()}, nil
}

func (d markedDirectory) Put(ctx context.Context, name string, content io.Reader, byteCount int64) error {
	root, err := d.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	if err := createDirectory(root, path.Dir(name)); err != nil {
		return err
	}
	temporaryName := name + "." + rand.Text() + TemporarySuffix
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	var buffer []byte
	if byteCount < 0 {
		buffer = make([]byte, copyBufferBytes)
	}
	if _, err = io.CopyBuffer(struct{ io.Writer }{file}, content, buffer); err == nil { // File.ReadFrom ignores the buffer.
		err = file.Sync()
	}
	if err = cmp.Or(err, file.Close(), ctx.Err()); err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		_ = root.Remove(temporaryName) // A leftover only takes space.
		return err
	}
	return syncParent(root, name)
}

func createDirectory(root *os.Root, name string) error {
	if _, err := root.Stat(name); name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(root, path.Dir(name)); err != nil {
		return err
	}
	if err := root.MkdirAll(name, directoryMode); err != nil {
		return err
	}
	return syncParent(root, name)
}

func syncParent(root *os.Root, name string) error {
	parent, err := root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (d markedDirectory) List(_ context.Context, directory, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		names, err := callInRoot(d, func(root *os.Root) ([]string, error) { return readNames(root, directory) })
		yieldSortedNames(names, err, after, yield)
	}
}

// readNames opens directory by its path, because the ReadDir of a file from root would stat every entry.
func readNames(root *os.Root, directory string) (names []string, _ error) {
	expected, err := root.Stat(path.Clean(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(root.Name(), directory))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if actual, err := file.Stat(); err != nil || !os.SameFile(expected, actual) {
		return nil, cmp.Or(err, fmt.Errorf("%s was replaced during its listing", file.Name()))
	}
	entries, err := file.ReadDir(-1)
	for _, entry := range entries {
		if names = append(names, entry.Name()); entry.IsDir() {
			names[len(names)-1] += "/"
		}
	}
	return names, err
}

func (d markedDirectory) Delete(_ context.Context, name string) error {
	_, err := callInRoot(d, func(root *os.Root) (struct{}, error) { return struct{}{}, root.Remove(name) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
