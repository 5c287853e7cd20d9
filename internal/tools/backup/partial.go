package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// ErrPartial marks a backup that lacks keys which its reader needs.
var ErrPartial = errors.New("the backup is partial")

// ErrLockedKeys is ErrPartial for a reader whose keys are all in the backup, but may lack acknowledged writes.
var ErrLockedKeys = fmt.Errorf("%w", ErrPartial)

// OmitLostShards returns cluster without the shards that do not serve. Their pieces are empty, and marked as missing.
// If all serve, it returns cluster itself.
func OmitLostShards(ctx context.Context, cluster Source) (Source, error) {
	routes, err := cluster.ListRoutes(ctx, keys.Range{})
	if err != nil {
		return nil, err
	}
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(parallelProbeCount)
	for index, route := range routes {
		probes.Go(func() error {
			err := checkShardIsLost(ctx, cluster, route)
			if status.Code(err) == codes.FailedPrecondition {
				routes[index], err = nil, nil
			}
			return err
		})
	}
	err = probes.Wait()
	if routes = slices.DeleteFunc(routes, func(route *pb.Route) bool { return route == nil }); len(routes) == 0 {
		return cluster, err
	}
	return &FilledSource{Source: cluster, LostRoutes: routes}, err
}

// isOmitted reports whether source has no records for the shard of key.
func isOmitted(source Source, key []byte) bool {
	filled, isFilled := source.(*FilledSource)
	return isFilled && filled.earlier == nil && filled.findLostRoute(key) != nil
}

// ListMissingRanges returns the keys of which a partial backup holds nothing.
func (m Manifest) ListMissingRanges() (missing []keys.Range) {
	for _, piece := range m.Pieces {
		if piece.IsMissing {
			missing = append(missing, piece.GetRange())
		}
	}
	return missing
}

// ListLockedKeys returns, in order, the keys that may lack an acknowledged write although their shards served.
func (m Manifest) ListLockedKeys() (locked [][]byte) {
	for _, piece := range m.Pieces {
		locked = append(locked, piece.LockedKeys...)
	}
	return locked
}

// ListLockedKeysIn returns those of ListLockedKeys that lie in ranges.
func (m Manifest) ListLockedKeysIn(ranges ...keys.Range) [][]byte {
	return slices.DeleteFunc(m.ListLockedKeys(), func(key []byte) bool {
		return !slices.ContainsFunc(ranges, func(span keys.Range) bool { return span.Contains(key) })
	})
}

// mayHaveUnnamedLockedKeys also covers each piece of a partial backup by the command of v0.5.0, which recorded no locked keys.
func (m Manifest) mayHaveUnnamedLockedKeys(piece Piece) bool {
	return piece.HasUnnamedLockedKeys || m.FormatVersion == formatVersionWithGaps && !m.HasCheckedLocks && !piece.IsMissing
}

// ListLockedRangesIn returns the parts of ranges in which any key may be a locked key that ListLockedKeys lacks.
func (m Manifest) ListLockedRangesIn(ranges ...keys.Range) (locked keys.RangeSet) {
	for _, piece := range m.Pieces {
		if m.mayHaveUnnamedLockedKeys(piece) {
			locked = append(locked, keys.NewRangeSet(ranges).Intersect(piece.GetRange())...)
		}
	}
	return locked
}

// checkCovers refuses a partial backup that lacks any key of ranges, or may lack a write of one.
func (m Manifest) checkCovers(ranges ...keys.Range) error {
	missing := slices.DeleteFunc(m.ListMissingRanges(), func(span keys.Range) bool { return !slices.ContainsFunc(ranges, span.Overlaps) })
	if len(missing) > 0 {
		return fmt.Errorf("%w: it lacks keys %v", ErrPartial, missing)
	}
	// The lost shards of a backup without missing ranges were declared lost for good, so nothing can decide its locked keys.
	// A partial backup by the command of v0.5.0 stays as usable as it was, since none of its pieces is known to have had a lock.
	if len(m.ListMissingRanges()) == 0 || m.FormatVersion < formatVersionWithLockedKeys {
		return nil
	}
	if locked := m.ListLockedKeysIn(ranges...); len(locked) > 0 {
		return fmt.Errorf("%w: %d locked keys may lack an acknowledged write, such as %.100q", ErrLockedKeys, len(locked), locked[0])
	}
	if locked := m.ListLockedRangesIn(ranges...); len(locked) > 0 {
		return fmt.Errorf("%w: keys %v may lack acknowledged writes, because their node could not name its locked keys", ErrLockedKeys, locked)
	}
	return nil
}
