package simulation

import (
	"fmt"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
)

// entryCopy identifies one machine's copy of an entry.
type entryCopy struct {
	machine *Machine
	shard   ids.ShardID
	index   ids.Index
}

// logCopyTracker records which machines have had each entry, and which of those copies a fault was entitled to destroy.
type logCopyTracker struct {
	lastExtents              map[*Machine][]node.LogExtent
	replacedDiskCounts       map[*Machine]int
	isCommitted, isDestroyed map[entryCopy]bool
}

func newLogCopyTracker() *logCopyTracker {
	return &logCopyTracker{map[*Machine][]node.LogExtent{}, map[*Machine]int{}, map[entryCopy]bool{}, map[entryCopy]bool{}}
}

// observeMachine counts an entry as destroyed if its disk was replaced, or if it left the log of a node that was low on space.
func (t *logCopyTracker) observeMachine(m *Machine) {
	previous := t.lastExtents[m]
	markCopies := func(copies map[entryCopy]bool, shard ids.ShardID, after, through ids.Index, remaining []node.LogExtent) {
		for index := after + 1; index <= through; index++ {
			if !hasEntry(remaining, shard, index) {
				copies[entryCopy{m, shard, index}] = true
			}
		}
	}
	var current []node.LogExtent
	isReplaced := t.replacedDiskCounts[m] != m.replacedDiskCount
	if !isReplaced && !m.IsRunning() {
		return
	} else if !isReplaced {
		current = m.Node().ListLogExtents()
	}
	for _, extent := range previous {
		if (isReplaced || m.Node().IsDiskLow()) && !slices.Contains(current, extent) {
			markCopies(t.isDestroyed, extent.Shard, extent.After, extent.Through, current)
		}
	}
	for _, extent := range current {
		after := extent.Committed
		for after > extent.After && !t.isCommitted[entryCopy{m, extent.Shard, after}] {
			after--
		}
		markCopies(t.isCommitted, extent.Shard, after, extent.Committed, nil)
	}
	t.lastExtents[m], t.replacedDiskCounts[m] = current, m.replacedDiskCount
}

func hasEntry(extents []node.LogExtent, shard ids.ShardID, index ids.Index) bool {
	return slices.ContainsFunc(extents, func(extent node.LogExtent) bool {
		return extent.Shard == shard && extent.After < index && index <= extent.Through
	})
}

// checkDestroyed returns an error unless faults have destroyed the entry on every machine that knew it to be committed.
func (t *logCopyTracker) checkDestroyed(machines []*Machine, shard ids.ShardID, index ids.Index) error {
	err := fmt.Errorf("no fault has destroyed a copy of entry %d of shard %d", index, shard)
	for _, m := range machines {
		if key := (entryCopy{m, shard, index}); t.isDestroyed[key] {
			err = nil
		} else if t.isCommitted[key] {
			return fmt.Errorf("no fault has destroyed entry %d of shard %d on %s, whose logs are now %+v", index, shard, m.Name, t.lastExtents[m])
		}
	}
	return err
}
