package watch

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// A query for the log's end also goes to the other replicas once it has taken hedgeFactor times the usual duration,
	// within these bounds. Its source may be dead, cut off or removed from the shard, which looks like an idle shard.
	minHedgeDelay, maxHedgeDelay = 10 * time.Millisecond, 100 * time.Millisecond
	hedgeFactor                  = 4
	// A feed returns to its preferred source this long after another has answered first.
	sourceRetryInterval = 2 * time.Second
	// A feed leaves a replica whose latest entry is over maxSourceLag old.
	maxSourceLag = 2 * time.Second
)

// source is the node that a feed asks first.
type source struct {
	node          ids.NodeID
	selectionTime time.Duration
	// queryDuration is a moving average of the queries for the log's end.
	queryDuration time.Duration
}

func (s *source) setNode(node ids.NodeID, now time.Duration) {
	if s.node != node {
		s.node, s.selectionTime = node, now
	}
}

func (s *source) recordQueryDuration(duration time.Duration) {
	s.queryDuration += (min(duration, maxHedgeDelay) - s.queryDuration) / 8
}

func (s *source) getHedgeDelay() time.Duration {
	return min(max(hedgeFactor*s.queryDuration, minHedgeDelay), maxHedgeDelay)
}

// reviewSource follows a reply with the latest entry of the source's replica of shard.
func (f *feed) reviewSource(shard *pb.Shard, logTime ids.Timestamp, now time.Duration) {
	if h := f.hub; h.GetClusterTime().Sub(logTime) > maxSourceLag {
		f.source.setNode(shard.Replicas[h.Runtime.Uint64()%uint64(len(shard.Replicas))].NodeID(), now)
	} else if now-f.source.selectionTime >= sourceRetryInterval {
		f.source.node, f.source.selectionTime = h.selectPreferredNode(shard), now
	}
}

// selectPreferredNode returns this node if it is a voter, and else spares the leader.
func (h *Hub) selectPreferredNode(shard *pb.Shard) ids.NodeID {
	if shard.FindReplicaOnNode(h.Self).IsVoter() {
		return h.Self
	}
	leader := ids.NodeID(h.Routes.Lookup(shard.Start).GetLeaderNodeId())
	followers := slices.DeleteFunc(slices.Clone(shard.Replicas), func(r *pb.Replica) bool { return !r.IsVoter() || r.NodeID() == leader })
	if len(followers) == 0 {
		return leader
	}
	return followers[int(h.Self)%len(followers)].NodeID()
}

// listCandidates returns the nodes that may have the entry after p, best first. It may repeat some, and include zeros.
func (f *feed) listCandidates(p position) []ids.NodeID {
	route, nodes := f.hub.Routes.Lookup(p.Start), []ids.NodeID{f.source.node, f.hub.Self}
	members := route.GetShard().GetReplicas()
	for offset := range members { // Different nodes begin with different members.
		nodes = append(nodes, members[(int(f.hub.Self)+offset)%len(members)].NodeID())
	}
	for _, node := range p.nodeIDs {
		nodes = append(nodes, ids.NodeID(node))
	}
	return nodes
}
