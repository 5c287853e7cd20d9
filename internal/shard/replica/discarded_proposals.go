package replica

import (
	"errors"
	"fmt"
	"math"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// A leader whose machine was restored with its memory proposes entries with the terms and indexes
// of forgotten ones, and Raft takes them for the same. So a node that learns of a newer history deletes its
// uncommitted proposals. It has acknowledged none of them, and the result is only an older disk, from which it recovers.

var errOutdatedProposals = errors.New("the replica proposed entries on an outdated copy of its node, and has discarded them")

// findLastRetainedIndex returns the index before the uncommitted proposals of this process. ok is false unless the log ends with one.
func (g *group) findLastRetainedIndex() (index ids.Index, ok bool) {
	last := g.log.LastEntry()
	if g.firstProposal.Index == 0 || last.Term != g.firstProposal.Term {
		return 0, false
	}
	index = max(g.commit, g.firstProposal.Index-1)
	return index, index < last.Index
}

// stopIfProposalsRemain closes the replica, because Raft cannot shorten the log of a running member. It returns as a damaged one does.
func (g *group) stopIfProposalsRemain() {
	if _, ok := g.findLastRetainedIndex(); ok && len(g.replica.View().Shard.Replicas) > 1 {
		g.discardsProposals = true
		g.replica.shared.LifeCycle.MarkCorrupt(g.replica, errOutdatedProposals)
	}
}

// discardProposals completes stopIfProposalsRemain, once the replica is closed.
func (g *group) discardProposals() {
	index, ok := g.findLastRetainedIndex()
	if !g.discardsProposals || !ok {
		return
	}
	write := raftlog.Write{Shard: g.replica.shardID}
	term, err := g.log.Term(uint64(index))
	if first, _ := g.log.FirstIndex(); uint64(index) < first {
		write.Reset = &ids.EntryID{Term: ids.Term(term), Index: index}
	} else { // An entry replaces the suffix from its index.
		write.Entries, err = g.log.Entries(uint64(index), uint64(index)+1, math.MaxUint64)
	}
	if err != nil {
		g.replica.shared.Host.Fail(fmt.Errorf("discard the entries of shard %d after index %d: %w", g.replica.shardID, index, err))
		return
	}
	g.replica.shared.Log.Append(nil, write)
}
