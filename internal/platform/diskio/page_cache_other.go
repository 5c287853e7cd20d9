//go:build !linux

package diskio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func startWriteBack(vfs.File, int64, bool) error { return nil }

func readCached(vfs.File, []byte, int64) (bool, error) { return false, errors.ErrUnsupported }

func readDirect(file vfs.File, buffer []byte, offset int64) (int, error) {
	return file.ReadAt(buffer, offset)
}
