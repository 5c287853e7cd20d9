package backup

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// `shard recover` can lose acknowledged loads. It gives the shard a generation in an epoch above all others,
// which splits, merges and moves keep. So a command stores the highest epoch before its first load. It compares
// the routes with that before it deletes its durable state, and again afterwards, as that can wait for a recovery.

// ErrShardRecovered means that an import or a restore may have lost records.
var ErrShardRecovered = errors.New("'shard recover' may have lost loaded records")

// recoveryCheck detects the recoveries that concern one import or restore.
type recoveryCheck struct {
	store      Store
	startEpoch uint64
	// isLoaded reports whether the command writes keys of a shard's range.
	isLoaded func(keys.Range) bool
	remedy   string
}

// listKnownRoutes includes the client's routes, because it can use a recovered shard before every node knows that.
func (c *recoveryCheck) listKnownRoutes(ctx context.Context) ([]*pb.Route, error) {
	routes, err := listAllRoutes(ctx, c.store)
	return append(routes, c.store.ListCachedRoutes()...), err
}

func getRecoveryEpoch(route *pb.Route) uint64 {
	return route.GetShard().GetGeneration() / ids.RecoveryEpochStride
}

func (c *recoveryCheck) readStartEpoch(ctx context.Context) error {
	routes, err := c.listKnownRoutes(ctx)
	for _, route := range routes {
		c.startEpoch = max(c.startEpoch, getRecoveryEpoch(route))
	}
	return err
}

// listRecoveredRanges returns the loaded ranges that have an epoch above epoch.
func (c *recoveryCheck) listRecoveredRanges(ctx context.Context, epoch uint64) (recovered keys.RangeSet, _ error) {
	routes, err := c.listKnownRoutes(ctx)
	for _, route := range routes {
		if getRecoveryEpoch(route) > epoch && c.isLoaded(route.Shard.Range()) {
			recovered = recovered.Add(route.Shard.Range())
		}
	}
	return recovered, err
}

// checkRoutes returns ErrShardRecovered if a loaded range has an epoch above startEpoch.
func (c *recoveryCheck) checkRoutes(ctx context.Context) error {
	recovered, err := c.listRecoveredRanges(ctx, c.startEpoch)
	if len(recovered) == 0 {
		return err
	}
	return fmt.Errorf("%w in keys %v; %s", ErrShardRecovered, recovered, c.remedy)
}

// checkResult replaces the results that a recovery can falsify: success,
// and ErrInUse, because a lost mark or fence looks like another command's work.
func (c *recoveryCheck) checkResult(ctx context.Context, result error) error {
	if result != nil && !errors.Is(result, ErrInUse) {
		return result
	}
	if err := c.checkRoutes(ctx); result == nil || errors.Is(err, ErrShardRecovered) {
		return err
	}
	return result
}
