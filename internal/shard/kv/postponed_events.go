package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// A write to a watched partition may pass a settled intent whose home does not answer. It then applies, but its events must
// follow the intent's. So its effects are only for the store, and the table keeps its events, and those of every later write
// to the partition. The release of the partition's last settled intent logs them all for watches, in the promised order.
// A partition with postponed writes therefore always has a settled intent, and the log that a watch reads stays in order.

// maxUnreportedBytes bounds the postponed writes and the intents of one partition together, and so the entry that reports them.
const maxUnreportedBytes = 2 << 20

func (e *Evaluator) hasPostponedWrites(key []byte) bool {
	return e.txns.HasLocks() && e.txns.HasPostponedWrites(keys.Range{Start: key, End: keys.Successor(key)})
}

// hasRoomToPostpone counts all that write may store, lock or find expired.
func (e *Evaluator) hasRoomToPostpone(write *Write, partition keys.Range) bool {
	byteCount := e.txns.MeasureUnreportedBytes(partition)
	for index := range write.mutations {
		byteCount += maxEffectOverheadBytes + len(write.mutations[index].key) + len(write.mutations[index].value)
	}
	for index := range write.watched {
		byteCount += len(e.records.get(write.watched[index].hashedKey, &write.watched[index].record).value)
	}
	for index := range write.operands {
		byteCount += len(write.operands[index].value)
	}
	if pool := e.lockMemory.pool; pool != nil {
		if usedBytes, limitBytes := pool.GetUsage(); usedBytes >= limitBytes/2 {
			return false
		}
	}
	return byteCount <= maxUnreportedBytes && e.txns.GetStats().ByteCount < maxTxnTableBytes/2
}

// beginPostponedWrite does nothing if the write that is being evaluated has begun one.
func (e *Evaluator) beginPostponedWrite(throughVersion uint64) {
	if now := int64(e.entry.LogTime); e.postponed == nil {
		e.postponed = &statepb.PostponedWrite{ThroughVersion: throughVersion, LogTimeMicros: now, EarliestMicros: now}
	}
}

// postponeEvent directly precedes the effect whose event it keeps.
func (e *Evaluator) postponeEvent(userKey []byte, r record) *statepb.PostponedWrite_Event {
	e.entry.setNextScope(scopeStore)
	event := &statepb.PostponedWrite_Event{Record: r.toProto(userKey).CloneVT()}
	e.postponed.Events = append(e.postponed.Events, event)
	return event
}

func (b *entryBuilder) setNextScope(scope effectScope) {
	b.effects = binary.AppendUvarint(b.effects, uint64(scope))
}

func (e *Evaluator) notePostponedRelease(intent *statepb.TxnIntent) {
	if write := e.postponed; write != nil {
		write.IntentVersion, write.SettleTimeMicros = intent.Version, int64(txntable.GetSettleTime(intent))
		write.EarliestMicros = intent.LogTimeMicros
	}
}

// logPostponedWrite follows the last effect of each write.
func (e *Evaluator) logPostponedWrite() {
	write := e.postponed
	if e.postponed = nil; len(write.GetEvents()) > 0 {
		e.logTxnChange(&statepb.TxnChange{PostponedWrite: write})
	}
}

// reportPostponedWrites follows each release in the partition of key.
func (e *Evaluator) reportPostponedWrites(key []byte) {
	partition := keys.GetPartitionRange(key)
	if !e.txns.HasPostponedWrites(partition) || len(e.txns.FindPostponingIntents(partition, e.entry.LogTime)) > 0 {
		return
	}
	for _, write := range sortPostponedWrites(e.txns.ListPostponedWrites(partition)) {
		for _, event := range write.Events {
			reported := record{ids.Version(event.Record.Version), ids.Timestamp(event.Record.ExpiresAtMicros), event.Record.Value}
			e.storeKey = keys.AppendRecordKey(e.storeKey[:0], event.Record.Key)
			if e.entry.setNextScope(scopeWatch); event.IsExpiry {
				e.entry.addExpiry(e.storeKey, reported)
			} else {
				e.entry.addEffect(e.storeKey, reported)
			}
		}
	}
	e.logTxnChange(&statepb.TxnChange{ReportedPartition: bytes.Clone(keys.Partition(key))})
}

// sortPostponedWrites takes the order of the log, and moves each release before the first write that has passed its intent.
// Every write that had committed when that transaction was sent precedes that one, which came after the prepare.
func sortPostponedWrites(logged []*statepb.PostponedWrite) (sorted []*statepb.PostponedWrite) {
	for _, write := range logged {
		index := -1
		if write.IntentVersion != 0 && write.SettleTimeMicros < write.LogTimeMicros {
			index = slices.IndexFunc(sorted, func(other *statepb.PostponedWrite) bool {
				return write.IntentVersion <= other.ThroughVersion && write.SettleTimeMicros < other.LogTimeMicros
			})
		}
		if index < 0 {
			index = len(sorted)
		}
		sorted = slices.Insert(sorted, index, write)
	}
	return sorted
}
