package backup

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

// historyFilePrefix includes the format version. Such a file is a sequence of little-endian chunkEntry values.
const historyFilePrefix = "splitkv-unfinished-import-v1-"

// chunkEntry records the version tag of a chunk that ends after ByteCount bytes of its input.
type chunkEntry struct {
	ByteCount uint64
	// Digest covers the cluster's ID and those bytes.
	Digest     [sha256.Size]byte
	VersionTag uint16
}

type earlierChunk struct {
	chunkEntry
	path string
}

// importHistory identifies the earlier runs that an import repeats: those that ended before the end of their
// input, on the same cluster, and whose input matches up to the end of a chunk. Each run locks a file of its own,
// which stays only if the run is unfinished. A lost entry only withholds a proof, so entries are not synced.
type importHistory struct {
	directory string
	file      *os.File // nil before the first entry
	digest    hash.Hash
	byteCount uint64
	// earlierChunks end after byteCount, in ascending order.
	earlierChunks []earlierChunk
	// repeatedPaths holds the files of the runs that the input has matched.
	repeatedPaths map[string]bool
}

// openImportHistory returns a history that records and matches nothing if directory or clusterID is empty.
func openImportHistory(directory, clusterID string) *importHistory {
	h := &importHistory{digest: sha256.New(), repeatedPaths: map[string]bool{}}
	if directory == "" || clusterID == "" {
		return h
	}
	h.directory = directory
	h.digest.Write([]byte(clusterID + "\n"))
	files, _ := os.ReadDir(directory) // What cannot be read proves nothing.
	for _, file := range files {
		if strings.HasPrefix(file.Name(), historyFilePrefix) {
			h.earlierChunks = append(h.earlierChunks, readEndedRun(filepath.Join(directory, file.Name()))...)
		}
	}
	slices.SortFunc(h.earlierChunks, func(a, b earlierChunk) int { return cmp.Compare(a.ByteCount, b.ByteCount) })
	return h
}

// readEndedRun returns nil if path belongs to another user, or to a run that has not ended.
func readEndedRun(path string) (chunks []earlierChunk) {
	var status unix.Stat_t
	if unix.Lstat(path, &status) != nil || int(status.Uid) != os.Geteuid() || status.Size == 0 {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	if unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil || checkStillLinked(file) != nil {
		return nil
	}
	data, _ := io.ReadAll(file)
	next := earlierChunk{path: path}
	for reader := bytes.NewReader(data); binary.Read(reader, binary.LittleEndian, &next.chunkEntry) == nil; {
		chunks = append(chunks, next)
	}
	return chunks
}

// matchInput takes the input's next bytes, and returns the version tags of the earlier runs' chunks that end in them.
func (h *importHistory) matchInput(data []byte) (versionTags []uint16) {
	end := h.byteCount + uint64(len(data))
	for ; len(h.earlierChunks) > 0 && h.earlierChunks[0].ByteCount <= end; h.earlierChunks = h.earlierChunks[1:] {
		earlier := h.earlierChunks[0]
		length := earlier.ByteCount - h.byteCount
		h.digest.Write(data[:length])
		h.byteCount, data = earlier.ByteCount, data[length:]
		if h.computeDigest() == earlier.Digest {
			versionTags, h.repeatedPaths[earlier.path] = append(versionTags, earlier.VersionTag), true
		}
	}
	h.digest.Write(data)
	h.byteCount = end
	return versionTags
}

// Write is matchInput for the lines that a checkpoint skips.
func (h *importHistory) Write(data []byte) (int, error) {
	h.matchInput(data)
	return len(data), nil
}

func (h *importHistory) computeDigest() [sha256.Size]byte {
	return [sha256.Size]byte(h.digest.Sum(nil))
}

// recordChunk must precede the loads of the chunk that matchInput took last.
func (h *importHistory) recordChunk(versionTag uint16) (err error) {
	if h.directory == "" {
		return nil
	}
	if h.file == nil {
		if h.file, err = os.CreateTemp(h.directory, historyFilePrefix); err != nil {
			return err
		}
		if err := lockFile(h.file); err != nil {
			return err
		}
	}
	return binary.Write(h.file, binary.LittleEndian, chunkEntry{h.byteCount, h.computeDigest(), versionTag})
}

// finishRuns deletes the files of this run and of those that it repeats. That is
// durable, because no later import may own the records of a finished one.
func (h *importHistory) finishRuns() (err error) {
	if h.file != nil {
		h.repeatedPaths[h.file.Name()] = true
	}
	if len(h.repeatedPaths) == 0 {
		return nil
	}
	for path := range h.repeatedPaths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return errors.Join(err, diskio.SyncDirectory(vfs.Default, h.directory))
}

func (h *importHistory) close() {
	if h.file != nil {
		h.file.Close()
	}
}
