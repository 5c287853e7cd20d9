package reportpath

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// DirectReporterCount nodes report straight to the leader, and at least one of each group.
	DirectReporterCount = 32
	// GroupSpan consecutive IDs make one group for each of their zones. A group
	// stays within a zone so that a lost zone takes no other zone's relay.
	GroupSpan = 128
)

// Group identifies the nodes that share relays.
type Group struct {
	zone  string
	block uint64
}

// GetGroup returns the Group of node.
func GetGroup(node *pb.Node) Group { return Group{node.Zone, node.Id / GroupSpan} }

// ListRelays returns the nodes through which self reports, in order of preference.
// The leader follows the last of them.
//
// Every node ranks its group alike, by a hash because consecutive IDs share a
// machine. The group's share of DirectReporterCount ranks first and has no relay.
// Reports only move to a lower rank, so they cannot circle.
func ListRelays(registry []*pb.Node, self *pb.Node) []ids.NodeID {
	ranking := []ids.NodeID{ids.NodeID(self.Id)}
	for _, node := range registry {
		if node.Id != self.Id && GetGroup(node) == GetGroup(self) {
			ranking = append(ranking, ids.NodeID(node.Id))
		}
	}
	hash := func(id ids.NodeID) uint64 { return xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(id))) }
	slices.SortFunc(ranking, func(a, b ids.NodeID) int { return cmp.Compare(hash(a), hash(b)) })
	rank := slices.Index(ranking, ids.NodeID(self.Id))
	directCount := max(1, DirectReporterCount*len(ranking)/max(len(registry), len(ranking)))
	if rank < directCount {
		return nil
	}
	first := rank % directCount
	return slices.Concat(ranking[first:directCount], ranking[:first], ranking[directCount:rank])
}
