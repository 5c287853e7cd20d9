package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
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

func callInRoot[T any](d Directory, call func(*os.Root) (T, error)) (result T, err error) {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return result, err
	}
	defer root.Close()
	return call(root)
}

// Open implements Store.
func (d Directory) Open(_ context.Context, name string, offset int64) (io.ReadCloser, error) {
	file, err := os.OpenInRoot(string(d), name)
	if err != nil {
		return nil, err
	}
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Stat implements Store.
func (d Directory) Stat(_ context.Context, name string) (Info, error) {
	info, err := callInRoot(d, func(root *os.Root) (fs.FileInfo, error) { return root.Stat(name) })
	if err != nil {
		return Info{}, err
	}
	return Info{ByteCount: info.Size(), ModifiedAt: info.ModTime()}, nil
}

// Put implements Store.
func (d Directory) Put(ctx context.Context, name string, content io.Reader, byteCount int64) error {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	if err := d.createDirectory(root, path.Dir(name)); err != nil {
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
	return d.syncParent(name)
}

func (d Directory) createDirectory(root *os.Root, name string) error {
	if _, err := root.Stat(name); name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.createDirectory(root, path.Dir(name)); err != nil {
		return err
	}
	if err := root.MkdirAll(name, directoryMode); err != nil {
		return err
	}
	return d.syncParent(name)
}

func (d Directory) syncParent(name string) error {
	return diskio.SyncDirectory(vfs.Default, filepath.Join(string(d), path.Dir(name)))
}

// List implements Store.
func (d Directory) List(_ context.Context, directory, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		entries, err := os.ReadDir(filepath.Join(string(d), directory))
		if errors.Is(err, fs.ErrNotExist) {
			_, err = os.Stat(string(d))
		}
		if err != nil {
			yield("", err)
			return
		}
		var names []string
		for _, entry := range entries {
			name := entry.Name()
			if entry.IsDir() {
				name += "/"
			}
			if name > after {
				names = append(names, name)
			}
		}
		slices.Sort(names)
		for _, name := range names {
			if !yield(name, nil) {
				return
			}
		}
	}
}

// Delete implements Store.
func (d Directory) Delete(_ context.Context, name string) error {
	_, err := callInRoot(d, func(root *os.Root) (struct{}, error) { return struct{}{}, root.Remove(name) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
