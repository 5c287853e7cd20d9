package peers

import (
	"maps"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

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
