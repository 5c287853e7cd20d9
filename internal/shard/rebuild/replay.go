package rebuild

import (
	"bytes"
	"fmt"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/shard/txntable"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// maxBatchBytes bounds the entries that one task replays.
const maxBatchBytes = 4 << 20

// replayer applies a log through lastIndex, committed or not. No entry after a cutover has an effect.
type replayer struct {
	statemachine.State
	log       *raftlog.Group
	lastIndex ids.Index
	// store is nil if the rows and the retry results are not needed.
	store *storage.Store
	// visitWrite, if set, gets the records that each entry writes or deletes. It needs a nil store.
	visitWrite func(keys.Range)
}

// PredictState returns the state that applied would reach at lastIndex of its log. It may read the disk.
// visitWrite, which may be nil, gets the keys of the records that those entries write or delete, and may retain them.
func PredictState(applied statemachine.Applied, log *raftlog.Group, lastIndex ids.Index, visitWrite func(keys.Range)) (_ statemachine.Applied, err error) {
	r := replayer{State: statemachine.State{Applied: applied}, log: log, lastIndex: lastIndex, visitWrite: visitWrite}
	if r.isFinished() {
		return applied, nil
	}
	r.Txns = applied.Txns.CopyRange(keys.Range{}) // Other tasks read the original.
	for err == nil && !r.isFinished() {
		err = r.applyBatch()
	}
	return r.Applied, err
}

func (r *replayer) isFinished() bool { return r.Entry.Index >= r.lastIndex || r.IsFrozen() }

func (r *replayer) applyBatch() error {
	entries, err := r.log.Entries(uint64(r.Entry.Index)+1, uint64(r.lastIndex)+1, maxBatchBytes)
	txns := txntable.NewApplied(r.Txns)
	for ; err == nil && len(entries) > 0 && !r.IsFrozen(); entries = entries[1:] {
		var command statemachine.Command
		if command, err = statemachine.DecodeCommand(entries[0]); err == nil {
			err = r.applyCommand(&command, txns)
		}
	}
	if err != nil {
		return fmt.Errorf("replay entry %d of shard %d: %w", r.Entry.Index+1, r.Shard.Id, err)
	}
	r.Txns = txns.GetTable()
	return nil
}

func (r *replayer) applyCommand(command *statemachine.Command, txns *txntable.Applied) error {
	next, entry := r.Advance(command), &command.Entry
	err := txns.ApplyEntry(entry.TxnChanges, command.ID.Index, func() error {
		if r.visitWrite != nil {
			return entry.ApplyEffects(r.visitEffects)
		} else if r.store == nil {
			return nil
		}
		if err := entry.ApplyResults(r.Retries, next.LogTime); err != nil {
			return err
		}
		return entry.ApplyEffects(func(effects []byte) error {
			return r.store.Apply(effects, storage.Mark{Index: command.ID.Index, LogTime: next.LogTime})
		})
	})
	if err == nil {
		r.Applied = next
	}
	return err
}

func (r *replayer) visitEffects(effects []byte) error {
	records := keys.Range{}.RecordSpan()
	return storage.RangeEffects(effects, func(storeKey, _ []byte) {
		if records.Contains(storeKey) {
			end := keys.Successor(keys.UserKey(storeKey))
			r.visitWrite(keys.Range{Start: end[:len(end)-1], End: end})
		}
	}, func(deleted keys.Span) {
		if deleted = deleted.Intersect(records); !deleted.IsEmpty() {
			span := deleted.UserRange()
			r.visitWrite(keys.Range{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
		}
	})
}
