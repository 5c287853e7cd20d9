package node

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// A recovering replica tells its epoch only to a majority of the voters of that time. They
// relay it with their votes, changes of members and snapshots, so that it reaches every
// node that could later count an older copy. See journal/bug-limit-3-undetected-old-disks.md.

func (n *Node) listMemberEpochs(members []*pb.Replica) (epochs []*peerpb.MemberEpoch) {
	for _, member := range members {
		epoch := uint64(n.peerEpochs.getHighest(member.NodeID()))
		if member.NodeID() == n.shared.NodeID {
			epoch = n.diskCheck.announcedEpoch.Load()
		}
		if epoch != 0 && !slices.ContainsFunc(epochs, func(listed *peerpb.MemberEpoch) bool { return listed.NodeId == member.NodeId }) {
			epochs = append(epochs, &peerpb.MemberEpoch{NodeId: member.NodeId, DiskEpoch: epoch})
		}
	}
	return epochs
}

func (n *Node) sendSnapshotMessage(to ids.NodeID, body *peerpb.SnapshotMessage) {
	message := &peerpb.Message{Snapshot: body}
	if first := body.Offer.GetShard(); first != nil {
		// The members can change between the rounds of a transfer.
		latest := n.shared.Catalog.Get(first.ShardID()).GetShard()
		message.MemberEpochs = n.listMemberEpochs(slices.Concat(first.Replicas, latest.GetReplicas()))
	}
	n.options.Network.Send(to, message)
}

// adoptMemberEpochs precedes the handling of the message that carries epochs.
// So they are in the log before anything that the message makes this node store.
func (n *Node) adoptMemberEpochs(epochs []*peerpb.MemberEpoch) {
	for _, member := range epochs {
		peer, epoch := ids.NodeID(member.NodeId), diskEpoch(member.DiskEpoch)
		if peer == n.shared.NodeID || n.peerEpochs.isAppended(peer, epoch) {
			continue
		}
		if n.peerEpochs.raiseEpoch(peer, epoch) != 0 {
			for _, r := range n.replicas.list() {
				r.DiscardResponses(peer)
			}
		}
		n.storePeerEpochs(func() {})
	}
}
