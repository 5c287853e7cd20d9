package node

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/peers"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const (
	leaderConfirmationInterval = 400 * time.Millisecond
	// Each earlierReleasePingInterval, a node pings at most maxEarlierReleasePings nodes with which it shares no shard.
	earlierReleasePingInterval = time.Second
	maxEarlierReleasePings     = 8
	// unguardedBootID matches no process, so a message for an upgraded peer does not reach it after a rollback.
	unguardedBootID = math.MaxUint64
)

// peerRollback guards against one process of a peer that runs a release of cluster
// version 1. That release announces no epoch, and may take an outdated copy of the
// disk for current. So the process's Raft messages for a shard are dropped until
// one of these shows them to be harmless:
//
//   - A leader commits a new entry. Every later majority then has a member that
//     holds all that the peer may have forgotten.
//   - The local replica is recovering, and gets its floor from new replies.
//   - The shard has no majority without this node.
//   - The local replica is frozen, and so holds the shard's last write.
//   - A logComparison has passed.
//
// Another process of the peer may still run; process_agreement.go keeps two voters from counting one each.
//
// None of this is stored, so this node's next process starts over.
type peerRollback struct {
	peer          ids.NodeID
	bootID, nonce uint64
	creationTime  time.Duration
	// answeredStamp is that of the last ping that the process has answered.
	answeredStamp atomic.Int64
	// hasNewAgreement makes the next requestLeaderConfirmations ignore nextRequestTime.
	hasNewAgreement atomic.Bool
	// nextRequestTime is used only by requestLeaderConfirmations.
	nextRequestTime time.Duration

	mu sync.Mutex
	// isConfirmed starts with every shard in the catalog. A later one starts with the value of its nearest ancestor.
	isConfirmed map[ids.ShardID]bool
	comparisons map[ids.ShardID]*logComparison
	// agreeingNodes have answered requestAgreement.
	agreeingNodes map[ids.NodeID]bool
	// reportedShards holds the newest descriptor in the replies for each unconfirmed shard.
	reportedShards map[ids.ShardID]*pb.Shard
	// droppedShards is the set of each ids.ShardID for which a message was dropped.
	droppedShards sync.Map
}

func (r *peerRollback) confirmShard(shard ids.ShardID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isConfirmed[shard] = true
	delete(r.comparisons, shard)
	delete(r.reportedShards, shard)
}

func (r *peerRollback) isShardConfirmed(records *catalog.Catalog, shard ids.ShardID) bool {
	return records.Get(shard).IsFrozen() || r.hasConfirmation(records, shard)
}

func (r *peerRollback) hasConfirmation(records *catalog.Catalog, shard ids.ShardID) bool {
	record := records.Get(shard)
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, isListed := r.isConfirmed[shard]; !isListed && record != nil {
		r.isConfirmed[shard] = r.isConfirmed[r.findAncestorLocked(records, record.Shard)]
	}
	return r.isConfirmed[shard]
}

// findAncestorLocked returns shard's nearest ancestor in isConfirmed, or zero. A replica that a snapshot created has no ParentId.
func (r *peerRollback) findAncestorLocked(records *catalog.Catalog, shard *pb.Shard) (ancestor ids.ShardID) {
	for id := range r.isConfirmed {
		if record := records.Get(id); id > ancestor && record != nil && isAncestor(record.Shard, shard) {
			ancestor = id
		}
	}
	return ancestor
}

// needsConfirmation reports whether the peer is an unconfirmed member of shard. The local descriptor may not list it yet.
func (r *peerRollback) needsConfirmation(records *catalog.Catalog, shard ids.ShardID) bool {
	if r.isShardConfirmed(records, shard) {
		return false
	}
	_, hasDropped := r.droppedShards.Load(shard)
	return hasDropped || records.Get(shard).GetShard().FindReplicaOnNode(r.peer) != nil
}

// isBlocking reports whether the peer is a member of shard whose Raft messages are all dropped.
func (r *peerRollback) isBlocking(records *catalog.Catalog, shard ids.ShardID) bool {
	return r.needsConfirmation(records, shard) && !r.getComparison(shard).hasPassed
}

