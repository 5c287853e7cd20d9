package fanin

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// rankedGatewayCount is a client's two homes, and a replacement for each.
const rankedGatewayCount = 4

// RankGateways returns the best gateways for the client with seed, by rendezvous hashing: all nodes
// agree on them, and a change of members moves few clients. As far as the cluster allows, the first
// is in zone unless that is empty, and each is in another zone and on another machine than the one before.
func (m *Meter) RankGateways(seed uint64, zone string) (gateways []*peerpb.Gateway) {
	for _, node := range rankNodes(*m.nodes.Load(), seed, zone, rankedGatewayCount) {
		gateways = append(gateways, &peerpb.Gateway{NodeId: node.Id, Address: node.Address})
	}
	return gateways
}

func rankNodes(nodes []*pb.Node, seed uint64, zone string, count int) (ranked []*pb.Node) {
	getPenalty := func(node *pb.Node) (penalty int) {
		if len(ranked) == 0 {
			if zone != "" && node.Zone != zone {
				return 1
			}
			return 0
		}
		previous := ranked[len(ranked)-1]
		if node.Zone == previous.Zone {
			penalty++
		}
		if node.Machine == previous.Machine {
			penalty++
		}
		return penalty
	}
	getHash := func(node *pb.Node) uint64 {
		return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), seed), node.Id))
	}
	remaining := slices.DeleteFunc(slices.Clone(nodes), func(node *pb.Node) bool { return node.State == pb.Node_STATE_DRAINING })
	for len(ranked) < count && len(remaining) > 0 {
		best := slices.MinFunc(remaining, func(a, b *pb.Node) int {
			return cmp.Or(getPenalty(a)-getPenalty(b), cmp.Compare(getHash(a), getHash(b)))
		})
		ranked, remaining = append(ranked, best), slices.DeleteFunc(remaining, func(node *pb.Node) bool { return node == best })
	}
	return ranked
}
