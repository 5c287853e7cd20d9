package recovery

import (
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// IsSoleVoter reports whether shard has no voter other than id.
func IsSoleVoter(shard *pb.Shard, id ids.ReplicaID) bool {
	return !slices.ContainsFunc(shard.Replicas, func(member *pb.Replica) bool { return member.IsVoter() && member.ReplicaID() != id })
}

// findSoleVoterObstacle returns why a recovering replica that knows of no other
// voter must wait, or "". Its disk may be a copy from before the shard had any,
// so every other node must have said that it knows no newer descriptor.
func (g *Guard) findSoleVoterObstacle(view View) string {
	nodes, silentAddresses := view.ListOtherNodes()
	var silentNodes []ids.NodeID
	for _, node := range nodes {
		if newest := g.descriptors[node]; newest == nil {
			silentNodes = append(silentNodes, node)
		} else if newest.Id != g.shard.Id {
			return fmt.Sprintf("node %d reports that shard %d has replaced shard %d", node, newest.Id, g.shard.Id)
		}
	}
	switch {
	case len(silentNodes) > 0:
		return describeSilence(fmt.Sprint("nodes ", silentNodes))
	case len(silentAddresses) > 0:
		return describeSilence(fmt.Sprint("the --join addresses ", silentAddresses))
	case len(nodes) == 0 && view.IsAwaitingContact:
		return "it waits a few seconds for other nodes, in case the cluster has grown"
	}
	return ""
}

// ListUnansweredNodes returns the nodes to which a sole voter must still send NewDescriptorQuery.
func (g *Guard) ListUnansweredNodes(view View) []ids.NodeID {
	if g.floor != nil || !IsSoleVoter(g.shard, g.Self) {
		return nil
	}
	nodes, _ := view.ListOtherNodes()
	return slices.DeleteFunc(nodes, func(node ids.NodeID) bool { return g.descriptors[node] != nil })
}

// NewDescriptorQuery returns the query for a node that holds no known replica.
func (g *Guard) NewDescriptorQuery() *peerpb.DescriptorExchange {
	return &peerpb.DescriptorExchange{ShardId: g.shard.Id, Nonce: g.nonce, Shard: g.shard}
}

// AddDescriptor is AddReply for a node's reply to NewDescriptorQuery.
func (g *Guard) AddDescriptor(from ids.NodeID, reply *peerpb.DescriptorExchange) bool {
	if !g.IsActive() || reply.Nonce != g.nonce {
		return false
	}
	g.descriptors[from] = reply.Shard
	g.adoptDescriptor(reply.Shard)
	return true
}
