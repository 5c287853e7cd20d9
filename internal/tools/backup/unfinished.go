package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/keys"
)

// progressFileName is a file of JSON lines: a progressHeader, then each finished Piece.
const progressFileName = "progress.jsonl"

// lockFileName is locked by the command that writes the directory. Network file systems lock only files.
const lockFileName = "splitkv-backup.lock"

type progressHeader struct {
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	StartedAt     time.Time `json:"started_at"`
	// Capture is the source of every piece, or nil in a per-shard backup.
	Capture *capturedCluster `json:"capture,omitempty"`
	// HasCheckedResults is false once an earlier release, which sets no LacksIdempotencyResults, has written the file.
	HasCheckedResults bool `json:"results_checked,omitempty"`
}

// unfinishedBackup is a backup directory that has no manifest yet.
type unfinishedBackup struct {
	directory string
	lock      *os.File
	header    progressHeader

	mutex  sync.Mutex
	file   *os.File
	pieces []Piece
}

func openUnfinishedBackup(directory, clusterID string, options CreateOptions) (*unfinishedBackup, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := openLockedFile(filepath.Join(directory, lockFileName), 0)
	if err != nil {
		return nil, err
	}
	b := &unfinishedBackup{
		directory: directory, lock: lock,
		header: progressHeader{FormatVersion: formatVersion, ClusterID: clusterID, StartedAt: time.Now().UTC(), HasCheckedResults: true},
	}
	data, err := os.ReadFile(filepath.Join(directory, progressFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = checkEmptyDirectory(directory)
	case err == nil && !options.Resume:
		err = fmt.Errorf("%s holds an unfinished backup, which --resume continues: %w", directory, os.ErrExist)
	case err == nil:
		if err = b.decodeProgress(data, clusterID, options.PerShard); err == nil {
			err = b.saveProgress()
		}
	}
	if err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

// saveProgress writes the progress file anew, which drops a torn last line, and opens it for addPiece.
func (b *unfinishedBackup) saveProgress() (err error) {
	b.file.Close() // accepts a nil file
	path := filepath.Join(b.directory, progressFileName)
	if err := replaceFile(path, b.encodeProgress); err != nil {
		return err
	}
	b.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, fileMode)
	return err
}

// startOver switches to another capture and forgets all pieces, in one durable step.
func (b *unfinishedBackup) startOver(captured *capturedCluster, startedAt time.Time) error {
	b.header.Capture, b.header.StartedAt, b.pieces = captured, startedAt, nil
	if err := b.saveProgress(); err != nil {
		return err
	}
	names, err := fs.Glob(os.DirFS(b.directory), "*.piece*")
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(b.directory, name)))
	}
	return err
}

func (b *unfinishedBackup) close() {
	b.file.Close()
	os.Remove(b.lock.Name())
	b.lock.Close()
}

// checkEmptyDirectory accepts the files of a backup that was killed before it had saved any progress,
// and the directory that mkfs leaves in the root of a new volume.
func checkEmptyDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name := entry.Name(); name != lockFileName && name != progressFileName+temporarySuffix && name != "lost+found" {
			return fmt.Errorf("backup directory %s is not empty, as it holds %q: %w", directory, name, os.ErrExist)
		}
	}
	return err
}

func (b *unfinishedBackup) decodeProgress(data []byte, clusterID string, isPerShard bool) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	b.header = progressHeader{}
	if err := decoder.Decode(&b.header); err != nil || b.header.FormatVersion > formatVersion {
		return fmt.Errorf("%s in %s is not of format version %d or an earlier one", progressFileName, b.directory, formatVersion)
	}
	b.header.FormatVersion = formatVersion
	if b.header.ClusterID != clusterID {
		return fmt.Errorf("%s holds an unfinished backup of cluster %s, not of cluster %s: %w",
			b.directory, b.header.ClusterID, clusterID, os.ErrExist)
	}
	if wasPerShard := b.header.Capture == nil; wasPerShard != isPerShard {
		return fmt.Errorf("%s holds an unfinished backup that only --per-shard=%t continues: %w", b.directory, wasPerShard, os.ErrExist)
	}
	// A piece whose line or file is incomplete is written again.
	for piece := (Piece{}); decoder.Decode(&piece) == nil; piece = (Piece{}) {
		if info, err := os.Stat(filepath.Join(b.directory, namePiece(piece.Start))); err == nil && info.Size() == int64(piece.ByteCount) {
			b.pieces = append(b.pieces, piece)
		}
	}
	return nil
}

func (b *unfinishedBackup) encodeProgress(output io.Writer) error {
	encoder := json.NewEncoder(output)
	err := encoder.Encode(b.header)
	for _, piece := range b.pieces {
		err = errors.Join(err, encoder.Encode(piece))
	}
	return err
}

// addPiece records a piece whose file is durable. The record needs no sync,
// because its loss only repeats the piece.
func (b *unfinishedBackup) addPiece(piece Piece) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pieces = append(b.pieces, piece)
	return json.NewEncoder(b.file).Encode(piece)
}

func (b *unfinishedBackup) sortPieces() {
	slices.SortFunc(b.pieces, func(first, second Piece) int { return bytes.Compare(first.Start, second.Start) })
}

// listGaps returns the ranges that no piece covers. Their bounds are shard boundaries.
func (b *unfinishedBackup) listGaps() (gaps []keys.Range) {
	b.sortPieces()
	var start []byte
	for _, piece := range b.pieces {
		if !bytes.Equal(start, piece.Start) {
			gaps = append(gaps, keys.Range{Start: start, End: piece.Start})
		}
		if start = piece.End; len(start) == 0 {
			return gaps
		}
	}
	return append(gaps, keys.Range{Start: start})
}

func (b *unfinishedBackup) finish() (*Manifest, error) {
	b.sortPieces()
	manifest := &Manifest{
		FormatVersion: formatVersion, StartedAt: b.header.StartedAt, IsConsistent: b.header.Capture != nil, Pieces: b.pieces,
		ClusterID: b.header.ClusterID, HasCheckedResults: b.header.HasCheckedResults && b.header.Capture == nil,
	}
	for index := range manifest.Pieces {
		if piece := &manifest.Pieces[index]; piece.LacksIdempotencyResults {
			manifest.FormatVersion, piece.LacksIdempotencyResults = formatVersionWithoutResults, false
			manifest.IsConsistent = false // That format lacks the field, so its readers would compute another digest.
		}
	}
	if err := writeManifest(b.directory, manifest); err != nil {
		return nil, err
	}
	return manifest, os.Remove(b.file.Name())
}
