package pointintime

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

const (
	// prefetchCount segments of a shard are read at once.
	prefetchCount = 8
	// parallelShardCount logs are read at once.
	parallelShardCount = 8
	// maxRelistCount bounds how often a shard's segments may be replaced between their listing and their read.
	maxRelistCount = 8

	endOfTime ids.Timestamp = math.MaxInt64
)

// ErrNotArchived means that a time is outside the interval that the archive covers.
var ErrNotArchived = errors.New("the time is not in the archive")

// unreachedError is an ErrNotArchived that an earlier time avoids.
type unreachedError struct {
	reason string
	// limit is the first time that has the same cause, as far as that is known.
	limit ids.Timestamp
}

func (e *unreachedError) Error() string { return fmt.Sprintf("%v: %s", ErrNotArchived, e.reason) }

func (e *unreachedError) Unwrap() error { return ErrNotArchived }

// ErrGap means that a file is missing, or that the nodes had to drop entries that they could not upload.
var ErrGap = fmt.Errorf("%w: the archive has a gap", piece.ErrCorrupt)

// GapError is an ErrGap that begins with the entry Index of Shard.
type GapError struct {
	Shard      ids.ShardID
	Index      ids.Index
	Keys       keys.Range
	Start, End ids.Timestamp
}

func (e *GapError) Error() string {
	return fmt.Sprintf("%v between %s and %s for keys %v, from entry %d of shard %d; the last time before it is %s",
		ErrGap, FormatTime(e.Start), FormatTime(e.End), e.Keys, e.Index, e.Shard, FormatTime(e.Start-1))
}

func (e *GapError) Unwrap() error { return ErrGap }

// FormatTime returns what --as-of accepts.
func FormatTime(micros ids.Timestamp) string {
	return time.UnixMicro(int64(micros)).UTC().Format(time.RFC3339Nano)
}

// reader follows the logs of an archive from its bases.
type reader struct {
	*archive.Archive
	baseNames []archive.BaseName
}

func newReader(ctx context.Context, source *archive.Archive) (*reader, error) {
	names, err := source.ListBases(ctx)
	return &reader{source, names}, err
}

// baseSelection is the result of archive.SelectBases without the damaged candidates.
type baseSelection struct {
	bases     []archive.Selection
	uncovered keys.RangeSet
	// skipped is the first of those that had to be passed, or nil.
	skipped *archive.DamagedBaseError
}

// selectIntactBases fails for a damaged candidate only if keys stay uncovered, since it may have had them.
func (r *reader) selectIntactBases(ctx context.Context, candidates []archive.BaseName, ranges keys.RangeSet) (result baseSelection, err error) {
	runtime := env.NewSystem()
	defer runtime.Close()
	for {
		result.bases, result.uncovered, err = r.SelectBases(ctx, runtime, candidates, ranges)
		if damage, isDamaged := errors.AsType[*archive.DamagedBaseError](err); isDamaged {
			index := slices.Index(candidates, damage.Name)
			candidates, result.skipped = slices.Concat(candidates[:index], candidates[index+1:]), cmp.Or(result.skipped, damage)
		} else if err == nil && len(result.uncovered) > 0 && result.skipped != nil {
			return result, result.skipped
		} else {
			return result, err
		}
	}
}

// selectBases covers all of ranges.
func (r *reader) selectBases(ctx context.Context, ranges keys.RangeSet, at ids.Timestamp) (baseSelection, error) {
	earlier := archive.ListLatestFirst(r.baseNames, at)
	selected, err := r.selectIntactBases(ctx, earlier, ranges)
	if err != nil || len(selected.uncovered) == 0 {
		return selected, err
	}
	later, err := r.selectIntactBases(ctx, r.baseNames[len(earlier):], selected.uncovered)
	if err != nil {
		return baseSelection{}, err
	} else if len(later.uncovered) > 0 {
		return baseSelection{}, fmt.Errorf("%w: keys %v have no base", ErrNotArchived, later.uncovered[0])
	}
	last := later.bases[len(later.bases)-1]
	return baseSelection{}, fmt.Errorf("%w: keys %v can be restored only from %s on", ErrNotArchived, last.Ranges[0], FormatTime(last.Time))
}

// position is an entry of a shard, and the keys that follow it from there.
type position struct {
	shard  *pb.Shard
	ranges keys.RangeSet
	index  ids.Index
	time   ids.Timestamp
	// checksum is that of the entry, or zero if it is unknown.
	checksum uint32
	// isAfterMerge means that the position is the start of a merge's child, where another parent may arrive too.
	isAfterMerge bool
	// replayed is nil unless the traversal is a replay.
	replayed *shardReplay
}

