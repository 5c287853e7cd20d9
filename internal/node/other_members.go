package node

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const (
	firstNodePingInterval = time.Second
	// In each absentNodePingInterval, at most maxAbsentNodePings members get a ping, and maxRemovedNodeContacts removed nodes a dial.
	maxAbsentNodePings     = 4
	maxRemovedNodeContacts = 16
	absentNodePingInterval = time.Second
	// memberContactTimeout covers a ping interval and the longest pause between a peer's attempts to connect.
	memberContactTimeout = 3 * time.Second
)

// ListOtherNodes implements replica.Host.
func (h replicaHost) ListOtherNodes() (nodes []ids.NodeID, silentAddresses []string) {
	nodes = append(nodes, h.detectorPeer)
	for _, entry := range h.peerEpochs.encode() {
		nodes = append(nodes, ids.NodeID(entry.NodeId))
	}
	for _, registered := range h.directory.ListPossibleMembers() {
		nodes = append(nodes, ids.NodeID(registered.Id))
	}
	for _, address := range h.listUnregisteredJoinAddresses() {
		if member, hasAnswered := h.options.ProbeJoinAddress(address); !hasAnswered && !h.isKnownToBeUnused(address) {
			silentAddresses = append(silentAddresses, address)
		} else if member != nil {
			nodes = append(nodes, ids.NodeID(member.Id))
			h.directory.LearnAddress(ids.NodeID(member.Id), member.Address)
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(id ids.NodeID) bool {
		return id == 0 || id == h.shared.NodeID || h.directory.IsNodeRemoved(id) || h.fence.Load().ExcludesNode(id)
	}), silentAddresses
}

// IsAwaitingContact implements replica.Host.
func (h replicaHost) IsAwaitingContact() bool {
	return h.options.Runtime.Elapsed() < h.diskCheck.contactDeadline
}

// pingFirstNode has the system shard's leader contact the only node that can ever have been
// alone. A copy of its disk from that time knows no other node, and may share no shard with any.
func (n *Node) pingFirstNode() {
	if (directoryHost{n}).GetSystemLeaderTerm() == 0 {
		return
	}
	if registry := n.directory.ListRegisteredNodes(); len(registry) > 0 {
		if first := ids.NodeID(registry[0].Id); !n.isTrackedPeer(first) {
			n.shared.Peers.SendPing(first)
		}
	}
}

// isTrackedPeer reports whether id is this node, or shares a shard with it and so gets its pings anyway.
func (n *Node) isTrackedPeer(id ids.NodeID) bool {
	return n.shared.Peers.IsLive(id) || n.shared.Peers.IsDown(id)
}

// pingAbsentNodes lets a node that returns learn of this one, although all nodes that it knew may be lost. It would otherwise
// take every shard for lost, and a recovery through it would create second owners.
func (n *Node) pingAbsentNodes() {
	isCutOff := n.directory.IsCutOff()
	if !isCutOff && (directoryHost{n}).GetSystemLeaderTerm() == 0 {
		return
	}
	absent, removed := n.directory.ListAbsentNodes()
	// Most removed nodes never answer. A ping would redial them, from the budget that the members need.
	for range min(len(removed), maxRemovedNodeContacts) {
		n.removedContactCount++
		n.options.Network.Contact(removed[n.removedContactCount%len(removed)])
	}
	suspects := n.directory.ListSuspectNodes()
	if isCutOff { // No leader marks a node as dead meanwhile.
		suspects = n.directory.ListPresumedLiveNodes()
	}
	for _, id := range suspects {
		if !n.isTrackedPeer(id) {
			absent = append(absent, id)
		}
	}
	for range min(len(absent), maxAbsentNodePings) {
		n.absentPingCount++
		n.shared.Peers.SendPing(absent[n.absentPingCount%len(absent)])
	}
}

// checkPeerIsRegistered makes the running sole voters recover if peer may have joined after this disk was copied.
func (n *Node) checkPeerIsRegistered(peer ids.NodeID) {
	isPeer := func(registered *pb.Node) bool { return ids.NodeID(registered.Id) == peer }
	for _, r := range n.replicas.list() {
		if recovery.IsSoleVoter(r.View().Shard, r.ID()) && !slices.ContainsFunc(n.directory.ListRegisteredNodes(), isPeer) {
			r.RestartRecovery(func() {})
		}
	}
}

func (n *Node) listUnregisteredJoinAddresses() []string {
	registry := n.directory.ListPossibleMembers()
	return slices.DeleteFunc(slices.Clone(n.options.JoinAddresses), func(address string) bool {
		return address == n.options.Address ||
			slices.ContainsFunc(registry, func(registered *pb.Node) bool { return registered.Address == address })
	})
}

// checkSoleVoters makes the replicas that list no other voter recover, unless this process has just founded a cluster
// of one node. No peer's epoch protects such a replica, because it needs no peer for a majority.
func (n *Node) checkSoleVoters() {
	n.diskCheck.contactDeadline = n.options.Runtime.Elapsed() + memberContactTimeout
	if n.isNewDirectory && len(n.listUnregisteredJoinAddresses()) == 0 && len(n.directory.ListRegisteredNodes()) <= 1 && n.detectorPeer == 0 {
		return
	}
	shards := n.shared.Catalog.Shards() // Pending children are among them, although they start later.
	n.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		for _, shard := range shards {
			if record := batch.Get(shard); !isTombstone(record) && recovery.IsSoleVoter(record.Shard, ids.ReplicaID(record.ReplicaId)) {
				batch.Edit(shard, func(record *statepb.Catalog) { record.Recovering = true })
			}
		}
	})
}

// answerDescriptorQuery sends the newest descriptor that the node knows for any key of the query's shard.
func (n *Node) answerDescriptorQuery(from ids.NodeID, query *peerpb.DescriptorExchange) {
	var known []*pb.Shard
	for _, route := range append(n.routes.List(query.Shard.Range()), n.routes.Get(ids.SystemShard)) {
		known = append(known, route.GetShard())
	}
	known = append(known, n.shared.Catalog.ListDescriptors()...)
	newest, isSystem := query.Shard, query.Shard.ShardID() == ids.SystemShard
	for _, shard := range known {
		if shard.GetGeneration() > newest.GetGeneration() && (shard.ShardID() == ids.SystemShard) == isSystem &&
			shard.Range().Overlaps(query.Shard.Range()) && hasMemberBesides(shard, from) {
			newest = shard
		}
	}
	n.sendWithEpoch(from, &peerpb.Message{
		DescriptorReply: &peerpb.DescriptorExchange{ShardId: query.ShardId, Nonce: query.Nonce, Shard: newest},
	})
}

func hasMemberBesides(shard *pb.Shard, node ids.NodeID) bool {
	return slices.ContainsFunc(shard.Replicas, func(member *pb.Replica) bool { return member.NodeID() != node })
}
