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

// ErrLineageBroken means that a file is absent or damaged which the restore of a shard's keys needs.
var ErrLineageBroken = errors.New("the archive has lost a file")

// HasDescendantBase reports whether a base after the time since has keys of shard, and belongs to a later shard.
func (a *Archive) HasDescendantBase(ctx context.Context, runtime env.Runtime, shard *pb.Shard, since ids.Timestamp) (bool, error) {
	names, err := a.ListBases(ctx)
	if err != nil {
		return false, err
	}
	names = listLatestBases(names, func(name BaseName) bool { return name.Shard > shard.ShardID() && name.Time > since })
	selections, _, err := a.SelectBases(ctx, runtime, names, keys.RangeSet{shard.Range()})
	if errors.Is(err, piece.ErrCorrupt) { // The damage of another shard's base must not stop this log.
		return false, nil
	}
	return len(selections) > 0, err
}

// listLatestBases returns each shard's last base among those that isIncluded accepts, latest first.
func listLatestBases(names []BaseName, isIncluded func(BaseName) bool) (latest []BaseName) {
	isListed := map[ids.ShardID]bool{}
	for _, name := range slices.Backward(names) {
		if !isListed[name.Shard] && isIncluded(name) {
			isListed[name.Shard], latest = true, append(latest, name)
		}
	}
	return latest
}

// Lineage is the files that restore the keys of Shard to any time from Since on, up to its entry Through.
type Lineage struct {
	Shard   *pb.Shard
	Through ids.Index
	// Keys without a base at or before Since begin with their first, if that is no later than MaxFirstBaseTime.
	Since, MaxFirstBaseTime ids.Timestamp
}

// Source is the bases and the log that one shard of a Lineage has from Index on.
type Source struct {
	Shard ids.ShardID
	Range keys.Range
	Index ids.Index
}

// CheckLineage returns ErrLineageBroken unless the first bases of lineage exist, with all its log. It checks the sizes
// of pieces and the names of segments, not their content. A concurrent retention can cause that error once.
func (a *Archive) CheckLineage(ctx context.Context, runtime env.Runtime, lineage Lineage) ([]Source, error) {
	check := &lineageCheck{Archive: a, Lineage: lineage, logEnds: map[logPosition]logEnd{}}
	err := check.checkBases(ctx, runtime)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, piece.ErrCorrupt) {
		return nil, fmt.Errorf("%w: %s", ErrLineageBroken, err.Error())
	}
	return check.sources, err
}

type lineageCheck struct {
	*Archive
	Lineage
	// logEnds has the logs that were checked, since the keys of several parents continue in a merge's child.
	logEnds map[logPosition]logEnd
	sources []Source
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
	allNames, err := c.ListBases(ctx)
	if err != nil {
		return err
	}
	allNames = slices.DeleteFunc(allNames, func(name BaseName) bool { return name.Shard > c.Shard.ShardID() })
	names := listLatestBases(allNames, func(name BaseName) bool { return name.Time <= c.Since })
	if index := slices.IndexFunc(names, func(name BaseName) bool { return name.Shard == c.Shard.ShardID() }); index >= 0 {
		names = names[index : index+1]
	} else {
		names = append(names, slices.DeleteFunc(allNames, func(name BaseName) bool { return name.Time <= c.Since || name.Time > c.MaxFirstBaseTime })...)
	}
	selections, uncovered, err := c.SelectBases(ctx, runtime, names, keys.RangeSet{c.Shard.Range()})
	if err != nil {
		return err
	} else if len(uncovered) > 0 {
		return fmt.Errorf("%w: keys %v lack a base", ErrLineageBroken, uncovered[0])
	}
	for _, base := range selections {
		if err := c.checkPieces(ctx, base); err != nil {
			return err
		}
		if err := c.checkLogs(ctx, Source{base.Shard, base.GetRange(), base.Index}, base.Ranges); err != nil {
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

// checkLogs follows ranges from source to the checked shard.
func (c *lineageCheck) checkLogs(ctx context.Context, source Source, ranges keys.RangeSet) (err error) {
	if index := slices.IndexFunc(c.sources, func(other Source) bool { return other.Shard == source.Shard }); index >= 0 {
		c.sources[index].Index = min(c.sources[index].Index, source.Index)
	} else {
		c.sources = append(c.sources, source)
	}
	start := logPosition{source.Shard, source.Index}
	end, isChecked := c.logEnds[start]
	if !isChecked {
		if end, err = c.findLogEnd(ctx, start); err != nil {
			return err
		}
		c.logEnds[start] = end
	}
	for _, child := range end.Children {
		if inherited := ranges.Intersect(child.Range()); len(inherited) > 0 && child.ShardID() > start.shard {
			if err := c.checkLogs(ctx, Source{child.ShardID(), child.Range(), max(end.index, end.ChildIndex)}, inherited); err != nil {
				return err
			}
		}
	}
	return nil
}

// findLogEnd requires the log of an ancestor to reach its cutover.
func (c *lineageCheck) findLogEnd(ctx context.Context, start logPosition) (logEnd, error) {
	chain, err := c.ListChain(ctx, start.shard, start.after, math.MaxInt64)
	isOwn := start.shard == c.Shard.ShardID()
	if err != nil || isOwn && chain.Through >= c.Through {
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