// traversal visits the entries that follow some bases, each once, and a parent's before its children's. Its functions run concurrently.
type traversal struct {
	*reader
	// Entries before from may be skipped. Each log is left at its first entry after until.
	from, until ids.Timestamp
	visit       func(position, *statemachine.Command) error
	// visitEnd receives the last entry of each log that ends before that.
	visitEnd func(context.Context, position) error
	// These may be nil. enterBase may change the position. leaveShard precedes enterChild, which is called for each of the child's parents.
	enterBase  func(*position, archive.Selection) error
	leaveShard func(last position, hasChildren bool) error
	enterChild func(child *position, parent position)
}

// refuseEnd returns why the keys of last cannot be restored to a later time.
func (r *reader) refuseEnd(ctx context.Context, last position) error {
	selected, err := r.selectIntactBases(ctx, r.baseNames[len(archive.ListLatestFirst(r.baseNames, last.time)):], last.ranges)
	if err != nil {
		return err
	} else if later := selected.bases; len(later) > 0 && later[0].Shard != last.shard.ShardID() { // A shard's own base can be ahead of its log.
		if isAwaited, err := r.isUploadAwaited(ctx, last, later[0].Shard, later[0].Index); err != nil || !isAwaited {
			return cmp.Or(err, error(&GapError{last.shard.ShardID(), last.index + 1, later[0].Ranges[0], last.time, later[0].Time}))
		}
	}
	return &unreachedError{fmt.Sprintf("the log of keys %v ends at %s", last.shard.Range(), FormatTime(last.time)), last.time}
}

// traverseBases proceeds in rounds, each of which takes the shards whose parents are done.
func (t *traversal) traverseBases(ctx context.Context, bases []archive.Selection) error {
	var pending []*position
	for _, base := range bases {
		at := &position{
			shard:  &pb.Shard{Id: uint64(base.Shard), Start: base.GetRange().Start, End: base.GetRange().End},
			ranges: base.Ranges, index: base.Index, time: base.Time,
		}
		if pending = append(pending, at); t.enterBase != nil {
			if err := t.enterBase(at, base); err != nil {
				return err
			}
		}
	}
	for len(pending) > 0 {
		var ready, waiting []*position
		for _, at := range pending {
			// An ancestor has a lower ID.
			if at.isAfterMerge && slices.ContainsFunc(pending, func(other *position) bool {
				return other.shard.Id < at.shard.Id && slices.ContainsFunc(other.ranges, at.shard.Range().Overlaps)
			}) {
				waiting = append(waiting, at)
			} else {
				ready = append(ready, at)
			}
		}
		cutovers, err := t.traverseShards(ctx, ready)
		if err != nil {
			return err
		}
		for index, parent := range ready {
			waiting = t.addChildren(waiting, *parent, cutovers[index])
		}
		pending = waiting
	}
	return nil
}

func (t *traversal) traverseShards(ctx context.Context, positions []*position) ([]archive.Cutover, error) {
	cutovers := make([]archive.Cutover, len(positions))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelShardCount)
	for index, at := range positions {
		group.Go(func() (err error) {
			if cutovers[index], err = t.traverseShard(ctx, at); err == nil && t.leaveShard != nil {
				err = t.leaveShard(*at, len(cutovers[index].Children) > 0)
			}
			return err
		})
	}
	return cutovers, group.Wait()
}

// addChildren appends to pending the children that have keys of parent, or adds those keys to a merge's child that it has.
func (t *traversal) addChildren(pending []*position, parent position, cutover archive.Cutover) []*position {
	for _, shard := range cutover.Children {
		inherited := parent.ranges.Intersect(shard.Range())
		if len(inherited) == 0 {
			continue
		}
		child, isMerge := &position{shard: shard}, cutover.ChildIndex != 0
		if index := slices.IndexFunc(pending, func(other *position) bool { return isMerge && other.shard.Id == shard.Id }); index >= 0 {
			child = pending[index]
		} else {
			pending = append(pending, child)
		}
		child.ranges, child.isAfterMerge = keys.NewRangeSet(slices.Concat(child.ranges, inherited)), isMerge
		child.index, child.time = max(child.index, parent.index, cutover.ChildIndex), max(child.time, parent.time)
		if t.enterChild != nil {
			t.enterChild(child, parent)
		}
	}
	return pending
}

