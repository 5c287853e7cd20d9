package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/shard/piece"
)

// Each section of a backup has a mark, as a range of an import has; see import_mark.go. At each shard
// boundary, the mark hands the rest of the section to one child. The restore's marker takes the place of the root.

// commandLoadCount bounds the memory of the sections that the command itself reads.
const commandLoadCount = 64

func (r *restoreRun) restoreRecords(ctx context.Context) error {
	routes, err := listAllRoutes(ctx, r.store)
	if err != nil {
		return err
	}
	r.progress.startPhase("restored", r.backup.getByteCount())
	err = visitSections(ctx, interleaveShards(r.backup.sections, listShardStarts(routes)), countParallelLoads(routes), r.restoreSection)
	switch {
	case err == nil:
		r.progress.add(int(r.earlierProgress.RecordCount.Load()), int(r.earlierProgress.ByteCount.Load()))
	case errors.Is(err, errImportFinished):
		return errMarkerLost
	case isRejected(err, client.ReasonInvalid):
		return fmt.Errorf("%w; %w", err, ErrPartlyWritten)
	}
	return err
}

// interleaveShards orders sections so that all shards of the target fill side by side, and end together.
func interleaveShards(sections []*section, shardStarts [][]byte) []*section {
	sectionsByShard := map[int][]*section{}
	for _, next := range sections {
		shardIndex := countKeysThrough(shardStarts, next.FirstKey)
		sectionsByShard[shardIndex] = append(sectionsByShard[shardIndex], next)
	}
	shares := map[*section]float64{}
	for _, ofShard := range sectionsByShard {
		for index, next := range ofShard {
			shares[next] = float64(index) / float64(len(ofShard))
		}
	}
	return slices.SortedStableFunc(slices.Values(sections), func(a, b *section) int { return cmp.Compare(shares[a], shares[b]) })
}

// sectionLoad is one run's work on a section.
type sectionLoad struct {
	*restoreRun
	section *section
	// mark is the last of the section's marks.
	mark *loadMark
	// earlierConflictCount is the part of mark's count that an earlier run has reported.
	earlierConflictCount int64
}

func (r *restoreRun) restoreSection(ctx context.Context, next *section) error {
	if len(next.FirstKey) == 0 {
		r.progress.add(0, int(next.ByteCount))
		return nil
	}
	l := &sectionLoad{restoreRun: r, section: next}
	handledKey, err := l.openLastMark(ctx)
	if err != nil {
		return err
	}
	if recordCount, isComplete := r.completeSections.Load(next); isComplete {
		r.earlierProgress.add(recordCount.(int), int(next.ByteCount))
		r.progress.TotalBytes.Add(-int64(next.ByteCount))
		return nil
	}
	if len(handledKey) > 0 {
		if err := r.reportDeletedRecords(ctx, next, handledKey); err != nil {
			return err
		}
	}
	for isFinished := false; !isFinished && err == nil; {
		isFinished, err = l.loadFromNextShard(ctx)
	}
	return err
}

// openLastMark returns the last key that earlier runs have handled.
func (l *sectionLoad) openLastMark(ctx context.Context) (handledKey []byte, _ error) {
	id := sha256.Sum256(fmt.Appendf(nil, "%s %x", l.marker.getValue().LoadID, l.section.FirstKey))
	name := markName{start: l.section.FirstKey, id: slices.Concat(l.marker.getValue().GuardID, id[:markIDBytes]), parentGeneration: l.markGeneration}
	for ; ; name = l.mark.getChildName(0) {
		if err := l.openMark(ctx, name); err != nil {
			return nil, err
		}
		if len(l.mark.state.LastKey) > 0 {
			handledKey = l.mark.state.LastKey
		}
		if l.earlierConflictCount = l.mark.state.ConflictCount; !l.mark.isDivided() {
			return handledKey, nil
		}
	}
}

func (l *sectionLoad) openMark(ctx context.Context, name markName) (err error) {
	if l.mark, err = createMark(ctx, l.store, name); err != nil {
		return err
	}
	l.mutex.Lock()
	l.marks = append(l.marks, l.mark.markName)
	l.mutex.Unlock()
	return repeatWhileOverloaded(ctx, func() error { return l.marker.checkOwnership(ctx) })
}

// followMark follows each change of the mark's state.
func (l *sectionLoad) followMark(ctx context.Context) error {
	for ; ; l.earlierConflictCount = 0 {
		if l.mark.state.ConflictCount > l.earlierConflictCount {
			return fmt.Errorf("%w: another client wrote key %.100q, or many keys near it, during the restore", ErrNotEmpty, l.mark.state.FirstConflictingKey)
		}
		if !l.mark.isDivided() {
			return nil
		}
		if err := l.openMark(ctx, l.mark.getChildName(0)); err != nil {
			return err
		}
	}
}

// loadFromNextShard lets the leader of the mark's shard load its part of the section. If that fails, the command loads all the rest.
func (l *sectionLoad) loadFromNextShard(ctx context.Context) (isFinished bool, _ error) {
	nodeID, slots, err := l.leaders.findLeader(ctx, l.mark.start)
	if err == nil {
		err = slots.Acquire(ctx, 1)
	}
	if err != nil {
		return false, err
	}
	defer slots.Release(1)
	if !l.backup.readers.loadSection(ctx, nodeID, l.backup.store, l.section, l.mark.markName) {
		return true, l.loadByCommand(ctx)
	}
	if l.mark, err = readMark(ctx, l.store, l.mark.markName); err != nil {
		return false, err
	}
	if isFinished = !l.mark.isDivided(); isFinished {
		l.progress.add(int(l.section.RecordCount), int(l.section.ByteCount))
	}
	return isFinished, l.followMark(ctx)
}

// loadByCommand may start from an outdated state of the mark, which its first load then only updates.
func (l *sectionLoad) loadByCommand(ctx context.Context) error {
	if err := l.commandSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.commandSlots.Release(1)
	return l.section.readBlocks(ctx, func(content *pb.LoadRequest, byteCount int) error {
		for {
			records := piece.SelectNextLoad(content.Records, l.mark.start, l.mark.state.LastKey)
			if len(records) == 0 {
				l.progress.add(len(content.Records), byteCount)
				return nil
			}
			if err := l.mark.loadRecords(ctx, records, false); err != nil {
				return err
			}
			if err := l.followMark(ctx); err != nil {
				return err
			}
		}
	})
}

// reportDeletedRecords names the section's keys through handledKey that are absent, and have not expired.
func (r *restoreRun) reportDeletedRecords(ctx context.Context, next *section, handledKey []byte) error {
	_, err := r.visitMissingRecords(ctx, next, func(missing []client.Record) error {
		deleted, err := r.expiry.listDeleted(ctx, slices.DeleteFunc(missing, func(record client.Record) bool {
			return bytes.Compare([]byte(record.Key), handledKey) > 0
		}))
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, record := range deleted {
			r.missingCount++
			notifyMissingKey(r.backup.Notify, record.Key)
		}
		return err
	})
	return err
}
