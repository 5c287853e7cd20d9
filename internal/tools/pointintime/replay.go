package pointintime

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// shardReplay is what a replay knows of one shard. Its table is right only for the position's ranges.
type shardReplay struct {
	txns        *txnHistory
	writer      *changeWriter
	lastVersion ids.Version
	// clearTime is zero unless a restore has cleared some of the keys by that time, and not released them.
	clearTime ids.Timestamp
}

// updateClearTime takes now as the clear time if there was none.
func (r *shardReplay) updateClearTime(ranges keys.RangeSet, now ids.Timestamp) {
	if slices.ContainsFunc(ranges, func(span keys.Range) bool { return kv.CheckRestored(r.txns.applied.GetTable(), span) != nil }) {
		r.clearTime = cmp.Or(r.clearTime, now)
	} else {
		r.clearTime = 0
	}
}

// logReplay applies the logs after some bases to a State.
type logReplay struct {
	*State
	reportProgress func(rowCount, byteCount int)

	// mutex also guards the State.
	mutex   sync.Mutex
	deleted []keys.Range
	// halfRestored is the earliest such refusal, or nil.
	halfRestored *unreachedError
}

func (s *State) replayLogs(ctx context.Context, bases []archive.Selection, reportProgress func(rowCount, byteCount int)) error {
	r := &logReplay{State: s, reportProgress: reportProgress}
	if err := (&traversal{
		reader: s.reader, until: s.Time, visit: r.applyCommand, visitEnd: s.reader.refuseEnd,
		enterBase: r.enterBase, leaveShard: r.leaveShard, enterChild: r.enterChild,
	}).traverseBases(ctx, bases); err != nil {
		return err
	} else if r.halfRestored != nil {
		return r.halfRestored
	}
	deleted := keys.NewRangeSet(r.deleted)
	for _, base := range slices.Backward(bases) {
		s.Bases = append(s.Bases, base.BaseName)
		for _, stored := range base.Pieces {
			s.LacksIdempotencyResults = s.LacksIdempotencyResults || stored.LacksIdempotencyResults && s.Time.Sub(base.Time) < pb.IdempotencyWindow
			for _, part := range base.Ranges.Intersect(stored.GetRange()) {
				s.Parts = append(s.Parts, Part{Range: part, Piece: stored, deleted: deleted})
			}
		}
	}
	return nil
}

func (r *logReplay) enterBase(at *position, base archive.Selection) error {
	table, err := txntable.Decode(base.TxnTable)
	if err != nil {
		return fmt.Errorf("%s: %w", base, err)
	}
	at.replayed = &shardReplay{txns: newTxnHistory(table), writer: r.changes.newWriter(), lastVersion: base.Pieces[0].LastVersion}
	at.replayed.updateClearTime(at.ranges, at.time)
	return nil
}

// enterChild divides and joins the tables as the replicas do.
func (r *logReplay) enterChild(child *position, parent position) {
	table, sibling := parent.replayed.txns.applied.GetTable().CopyRange(child.shard.Range().Intersect(parent.shard.Range())), child.replayed
	clearTime := parent.replayed.clearTime
	if sibling != nil {
		if siblingTable := sibling.txns.applied.GetTable(); bytes.Equal(parent.shard.Start, child.shard.Start) {
			table = txntable.Merge(table, siblingTable, parent.shard.End)
		} else {
			table = txntable.Merge(siblingTable, table, parent.shard.Start)
		}
		clearTime = min(cmp.Or(clearTime, sibling.clearTime), cmp.Or(sibling.clearTime, clearTime))
	}
	child.replayed = &shardReplay{txns: newTxnHistory(table), writer: r.changes.newWriter(), clearTime: clearTime}
	if maps.Copy(child.replayed.txns.recent, parent.replayed.txns.recent); sibling != nil {
		maps.Copy(child.replayed.txns.recent, sibling.txns.recent)
	}
	child.replayed.updateClearTime(child.ranges, child.time)
}

func (r *logReplay) applyCommand(at position, command *statemachine.Command) error {
	shard := at.replayed
	shard.lastVersion = max(shard.lastVersion, command.Entry.LastVersion)
	if err := shard.txns.applyCommand(command, r.Time.Sub(at.time)); err != nil {
		return err
	} else if len(command.Entry.TxnChanges) > 0 {
		shard.updateClearTime(at.ranges, at.time)
	}
	if expiry, err := command.Entry.ReadMissingResultsExpiry(); err != nil {
		return err
	} else if expiry > r.Time {
		r.mutex.Lock()
		r.LacksIdempotencyResults = true
		r.mutex.Unlock()
	}
	return command.Entry.ApplyEffects(func(effects []byte) error {
		rowCount, err := shard.writer.applyEffects(effects, at.ranges)
		if r.reportProgress != nil {
			r.reportProgress(rowCount, len(effects))
		}
		return err
	})
}

func (r *logReplay) leaveShard(last position, hasChildren bool) error {
	shard := last.replayed
	if err := shard.writer.flush(); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deleted, r.loggedVersion = append(r.deleted, shard.writer.deleted...), max(r.loggedVersion, shard.lastVersion)
	if shard.writer = nil; hasChildren {
		return nil
	}
	if shard.clearTime != 0 && (r.halfRestored == nil || shard.clearTime < r.halfRestored.limit) {
		r.halfRestored = &unreachedError{fmt.Sprintf("keys of %v were half restored at %s, by a prefix restore that had cleared them by %s",
			last.shard.Range(), FormatTime(r.Time), FormatTime(shard.clearTime)), shard.clearTime}
	}
	for _, span := range last.ranges {
		for _, undone := range shard.txns.applied.GetTable().ListUndoneWrites(span) {
			r.undone.ApplyChange(&statepb.TxnChange{UndoneWrites: undone})
		}
	}
	r.intents.addIntents(shard.txns, last.ranges, r.Time)
	return nil
}
