package pointintime

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// A commit's hybrid time is at least that of its prepares, and at most that of its releases. So an intent that
// exists at a time has committed by then exactly if its home has logged the decision, or has it in its base.

// recentIntentAge exceeds the life of nearly every intent. The decision of a younger one is sought only in that much log.
const recentIntentAge = 10 * time.Second

// txnHistory is a lineage's locks and decisions during a replay.
type txnHistory struct {
	applied *txntable.Applied
	// recent has the attempts that prepared within recentIntentAge of the replay's end.
	recent map[intentKey]bool
}

type intentKey struct {
	id  pb.TxnAttemptID
	key string
}

func getIntentKey(intent *statepb.TxnIntent) intentKey {
	return intentKey{intent.Attempt.ID(), string(intent.Locks[0].Key)}
}

func newTxnHistory(table *txntable.Table) *txnHistory {
	applied := txntable.NewApplied(table)
	applied.IsPartial = true // The replay may have followed only one parent of a merge.
	return &txnHistory{applied, map[intentKey]bool{}}
}

func (h *txnHistory) applyCommand(command *statemachine.Command, age time.Duration) error {
	if err := h.applied.ApplyEntry(command.Entry.TxnChanges, command.ID.Index, func() error { return nil }); err != nil || age > recentIntentAge {
		return err
	}
	return visitTxnChanges(command.Entry.TxnChanges, func(change *statepb.TxnChange) {
		if change.Intent != nil {
			h.recent[getIntentKey(change.Intent)] = true
		}
	})
}

func visitTxnChanges(encoded []byte, visit func(*statepb.TxnChange)) error {
	var decoded statepb.TxnChanges
	err := decoded.UnmarshalVTUnsafe(encoded)
	for index := 0; err == nil && index < len(decoded.Changes); index++ {
		visit(decoded.Changes[index])
	}
	return err
}

// pendingIntents are those that a state's keys have at its time.
type pendingIntents struct {
	table txntable.Table
	homes []keys.Range
	// No intent's prepare is earlier than preparedAfter.
	preparedAfter ids.Timestamp
	// commits has zero for an attempt that had not committed.
	commits map[pb.TxnAttemptID]pb.TxnCommit
}

func (p *pendingIntents) addIntents(history *txnHistory, ranges keys.RangeSet, at ids.Timestamp) {
	for intent := range history.applied.GetTable().Intents {
		if !slices.ContainsFunc(intent.Locks, func(lock *statepb.TxnLock) bool {
			return (lock.Mode != statepb.TxnLock_MODE_SHARED || intent.ResultLock != nil) && ranges.Contains(lock.Key)
		}) {
			continue
		}
		p.table.ApplyChange(&statepb.TxnChange{Intent: intent})
		p.homes = append(p.homes, keys.Range{Start: intent.Attempt.Home, End: keys.Successor(intent.Attempt.Home)})
		if p.preparedAfter = min(p.preparedAfter, at.Add(-recentIntentAge)); !history.recent[getIntentKey(intent)] {
			p.preparedAfter = 0
		}
	}
}

func (p *pendingIntents) findCommits(ctx context.Context, reader *reader, at ids.Timestamp) error {
	if len(p.homes) == 0 {
		return nil
	}
	err := p.searchCommits(ctx, reader, p.preparedAfter, at)
	if err == nil && p.preparedAfter != 0 && p.lacksResult() { // A decision can take its values from an earlier one.
		err = p.searchCommits(ctx, reader, 0, at)
	}
	if err != nil {
		return fmt.Errorf("find the decisions of unfinished transactions: %w", err)
	}
	return nil
}

// lacksResult reports whether commits lacks a result that belongs in an idempotency row.
func (p *pendingIntents) lacksResult() bool {
	for intent := range p.table.Intents {
		if commit := p.commits[intent.Attempt.ID()]; len(intent.ResultLock.GetIdempotencyKey()) > 0 && commit.Version != 0 && commit.Result == nil {
			return true
		}
	}
	return false
}

// searchCommits sets p.commits from the homes' bases, and their logs between from and until.
func (p *pendingIntents) searchCommits(ctx context.Context, reader *reader, from, until ids.Timestamp) error {
	p.commits = map[pb.TxnAttemptID]pb.TxnCommit{}
	for intent := range p.table.Intents {
		p.commits[intent.Attempt.ID()] = pb.TxnCommit{}
	}
	var mutex sync.Mutex
	var decisions txntable.Table
	applyChanges := func(homes keys.RangeSet, encoded []byte) error {
		return visitTxnChanges(encoded, func(change *statepb.TxnChange) {
			mutex.Lock()
			defer mutex.Unlock()
			if decision := change.Decision; decision.GetCommitVersion() != 0 && decision.Attempt != nil && homes.Contains(decision.Attempt.Home) {
				id := decision.Attempt.ID()
				decisions.ApplyChange(&statepb.TxnChange{Decision: decision})
				if _, isPending := p.commits[id]; isPending {
					p.commits[id] = decisions.FindDecision(id).GetCommit()
				}
			} else if change.Forget != nil {
				decisions.ApplyChange(&statepb.TxnChange{Forget: change.Forget})
			}
		})
	}
	search := &traversal{reader: reader, from: from, until: until, visitEnd: reader.refuseEnd}
	search.visit = func(at position, command *statemachine.Command) error {
		return applyChanges(at.ranges, command.Entry.TxnChanges)
	}
	search.enterBase = func(at *position, base archive.Selection) error { return applyChanges(at.ranges, base.TxnTable) }
	selected, err := reader.selectBases(ctx, keys.NewRangeSet(p.homes), until)
	if err != nil {
		return err
	}
	return search.traverseBases(ctx, selected.bases)
}
