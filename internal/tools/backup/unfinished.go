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
	"maps"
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
	// LostRanges are those that the last run took as lost. Its pieces omit the intents whose homes lie there.
	LostRanges keys.RangeSet `json:"lost_ranges,omitempty"`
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
	// The first reading keeps a command that is refused from stopping another. The second has what that one saved until then.
	_, err = b.readProgress(ctx, options.Resume, clusterID, options.PerShard)
	if err == nil {
		err = target.writeToken(ctx)
	}
	var pieces []Piece
	if err == nil {
		pieces, err = b.readProgress(ctx, options.Resume, clusterID, options.PerShard)
	}
	if err == nil {
		err = b.adoptPieces(ctx, pieces)
	}
	if err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

// readProgress sets the header, and returns the pieces that the progress file lists.
func (b *unfinishedBackup) readProgress(ctx context.Context, isResumed bool, clusterID string, isPerShard bool) ([]Piece, error) {
	if err := b.checkUnfinished(ctx); err != nil {
		return nil, err
	}
	switch data, err := objectstore.ReadObject(ctx, b.target, progressFileName); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, b.target.checkEmpty(ctx)
	case err != nil:
		return nil, err
	case !isResumed:
		return nil, fmt.Errorf("%s holds an unfinished backup, which --resume continues: %w", b.target, os.ErrExist)
	default:
		return b.decodeProgress(data, clusterID, isPerShard)
	}
}

