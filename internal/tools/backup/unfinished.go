package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

// progressFileName is a file of JSON lines: a progressHeader, then each finished Piece.
const progressFileName = "progress.jsonl"

type progressHeader struct {
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	StartedAt     time.Time `json:"started_at"`
	// Capture is the source of every piece, or nil in a per-shard backup.
	Capture *capturedCluster `json:"capture,omitempty"`
	// HasCheckedResults is false once an earlier release, which sets no LacksIdempotencyResults, has written the file.
	HasCheckedResults bool `json:"results_checked,omitempty"`
}

// unfinishedBackup is a location that has no manifest yet.
type unfinishedBackup struct {
	target *target
	header progressHeader

	mutex  sync.Mutex
	pieces []Piece

	// saveMutex is held while the progress file is written. That has the first savedCount pieces.
	saveMutex  sync.Mutex
	savedCount int
}

func openUnfinishedBackup(ctx context.Context, location, clusterID string, options CreateOptions) (*unfinishedBackup, error) {
	target, err := openTarget(location)
	if err != nil {
		return nil, err
	}
	b := &unfinishedBackup{
		target: target,
		header: progressHeader{FormatVersion: formatVersion, ClusterID: clusterID, StartedAt: time.Now().UTC(), HasCheckedResults: true},
	}
	data, err := objectstore.ReadObject(ctx, target, progressFileName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = target.checkEmpty(ctx)
	case err == nil && !options.Resume:
		err = fmt.Errorf("%s holds an unfinished backup, which --resume continues: %w", target, os.ErrExist)
	case err == nil:
		err = b.decodeProgress(ctx, data, clusterID, options.PerShard)
	}
	if err == nil {
		err = target.writeToken(ctx)
	}
	if err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func (b *unfinishedBackup) saveProgress(ctx context.Context) error {
	var encoded bytes.Buffer
	b.mutex.Lock()
	pieceCount, err := len(b.pieces), b.encodeProgress(&encoded)
	b.mutex.Unlock()
	if err = cmp.Or(err, b.target.checkToken(ctx)); err != nil {
		return err
	}
	if err := objectstore.WriteObject(ctx, b.target, progressFileName, encoded.Bytes()); err != nil {
		return err
	}
	b.savedCount = pieceCount
	return nil
}

// startOver switches to another capture and forgets all pieces, in one durable step.
func (b *unfinishedBackup) startOver(ctx context.Context, captured *capturedCluster, startedAt time.Time) error {
	b.header.Capture, b.header.StartedAt, b.pieces = captured, startedAt, nil
	if err := b.saveProgress(ctx); err != nil {
		return err
	}
	return b.deleteAbandonedFiles(ctx)
}

// deleteAbandonedFiles deletes the files of interrupted writes, and the pieces that the backup does not list.
func (b *unfinishedBackup) deleteAbandonedFiles(ctx context.Context) error {
	isListed := map[string]bool{}
	for _, listed := range b.pieces {
		isListed[listed.File] = true
	}
	names, err := objectstore.ListNames(ctx, b.target, "", "")
	for _, name := range names {
		isOwn := strings.Contains(name, piece.FileSuffix) || strings.HasPrefix(name, ownFilePrefix) ||
			strings.HasPrefix(name, progressFileName) || strings.HasPrefix(name, manifestName)
		if isOwn && strings.HasSuffix(name, objectstore.TemporarySuffix) || strings.HasSuffix(name, piece.FileSuffix) && !isListed[name] {
			err = errors.Join(err, b.target.Delete(ctx, name))
		}
	}
	return err
}

func (b *unfinishedBackup) close() { b.target.close() }

func (b *unfinishedBackup) decodeProgress(ctx context.Context, data []byte, clusterID string, isPerShard bool) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	b.header = progressHeader{}
	if err := decoder.Decode(&b.header); err != nil || b.header.FormatVersion > formatVersion {
		return fmt.Errorf("%s in %s is not of format version %d or an earlier one", progressFileName, b.target, formatVersion)
	}
	b.header.FormatVersion = formatVersion
	if b.header.ClusterID != clusterID {
		return fmt.Errorf("%s holds an unfinished backup of cluster %s, not of cluster %s: %w",
			b.target, b.header.ClusterID, clusterID, os.ErrExist)
	}
	if wasPerShard := b.header.Capture == nil; wasPerShard != isPerShard {
		return fmt.Errorf("%s holds an unfinished backup that only --per-shard=%t continues: %w", b.target, wasPerShard, os.ErrExist)
	}
	// A piece whose line or file is incomplete is written again. So is a missing one, whose shard may serve by now.
	for piece := (Piece{}); decoder.Decode(&piece) == nil; piece = (Piece{}) {
		if info, err := b.target.Stat(ctx, piece.File); err == nil && info.ByteCount == int64(piece.ByteCount) && !piece.IsMissing {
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

// addPiece records a piece whose file is durable, even if ctx ends meanwhile. Concurrent calls share a write.
func (b *unfinishedBackup) addPiece(ctx context.Context, piece Piece) error {
	b.mutex.Lock()
	b.pieces = append(b.pieces, piece)
	pieceCount := len(b.pieces)
	b.mutex.Unlock()

	saveContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cleanupTimeout, cancel) })()
	b.saveMutex.Lock()
	defer b.saveMutex.Unlock()
	if b.savedCount >= pieceCount {
		return nil
	}
	return b.saveProgress(saveContext)
}

func (b *unfinishedBackup) sortPieces() {
	slices.SortFunc(b.pieces, func(first, second Piece) int { return bytes.Compare(first.Start, second.Start) })
}

// listGaps returns the ranges that no piece covers. Their bounds are, or were, shard boundaries.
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

func (b *unfinishedBackup) finish(ctx context.Context) (*Manifest, error) {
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
	if err := b.target.checkToken(ctx); err != nil {
		return nil, err
	}
	if err := b.deleteAbandonedFiles(ctx); err != nil {
		return nil, err
	}
	if err := writeManifest(ctx, b.target, manifest); err != nil {
		return nil, err
	}
	return manifest, b.target.Delete(ctx, progressFileName)
}
