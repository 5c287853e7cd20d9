package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

const (
	baseDirectory, pieceDirectory = "bases/", "pieces/"
	// parallelBaseCount bases are read at once.
	parallelBaseCount = 16
)

// BaseName identifies a shard's state at an entry with the hybrid time Time.
type BaseName struct {
	Time  ids.Timestamp `json:"time_micros"`
	Shard ids.ShardID   `json:"shard_id"`
	Index ids.Index     `json:"index"`
}

// getStem sorts by Time.
func (n BaseName) getStem() string {
	return fmt.Sprintf("%020d-%d-%d", int64(n.Time), n.Shard, n.Index)
}

func (n BaseName) String() string { return baseDirectory + n.getStem() + ".base" }

// NamePiece returns the file of the base's piece with the given number.
func (n BaseName) NamePiece(number int) string {
	return fmt.Sprintf("%s%s.%d%s", pieceDirectory, n.getStem(), number, piece.FileSuffix)
}

// parseBaseName takes the file of a base or of one of its pieces.
func parseBaseName(file string) (name BaseName, ok bool) {
	_, err := fmt.Sscanf(file, "%d-%d-%d.", &name.Time, &name.Shard, &name.Index)
	return name, err == nil
}

// Base is a state from which a shard's log can be replayed. Its records include no write of an intent.
type Base struct {
	BaseName
	ClusterID string `json:"cluster_id"`
	// TxnTable is for txntable.Decode.
	TxnTable []byte `json:"txn_table"`
	// Pieces tile the shard's range, in order.
	Pieces []piece.Descriptor `json:"pieces"`
}

// GetRange returns the shard's range.
func (b *Base) GetRange() keys.Range {
	return keys.Range{Start: b.Pieces[0].Start, End: b.Pieces[len(b.Pieces)-1].End}
}

// ErrPieceLost means that the store has lost a piece since its upload.
var ErrPieceLost = errors.New("a piece of the base has disappeared")

// WriteBase completes a base whose pieces have been written. After any error but ErrPieceLost, it may yet do so.
func (a *Archive) WriteBase(ctx context.Context, base *Base) error {
	for _, written := range base.Pieces {
		if _, err := a.Store.Stat(ctx, written.File); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s", ErrPieceLost, written.File)
		} else if err != nil {
			return err
		}
	}
	base.ClusterID = a.ClusterID
	data, _ := json.Marshal(base) // cannot fail
	return a.writeChecksummed(ctx, base.String(), data)
}

// DeleteBase deletes a base that cannot be completed, and the piece whose upload may have failed.
func (a *Archive) DeleteBase(ctx context.Context, base *Base) error {
	var names []string
	for number := range len(base.Pieces) + 1 {
		names = append(names, base.NamePiece(number))
	}
	return objectstore.DeleteObjects(ctx, a.Store, names)
}

func (a *Archive) readBase(ctx context.Context, name BaseName) (*Base, error) {
	data, err := a.readChecksummed(ctx, name.String())
	if err != nil {
		return nil, err
	}
	return a.decodeBase(name, data)
}

func (a *Archive) decodeBase(name BaseName, data []byte) (*Base, error) {
	base := &Base{}
	err := json.Unmarshal(data, base)
	if err == nil && (base.BaseName != name || base.ClusterID != a.ClusterID || len(base.Pieces) == 0) {
		err = errors.New("it describes another base, or one of another cluster")
	}
	if err != nil {
		return nil, newCorruptionError(name.String(), err)
	}
	return base, nil
}

// ListBases returns the bases, oldest first.
func (a *Archive) ListBases(ctx context.Context) (names []BaseName, err error) {
	for file, err := range a.Store.List(ctx, baseDirectory, "") {
		if err != nil {
			return nil, err
		}
		if name, _ := parseBaseName(file); name.String() == baseDirectory+file {
			names = append(names, name)
		}
	}
	return names, nil
}

// Selection is a base, and the keys for which it is used.
type Selection struct {
	*Base
	Ranges keys.RangeSet
}

// DamagedBaseError is a piece.ErrCorrupt of a base's own file, whose keys are therefore unknown.
type DamagedBaseError struct {
	Name BaseName
	error
}

func (e *DamagedBaseError) Unwrap() error { return e.error }

// SelectBases gives each key of ranges the first of candidates that has it. It may return a DamagedBaseError.
func (a *Archive) SelectBases(
	ctx context.Context, runtime env.Runtime, candidates []BaseName, ranges keys.RangeSet,
) (selections []Selection, uncovered keys.RangeSet, err error) {
	for names := range slices.Chunk(candidates, parallelBaseCount) {
		bases, errs := make([]*Base, len(names)), make([]error, len(names))
		_ = runtime.RunParallel(len(names), func(index int) error { // An error matters only if its base may be needed.
			bases[index], errs[index] = a.readBase(ctx, names[index])
			return nil
		})
		for index, base := range bases {
			if errors.Is(errs[index], piece.ErrCorrupt) {
				return nil, nil, &DamagedBaseError{names[index], errs[index]}
			} else if errs[index] != nil {
				return nil, nil, errs[index]
			}
			if covered := ranges.Intersect(base.GetRange()); len(covered) > 0 {
				selections, ranges = append(selections, Selection{base, covered}), ranges.Remove(base.GetRange())
			}
			if len(ranges) == 0 {
				return selections, nil, nil
			}
		}
	}
	return selections, ranges, nil
}

// ListLatestFirst returns those of names, which ascend, that are at or before time.
func ListLatestFirst(names []BaseName, time ids.Timestamp) []BaseName {
	earlier := slices.DeleteFunc(slices.Clone(names), func(name BaseName) bool { return name.Time > time })
	slices.Reverse(earlier)
	return earlier
}
