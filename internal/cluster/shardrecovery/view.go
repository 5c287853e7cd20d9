package shardrecovery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
)

// clusterView merges one survey of each live node.
type clusterView struct {
	surveys  map[ids.NodeID]*recoverypb.Survey
	replicas []*recoverypb.ReplicaState
	// byShard holds the elements of replicas again.
	byShard map[ids.ShardID][]*recoverypb.ReplicaState
	// routes has the newest descriptor that any node knows for each key.
	routes      *routing.Table
	lastShardID ids.ShardID
	fence       *statepb.RecoveryFence
	// clocks lacks the nodes of v0.5.0.
	clocks map[ids.NodeID]clockOffset

	feedRevision     uint64
	registry         map[ids.NodeID]*directorypb.Entry
	settings         *directorypb.Entry
	learnedAddresses map[ids.NodeID]string
}

func newClusterView(self *pb.Node, liveAddresses map[uint64]string) *clusterView {
	v := &clusterView{
		surveys: map[ids.NodeID]*recoverypb.Survey{}, byShard: map[ids.ShardID][]*recoverypb.ReplicaState{}, routes: routing.NewTable(),
		registry: map[ids.NodeID]*directorypb.Entry{}, learnedAddresses: map[ids.NodeID]string{}, clocks: map[ids.NodeID]clockOffset{},
	}
	for id, address := range liveAddresses {
		v.learnedAddresses[ids.NodeID(id)] = address
	}
	v.learnedAddresses[ids.NodeID(self.Id)] = self.Address
	return v
}

func (v *clusterView) addSurvey(survey *recoverypb.Survey) {
	local := survey.Directory
	v.surveys[ids.NodeID(local.Node.Id)], v.fence = survey, v.fence.MergeWith(survey.Fence)
	v.feedRevision = max(v.feedRevision, local.Page.GetThrough())
	for _, entry := range local.Page.GetEntries() {
		switch id := ids.NodeID(entry.Node.GetId()); {
		case entry.Route != nil:
			v.addDescriptor(entry.Route.Shard)
		case entry.Node != nil && entry.Revision > v.registry[id].GetRevision():
			v.registry[id] = entry
		case entry.Settings != nil && entry.Revision > v.settings.GetRevision():
			v.settings = entry
		}
	}
	for _, node := range local.Addresses {
		v.learnedAddresses[ids.NodeID(node.Id)] = cmp.Or(v.learnedAddresses[ids.NodeID(node.Id)], node.Address)
	}
	for _, shard := range slices.Concat(local.Shards, survey.Tombstones) {
		v.addDescriptor(shard)
	}
	for _, replica := range survey.Replicas {
		id := replica.Shard.ShardID()
		v.addDescriptor(replica.Shard)
		v.replicas, v.byShard[id] = append(v.replicas, replica), append(v.byShard[id], replica)
		v.lastShardID = max(v.lastShardID, ids.ShardID(replica.LastChildId))
	}
}

func (v *clusterView) addDescriptor(shard *pb.Shard) {
	v.routes.Update(&pb.Route{Shard: shard})
	v.lastShardID = max(v.lastShardID, shard.ShardID())
}

func (v *clusterView) getAddress(id ids.NodeID) string {
	return cmp.Or(v.learnedAddresses[id], v.registry[id].GetNode().GetAddress())
}

func (v *clusterView) isRemoved(id ids.NodeID) bool {
	return v.registry[id].GetNode().GetState() == pb.Node_STATE_REMOVED
}

func (v *clusterView) listLiveNodes() []ids.NodeID { return slices.Sorted(maps.Keys(v.surveys)) }

// checkSurveyedNodes refuses a node that has left the cluster and does not know it. Its replicas would count as survivors.
func (v *clusterView) checkSurveyedNodes() error {
	for _, id := range v.listLiveNodes() {
		isMember := func(owner *pb.Shard) bool { return owner.FindReplicaOnNode(id) != nil }
		if v.fence.ExcludesNode(id) || v.isRemoved(id) && !slices.ContainsFunc(v.listOwners(), isMember) {
			return newRefusal("node %d at %s has been removed from the cluster, and its data is out of date; stop it, and repeat the command", id, v.getAddress(id))
		}
	}
	return nil
}

// listUnsurveyedNodes returns, in order, the known nodes without a survey. It omits the retired ones, and the removed ones that no shard lists.
func (v *clusterView) listUnsurveyedNodes() []ids.NodeID {
	nodeIDs := slices.DeleteFunc(slices.AppendSeq(slices.Collect(maps.Keys(v.registry)), maps.Keys(v.learnedAddresses)), v.isRemoved)
	for _, owner := range v.listOwners() {
		for _, member := range owner.Replicas {
			nodeIDs = append(nodeIDs, member.NodeID())
		}
	}
	slices.Sort(nodeIDs)
	return slices.DeleteFunc(slices.Compact(nodeIDs), func(id ids.NodeID) bool { return v.surveys[id] != nil || v.fence.ExcludesNode(id) })
}

// listOwners returns the system shard's descriptor, and then in key order that of each maximal range with one newest
// descriptor, reduced to that range. A parent keeps the keys of those children of which no live node has heard.
func (v *clusterView) listOwners() (owners []*pb.Shard) {
	if system := v.routes.Get(ids.SystemShard); system != nil {
		owners = append(owners, system.Shard)
	}
	var bounds [][]byte
	for _, route := range v.routes.List(keys.Range{}) {
		bounds = append(bounds, route.Shard.Start, route.Shard.End)
	}
	slices.SortFunc(bounds, bytes.Compare)
	var last *pb.Shard
	for _, start := range bounds {
		if owner := v.routes.Lookup(start).GetShard(); owner.GetId() != last.GetId() {
			if last != nil {
				last.End = start
			}
			if last = owner.CloneVT(); last != nil {
				last.Start, owners = start, append(owners, last)
			}
		}
	}
	var parts []*pb.Shard
	for _, owner := range owners {
		parts = append(parts, v.divideAmongAncestors(owner)...)
	}
	return parts
}

