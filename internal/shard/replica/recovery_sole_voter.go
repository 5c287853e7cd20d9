package replica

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
func (c *recovery) findSoleVoterObstacle() string {
	nodes, silentAddresses := c.replica.shared.Host.ListOtherNodes()
	var silentNodes []ids.NodeID
	for _, node := range nodes {
		if newest := c.descriptors[node]; newest == nil {
			silentNodes = append(silentNodes, node)
		} else if newest.Id != c.shard.Id {
			return fmt.Sprintf("node %d reports that shard %d has replaced shard %d", node, newest.Id, c.shard.Id)
		}
	}
	switch {
	case len(silentNodes) > 0:
		return describeSilence(fmt.Sprint("nodes ", silentNodes))
	case len(silentAddresses) > 0:
		return describeSilence(fmt.Sprint("the --join addresses ", silentAddresses))
	}
	return ""
}

func (c *recovery) queryDescriptors() {
	host := c.replica.shared.Host
	nodes, _ := host.ListOtherNodes()
	for _, node := range nodes {
		if c.descriptors[node] == nil {
			host.SendDescriptorQuery(node, &peerpb.DescriptorExchange{ShardId: c.shard.Id, Nonce: c.nonce, Shard: c.shard})
		}
	}
}

// ReceiveDescriptor handles another node's reply to Host.SendDescriptorQuery.
func (r *Replica) ReceiveDescriptor(from ids.NodeID, reply *peerpb.DescriptorExchange) {
	r.post(func() {
		if c := &r.recovery; c.isActive() && reply.Nonce == c.nonce {
			c.descriptors[from] = reply.Shard
			c.adoptDescriptor(reply.Shard)
			c.evaluate()
		}
	})
}
