package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/piece"
)

// A shard's ancestors have lower IDs than it, and its descendants higher ones.

// ErrLineageBroken means that a file is absent or damaged which the restore of a shard's latest state needs.
var ErrLineageBroken = errors.New("the archive has lost a file")

// HasDescendantBase reports whether a base after the time since has keys of shard, and belongs to a later shard.
func (a *Archive) HasDescendantBase(ctx context.Context, runtime env.Runtime, shard *pb.Shard, since ids.Timestamp) (bool, error) {
	names, err := a.listLatestBases(ctx, func(name BaseName) bool { return name.Shard > shard.ShardID() && name.Time > since })
	if err != nil {
		return false, err
	}
	selections, _, err := a.SelectBases(ctx, runtime, names, keys.RangeSet{shard.Range()})
	if errors.Is(err, piece.ErrCorrupt) { // The damage of another shard's base must not stop this log.
		return false, nil
	}
	return len(selections) > 0, err
}

// listLatestBases returns each shard's last base among those that isIncluded accepts, latest first.
func (a *Archive) listLatestBases(ctx context.Context, isIncluded func(BaseName) bool) (latest []BaseName, _ error) {
	names, err := a.ListBases(ctx)
	isListed := map[ids.ShardID]bool{}
	for _, name := range slices.Backward(names) {
		if !isListed[name.Shard] && isIncluded(name) {
			isListed[name.Shard], latest = true, append(latest, name)
		}
	}
	return latest, err
}

// CheckLineage returns ErrLineageBroken unless the latest bases of shard's keys exist, with the log from them to its entry through.
// It checks the sizes of pieces and the names of segments, not their content. A concurrent retention can cause that error once.
func (a *Archive) CheckLineage(ctx context.Context, runtime env.Runtime, shard *pb.Shard, through ids.Index) error {
	check := &lineageCheck{Archive: a, shard: shard, through: through, logEnds: map[logPosition]logEnd{}}
	err := check.checkBases(ctx, runtime)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, piece.ErrCorrupt) {
		return fmt.Errorf("%w: %s", ErrLineageBroken, err.Error())
	}
	return err
}

type lineageCheck struct {
	*Archive
	shard   *pb.Shard
	through ids.Index
	// logEnds has the logs that were checked, since the keys of several parents continue in a merge's child.
	logEnds map[logPosition]logEnd
}

type logPosition struct {
	shard ids.ShardID
	after ids.Index
}

type logEnd struct {
	Cutover
	index ids.Index
}

func (c *lineageCheck) checkBases(ctx context.Context, runtime env.Runtime) error {
	names, err := c.listLatestBases(ctx, func(name BaseName) bool { return name.Shard <= c.shard.ShardID() })
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(names, func(name BaseName) bool { return name.Shard == c.shard.ShardID() }); index >= 0 {
		names = names[index : index+1]
	}
	selections, uncovered, err := c.SelectBases(ctx, runtime, names, keys.RangeSet{c.shard.Range()})
	if err != nil {
		return err
	} else if len(uncovered) > 0 {
		return fmt.Errorf("%w: keys %v have no base", ErrLineageBroken, uncovered[0])
	}
	for _, base := range selections {
		if err := c.checkPieces(ctx, base); err != nil {
			return err
		}
		if err := c.checkLogs(ctx, logPosition{base.Shard, base.Index}, base.Ranges); err != nil {
			return err
		}
	}
	return nil
}

func (c *lineageCheck) checkPieces(ctx context.Context, base Selection) error {
	for _, stored := range base.Pieces {
		if !slices.ContainsFunc(base.Ranges, stored.GetRange().Overlaps) {
			continue
		}
		if info, err := c.Store.Stat(ctx, stored.File); err != nil {
			return err
		} else if info.ByteCount != int64(stored.ByteCount) {
			return fmt.Errorf("%w: %s has %d bytes; expected %d", ErrLineageBroken, stored.File, info.ByteCount, stored.ByteCount)
		}
	}
	return nil
}

// checkLogs follows ranges from start to the checked shard.
func (c *lineageCheck) checkLogs(ctx context.Context, start logPosition, ranges keys.RangeSet) (err error) {
	end, isChecked := c.logEnds[start]
	if !isChecked {
		if end, err = c.findLogEnd(ctx, start); err != nil {
			return err
		}
		c.logEnds[start] = end
	}
	for _, child := range end.Children {
		if inherited := ranges.Intersect(child.Range()); len(inherited) > 0 && child.ShardID() > start.shard {
			if err := c.checkLogs(ctx, logPosition{child.ShardID(), max(end.index, end.ChildIndex)}, inherited); err != nil {
				return err
			}
		}
	}
	return nil
}

// findLogEnd requires the log of an ancestor to reach its cutover.
func (c *lineageCheck) findLogEnd(ctx context.Context, start logPosition) (logEnd, error) {
	chain, err := c.ListChain(ctx, start.shard, start.after, math.MaxInt64)
	isOwn := start.shard == c.shard.ShardID()
	if err != nil || isOwn && chain.Through >= c.through {
		return logEnd{}, err
	}
	if !isOwn && len(chain.Segments) > 0 {
		segment, err := c.ReadSegment(ctx, chain.Segments[len(chain.Segments)-1])
		if err != nil {
			return logEnd{}, err
		} else if len(segment.Children) > 0 {
			return logEnd{segment.Cutover, chain.Through}, nil
		}
	}
	return logEnd{}, fmt.Errorf("%w: no segment has entry %d of shard %d", ErrLineageBroken, chain.Through+1, start.shard)
}
