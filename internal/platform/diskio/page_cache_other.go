//go:build !linux

package diskio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func startWriteBack(vfs.File, int64, bool) error { return nil }

func readCached(vfs.File, []byte, int64) (bool, error) { return false, errors.ErrUnsupported }
