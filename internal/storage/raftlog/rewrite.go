package raftlog

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

// RewriteEntries appends the shard's live entries again, so that they pin no old segment.
// The group shows no change, so its owner may go on writing. It blocks, and holds all the
// entries in memory: an append replaces a suffix, so they must be one record.
func (l *Log) RewriteEntries(shard ids.ShardID) {
	group := l.Group(shard)
	group.mu.Lock()
	first, last, sequence := group.truncated.Index+1, group.lastIndex(), group.sequence
	group.mu.Unlock()
	read, err := group.Entries(uint64(first), uint64(last)+1, math.MaxUint64)
	if err != nil {
		return // The entries have been dropped, one is damaged, or the log has failed.
	}
	l.options.Runtime.HitFailpoint("raftlog.before-rewrite")

	l.mu.Lock()
	defer l.mu.Unlock()
	if entries := group.listLiveEntries(read, first, sequence); len(entries) > 0 {
		l.mayFreeSegment = true
		l.appendLocked(nil, []Write{{Shard: shard, Entries: entries}})
	}
}

// listLiveEntries takes the entries from first on, read after the mutation with the
// given sequence. It returns nil if a later entry has already left the cache.
func (g *Group) listLiveEntries(read []*raftpb.Entry, first ids.Index, sequence uint64) []*raftpb.Entry {
	g.mu.Lock()
	defer g.mu.Unlock()
	var entries []*raftpb.Entry
	for index, s := range g.iterateSlots(0) {
		switch {
		case s.sequence <= sequence:
			entries = append(entries, read[index-first])
		case s.cached != nil:
			entries = append(entries, s.cached)
		default:
			return nil
		}
	}
	return entries
}
