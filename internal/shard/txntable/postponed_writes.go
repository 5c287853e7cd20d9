package txntable

import (
	"bytes"
	"slices"

	"github.com/google/btree"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// postponedList has the postponed writes of one partition; see kv/postponed_events.go. It is immutable, so that clones share it.
type postponedList struct {
	partition []byte
	last      *statepb.PostponedWrite
	earlier   *postponedList
	// These cover the whole list.
	byteCount, eventCount int
	earliestTime          ids.Timestamp
}

func (l *postponedList) measureMemory() int { return l.byteCount + elementOverheadBytes*l.eventCount }

func (l *postponedList) listWrites() (writes []*statepb.PostponedWrite) {
	for ; l != nil; l = l.earlier {
		writes = append(writes, l.last)
	}
	slices.Reverse(writes)
	return writes
}

func isEarlierPartition(a, b *postponedList) bool { return bytes.Compare(a.partition, b.partition) < 0 }

func (t *Table) addPostponedWrite(write *statepb.PostponedWrite) {
	added := &postponedList{
		partition: keys.Partition(write.Events[0].Record.Key), last: write,
		byteCount: write.SizeVT(), eventCount: len(write.Events), earliestTime: ids.Timestamp(write.EarliestMicros),
	}
	if t.stats.ByteCount += added.measureMemory(); t.postponed == nil {
		t.postponed = btree.NewG(treeDegree, isEarlierPartition)
	}
	if earlier, isFound := t.postponed.ReplaceOrInsert(added); isFound {
		added.earlier, added.earliestTime = earlier, min(added.earliestTime, earlier.earliestTime)
		added.byteCount, added.eventCount = added.byteCount+earlier.byteCount, added.eventCount+earlier.eventCount
	}
}

func (t *Table) removePostponedWrites(partition []byte) {
	if removed := t.findPostponed(keys.GetPartitionRange(partition)); removed != nil {
		t.postponed.Delete(removed)
		t.stats.ByteCount -= removed.measureMemory()
	}
}

// visitPostponed passes the lists of the partitions that overlap keyRange to visit, until it returns false.
func (t *Table) visitPostponed(keyRange keys.Range, visit func(*postponedList) (more bool)) {
	if t == nil || t.postponed == nil || t.postponed.Len() == 0 {
		return
	}
	keyRange.Start = keys.Partition(keyRange.Start)
	t.postponed.AscendGreaterOrEqual(&postponedList{partition: keyRange.Start}, func(list *postponedList) bool {
		return keyRange.Contains(list.partition) && visit(list)
	})
}

func (t *Table) findPostponed(keyRange keys.Range) (first *postponedList) {
	t.visitPostponed(keyRange, func(list *postponedList) bool {
		first = list
		return false
	})
	return first
}

// HasPostponedWrites reports whether a partition that overlaps keyRange has any.
func (t *Table) HasPostponedWrites(keyRange keys.Range) bool { return t.findPostponed(keyRange) != nil }

// ListPostponedWrites returns those of one partition, in the order of the log.
func (t *Table) ListPostponedWrites(partition keys.Range) []*statepb.PostponedWrite {
	return t.findPostponed(partition).listWrites()
}

// MeasureUnreportedBytes returns the size of the postponed writes of one partition, and of those that its intents can add.
func (t *Table) MeasureUnreportedBytes(partition keys.Range) (byteCount int) {
	if list := t.findPostponed(partition); list != nil {
		byteCount = list.byteCount
	}
	t.VisitLocks(partition.Start, func(lock HeldLock) bool {
		isInside := partition.Contains(lock.Key)
		if isInside {
			byteCount += elementOverheadBytes + len(lock.Key) + len(lock.Value)
		}
		return isInside
	})
	return byteCount
}

// FindPostponingIntents returns the intents for which the postponed writes of the partitions that overlap keyRange wait at logTime.
func (t *Table) FindPostponingIntents(keyRange keys.Range, logTime ids.Timestamp) (blockers Blockers) {
	t.visitPostponed(keyRange, func(list *postponedList) bool {
		for intent := range t.IterateOrderedWrites(keys.GetPartitionRange(list.partition)) {
			if IsSettled(intent, logTime) && !blockers.addIntent(intent) {
				return false
			}
		}
		return true
	})
	return blockers
}