// divideAmongAncestors returns owner in parts, if it descends from a merge whose parents are the newest replicas that have survived.
func (v *clusterView) divideAmongAncestors(owner *pb.Shard) (parts []*pb.Shard) {
	isRunning := func(replica *recoverypb.ReplicaState) bool {
		return replica.Status == recoverypb.ReplicaState_STATUS_RUNNING
	}
	if slices.ContainsFunc(v.byShard[owner.ShardID()], isRunning) {
		return []*pb.Shard{owner}
	}
	var bounds [][]byte
	newestID := v.findMostAdvanced(owner).GetShard().GetId()
	for _, replica := range v.replicas {
		if id := replica.Shard.Id; newestID < id && id < owner.Id && isRunning(replica) && SharesKeys(replica.Shard, owner) && v.mayHoldRows(replica, owner) {
			bounds = append(bounds, replica.Shard.Start, replica.Shard.End)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	for _, bound := range bounds {
		if owner.Range().Contains(bound) && !bytes.Equal(bound, owner.Start) {
			rest := owner.CloneVT()
			owner.End, rest.Start = bound, bound
			parts, owner = append(parts, owner), rest
		}
	}
	return append(parts, owner)
}

// mayHoldRows takes a replica of owner or of an ancestor. One of an ancestor counts if it is a member that lags, or if an
// earlier recovery has left it. Any other may have left long ago. A merge changes the replica IDs of its right parent,
// but a voter that has come by a move has had a store of its own.
func (v *clusterView) mayHoldRows(replica *recoverypb.ReplicaState, owner *pb.Shard) bool {
	member := owner.FindReplicaOnNode(ids.NodeID(replica.NodeId))
	return replica.Shard.Id == owner.Id || member.GetReplicaId() == replica.ReplicaId || member.IsVoter() || v.isFenced(replica)
}

// SharesKeys reports whether both are the system shard, or are user shards that overlap.
func SharesKeys(a, b *pb.Shard) bool {
	return (a.ShardID() == ids.SystemShard) == (b.ShardID() == ids.SystemShard) && a.Range().Overlaps(b.Range())
}

// isLost reports whether owner can never commit again with only the live nodes.
func (v *clusterView) isLost(owner *pb.Shard) bool {
	isFenced := func(member *pb.Replica) bool { return v.fence.ExcludesReplica(owner.ShardID(), member.ReplicaID()) }
	isLive := func(member *pb.Replica) bool { return v.surveys[member.NodeID()] != nil }
	if slices.ContainsFunc(owner.Replicas, isFenced) || !raftgroup.HasQuorum(owner, isLive) {
		return true
	}
	holders := slices.Clone(v.byShard[owner.ShardID()])
	if len(holders) == 0 {
		holders = v.listHolders(owner)
	}
	// The lost nodes may have been the only ones to know of the last change's commit.
	var newest *pb.Shard
	for _, holder := range slices.DeleteFunc(holders, v.isFenced) {
		if holder.Shard.Generation > newest.GetGeneration() {
			newest = holder.Shard
		}
	}
	return newest == nil || !raftgroup.HasQuorum(newest, isLive)
}

func (v *clusterView) isFenced(replica *recoverypb.ReplicaState) bool {
	return v.fence.ExcludesReplica(replica.Shard.ShardID(), ids.ReplicaID(replica.ReplicaId))
}

// listHolders returns the replicas that have owner's rows as of some time, the most advanced first.
func (v *clusterView) listHolders(owner *pb.Shard) []*recoverypb.ReplicaState {
	return v.selectHolders(owner, v.replicas)
}

func (v *clusterView) selectHolders(owner *pb.Shard, candidates []*recoverypb.ReplicaState) (holders []*recoverypb.ReplicaState) {
	for _, replica := range candidates {
		if SharesKeys(replica.Shard, owner) && replica.Shard.Range().Covers(owner.Range()) && v.mayHoldRows(replica, owner) {
			holders = append(holders, replica)
		}
	}
	// A descendant has a higher ID, and everything that its ancestor committed.
	slices.SortFunc(holders, func(a, b *recoverypb.ReplicaState) int {
		return cmp.Or(cmp.Compare(b.Shard.Id, a.Shard.Id), cmp.Compare(b.LastTerm, a.LastTerm), cmp.Compare(b.LastIndex, a.LastIndex),
			cmp.Compare(a.NodeId, b.NodeId))
	})
	return holders
}

// selectShards returns descriptors that cover the keys which request asks to recover.
func (v *clusterView) selectShards(request *pb.RecoverShardsRequest) ([]*pb.Shard, error) {
	selection := []*pb.Shard{{Id: uint64(ids.SystemShard)}}
	if request.All {
		return append(selection, &pb.Shard{}), nil
	}
	for _, id := range request.ShardIds {
		// A repeated request names a shard that an earlier one has fenced, and perhaps replaced.
		switch route, isRepeated := v.routes.Get(ids.ShardID(id)), v.fence.ExcludesReplica(ids.ShardID(id), 0); {
		case route != nil && v.isLost(route.Shard):
			selection = append(selection, route.Shard)
		case isRepeated:
		case route == nil:
			return nil, status.Errorf(codes.NotFound, "shard %d owns no keys, because it has split, merged or never existed; --all --dry-run lists the lost shards", id)
		default:
			return nil, newRefusal("shard %d is not lost: a majority of its voters is on nodes that answer", id)
		}
	}
	return selection, nil
}
