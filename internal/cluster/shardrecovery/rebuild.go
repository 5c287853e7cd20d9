package shardrecovery

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/shard/rebuild"
)

const (
	// Lost nodes and clients may know higher numbers than any survivor. So a new shard's generation, term and replica IDs, and a new
	// system shard's IDs, start at its epoch times counterStride, and its log at the epoch times indexStride. No stale route or watch cursor then matches.
	counterStride = ids.RecoveryEpochStride
	indexStride   = 10_000_000_000_000

	rebuildPollInterval = 50 * time.Millisecond
	// maxRebuildFailures outlast the wait for a child's first flush, or for the deletion of replaced stores.
	maxRebuildFailures = 200
	// maxDirectoryCalls outlast the start of a system shard whose nodes have just rebooted.
	maxDirectoryCalls = 4
)

// findNextEpoch leaves at least half of counterStride above every known counter.
func (v *clusterView) findNextEpoch() uint64 {
	highest := uint64(v.lastShardID)
	for _, owner := range v.listOwners() {
		highest = max(highest, owner.Generation, owner.NextReplicaId)
	}
	for _, replica := range v.replicas {
		highest = max(highest, replica.Term)
	}
	return 1 + max(v.fence.Epoch, (highest+counterStride/2)/counterStride)
}

// rebuildShards carries out a fenced plan, and sets the new IDs in it.
func (c *coordinator) rebuildShards(p *plan) error {
	userShards, directoryNode := p.Shards, ids.NodeID(c.Self.Id)
	if len(p.Shards) > 0 && p.Shards[0].Shard.ShardID() == ids.SystemShard {
		system := p.newRebuild(p.Shards[0], ids.SystemShard)
		var views []*directorypb.LocalView
		for _, id := range p.view.listLiveNodes() {
			views = append(views, p.view.surveys[id].Directory)
		}
		system.Records = directory.RebuildRecords(views, system.Shard)
		if err := c.runRebuilds(p.epoch, []*recoverypb.Rebuild{system}); err != nil {
			return err
		}
		userShards, directoryNode = p.Shards[1:], system.Shard.Replicas[0].NodeID()
	}

	firstID, err := c.retireNodes(directoryNode, userShards)
	if err != nil {
		return err
	}
	var rebuilds []*recoverypb.Rebuild
	for index, lost := range userShards {
		rebuilds = append(rebuilds, p.newRebuild(lost, firstID+ids.ShardID(index)))
	}
	return c.runRebuilds(p.epoch, rebuilds)
}

// retireNodes has caller ask the system shard, and returns the first of the IDs for the replacements of userShards.
func (c *coordinator) retireNodes(caller ids.NodeID, userShards []*pb.ShardRecovery) (firstID ids.ShardID, _ error) {
	request := &directorypb.RetireNodes{NodeIds: c.view.fence.RetiredNodeIds}
	for _, lost := range userShards {
		request.LostShardIds = append(request.LostShardIds, lost.Shard.Id)
	}
	for range maxDirectoryCalls {
		calls := c.newCalls([]ids.NodeID{caller}, &recoverypb.StepRequest{Step: &recoverypb.StepRequest_RetireNodes{RetireNodes: request}})
		if err := c.runCalls(calls); status.Code(calls[0].Err) != codes.DeadlineExceeded {
			return ids.ShardID(calls[0].Response.GetFirstShardId()), err
		}
	}
	return 0, newRefusal("the system shard has a live majority, but does not serve; 'splitkv cluster status' says why")
}

// hasUnregisteredRetirement reports whether an interrupted recovery has fenced a node that the registry does not mark yet.
func (v *clusterView) hasUnregisteredRetirement() bool {
	return slices.ContainsFunc(v.fence.RetiredNodeIds, func(id uint64) bool {
		entry := v.registry[ids.NodeID(id)]
		return entry != nil && !entry.IsRetired
	})
}

func (p *plan) newRebuild(lost *pb.ShardRecovery, newID ids.ShardID) *recoverypb.Rebuild {
	counter := p.epoch * counterStride
	member := &pb.Replica{ReplicaId: counter, Role: pb.Replica_ROLE_VOTER}
	order := &recoverypb.Rebuild{Shard: lost.Shard.CloneVT(), Term: counter, Index: p.epoch * indexStride}
	lost.NewShardId, order.Shard.Id, order.Shard.Generation = uint64(newID), uint64(newID), counter
	order.Shard.Replicas, order.Shard.NextReplicaId = []*pb.Replica{member}, counter+1
	if len(lost.Survivors) > 0 {
		member.NodeId, order.SourceShardId = lost.Survivors[0].NodeId, lost.Survivors[0].ShardId
	} else {
		nodeIDs := p.view.listNodesWithAgreeingClocks()
		member.NodeId = uint64(nodeIDs[int(newID)%len(nodeIDs)])
	}
	// Every live replica counts, because an import or a restore that the survivor has missed raises other shards' versions too.
	// All shards of one epoch thus start from one version, to which each recovery that a replica has missed adds a bounded offset.
	for _, source := range p.view.replicas {
		missedCount := p.epoch - 1 - min(source.Shard.Generation/counterStride, p.epoch-1)
		order.LastVersion = max(order.LastVersion, source.LastVersion+missedCount*rebuild.MaxVersionOffset)
	}
	return order
}

// runRebuilds returns once each new shard runs, and every node has its route.
func (c *coordinator) runRebuilds(epoch uint64, rebuilds []*recoverypb.Rebuild) error {
	announcement, failureCounts := &recoverypb.Announcement{}, map[uint64]int{}
	for _, order := range rebuilds {
		announcement.Routes = append(announcement.Routes, &pb.Route{Shard: order.Shard, LeaderNodeId: order.Shard.Replicas[0].NodeId})
	}
	for len(rebuilds) > 0 {
		calls, isPending := c.newRebuildCalls(epoch, rebuilds), map[uint64]bool{}
		if err := c.runCalls(calls); err != nil {
			return err
		}
		for _, call := range calls {
			for _, pending := range call.Response.PendingRebuilds {
				if isPending[pending.ShardId] = true; pending.Error == "" {
					continue
				}
				if failureCounts[pending.ShardId]++; failureCounts[pending.ShardId] == maxRebuildFailures {
					return newRefusal("node %d cannot build shard %d: %s", call.NodeID, pending.ShardId, pending.Error)
				}
			}
		}
		if rebuilds = slices.DeleteFunc(rebuilds, func(order *recoverypb.Rebuild) bool { return !isPending[order.Shard.Id] }); len(rebuilds) > 0 {
			if err := c.Network.Sleep(rebuildPollInterval); err != nil {
				return err
			}
		}
	}
	return c.runCalls(c.newCalls(c.view.listLiveNodes(), &recoverypb.StepRequest{Step: &recoverypb.StepRequest_Announcement{Announcement: announcement}}))
}

func (c *coordinator) newRebuildCalls(epoch uint64, rebuilds []*recoverypb.Rebuild) (calls []*Call) {
	byNode := map[ids.NodeID][]*recoverypb.Rebuild{}
	for _, order := range rebuilds {
		id := order.Shard.Replicas[0].NodeID()
		byNode[id] = append(byNode[id], order)
	}
	for _, id := range slices.Sorted(maps.Keys(byNode)) {
		step := &recoverypb.StepRequest_Rebuild{Rebuild: &recoverypb.RebuildRequest{Epoch: epoch, Rebuilds: byNode[id]}}
		calls = append(calls, c.newCalls([]ids.NodeID{id}, &recoverypb.StepRequest{Step: step})...)
	}
	return calls
}
