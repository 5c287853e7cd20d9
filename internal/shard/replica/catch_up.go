package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

const (
	maxCatchUpChunks = 4
	// Raft's windows are for each shard, and together overflow the queue to a node. Each lost
	// message then voids those behind it. So old entries wait while maxCatchUpQueueBytes are queued.
	maxCatchUpQueueBytes = 4 << 20
)

// catchUpReader reads a lagging follower's entries from disk in a task of its
// own. On the Raft queue, each such read would delay every client's write.
// The disk's scheduler paces the reads, like all that are sequential.
type catchUpReader struct {
	leader *leader
	chunks []*catchUpChunk // oldest first
	// withheld lists the entries that have found their link busy since the last tick.
	withheld []ids.Index
}

// catchUpChunk is one message's worth of applied, and so immutable, entries.
type catchUpChunk struct {
	first   ids.Index
	entries []*raftpb.Entry // nil while they are being read
}

// raftLog implements raftgroup.Log.
type raftLog struct {
	*raftlog.Group
	replica *Replica
	// damage points to group.damage.
	damage *error
}

// Entries returns no entry, rather than wait for the disk or add to a long queue, when a leader
// requests applied entries. Raft requests those only for a follower, and then tries again.
func (s raftLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	r := s.replica
	if r.leader == nil || ids.Index(low) > r.applied.Entry.Index || maxBytes != raftgroup.MaxMessageBytes {
		return s.readEntries(low, high, maxBytes)
	}
	if c := &r.leader.catchUp; c.isLinkBusy(ids.Index(low)) {
		if !slices.Contains(c.withheld, ids.Index(low)) {
			c.withheld = append(c.withheld, ids.Index(low))
		}
		return nil, nil
	}
	if !s.IsEvicted(ids.Index(low)) {
		return s.readEntries(low, high, maxBytes) // The entry may be evicted meanwhile.
	}
	entries := r.leader.catchUp.take(ids.Index(low))
	return entries[:min(uint64(len(entries)), high-low)], nil
}

// readEntries hides damage from Raft, which would panic. A follower's request for applied entries waits until they are
// truncated. If the replica itself needs them, Raft gets a placeholder, and no later output of the group is used.
func (s raftLog) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if *s.damage == nil {
		entries, err := s.readWithinBudget(low, high, maxBytes)
		switch {
		case !errors.Is(err, raftlog.ErrCorrupt):
			return entries, err
		case ids.Index(low) <= s.replica.applied.Entry.Index && maxBytes == raftgroup.MaxMessageBytes:
			return nil, nil
		}
		*s.damage = err
	}
	term, err := s.Term(low)
	return []*raftpb.Entry{{Index: &low, Term: &term}}, err
}

// isLinkBusy reports whether each follower that waits for the entry at index has a long queue.
func (c *catchUpReader) isLinkBusy(index ids.Index) (isBusy bool) {
	l := c.leader
	for _, member := range l.replica.applied.Shard.Replicas {
		if l.followers.getProgress(member.ReplicaID()).Next != index {
			continue
		}
		if isBusy = l.shared.Host.GetQueuedBytes(member.NodeID()) >= maxCatchUpQueueBytes; !isBusy {
			break
		}
	}
	return isBusy
}

func (c *catchUpReader) tick() {
	withheld := c.withheld
	c.withheld = nil
	for _, index := range withheld {
		c.resumeFollowers(index)
	}
}

func (c *catchUpReader) take(first ids.Index) []*raftpb.Entry {
	chunk := c.startRead(first)
	if chunk.entries != nil {
		c.remove(chunk)
		if next := first + ids.Index(len(chunk.entries)); next <= c.leader.replica.applied.Entry.Index &&
			c.leader.group.log.IsEvicted(next) {
			c.startRead(next)
		}
	}
	return chunk.entries
}

func (c *catchUpReader) remove(chunk *catchUpChunk) {
	c.chunks = slices.DeleteFunc(c.chunks, func(other *catchUpChunk) bool { return other == chunk })
}

// startRead returns the chunk that starts at first, and reads it if it is new.
func (c *catchUpReader) startRead(first ids.Index) *catchUpChunk {
	if position := slices.IndexFunc(c.chunks, func(chunk *catchUpChunk) bool { return chunk.first == first }); position >= 0 {
		return c.chunks[position]
	}
	l, chunk := c.leader, &catchUpChunk{first: first}
	c.chunks = append(c.chunks[max(len(c.chunks)+1-maxCatchUpChunks, 0):], chunk)
	end := l.replica.applied.Entry.Index + 1
	l.shared.Runtime.Go(func() {
		// After a truncation, which also follows damage, Raft sends a snapshot. After any other error the log stops the node.
		entries, err := l.group.log.Entries(uint64(first), uint64(end), raftgroup.MaxMessageBytes)
		l.replica.post(func() {
			if chunk.entries = entries; err != nil {
				c.remove(chunk)
			} else if !l.closed {
				c.resumeFollowers(first)
			}
		})
	})
	return chunk
}

// resumeFollowers sends an append to each follower that waits for the entry at index.
func (c *catchUpReader) resumeFollowers(index ids.Index) {
	l := c.leader
	for _, member := range l.replica.applied.Shard.Replicas {
		id := member.ReplicaID()
		if l.followers.hasHeardRecently(id) && l.followers.getProgress(id).Next == index {
			l.group.raft.ResumeAppends(id)
		}
	}
}

// readWithinBudget shortens Raft's read of an evicted backlog unless the pool has room for it. After a restart, all replicas read theirs at once.
func (s raftLog) readWithinBudget(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	const unreservedBytes = 256 << 10
	if maxBytes > raftgroup.MaxMessageBytes && s.IsEvicted(ids.Index(low)) {
		account := s.replica.shared.Budget.UnappliedEntries.NewAccount()
		defer account.Close()
		if !account.TryAdd(int(min(int64(maxBytes), s.BytesAfter(ids.Index(low-1))))) {
			maxBytes = unreservedBytes
		}
	}
	return s.Group.Entries(low, high, maxBytes)
}
