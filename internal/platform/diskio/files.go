package diskio

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadFile returns the content of the file at path.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// WriteFile creates or replaces the file at path, and syncs it but not its directory.
func WriteFile(fs vfs.FS, path string, content []byte, category vfs.DiskWriteCategory) error {
	file, err := fs.Create(path, category)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// CreateDirectory durably creates directory and its missing ancestors.
func CreateDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(directory)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != directory {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}
