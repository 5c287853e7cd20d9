package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/storage/tableindex"
)

const (
	// Pebble searches a damaged block of up to maxUncheckedBytes for its flipped bit in a fraction of a second.
	maxUncheckedBytes = 16 << 10
	// Pebble reads at most maxFooterBytes to find a table's footer.
	maxFooterBytes = 64
)

// CheckedFS finds the damage to a table that Pebble handles badly. Pebble returns
// a plain error for a truncated file, panics at some footers, and spends
// minutes on a large block with a wrong checksum.
//
// It is only for Pebble, where each ReadAt is of a table's footer or of exactly one block.
type CheckedFS struct {
	vfs.FS
	// OnReadError, if set, receives each error of FS in opening or reading a file.
	OnReadError func(Extent, error)
}

// Extent is a part of a file.
type Extent struct {
	Path      string
	Offset    int64
	ByteCount int
}

// Open implements vfs.FS.
func (c CheckedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, c.reportError(Extent{Path: name}, err)
	}
	return &checkedFile{File: file, fs: c, path: name}, nil
}

// Unwrap implements vfs.FS.
func (c CheckedFS) Unwrap() vfs.FS { return c.FS }

func (c CheckedFS) reportError(extent Extent, err error) error {
	if c.OnReadError != nil {
		c.OnReadError(extent, err)
	}
	return err
}

// RepeatRead repeats a read that CheckedFS has reported.
func RepeatRead(fs vfs.FS, extent Extent) error {
	file, err := CheckedFS{FS: fs}.Open(extent.Path)
	if err != nil {
		return err
	}
	defer file.Close() // it was only read
	_, err = file.ReadAt(make([]byte, extent.ByteCount), extent.Offset)
	return err
}

type checkedFile struct {
	vfs.File
	fs   CheckedFS
	path string
}

func (f *checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	magic, _ := tableindex.TableFormat.AsTuple()
	byteCount, err := f.File.ReadAt(buffer, offset)
	switch {
	case errors.Is(err, io.EOF) && byteCount < len(buffer):
		err = io.ErrUnexpectedEOF
	case err != nil:
		return byteCount, f.fs.reportError(Extent{f.path, offset, len(buffer)}, err)
	case len(buffer) > maxUncheckedBytes:
		err = tableindex.ValidateChecksum(buffer)
	case len(buffer) <= maxFooterBytes && bytes.HasSuffix(buffer, []byte(magic)):
		_, _, err = tableindex.DecodeFooter(buffer)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %d bytes at offset %d: %w", pebble.ErrCorruption, len(buffer), offset, err)
	}
	return byteCount, nil
}
