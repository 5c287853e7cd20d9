package peers

import (
	"maps"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const frameProgressLifetime = 2 * peerpb.FrameProgressInterval

// Silence is the time since a node's last message to this one.
type Silence struct {
	Node     ids.NodeID
	Duration time.Duration
}

// GetSilence returns the time for which node has shared a shard with this one
// and has sent nothing. Unlike a leader's timers, it outlasts a Raft term.
func (t *Tracker) GetSilence(node ids.NodeID) time.Duration {
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := t.peers[node]
	if p == nil {
		return 0
	}
	return t.Runtime.Elapsed() - max(p.startTime, time.Duration(p.lastMessageTime.Load()))
}

// RecordFrameProgress notes that a large frame, to or from node, has advanced. TCP needs round trips for that.
func (t *Tracker) RecordFrameProgress(node ids.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[node]; p != nil {
		p.silence, p.frameProgressExpiry = 0, t.Runtime.Elapsed()+frameProgressLifetime
	}
}

// HasFrameProgress reports whether a large frame explains the silence of node's replicas:
// it delays either their messages, or those that they would answer.
func (t *Tracker) HasFrameProgress(node ids.NodeID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := t.peers[node]
	return p != nil && p.isLive() && t.Runtime.Elapsed() < p.frameProgressExpiry
}

// ListSilences describes, in order of ID, the peers that have ever sent a message.
func (t *Tracker) ListSilences() (silences []Silence) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, node := range slices.Sorted(maps.Keys(t.peers)) {
		if messageTime := time.Duration(t.peers[node].lastMessageTime.Load()); messageTime != 0 {
			silences = append(silences, Silence{node, t.Runtime.Elapsed() - messageTime})
		}
	}
	return silences
}

// GetBootID returns the ID by which peers tell this process from the node's others.
func (t *Tracker) GetBootID() uint64 { return t.bootID }
