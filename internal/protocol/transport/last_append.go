package transport

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// lastAppend follows the latest append to a peer. The control lane keeps order, so once the peer has
// acknowledged that one, no entry is in any queue. The kernel could not tell that of a proxy's.
type lastAppend struct {
	mutex sync.Mutex
	// index is that of its last entry.
	shardID, index uint64
	isPending      bool
}

func (a *lastAppend) recordSent(message *peerpb.ReplicaMessage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entries := message.Raft.Entries
	a.shardID, a.index, a.isPending = message.ShardId, entries[len(entries)-1].Index, true
}

func (a *lastAppend) recordReceived(messages []*peerpb.Message) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, message := range messages {
		if response := message.Replica.GetRaft(); raftpb.MessageType(response.GetType()) == raftpb.MsgAppResp &&
			!response.Reject && message.Replica.ShardId == a.shardID && response.Index >= a.index {
			a.isPending = false
		}
	}
}

func (a *lastAppend) isUnacknowledged() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isPending
}
