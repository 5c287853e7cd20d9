package shardrecovery

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
)

// plan is what a recovery would do, as of one view.
type plan struct {
	*pb.RecoverShardsResponse
	view *clusterView
	// sources holds the first survivor of each of Shards, or nil.
	sources []*recoverypb.ReplicaState
	// changing is a replica of a selected range whose state the view lacks, or nil.
	changing *recoverypb.ReplicaState
	// epoch is zero until the plan is fenced.
	epoch uint64
}

// newPlan recovers the lost ranges that share keys with selection.
func newPlan(view *clusterView, selection []*pb.Shard) *plan {
	settings := view.settings.GetSettings()
	p := &plan{view: view, RecoverShardsResponse: &pb.RecoverShardsResponse{
		AutomationFrozen: settings.GetAutomationFrozen(), Archive: settings.GetArchive(),
		Replication: cmp.Or(settings.GetReplication(), &pb.ReplicationPolicy{}),
	}}
	for _, owner := range view.listOwners() {
		switch {
		case !view.isLost(owner):
		case slices.ContainsFunc(selection, func(selected *pb.Shard) bool { return SharesKeys(selected, owner) }):
			p.addShard(owner)
		case !slices.Contains(p.OtherLostShardIds, owner.Id):
			p.OtherLostShardIds = append(p.OtherLostShardIds, owner.Id)
		}
	}
	if len(p.Shards) > 0 {
		for _, id := range view.listUnsurveyedNodes() {
			p.LostNodeIds = append(p.LostNodeIds, uint64(id))
		}
		p.reportUncommittedWrites()
		p.reportTransactions()
	}
	return p
}

func (p *plan) addShard(owner *pb.Shard) {
	lost := &pb.ShardRecovery{Shard: owner}
	for _, holder := range p.view.listHolders(owner) {
		switch holder.Status {
		case recoverypb.ReplicaState_STATUS_RUNNING:
			lost.Survivors = append(lost.Survivors, &pb.SurvivingReplica{
				NodeId: holder.NodeId, ShardId: holder.Shard.Id, LastTerm: holder.LastTerm, LastIndex: holder.LastIndex, LogTimeMicros: holder.LogTimeMicros,
			})
		case recoverypb.ReplicaState_STATUS_DAMAGED:
			lost.DamagedNodeIds = append(lost.DamagedNodeIds, holder.NodeId)
		default:
			p.changing = holder
		}
	}
	p.Shards, p.sources = append(p.Shards, lost), append(p.sources, p.view.findMostAdvanced(owner))
}

func (p *plan) reportUncommittedWrites() {
	for index, lost := range p.Shards {
		var spans []keys.Range
		for _, written := range p.sources[index].GetUncommittedRanges() {
			if written.Range().Overlaps(lost.Shard.Range()) {
				spans = append(spans, written.Range().Intersect(lost.Shard.Range()))
			}
		}
		lost.UncommittedRanges = coverRanges(spans, maxRangeBytes/len(p.Shards))
	}
}

func (p *plan) listLostShards() (shards []*pb.Shard) {
	for _, lost := range p.Shards {
		shards = append(shards, lost.Shard)
	}
	return shards
}

// newSurveyRequest asks for every transaction. No live node knows when the lost ones last committed one.
func (p *plan) newSurveyRequest() *recoverypb.SurveyRequest {
	return &recoverypb.SurveyRequest{LostShards: p.listLostShards(), MaxStartTimeMicros: math.MaxInt64}
}

// checkLostNodes requires the operator to name each silent node. No silence tells a lost node from one that reboots or is paused.
func (p *plan) checkLostNodes(request *pb.RecoverShardsRequest) error {
	for _, id := range request.LostNodeIds {
		switch nodeID := ids.NodeID(id); {
		case p.view.surveys[nodeID] != nil:
			return newRefusal("node %d is not lost: it answers at %s", id, p.view.getAddress(nodeID))
		case !slices.Contains(p.LostNodeIds, id) && !p.view.fence.ExcludesNode(nodeID) && !p.view.isRemoved(nodeID):
			return newRefusal("--lost-nodes lists node %d, which no node that answers knows; add the other nodes to --endpoints", id)
		}
	}
	return CheckSilentNodes(request, p.LostNodeIds)
}

// CheckSilentNodes refuses request unless it declares each of silentIDs as lost, and none of them answers the caller.
// A dry run may declare none. The command checks this too, because a coordinator of v0.5.0 does not.
func CheckSilentNodes(request *pb.RecoverShardsRequest, silentIDs []uint64) error {
	var undeclaredIDs []uint64
	for _, id := range silentIDs {
		if address, isLive := request.LiveNodeAddresses[id]; isLive {
			return newRefusal("node %d answers this command, but the recovery cannot reach it at %s; power it off, or repair the network", id, address)
		}
		if !slices.Contains(request.LostNodeIds, id) {
			undeclaredIDs = append(undeclaredIDs, id)
		}
	}
	if len(undeclaredIDs) == 0 || request.DryRun && len(request.LostNodeIds) == 0 {
		return nil
	}
	return newRefusal("nodes %v do not answer, and are not in --lost-nodes; start them, or if they are permanently lost and powered off, pass --lost-nodes %s",
		undeclaredIDs, strings.ReplaceAll(strings.Trim(fmt.Sprint(silentIDs), "[]"), " ", ","))
}

// checkSilence refuses a lost node that only the coordinator cannot reach.
func (p *plan) checkSilence() error {
	for _, nodeID := range p.view.listLiveNodes() {
		for _, lostID := range p.LostNodeIds {
			if millis, isKnown := p.view.surveys[nodeID].SilenceMillis[lostID]; isKnown && millis < MinSilence.Milliseconds() {
				return newRefusal("node %d still hears node %d; power that off, or repair the network", nodeID, lostID)
			}
		}
	}
	return nil
}

// checkSettled returns why the view, which resulted from request, may lack a survivor or a transaction.
func (p *plan) checkSettled(request *recoverypb.SurveyRequest) error {
	for _, id := range p.view.listLiveNodes() {
		if p.view.surveys[id].IsRebuilding {
			return newRefusal("node %d is still rebuilding shards for another recovery", id)
		}
	}
	if p.changing != nil {
		return newRefusal("the replica of shard %d on node %d is starting or stopping", p.changing.Shard.Id, p.changing.NodeId)
	}
	if len(p.Shards) > 0 && !slices.EqualFunc(request.LostShards, p.listLostShards(), (*pb.Shard).EqualVT) {
		return newRefusal("the descriptors of the lost shards keep changing")
	}
	return nil
}

func (p *plan) checkSurvivors(allowsEmpty bool) error {
	var shardIDs, damagedIDs []uint64
	for _, lost := range p.Shards {
		if len(lost.Survivors) == 0 && lost.Shard.ShardID() != ids.SystemShard {
			shardIDs, damagedIDs = append(shardIDs, lost.Shard.Id), append(damagedIDs, lost.DamagedNodeIds...)
		}
	}
	const remedy = "bring one of their nodes back, or pass --allow-empty to recreate them without any record"
	switch slices.Sort(damagedIDs); {
	case len(shardIDs) == 0 || allowsEmpty:
		return nil
	case len(damagedIDs) > 0:
		return newRefusal("shards %v have no surviving replica but the damaged stores on nodes %v; %s", shardIDs, slices.Compact(damagedIDs), remedy)
	}
	return newRefusal("shards %v have no surviving replica; %s", shardIDs, remedy)
}
