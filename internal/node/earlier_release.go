package node

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const leaderConfirmationInterval = 400 * time.Millisecond

// peerRollback guards against a peer that has announced an epoch, and has since
// returned to a release of cluster version 1. That release announces none, and may
// take a copy of the disk from before the upgrade for current. So the peer's Raft
// messages for a shard are dropped until one of these shows them to be harmless:
//
//   - Its replica sends a recovery query, and so does not trust its disk.
//   - A leader commits a new entry. Every later majority then has a member that
//     holds all that the peer may have forgotten.
//   - The shard has no majority without this node.
//
// None of this is stored: the stored epoch makes the next process start over.
type peerRollback struct {
	peer  ids.NodeID
	nonce uint64
	// nextRequestTime is used only by requestLeaderConfirmations.
	nextRequestTime time.Duration

	mu sync.Mutex
	// isConfirmed starts with every shard in the catalog. A later child inherits from
	// its parent, and a replica that a later snapshot creates recovers by itself.
	isConfirmed map[ids.ShardID]bool
}

func (r *peerRollback) confirmShard(shard ids.ShardID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isConfirmed[shard] = true
}

func (r *peerRollback) isShardConfirmed(records *catalog.Catalog, shard ids.ShardID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; shard != 0; shard = ids.ShardID(records.Get(shard).GetParentId()) {
		if isConfirmed, isListed := r.isConfirmed[shard]; isListed {
			return isConfirmed
		}
	}
	return true
}

// checkMessageWithoutEpoch reports whether message may be handled.
func (n *Node) checkMessageWithoutEpoch(from ids.NodeID, message *peerpb.Message) bool {
	if message.Replica == nil && message.Ping == nil {
		return true // No release puts an epoch on it.
	}
	n.diskCheck.storeFirstPeer(from)
	if n.GetDiskVersion() >= ids.ClusterVersion2 {
		return false // The transport refuses only new connections.
	}
	n.observeLeaderConfirmation(message.Replica)
	rollback, shard := n.recordRollback(from), ids.ShardID(message.Replica.GetShardId())
	if rollback == nil {
		return true
	}
	if message.Replica.GetRecoveryQuery() != nil {
		rollback.confirmShard(shard)
	}
	return message.Replica.GetRaft() == nil || rollback.isShardConfirmed(n.shared.Catalog, shard)
}

// recordRollback returns the guard for a peer that announces no epoch, or nil if it never has.
func (n *Node) recordRollback(peer ids.NodeID) *peerRollback {
	p := n.peerEpochs
	p.mu.RLock()
	rollback, epoch := p.rollbacks[peer], p.highest[peer]
	p.mu.RUnlock()
	if rollback != nil || epoch == 0 {
		return rollback
	}
	n.options.Logger.Info("a peer has returned to an earlier release; "+
		"each of its replicas counts once it recovers or its shard commits an entry", "peer", peer)
	rollback = &peerRollback{peer: peer, nonce: n.options.Runtime.Uint64(), isConfirmed: make(map[ids.ShardID]bool)}
	for _, shard := range n.shared.Catalog.Shards() {
		rollback.isConfirmed[shard] = false
	}
	p.mu.Lock() // Not earlier, because the catalog's lock comes first.
	defer p.mu.Unlock()
	if p.rollbacks[peer] == nil {
		p.rollbacks[peer] = rollback
	}
	return p.rollbacks[peer]
}

// listRollbacks returns the guards in the order of their peers.
func (p *peerEpochs) listRollbacks() (rollbacks []*peerRollback) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, peer := range slices.Sorted(maps.Keys(p.rollbacks)) {
		rollbacks = append(rollbacks, p.rollbacks[peer])
	}
	return rollbacks
}

// requestLeaderConfirmations asks the leader of each unconfirmed shard to commit an entry.
func (n *Node) requestLeaderConfirmations() {
	for _, rollback := range n.peerEpochs.listRollbacks() {
		if now := n.options.Runtime.Elapsed(); now >= rollback.nextRequestTime {
			rollback.nextRequestTime = now + leaderConfirmationInterval
			for _, r := range n.replicas.list() {
				if !rollback.isShardConfirmed(n.shared.Catalog, r.ShardID()) {
					n.requestLeaderConfirmation(rollback, r)
				}
			}
		}
	}
}

func (n *Node) requestLeaderConfirmation(rollback *peerRollback, r *replica.Replica) {
	confirmShard := func() { rollback.confirmShard(r.ShardID()) }
	switch view := r.View(); {
	case !raftgroup.HasQuorum(view.Shard, func(member *pb.Replica) bool { return member.ReplicaID() != r.ID() }):
		confirmShard()
	case view.IsLeader:
		r.CommitEmptyEntry(confirmShard)
	default:
		n.replicas.sendToMembers(n.shared.Catalog.Get(r.ShardID()),
			&peerpb.ReplicaMessage{RecoveryQuery: &peerpb.RecoveryQuery{Nonce: rollback.nonce}})
	}
}

// observeLeaderConfirmation acts on message, which may be nil, if it answers requestLeaderConfirmation.
func (n *Node) observeLeaderConfirmation(message *peerpb.ReplicaMessage) {
	if !message.GetRecoveryReply().GetConfirmedLeader() {
		return
	}
	for _, rollback := range n.peerEpochs.listRollbacks() {
		if message.RecoveryReply.Nonce == rollback.nonce {
			rollback.confirmShard(ids.ShardID(message.ShardId))
		}
	}
}

// describeRollbackWait returns why shard may be unable to elect a leader, or "".
func (n *Node) describeRollbackWait(shard ids.ShardID) string {
	for _, rollback := range n.peerEpochs.listRollbacks() {
		if !rollback.isShardConfirmed(n.shared.Catalog, shard) {
			return fmt.Sprintf("node %d has returned to an earlier release, so its disk may be out of date, and the other voters "+
				"have no leader; if they are permanently lost, run 'splitkv node confirm-disk %d'", rollback.peer, n.shared.NodeID)
		}
	}
	return ""
}
