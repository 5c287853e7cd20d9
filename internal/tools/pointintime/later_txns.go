package pointintime

import (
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
	// OutsidePartitions has the home of each, or else its participants.
	OutsidePartitions map[string]bool
	// ReplacedTogether has the keys that later restores have replaced together with some of the ranges.
	ReplacedTogether []keys.Range
	// Ends cover the ranges. Each has the last version of the log that has been read.
	Ends []piece.Descriptor

	state  *State
	ranges keys.RangeSet
	from   ids.Timestamp
	// homes has the unreleased intents of the ranges, by partition.
	homes map[intentKey]string
}

// NewLaterTxns takes ranges of the state, and reads nothing.
func (s *State) NewLaterTxns(ranges keys.RangeSet) *LaterTxns {
	l := &LaterTxns{OutsidePartitions: map[string]bool{}, state: s, ranges: ranges, from: s.Time + 1, homes: map[intentKey]string{}}
	for _, part := range s.Parts {
		l.Ends = append(l.Ends, piece.Descriptor{Start: part.Start, End: part.End, LastVersion: part.Piece.LastVersion})
	}
	for intent := range s.intents.table.Intents {
		if s.intents.commits[intent.Attempt.ID()].Version == 0 {
			l.addChange(&statepb.TxnChange{Intent: intent})
		}
	}
	return l
}

// ReadLog continues to the archive's present end.
func (l *LaterTxns) ReadLog(ctx context.Context) error {
	selections, err := l.state.reader.selectBases(ctx, l.ranges, l.state.Time)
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
		return visitTxnChanges(command.Entry.TxnChanges, l.addChange)
	}
	search.visitEnd = func(_ context.Context, last position) error {
		mutex.Lock()
		defer mutex.Unlock()
		ends, endTime = append(ends, piece.Descriptor{Start: last.shard.Start, End: last.shard.End, LastVersion: lastVersions[last.shard.Id]}), min(endTime, last.time)
		return nil
	}
	if err = search.traverseBases(ctx, selections); err == nil {
		l.Ends, l.from = ends, max(l.from, endTime)
	}
	return err
}

// addChange may get a change more than once.
func (l *LaterTxns) addChange(change *statepb.TxnChange) {
	switch {
	case change.Intent != nil:
		if partition := keys.Partition(change.Intent.Locks[0].Key); l.ranges.Contains(partition) {
			l.homes[intentKey{change.Intent.Attempt.ID(), string(partition)}] = string(change.Intent.Attempt.Home)
		}
	case change.RenewedLinks != nil && len(l.ranges.Intersect(change.RenewedLinks.Range())) > 0:
		for _, other := range change.RenewedLinks.Others {
			l.ReplacedTogether = append(l.ReplacedTogether, other.CloneVT().Range())
		}
	case change.Release != nil:
		key := intentKey{pb.TxnAttemptID{High: change.Release.IdHigh, Low: change.Release.IdLow}, string(keys.Partition(change.Release.Key))}
		if home, isInside := l.homes[key]; isInside && change.LinkVersion != 0 {
			l.addPartition([]byte(home))
		}
		delete(l.homes, key)
	case change.Decision.GetCommitVersion() != 0 && l.ranges.Contains(change.Decision.Attempt.GetHome()):
		for _, participant := range change.Decision.Participants {
			l.addPartition(keys.Partition(participant.Key))
		}
	}
}

func (l *LaterTxns) addPartition(partition []byte) {
	if !l.ranges.Contains(partition) {
		l.OutsidePartitions[string(partition)] = true
	}
}
