package pointintime

import (
	"cmp"
	"context"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

// LaterTxns finds the transactions that committed after a State, and wrote both inside and outside some ranges.
type LaterTxns struct {
	// OutsidePartitions has their homes and participants.
	OutsidePartitions map[string]bool
	// ReplacedTogether has the keys that later restores have replaced together with some of the ranges.
	ReplacedTogether []keys.Range
	// Ends cover the ranges. Each has the last version of the log that has been read.
	Ends []piece.Descriptor

	state  *State
	ranges keys.RangeSet
	from   ids.Timestamp
	// homes has the unreleased intents of the ranges, by partition.
	homes map[intentKey]attemptHome
	// outsideHomes has the committed attempts whose decisions, which list their participants, have yet to be read.
	outsideHomes map[pb.TxnAttemptID]attemptHome
}

// attemptHome locates the decision of an attempt.
type attemptHome struct {
	partition string
	// minTime bounds the hybrid time of a commit, which is at least that of each of its intents.
	minTime ids.Timestamp
}

// NewLaterTxns takes ranges of the state, and reads nothing.
func (s *State) NewLaterTxns(ranges keys.RangeSet) *LaterTxns {
	l := &LaterTxns{OutsidePartitions: map[string]bool{}, state: s, ranges: ranges, from: s.Time + 1, homes: map[intentKey]attemptHome{}}
	l.outsideHomes = map[pb.TxnAttemptID]attemptHome{}
	for _, part := range s.Parts {
		l.Ends = append(l.Ends, piece.Descriptor{Start: part.Start, End: part.End, LastVersion: part.Piece.LastVersion})
	}
	for intent := range s.intents.table.Intents {
		if s.intents.commits[intent.Attempt.ID()].Version == 0 {
			l.addChange(&statepb.TxnChange{Intent: intent}, l.from)
		}
	}
	return l
}

// ReadLog continues to the archive's present end.
func (l *LaterTxns) ReadLog(ctx context.Context) error {
	selected, err := l.state.reader.selectBases(ctx, l.ranges, l.state.Time)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	var ends []piece.Descriptor
	lastVersions, endTime := map[uint64]ids.Version{}, endOfTime
	search := &traversal{reader: l.state.reader, from: l.from, until: endOfTime}
	search.visit = func(at position, command *statemachine.Command) error {
		mutex.Lock()
		defer mutex.Unlock()
		lastVersions[at.shard.Id] = max(lastVersions[at.shard.Id], command.Entry.LastVersion)
		return visitTxnChanges(command.Entry.TxnChanges, func(change *statepb.TxnChange) { l.addChange(change, at.time) })
	}
	search.visitEnd = func(_ context.Context, last position) error {
		mutex.Lock()
		defer mutex.Unlock()
		ends, endTime = append(ends, piece.Descriptor{Start: last.shard.Start, End: last.shard.End, LastVersion: lastVersions[last.shard.Id]}), min(endTime, last.time)
		return nil
	}
	if err := search.traverseBases(ctx, selected.bases); err != nil {
		return err
	}
	l.Ends, l.from = ends, max(l.from, endTime)
	return l.readDecisions(ctx)
}

// readDecisions adds the participants of outsideHomes, because an intent names only its home.
func (l *LaterTxns) readDecisions(ctx context.Context) error {
	var homes []keys.Range
	from := endOfTime
	for _, home := range l.outsideHomes {
		homes = append(homes, keys.Range{Start: []byte(home.partition), End: keys.Successor([]byte(home.partition))})
		from = min(from, home.minTime)
	}
	if len(homes) == 0 {
		return nil
	}
	selected, err := l.state.reader.selectBases(ctx, keys.NewRangeSet(homes), l.state.Time)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	search := &traversal{reader: l.state.reader, from: from, until: endOfTime}
	search.visitEnd = func(context.Context, position) error { return nil }
	search.visit = func(_ position, command *statemachine.Command) error {
		return visitTxnChanges(command.Entry.TxnChanges, func(change *statepb.TxnChange) {
			if decision := change.Decision; decision.GetCommitVersion() != 0 && decision.Attempt != nil {
				mutex.Lock()
				defer mutex.Unlock()
				if _, isPending := l.outsideHomes[decision.Attempt.ID()]; isPending {
					l.addParticipants(decision)
					delete(l.outsideHomes, decision.Attempt.ID())
				}
			}
		})
	}
	return search.traverseBases(ctx, selected.bases)
}

// addChange may get a change more than once.
func (l *LaterTxns) addChange(change *statepb.TxnChange, entryTime ids.Timestamp) {
	switch {
	case change.Intent != nil:
		if partition := keys.Partition(change.Intent.Locks[0].Key); l.ranges.Contains(partition) {
			key := intentKey{change.Intent.Attempt.ID(), string(partition)}
			l.homes[key] = cmp.Or(l.homes[key], attemptHome{string(change.Intent.Attempt.Home), entryTime})
		}
	case change.RenewedLinks != nil && len(l.ranges.Intersect(change.RenewedLinks.Range())) > 0:
		for _, other := range change.RenewedLinks.Others {
			l.ReplacedTogether = append(l.ReplacedTogether, other.CloneVT().Range())
		}
	case change.Release != nil:
		key := intentKey{pb.TxnAttemptID{High: change.Release.IdHigh, Low: change.Release.IdLow}, string(keys.Partition(change.Release.Key))}
		if home, isInside := l.homes[key]; isInside && change.LinkVersion != 0 && !l.ranges.Contains([]byte(home.partition)) {
			l.OutsidePartitions[home.partition], l.outsideHomes[key.id] = true, home
		}
		delete(l.homes, key)
	case change.Decision.GetCommitVersion() != 0 && l.ranges.Contains(change.Decision.Attempt.GetHome()):
		l.addParticipants(change.Decision)
	}
}

func (l *LaterTxns) addParticipants(decision *statepb.TxnDecision) {
	for _, participant := range decision.Participants {
		if partition := keys.Partition(participant.Key); !participant.IsReadOnly && !l.ranges.Contains(partition) {
			l.OutsidePartitions[string(partition)] = true
		}
	}
}

// LacksDecisions reports whether the log that has been read does not name all participants of some transaction.
func (l *LaterTxns) LacksDecisions() bool { return len(l.outsideHomes) > 0 }
