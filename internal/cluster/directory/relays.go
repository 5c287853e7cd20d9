package directory

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// directReporterCount nodes report straight to the leader, and at least one of each group.
	directReporterCount = 32
	// A group is the nodes of one zone among relayGroupSpan consecutive IDs. It
	// stays within a zone so that a lost zone takes no other zone's relay.
	relayGroupSpan = 128
	// maxRefusedRelays bounds the live relays that a node skips because the leader does
	// not answer them. If the leader is the cause, each skip sends it one more node.
	maxRefusedRelays = 2
)

type relayGroup struct {
	zone  string
	block uint64
}

func getRelayGroup(node *pb.Node) relayGroup { return relayGroup{node.Zone, node.Id / relayGroupSpan} }

// listRelays returns the nodes through which self reports, in order of preference.
// The leader follows the last of them.
//
// Every node ranks its group alike, by a hash because consecutive IDs share a
// machine. The group's share of directReporterCount ranks first and has no relay.
// Reports only move to a lower rank, so they cannot circle.
func listRelays(registry []*pb.Node, self *pb.Node) []ids.NodeID {
	ranking := []ids.NodeID{ids.NodeID(self.Id)}
	for _, node := range registry {
		// A release of version 1 relays only when the leader tells it to.
		canRelay := ids.DecodeClusterVersion(node.MaxClusterVersion) >= ids.ClusterVersion2
		if node.Id != self.Id && getRelayGroup(node) == getRelayGroup(self) && canRelay {
			ranking = append(ranking, ids.NodeID(node.Id))
		}
	}
	hash := func(id ids.NodeID) uint64 { return xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(id))) }
	slices.SortFunc(ranking, func(a, b ids.NodeID) int { return cmp.Compare(hash(a), hash(b)) })
	rank := slices.Index(ranking, ids.NodeID(self.Id))
	directCount := max(1, directReporterCount*len(ranking)/max(len(registry), len(ranking)))
	if rank < directCount {
		return nil
	}
	first := rank % directCount
	return slices.Concat(ranking[first:directCount], ranking[:first], ranking[directCount:rank])
}

type relayState uint8

const (
	relayUsable relayState = iota
	relaySilent
	// relayRefusing is a relay that answers, but whose own reports go unanswered.
	relayRefusing
)

// relaySelector chooses the first of a node's relays that works.
type relaySelector struct {
	relays     []ids.NodeID
	states     map[ids.NodeID]relayState
	retryCount int
}

// getSkippedCount returns the index of the selected relay.
func (s *relaySelector) getSkippedCount() int {
	refusedCount := 0
	for index, id := range s.relays {
		if s.states[id] == relayRefusing {
			refusedCount++
		}
		if s.states[id] == relayUsable || refusedCount > maxRefusedRelays {
			return index
		}
	}
	return len(s.relays)
}

// getSelected returns zero if reports go straight to the leader.
func (s *relaySelector) getSelected() ids.NodeID {
	if index := s.getSkippedCount(); index < len(s.relays) {
		return s.relays[index]
	}
	return 0
}

// takeRetry returns each skipped relay in turn, or zero if there is none.
func (s *relaySelector) takeRetry() ids.NodeID {
	skippedCount := s.getSkippedCount()
	if skippedCount == 0 {
		s.retryCount = 0
		return 0
	}
	s.retryCount++
	return s.relays[(s.retryCount-1)%skippedCount]
}
