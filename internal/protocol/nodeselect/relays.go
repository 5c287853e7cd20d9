package nodeselect

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// adviceLifetime ends advice that no request has used, and so no leader could withdraw.
	adviceLifetime = 20 * time.Second
	// A client takes no advice once its batches average fullBatchSize requests, until they have halved.
	fullBatchSize = 4
)

// relayTable holds the advice that a client follows.
type relayTable struct {
	seed   uint64
	shards map[ids.ShardID]*relayedShard

	meanBatchSize float64
	fillsBatches  bool
}

// relayedShard is a shard whose leader has named relays.
type relayedShard struct {
	adviceID uint32
	// ranking is this client's order of preference. It is never modified.
	ranking  []rankedNode
	lastUsed time.Duration
	// progress is that of the shard's attempts on node, which took the latest. A
	// relay may reach one shard's leader and not another's.
	node     *Node
	progress progress
}

type rankedNode struct {
	id ids.NodeID
	// isRelay is false for a replica that only serves until a relay is connected.
	isRelay bool
	score   float64
}

// RecordBatch notes that the client has sent requestCount requests in one frame.
func (s *Selector) RecordBatch(requestCount int) {
	t := &s.relays
	t.meanBatchSize += (float64(min(requestCount, 4*fullBatchSize)) - t.meanBatchSize) / 32
	t.fillsBatches = t.meanBatchSize >= fullBatchSize || t.fillsBatches && t.meanBatchSize > fullBatchSize/2
}

// find returns nil if the shard's requests go to its leader.
func (t *relayTable) find(shard ids.ShardID, now time.Duration) *relayedShard {
	relayed := t.shards[shard]
	if relayed == nil {
		return nil
	}
	if t.fillsBatches || now-relayed.lastUsed > adviceLifetime {
		delete(t.shards, shard)
		return nil
	}
	relayed.lastUsed = now
	return relayed
}

func (t *relayTable) getAdviceID(relayed *relayedShard) uint32 {
	switch {
	case relayed != nil:
		return relayed.adviceID
	case t.fillsBatches:
		return 0
	}
	return pb.DirectAdviceID
}

// inherit passes the advice for a shard on to one that has taken over some of its keys.
func (t *relayTable) inherit(predecessor, successor ids.ShardID, isSuperseded bool) {
	if relayed := t.shards[predecessor]; relayed != nil && t.shards[successor] == nil {
		t.shards[successor] = &relayedShard{adviceID: relayed.adviceID, ranking: relayed.ranking, lastUsed: relayed.lastUsed}
	}
	if isSuperseded {
		delete(t.shards, predecessor)
	}
}

func (s *Selector) learnAdvice(route *pb.Route, advice *pb.RelayAdvice, now time.Duration) {
	shard := route.Shard.ShardID()
	previous := s.relays.shards[shard]
	switch {
	case len(advice.Relays) == 0:
		delete(s.relays.shards, shard)
		return
	case previous != nil && previous.adviceID == advice.Id:
		return
	}
	for _, relay := range advice.Relays {
		s.learnAddress(ids.NodeID(relay.NodeId), relay.Address)
	}
	outdated, relayed := s.getLeader(route), &relayedShard{}
	if previous != nil {
		outdated, relayed = s.pickRelay(previous, shard, now), previous
	}
	relayed.adviceID, relayed.ranking, relayed.lastUsed = advice.Id, s.relays.rankNodes(advice, route), now
	if s.relays.shards[shard] = relayed; outdated != s.pickRelay(relayed, shard, now) && !s.dials.isAwaited(outdated, now) {
		s.dials.cancelDial(outdated)
	}
}

// rankNodes uses weighted rendezvous hashing. So a client picks the same relay for
// every shard and leader, and a change of the advice moves as few clients as possible.
func (t *relayTable) rankNodes(advice *pb.RelayAdvice, route *pb.Route) []rankedNode {
	ranking, maxWeight := make([]rankedNode, 0, len(advice.Relays)+len(route.Shard.Replicas)), 1.0
	add := func(id ids.NodeID, weight float64, isRelay bool) {
		hash := xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), t.seed), uint64(id)))
		ranking = append(ranking, rankedNode{id, isRelay, -math.Log(float64(hash)/math.MaxUint64) / weight})
	}
	for _, relay := range advice.Relays {
		add(ids.NodeID(relay.NodeId), float64(relay.Weight), true)
		maxWeight = max(maxWeight, float64(relay.Weight))
	}
	for _, replica := range route.Shard.Replicas {
		switch {
		case slices.ContainsFunc(ranking, func(ranked rankedNode) bool { return ranked.id == replica.NodeID() }):
		case replica.NodeId == route.LeaderNodeId:
			add(replica.NodeID(), maxWeight/4, false)
		default:
			add(replica.NodeID(), maxWeight/2, false)
		}
	}
	slices.SortFunc(ranking, func(a, b rankedNode) int { return cmp.Compare(a.score, b.score) })
	return ranking
}

// pickRelay returns the best relay that has not failed, or nil. It redials those that have.
func (s *Selector) pickRelay(relayed *relayedShard, shard ids.ShardID, now time.Duration) *Node {
	for _, ranked := range relayed.ranking {
		if !ranked.isRelay {
			continue
		}
		node := s.getNode(ranked.id)
		if node.isUsable(shard, now) || node != nil && !node.IsReady() && node.failureCount == 0 {
			return node
		}
		s.dialLater(node, leaderDialSpread, now)
	}
	return nil
}