func (b *unfinishedBackup) checkUnfinished(ctx context.Context) error {
	_, err := b.target.Stat(ctx, manifestName)
	if err == nil {
		return fmt.Errorf("backup directory %s is not empty, as it holds a finished backup: %w", b.target, os.ErrExist)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (b *unfinishedBackup) saveProgress(ctx context.Context) error {
	var encoded bytes.Buffer
	b.mutex.Lock()
	pieceCount, err := len(b.pieces), b.encodeProgress(&encoded)
	b.mutex.Unlock()
	if err = cmp.Or(err, b.target.checkToken(ctx), b.checkUnfinished(ctx)); err != nil {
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
	// Without a lock, an earlier command may still write a manifest that lists the old pieces.
	if err := b.saveProgress(ctx); err != nil || b.target.lock == nil {
		return err
	}
	abandoned, _, err := b.classifyFiles(ctx)
	if err = cmp.Or(err, b.target.checkToken(ctx), b.checkUnfinished(ctx)); err != nil {
		return err
	}
	return objectstore.DeleteObjects(ctx, b.target.Store, abandoned)
}

// classifyFiles returns as abandoned the files of interrupted writes, and the pieces that the backup does not list.
// absent are those that it lists, but that the location lacks.
func (b *unfinishedBackup) classifyFiles(ctx context.Context) (abandoned, absent []string, _ error) {
	isListed := map[string]bool{}
	for _, listed := range b.pieces {
		isListed[listed.File] = true
	}
	names, err := objectstore.ListNames(ctx, b.target, "", "")
	for _, name := range names {
		isOwn := strings.Contains(name, piece.FileSuffix) || strings.HasPrefix(name, ownFilePrefix) ||
			strings.HasPrefix(name, progressFileName) || strings.HasPrefix(name, manifestName)
		if isOwn && strings.HasSuffix(name, objectstore.TemporarySuffix) || strings.HasSuffix(name, piece.FileSuffix) && !isListed[name] {
			abandoned = append(abandoned, name)
		}
		delete(isListed, name)
	}
	return abandoned, slices.Sorted(maps.Keys(isListed)), err
}

func (b *unfinishedBackup) close() { b.target.close() }

func (b *unfinishedBackup) decodeProgress(data []byte, clusterID string, isPerShard bool) (pieces []Piece, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	b.header = progressHeader{}
	if err := decoder.Decode(&b.header); err != nil || b.header.FormatVersion > formatVersion {
		return nil, fmt.Errorf("%s in %s is not of format version %d or an earlier one", progressFileName, b.target, formatVersion)
	}
	b.header.FormatVersion = formatVersion
	if b.header.ClusterID != clusterID {
		return nil, fmt.Errorf("%s holds an unfinished backup of cluster %s, not of cluster %s: %w",
			b.target, b.header.ClusterID, clusterID, os.ErrExist)
	}
	if wasPerShard := b.header.Capture == nil; wasPerShard != isPerShard {
		return nil, fmt.Errorf("%s holds an unfinished backup that only --per-shard=%t continues: %w", b.target, wasPerShard, os.ErrExist)
	}
	for piece := (Piece{}); decoder.Decode(&piece) == nil; piece = (Piece{}) { // A piece whose line is incomplete is written again.
		pieces = append(pieces, piece)
	}
	return pieces, nil
}

// adoptPieces keeps those whose files are complete.
func (b *unfinishedBackup) adoptPieces(ctx context.Context, pieces []Piece) error {
	for _, piece := range pieces {
		if !fs.ValidPath(piece.File) {
			continue
		}
		if info, err := b.target.Stat(ctx, piece.File); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if err == nil && info.ByteCount == int64(piece.ByteCount) {
			b.pieces = append(b.pieces, piece)
		}
	}
	return nil
}

// setLostRanges drops the pieces of a per-shard backup that rest on an earlier run's view of which shards are lost.
func (b *unfinishedBackup) setLostRanges(lost keys.RangeSet) {
	// No shard served such a piece. Its shard may serve by now, or the earlier backup may be another.
	isSubstitute := func(piece Piece) bool { return piece.Index == 0 }
	hasReturned := slices.ContainsFunc(b.header.LostRanges, func(earlier keys.Range) bool { return !lost.Covers(earlier) }) ||
		slices.ContainsFunc(b.pieces, func(piece Piece) bool { return isSubstitute(piece) && !lost.Covers(piece.GetRange()) })
	b.header.LostRanges, b.pieces = lost, slices.DeleteFunc(b.pieces, func(piece Piece) bool {
		// A home that has returned may have committed what a piece omits. But a piece of a shard that is lost now is its last copy.
		return isSubstitute(piece) || hasReturned && !slices.ContainsFunc(lost, piece.GetRange().Overlaps)
	})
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
	if len(manifest.ListLockedKeys())+len(manifest.ListLockedRangesIn(keys.Range{})) > 0 {
		manifest.FormatVersion = formatVersionWithLockedKeys
	} else if len(manifest.ListMissingRanges()) > 0 {
		manifest.FormatVersion, manifest.HasCheckedLocks = formatVersionWithGaps, true
	}
	for index := range manifest.Pieces {
		if piece := &manifest.Pieces[index]; piece.LacksIdempotencyResults && manifest.FormatVersion < formatVersionWithGaps {
			manifest.FormatVersion, piece.LacksIdempotencyResults = formatVersionWithoutResults, false
			manifest.IsConsistent = false // That format lacks the field, so its readers would compute another digest.
		}
	}
	abandoned, absent, err := b.classifyFiles(ctx)
	if err = cmp.Or(err, b.target.checkToken(ctx)); err != nil {
		return nil, err
	} else if len(absent) > 0 {
		return nil, fmt.Errorf("%s has lost piece %s, which --resume writes again", b.target, absent[0])
	}
	// Only one command's manifest is created, and only that shows which pieces no backup needs.
	if err := writeManifest(ctx, b.target.Store, manifest); err != nil {
		return nil, err
	}
	// If hosts do not share a directory's lock, a command that came before the manifest may delete the pieces.
	if b.target.lock != nil {
		if err := b.target.checkToken(ctx); err != nil {
			return nil, err
		}
	}
	_ = objectstore.DeleteObjects(ctx, b.target.Store, append(abandoned, progressFileName)) // A leftover only takes space.
	return manifest, nil
}
