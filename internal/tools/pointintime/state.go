// Package pointintime computes, from an archive and without a cluster, the records of some keys at one time.
//
// It replays the log after each key's base into a temporary database, and merges that with the base whenever
// it is read. So it needs disk space only for the keys that have changed.
package pointintime

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// Options configures Replay.
type Options struct {
	// Time is zero for the latest that the archive has of all of Ranges.
	Time   ids.Timestamp
	Ranges keys.RangeSet
	// SpoolDirectory defaults to the temporary directory.
	SpoolDirectory string
	// ReportProgress, if set, receives the rows and bytes of each replayed entry, from several goroutines.
	ReportProgress func(rowCount, byteCount int)
}

// State is the records of some ranges after every entry with a hybrid time up to Time. It is safe for concurrent use.
type State struct {
	Time ids.Timestamp
	// Parts tile the ranges, in order.
	Parts []Part
	// LastVersion is at least every version that a key has had.
	LastVersion ids.Version
	// LacksIdempotencyResults means that a base was taken without some that have not expired at Time.
	LacksIdempotencyResults bool

	reader  *reader
	changes *changeStore
	intents pendingIntents
	// loggedVersion is LastVersion without the versions that releases of intents assign.
	loggedVersion ids.Version
	// mutex guards the state during Replay.
	mutex sync.Mutex
}

// Part is the keys that come from one piece of a base.
type Part struct {
	keys.Range
	Piece piece.Descriptor
	// deleted has the keys that range deletes have covered since the base.
	deleted keys.RangeSet
}

// Replay reads and verifies the log that the state needs, but no piece. The caller closes the result.
func Replay(ctx context.Context, source *archive.Archive, options Options) (*State, error) {
	reader, err := newReader(ctx, source)
	if err == nil && options.Time == 0 {
		options.Time, err = reader.findLatestTime(ctx, options.Ranges)
	}
	if err != nil {
		return nil, err
	}
	selections, err := reader.selectBases(ctx, options.Ranges, options.Time)
	if err != nil {
		return nil, err
	}
	state := &State{Time: options.Time, reader: reader, intents: pendingIntents{preparedAfter: endOfTime}}
	if state.changes, err = openChangeStore(options.SpoolDirectory); err != nil {
		return nil, err
	}
	err = visitInParallel(ctx, selections, func(ctx context.Context, base archive.Selection) error {
		return state.replayLineage(ctx, base, options.ReportProgress)
	})
	if err == nil {
		err = state.intents.findCommits(ctx, reader, state.Time)
	}
	if err != nil {
		return nil, errors.Join(err, state.Close())
	}
	for _, commit := range state.intents.commits {
		state.loggedVersion = max(state.loggedVersion, ids.Version(commit.Version))
	}
	state.LastVersion = state.loggedVersion + ids.Version(state.intents.table.GetStats().LockCount)
	slices.SortFunc(state.Parts, func(a, b Part) int { return bytes.Compare(a.Start, b.Start) })
	return state, nil
}

// Close deletes the temporary database.
func (s *State) Close() error { return s.changes.close() }

func (s *State) replayLineage(ctx context.Context, base archive.Selection, reportProgress func(rowCount, byteCount int)) error {
	table, err := txntable.Decode(base.TxnTable)
	if err != nil {
		return fmt.Errorf("%s: %w", base, err)
	}
	// Children own different keys, so they can share their parent's table.
	txns, writer, lastVersion := newTxnHistory(table), s.changes.newWriter(), base.Pieces[0].LastVersion
	replay := &traversal{reader: s.reader, until: s.Time, visitEnd: s.reader.refuseEnd}
	replay.visit = func(at position, command *statemachine.Command) error {
		lastVersion = max(lastVersion, command.Entry.LastVersion)
		if err := txns.applyCommand(command, s.Time.Sub(at.time)); err != nil {
			return err
		}
		return command.Entry.ApplyEffects(func(effects []byte) error {
			rowCount, err := writer.applyEffects(effects, at.ranges)
			if reportProgress != nil {
				reportProgress(rowCount, len(effects))
			}
			return err
		})
	}
	if err := cmp.Or(replay.traverseFromBase(ctx, base), writer.flush()); err != nil {
		return err
	}
	for _, replayed := range base.Ranges {
		if kv.CheckRestored(txns.applied.GetTable(), replayed) != nil {
			return fmt.Errorf("%w: keys of %v were half restored at %s", ErrNotArchived, replayed, FormatTime(s.Time))
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loggedVersion = max(s.loggedVersion, lastVersion)
	s.intents.addIntents(txns, base.Ranges, s.Time)
	for _, stored := range base.Pieces {
		s.LacksIdempotencyResults = s.LacksIdempotencyResults || stored.LacksIdempotencyResults && s.Time.Sub(base.Time) < pb.IdempotencyWindow
		for _, part := range base.Ranges.Intersect(stored.GetRange()) {
			s.Parts = append(s.Parts, Part{Range: part, Piece: stored, deleted: writer.deleted.Intersect(part)})
		}
	}
	return nil
}