// traverseShard returns the shard's cutover, if it gets there.
func (t *traversal) traverseShard(ctx context.Context, at *position) (none archive.Cutover, _ error) {
	for relistCount := 0; ; relistCount++ {
		chain, err := t.ListChain(ctx, at.shard.ShardID(), at.index, t.until)
		if err != nil {
			return none, err
		}
		for ; len(chain.Segments) > 1 && chain.Segments[0].Time < t.from; chain.Segments = chain.Segments[1:] {
			at.index, at.time, at.checksum = chain.Segments[0].Through, cmp.Or(chain.Segments[0].Time, at.time), 0
		}
		cutover, err := t.traverseSegments(ctx, at, chain.Segments)
		switch {
		case errors.Is(err, errSegmentAbsent) && relistCount < maxRelistCount:
			continue
		case err != nil, at.time > t.until:
			return none, err
		case chain.AfterGap == nil && len(cutover.Children) > 0:
			return cutover, nil
		}
		err = t.finishChain(ctx, *at, chain.AfterGap)
		if errors.Is(err, ErrGap) { // The entries may have arrived since the listing.
			if next, listErr := t.ListChain(ctx, at.shard.ShardID(), at.index, at.time); listErr == nil && next.Through > at.index {
				continue
			}
		}
		return none, err
	}
}

// finishChain takes missing entries whose upload is awaited for the end of the log. afterGap may be nil.
func (t *traversal) finishChain(ctx context.Context, last position, afterGap *archive.SegmentName) error {
	if afterGap != nil {
		if isAwaited, err := t.isUploadAwaited(ctx, last, afterGap.Shard, afterGap.After); err != nil || !isAwaited {
			return cmp.Or(err, error(&GapError{last.shard.ShardID(), last.index + 1, last.shard.Range(), last.time, afterGap.Time}))
		}
	}
	return t.visitEnd(ctx, last)
}

var errSegmentAbsent = fmt.Errorf("%w: a segment has disappeared", piece.ErrCorrupt)

// traverseSegments returns the cutover of the last segment.
func (t *traversal) traverseSegments(ctx context.Context, at *position, names []archive.SegmentName) (cutover archive.Cutover, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		*archive.Segment
		err error
	}
	var reads []chan result
	for ; len(names)+len(reads) > 0; reads = reads[1:] {
		for ; len(names) > 0 && len(reads) < prefetchCount; names = names[1:] {
			name, read := names[0], make(chan result, 1)
			go func() {
				segment, err := t.ReadSegment(ctx, name)
				read <- result{segment, cmp.Or(ctx.Err(), err)}
			}()
			reads = append(reads, read)
		}
		segment := <-reads[0]
		if errors.Is(segment.err, fs.ErrNotExist) {
			return archive.Cutover{}, fmt.Errorf("%w: %s", errSegmentAbsent, segment.err.Error())
		} else if segment.err != nil {
			return archive.Cutover{}, segment.err
		}
		if segment.Contradicts(at.index, at.checksum) {
			return archive.Cutover{}, fmt.Errorf("%w: the archive joins two histories of shard %d at entry %d; the last time before that is %s",
				piece.ErrCorrupt, at.shard.Id, at.index, FormatTime(at.time-1))
		}
		if err := t.visitCommands(at, segment.Commands); err != nil || at.time > t.until {
			return archive.Cutover{}, err
		}
		cutover, at.checksum = segment.Cutover, segment.GetChecksum(at.index)
	}
	return cutover, nil
}

func (t *traversal) visitCommands(at *position, commands []statemachine.Command) error {
	for index := range commands {
		command := &commands[index]
		if command.ID.Index <= at.index {
			continue
		}
		if at.index, at.time = command.ID.Index, cmp.Or(command.Entry.HybridTime, at.time); at.time > t.until {
			break
		}
		if at.time < t.from {
			continue
		}
		if err := t.visit(*at, command); err != nil {
			return fmt.Errorf("entry %d of shard %d: %w", at.index, at.shard.Id, err)
		}
	}
	return nil
}

// findLatestTime returns the latest time before limit that the logs of all of ranges have passed.
// An earlier time can need an earlier base, whose log may not have reached the later one yet.
func (r *reader) findLatestTime(ctx context.Context, ranges keys.RangeSet, limit ids.Timestamp) (ids.Timestamp, error) {
	var mutex sync.Mutex
	latest := limit - 1
	search := &traversal{reader: r, from: endOfTime, visitEnd: func(_ context.Context, last position) error {
		mutex.Lock()
		defer mutex.Unlock()
		latest = min(latest, last.time-1)
		return nil
	}}
	for search.until != latest {
		search.until = latest
		selected, err := r.selectBases(ctx, ranges, latest)
		if err == nil {
			err = search.traverseBases(ctx, selected.bases)
		}
		if err != nil {
			return 0, err
		} else if selected.skipped != nil && selected.skipped.Name.Time > latest { // The keys may continue from that base.
			return 0, selected.skipped
		}
	}
	return latest, nil
}
