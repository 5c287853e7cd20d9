package raftlog

import (
	"github.com/finchline/splitkv/internal/base/ids"
)

// entryMove records that a group's mutation with the given sequence has moved the earlier entries to target.
type entryMove struct {
	sequence uint64
	target   *Group
}

// moveEntries requires g.mu and Log.mu. It does no I/O: the entries keep their locations.
func (g *Group) moveEntries(target *Group) {
	target.mu.Lock()
	defer target.mu.Unlock()
	target.truncated, target.packed, target.packedCount, target.slots = g.truncated, g.packed, g.packedCount, g.slots
	target.sequence, target.endBytes = g.sequence, g.endBytes
	g.moves = append(g.moves, entryMove{g.sequence, target})
	g.dropEntries(ids.EntryID{})
}

// lockOwner locks and returns the group that now has the run's entries.
func (r entryRun) lockOwner() *Group {
	r.group.mu.Lock()
	for _, move := range r.group.moves {
		if r.sequence < move.sequence {
			r.group.mu.Unlock()
			move.target.mu.Lock()
			return move.target
		}
	}
	return r.group
}

// visitGroups shows visit each live entry at least once. A move's target follows its source, and may be created meanwhile.
func (l *Log) visitGroups(visit func(*Group)) {
	for groups := l.listGroups(); len(groups) > 0; {
		for _, group := range groups {
			visit(group)
		}
		last := groups[len(groups)-1]
		groups = l.listGroups()
		next, _ := searchGroups(groups, last.shard+1)
		groups = groups[next:]
	}
}