// checkMessageWithoutEpoch reports whether message may be handled.
func (n *Node) checkMessageWithoutEpoch(from ids.NodeID, message *peerpb.Message) bool {
	if message.Replica == nil && message.Ping == nil {
		return true // No release puts an epoch on it.
	}
	n.diskCheck.storePeer(from)
	if n.GetDiskVersion() >= ids.ClusterVersion2 {
		return false // The transport refuses only new connections.
	}
	n.observeLeaderConfirmation(from, message.Replica)
	if n.options.MaxClusterVersion < ids.ClusterVersion2 {
		return true // That release has no guard.
	}
	if ping := cmp.Or(message.Ping, message.CarriedPing); ping != nil {
		if rollback := n.recordRollback(from, ping.BootId); ping.IsReply && ping.RequesterBootId == n.shared.Peers.GetBootID() {
			rollback.answeredStamp.Store(ping.SentNanos)
		}
	}
	if message.Replica == nil {
		return true
	}
	rollback := n.peerEpochs.getRollback(from)
	isConnectionVerified := n.verifyConnection(from, message.BootId, rollback)
	return message.Replica.Raft == nil || isConnectionVerified && rollback != nil
}

// deliverToReplica passes message to r, unless the sender's guard drops it. The guard applies
// no earlier, because a message for an absent replica must get its Absence reply, or be parked.
func (n *Node) deliverToReplica(r *replica.Replica, from ids.NodeID, message *peerpb.ReplicaMessage) {
	rollback := n.peerEpochs.getRollback(from)
	if rollback != nil && message.Raft != nil && !rollback.isShardConfirmed(n.shared.Catalog, r.ShardID()) &&
		!rollback.getComparison(r.ShardID()).permitsMessage(message.Raft) {
		rollback.droppedShards.Store(r.ShardID(), nil)
		return
	}
	r.Receive(from, message)
}

// GetGuardedBootID implements replica.Host.
func (h replicaHost) GetGuardedBootID(peer ids.NodeID) uint64 {
	if !h.guardsEarlierRelease() {
		return 0
	}
	if rollback := h.peerEpochs.getRollback(peer); rollback != nil {
		return rollback.bootID
	}
	return unguardedBootID
}

// MayHaveForgottenEntry implements replica.Host. A frozen replica does not count as a confirmation
// here, and a confirmation by recovery covers only the entries after its floor.
func (h replicaHost) MayHaveForgottenEntry(peer ids.NodeID, shard ids.ShardID, index ids.Index) bool {
	if !h.guardsEarlierRelease() {
		return false
	}
	rollback := h.peerEpochs.getRollback(peer)
	return rollback != nil &&
		(!rollback.hasConfirmation(h.shared.Catalog, shard) || uint64(index) <= h.shared.Catalog.Get(shard).GetRecoveredThroughIndex())
}

// connectionCheck describes the last connection that brought a replica message from a release of cluster version 1.
type connectionCheck struct {
	connectionID          uint64
	firstStamp, lastStamp time.Duration
	isVerified            bool
}

// verifyConnection reports whether peer has answered a ping that was sent after its connection
// opened. If a new process opened it, the boot ID in that answer has replaced the guard.
func (n *Node) verifyConnection(peer ids.NodeID, connectionID uint64, rollback *peerRollback) bool {
	stored, _ := n.peerEpochs.connectionChecks.Load(peer)
	check, isKnown := stored.(connectionCheck)
	switch {
	case !isKnown || check.connectionID != connectionID:
		stamp := n.shared.Peers.SendPing(peer)
		check = connectionCheck{connectionID: connectionID, firstStamp: stamp, lastStamp: stamp}
	case check.isVerified:
		return true
	case rollback != nil && time.Duration(rollback.answeredStamp.Load()) >= check.firstStamp:
		check.isVerified = true
	case n.options.Runtime.Elapsed()-check.lastStamp >= peers.WatchedPingInterval:
		check.lastStamp = n.shared.Peers.SendPing(peer)
	}
	n.peerEpochs.connectionChecks.Store(peer, check)
	return check.isVerified
}

func (p *peerEpochs) getRollback(peer ids.NodeID) *peerRollback {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.rollbacks[peer]
}

