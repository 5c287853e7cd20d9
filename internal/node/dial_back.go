package node

import (
	"errors"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// SetDialBackFailure takes why other nodes cannot dial this one, or "" once they can.
func (n *Node) SetDialBackFailure(failure string) {
	if previous := n.dialBackFailure.Swap(&failure); (previous == nil || *previous == "") && failure != "" {
		n.shared.Logger.Error("other nodes cannot dial the --advertise address, so this node gets no replica", "error", failure)
	}
}

// ListDialBackMembers returns the nodes to ask for a dial-back: the live peers, or without any, all members.
func (n *Node) ListDialBackMembers() []*pb.Node {
	if live := n.listLivePeers(); len(live) > 0 {
		return live
	}
	return n.Directory().ListRegisteredNodes()
}

func (n *Node) listLivePeers() []*pb.Node {
	return slices.DeleteFunc(slices.Clone(n.Directory().ListRegisteredNodes()), func(member *pb.Node) bool {
		return ids.NodeID(member.Id) == n.shared.NodeID || !n.shared.Peers.IsLive(ids.NodeID(member.Id))
	})
}

// CheckDialBack returns nil once another node has dialed this one, and while there is none to try.
// Until then, this node's own connections work, but a node that restarts may be unable to reach it.
func (n *Node) CheckDialBack() error {
	switch failure := n.dialBackFailure.Load(); {
	case failure != nil && *failure != "":
		return errors.New("other nodes cannot dial the --advertise address " + *failure)
	case failure == nil && len(n.listLivePeers()) > 0:
		return errors.New("no other node has dialed the --advertise address yet")
	}
	return nil
}
