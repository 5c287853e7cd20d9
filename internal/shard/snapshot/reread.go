package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
)

const (
	// rereadBytes at a time keep the disk busy.
	rereadBytes = 8 * chunkBytes
	// Nothing overlaps the rereading, so idle nodes and urgent moves take idleRereadCount files at once.
	idleRereadCount = 4
)

var rereadBuffers = sync.Pool{New: func() any { return new([rereadBytes]byte) }}

// fileDigest is the size of a file, and the CRC-32C of its chunks' checksums.
type fileDigest struct {
	size     int64
	checksum uint32
}

func (d *fileDigest) addChunk(size int, checksum uint32) {
	if size > 0 {
		d.size, d.checksum = d.size+int64(size), crc32.Update(d.checksum, checksumTable, binary.LittleEndian.AppendUint32(nil, checksum))
	}
}

// rereadAndInstall compares each of names with what was received, and then installs
// the store. A file waits on the disk for the whole transfer, and a move deletes
// an intact replica in exchange for this one.
func (r *receiver) rereadAndInstall(names []string) error {
	if len(names) == 0 {
		return r.install()
	}
	batch := names[:1]
	if r.pacer.isUnlimited || r.getRank().isUrgent {
		batch = names[:min(idleRereadCount, len(names))]
	}
	r.runStep(func(done func(error)) {
		directory := r.getDirectory()
		env.ForEach(r.Runtime, len(batch), len(batch), func(index int) error {
			err := checkFileDigest(r.FS, r.FS.PathJoin(directory, batch[index]), r.digests[batch[index]])
			if err != nil {
				r.Logger.Warn("discarding a received snapshot", "error", err)
			}
			return err
		}, done)
	}, func() error { return r.rereadAndInstall(names[len(batch):]) })
	return nil
}

func checkFileDigest(fs vfs.FS, path string, expected fileDigest) error {
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	var actual fileDigest
	buffer := rereadBuffers.Get().(*[rereadBytes]byte)
	defer rereadBuffers.Put(buffer)
	for err == nil {
		var size int
		size, err = file.ReadAt(buffer[:min(max(expected.size-actual.size+1, chunkBytes), rereadBytes)], actual.size)
		for chunk := range slices.Chunk(buffer[:size], chunkBytes) {
			actual.addChunk(len(chunk), crc32.Checksum(chunk, checksumTable))
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err = errors.Join(err, file.Close()); err == nil && actual != expected {
		return fmt.Errorf("snapshot file %s has %d bytes with checksum %08x; expected %d bytes with checksum %08x",
			path, actual.size, actual.checksum, expected.size, expected.checksum)
	}
	return err
}