// recordRollback returns the guard for the process of peer with bootID.
func (n *Node) recordRollback(peer ids.NodeID, bootID uint64) *peerRollback {
	p := n.peerEpochs
	if existing := p.getRollback(peer); existing != nil && existing.bootID == bootID {
		return existing
	}
	n.options.Logger.Info("a peer runs an earlier release; each of its replicas counts once its shard commits an entry", "peer", peer)
	rollback := &peerRollback{
		peer: peer, bootID: bootID, nonce: n.options.Runtime.Uint64(), creationTime: n.options.Runtime.Elapsed(),
		isConfirmed: make(map[ids.ShardID]bool), comparisons: make(map[ids.ShardID]*logComparison),
		agreeingNodes: make(map[ids.NodeID]bool), reportedShards: make(map[ids.ShardID]*pb.Shard),
	}
	for _, shard := range n.shared.Catalog.Shards() {
		rollback.isConfirmed[shard] = false
	}
	// The new guard would pass the parked messages of the previous process, which this one may have forgotten.
	n.replicas.discardParked(peer)
	p.mu.Lock() // Not earlier, because the catalog's lock comes first.
	defer p.mu.Unlock()
	if existing := p.rollbacks[peer]; existing == nil || existing.bootID != bootID {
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

// startEarlierReleasePings creates guards for the nodes that share no shard with this one.
// A shard may move to one of them while this node is cut off, and then need both for a majority.
func (n *Node) startEarlierReleasePings() {
	nextIndex := 0
	n.repeatTask(earlierReleasePingInterval, func() {
		if !n.guardsEarlierRelease() {
			return
		}
		var targets []ids.NodeID
		for _, registered := range n.directory.ListRegisteredNodes() {
			id := ids.NodeID(registered.Id)
			if ids.DecodeClusterVersion(registered.MaxClusterVersion) < ids.ClusterVersion2 && !n.shared.Peers.IsLive(id) && !n.shared.Peers.IsDown(id) {
				targets = append(targets, id)
			}
		}
		for range min(len(targets), maxEarlierReleasePings) {
			n.shared.Peers.SendPing(targets[nextIndex%len(targets)])
			nextIndex++
		}
	})
}

func (n *Node) guardsEarlierRelease() bool {
	return n.options.MaxClusterVersion >= ids.ClusterVersion2 && n.GetDiskVersion() < ids.ClusterVersion2
}

// listActiveRollbacks returns no guard once the disk is marked. That of a peer that is no longer pinged outlasts its upgrade.
func (n *Node) listActiveRollbacks() []*peerRollback {
	if !n.guardsEarlierRelease() {
		return nil
	}
	return n.peerEpochs.listRollbacks()
}

// requestLeaderConfirmations asks the leader of each unconfirmed shard to commit an entry.
// Only the newest guard asks in the shards that lack its peer, because that commit serves all.
func (n *Node) requestLeaderConfirmations() {
	rollbacks, now := n.listActiveRollbacks(), n.options.Runtime.Elapsed()
	for _, rollback := range rollbacks {
		if !rollback.hasNewAgreement.Swap(false) && now < rollback.nextRequestTime {
			continue
		}
		rollback.nextRequestTime = now + leaderConfirmationInterval
		isNewest := !slices.ContainsFunc(rollbacks, func(other *peerRollback) bool { return other.creationTime > rollback.creationTime })
		for _, r := range n.replicas.list() {
			if view := r.View(); rollback.needsConfirmation(n.shared.Catalog, r.ShardID()) ||
				isNewest && view.Leader != 0 && !rollback.isShardConfirmed(n.shared.Catalog, r.ShardID()) {
				n.requestLeaderConfirmation(rollback, r, view)
			}
		}
	}
}

// confirmCommit confirms shard, which has committed an entry at requester's request, in that guard and
// every older one. That of a member is exempt, because the voters must first agree on its process.
func (n *Node) confirmCommit(requester *peerRollback, shard ids.ShardID) {
	for _, rollback := range n.peerEpochs.listRollbacks() {
		if rollback == requester || rollback.creationTime < requester.creationTime && !rollback.needsConfirmation(n.shared.Catalog, shard) {
			rollback.confirmShard(shard)
		}
	}
}

func (n *Node) requestLeaderConfirmation(rollback *peerRollback, r *replica.Replica, view *replica.View) {
	confirmShard := func() { rollback.confirmShard(r.ShardID()) }
	isRecovering := view.RecoveryReason != "" && view.Leader == 0
	switch {
	case n.isInEveryMajority(view.Shard, r.ID()):
		confirmShard()
	case (view.IsLeader || isRecovering) && !n.hasAgreement(rollback, view.Shard):
		n.requestAgreement(rollback, r)
	case view.IsLeader:
		r.CommitEmptyEntry(func() { n.confirmCommit(rollback, r.ShardID()) })
	case isRecovering:
		// It may need entries that only the peer holds before any leader can commit.
		r.RenewRecoveryFloor(rollback.nonce, confirmShard)
	default:
		n.sendGuardQuery(rollback, r, &peerpb.RecoveryQuery{Nonce: rollback.nonce})
	}
}

// isInEveryMajority reports whether no majority lacks the local replica id, in applied or after any later
// change of members in its log. The other voters may have applied a change whose commit it has not heard of.
func (n *Node) isInEveryMajority(applied *pb.Shard, id ids.ReplicaID) bool {
	hasOtherMajority := func(shard *pb.Shard) bool {
		return shard.GetGeneration() >= applied.Generation &&
			raftgroup.HasQuorum(shard, func(member *pb.Replica) bool { return member.ReplicaID() != id })
	}
	if hasOtherMajority(applied) {
		return false
	}
	logged, err := replica.ListLoggedDescriptors(n.shared.Log.Group(applied.ShardID()), 0, math.MaxUint64)
	return err == nil && !slices.ContainsFunc(logged, hasOtherMajority)
}

// mustCutOverBeforeSnapshots reports whether the local replica id of parent must freeze before this node holds a child.
// Otherwise the guard would count an old copy of a member at once, and the replica would send it the commit entry.
func (n *Node) mustCutOverBeforeSnapshots(parent *pb.Shard, id ids.ReplicaID) bool {
	isMember := func(rollback *peerRollback) bool { return parent.FindReplicaOnNode(rollback.peer) != nil }
	return slices.ContainsFunc(n.listActiveRollbacks(), isMember) && n.isInEveryMajority(parent, id)
}

// observeLeaderConfirmation acts on message, which may be nil, if it answers requestLeaderConfirmation.
func (n *Node) observeLeaderConfirmation(from ids.NodeID, message *peerpb.ReplicaMessage) {
	reply, shard := message.GetRecoveryReply(), ids.ShardID(message.GetShardId())
	if reply == nil {
		return
	}
	for _, rollback := range n.peerEpochs.listRollbacks() {
		rollback.recordReply(from, reply)
		if reply.Nonce != rollback.nonce {
			continue
		}
		if reply.ConfirmedLeader {
			n.confirmCommit(rollback, shard)
		} else if local := n.replicas.get(shard); local != nil {
			n.compareLogs(rollback, local, from, message)
		}
	}
}

// describeUncountedVoter names a live voter of shard that the local replica does not count yet, or returns "".
// A peer that has sent no ping has no guard yet, and may need one.
func (n *Node) describeUncountedVoter(shard *pb.Shard) string {
	if !n.guardsEarlierRelease() {
		return ""
	}
	for _, member := range shard.Replicas {
		peer := member.NodeID()
		if !member.IsVoter() || !n.shared.Peers.IsLive(peer) || n.shared.Peers.HasVersion(peer, ids.ClusterVersion2) {
			continue
		}
		if rollback := n.peerEpochs.getRollback(peer); rollback == nil || rollback.isBlocking(n.shared.Catalog, shard.ShardID()) {
			var otherVoters []ids.NodeID
			for _, other := range shard.Replicas {
				if other.IsVoter() && other != member && other.NodeID() != n.shared.NodeID {
					otherVoters = append(otherVoters, other.NodeID())
				}
			}
			return fmt.Sprintf("node %d counts node %d, which may run an earlier release, once the other voters %v have heard from it and answered",
				n.shared.NodeID, peer, otherVoters)
		}
	}
	return ""
}

// describeRollbackWait returns why shard may be unable to elect a leader, or "".
func (n *Node) describeRollbackWait(shard ids.ShardID) string {
	for _, rollback := range n.listActiveRollbacks() {
		if rollback.isBlocking(n.shared.Catalog, shard) {
			return fmt.Sprintf("node %d still runs or has returned to an earlier release, so its disk may be out of date, and the other voters "+
				"have no leader; if they are permanently lost, run 'splitkv node confirm-disk %d'", rollback.peer, n.shared.NodeID)
		}
	}
	return ""
}
