//go:build !linux

package diskio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func readCached(vfs.File, []byte, int64) (bool, error) { return false, errors.ErrUnsupported }
