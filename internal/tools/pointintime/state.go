// Package pointintime computes, from an archive and without a cluster, the records of some keys at one time.
//
// It replays the log after each key's base into a temporary database, and merges that with the base whenever
// it is read. So it needs disk space only for the keys that have changed.
package pointintime

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// Options configures Replay.
type Options struct {
	// Time is zero for the latest to which all of Ranges can be restored.
	Time   ids.Timestamp
	Ranges keys.RangeSet
	// Bases, if set, are the State.Bases of an earlier replay with this Time and Ranges, whose parts this one then repeats.
	Bases []archive.BaseName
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
	// Bases ascend by time.
	Bases []archive.BaseName
	// LastVersion is at least every version that a key has had.
	LastVersion ids.Version
	// LacksIdempotencyResults means that a base, or the log after it, marks some as missing that have not expired at Time.
	LacksIdempotencyResults bool

	reader  *reader
	changes *changeStore
	intents pendingIntents
	// undone has only the writes that restores of prefixes had undone by Time.
	undone txntable.Table
	// loggedVersion is LastVersion without the versions that releases of intents assign.
	loggedVersion ids.Version
}

// Part is the keys that come from one piece of a base.
type Part struct {
	keys.Range
	Piece piece.Descriptor
	// deleted has the keys, of all parts, that range deletes have covered since their bases.
	deleted keys.RangeSet
}

// Replay reads and verifies the log that the state needs, but no piece. The caller closes the result.
func Replay(ctx context.Context, source *archive.Archive, options Options) (*State, error) {
	reader, err := newReader(ctx, source)
	if err != nil {
		return nil, err
	} else if options.Time != 0 {
		state, _, err := replayAt(ctx, reader, options)
		return state, err
	}
	// The latest time is the greatest that a replay accepts. Only a replay finds the transactions' homes, and the half restored keys.
	for needed, limit := options.Ranges, endOfTime; ; {
		if options.Time, err = reader.findLatestTime(ctx, needed, limit); err != nil {
			return nil, err
		}
		state, homes, err := replayAt(ctx, reader, options)
		unreached, isUnreached := errors.AsType[*unreachedError](err)
		if !isUnreached {
			return state, err
		}
		needed, limit = keys.NewRangeSet(slices.Concat(needed, homes)), min(unreached.limit, options.Time)
	}
}

// replayAt returns, if it cannot find their decisions, the homes of the state's intents.
func replayAt(ctx context.Context, reader *reader, options Options) (_ *State, homes []keys.Range, err error) {
	baseReader := *reader
	if len(options.Bases) > 0 {
		baseReader.baseNames = options.Bases
	}
	selected, err := baseReader.selectBases(ctx, options.Ranges, options.Time)
	if err != nil {
		return nil, nil, err
	}
	state := &State{Time: options.Time, reader: reader, intents: pendingIntents{preparedAfter: endOfTime}}
	if state.changes, err = openChangeStore(options.SpoolDirectory); err != nil {
		return nil, nil, err
	}
	if err := state.replayLogs(ctx, selected.bases, options.ReportProgress); err != nil {
		return nil, nil, errors.Join(err, state.Close())
	}
	if err := state.intents.findCommits(ctx, reader, state.Time); err != nil {
		return nil, state.intents.homes, errors.Join(err, state.Close())
	}
	for _, commit := range state.intents.commits {
		state.loggedVersion = max(state.loggedVersion, ids.Version(commit.Version))
	}
	state.LastVersion = state.loggedVersion + ids.Version(state.intents.table.GetStats().LockCount)
	slices.SortFunc(state.Parts, func(a, b Part) int { return bytes.Compare(a.Start, b.Start) })
	return state, nil, nil
}

// Close deletes the temporary database.
func (s *State) Close() error { return s.changes.close() }
