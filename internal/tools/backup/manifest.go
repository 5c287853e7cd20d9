package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

const (
	// formatVersion covers the manifest and the pieces.
	formatVersion               = 2
	formatVersionWithoutResults = 1
	// formatVersionWithGaps keeps a release that knows no missing piece from calling the backup corrupt.
	formatVersionWithGaps = 3
	// formatVersionWithLockedKeys does the same for Piece.LockedKeys and Piece.HasUnnamedLockedKeys.
	formatVersionWithLockedKeys = 4
	manifestName                = "manifest.json"
)

// ErrCorrupt marks a backup that fails verification.
var ErrCorrupt = piece.ErrCorrupt

// Manifest describes a backup. It is written last, so a directory without one
// holds an unfinished backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	StartedAt     time.Time `json:"started_at"`
	// ClusterID is absent through 7502f6a. The digest omits it, so that release still verifies the manifest.
	ClusterID string `json:"cluster_id,omitempty"`
	// IsConsistent means that the pieces' states existed together.
	IsConsistent bool `json:"consistent,omitempty"`
	// HasCheckedResults marks a per-shard backup whose format version tells whether idempotency results are missing.
	// 729ebc2 wrote version 2 regardless. The digest omits this field, so that release still verifies the manifest.
	HasCheckedResults bool `json:"results_checked,omitempty"`
	// HasCheckedLocks marks a backup with formatVersionWithGaps that has no locked key. v0.5.0 wrote that version regardless. The digest omits it too.
	HasCheckedLocks bool `json:"locks_checked,omitempty"`
	// Pieces tile the key space, in order.
	Pieces []Piece `json:"pieces"`
	// SHA256 is the digest of the manifest's compact JSON with this field empty, and without ClusterID, HasCheckedResults and HasCheckedLocks.
	SHA256 string `json:"sha256"`
}

// Piece is an entry of a manifest.
type Piece = piece.Descriptor

// HasAllIdempotencyResults is false if a node of cluster version 1, which cannot send them, may have served a piece,
// or if a shard still lacked some after the restore of such a backup.
func (m Manifest) HasAllIdempotencyResults() bool {
	return m.FormatVersion > formatVersionWithoutResults && (m.IsConsistent || m.HasCheckedResults) &&
		!slices.ContainsFunc(m.Pieces, func(piece Piece) bool { return piece.LacksIdempotencyResults })
}

func (m Manifest) computeDigest() string {
	m.SHA256, m.ClusterID, m.HasCheckedResults, m.HasCheckedLocks = "", "", false, false
	encoded, _ := json.Marshal(m) // Fails only on a year past 9999, and then the digest differs.
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:])
}

// checkTiling checks that each key belongs to exactly one piece.
func (m Manifest) checkTiling() error {
	if len(m.Pieces) == 0 {
		return errors.New("the manifest lists no piece")
	}
	var next []byte
	for index, piece := range m.Pieces {
		isLast := index == len(m.Pieces)-1
		if !bytes.Equal(piece.Start, next) || !piece.GetRange().Contains(piece.Start) || isLast != (len(piece.End) == 0) {
			return fmt.Errorf("the pieces do not tile the key space at %q, which covers %v", piece.File, piece.GetRange())
		}
		next = piece.End
	}
	return nil
}

// writeManifest never replaces another.
func writeManifest(ctx context.Context, store objectstore.Store, manifest *Manifest) error {
	if err := manifest.checkTiling(); err != nil {
		return err
	}
	manifest.SHA256 = manifest.computeDigest()
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return objectstore.CreateObject(ctx, store, manifestName, append(data, '\n'))
}

func readManifest(ctx context.Context, store objectstore.Store) (*Manifest, error) {
	data, err := objectstore.ReadObject(ctx, store, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		if _, statErr := store.Stat(ctx, archive.HeaderName); statErr == nil {
			return nil, fmt.Errorf("%w: %s holds an archive, which needs --as-of TIME or --as-of latest", objectstore.ErrInvalidLocation, store)
		}
		return nil, fmt.Errorf("%s holds no finished backup: %w", store, err)
	} else if err != nil {
		return nil, err
	}
	return decodeManifest(data)
}

func decodeManifest(data []byte) (*Manifest, error) {
	manifest := &Manifest{}
	// A field of another type, as a newer format may have, does not stop the decoder.
	err := json.Unmarshal(data, manifest)
	switch {
	case manifest.FormatVersion > formatVersionWithLockedKeys:
		return nil, fmt.Errorf("backup has format version %d, but this program reads up to version %d",
			manifest.FormatVersion, formatVersionWithLockedKeys)
	case err == nil && manifest.SHA256 != manifest.computeDigest():
		err = errors.New("checksum mismatch")
	case err == nil:
		err = manifest.checkTiling()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, manifestName, err)
	}
	return manifest, nil
}
