package directory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
)

// Plan is the initial layout of a cluster. Every founding node starts from the same one.
type Plan = directorypb.Plan

// NewPlan gives nodes the IDs from 1, and lays out the system shard and one
// user shard more than there are splitKeys. The first replica of each shard is
// its first leader. A replicaCount of zero is the default.
func NewPlan(nodes []*pb.Node, splitKeys [][]byte, replicaCount uint32) (*Plan, error) {
	if len(nodes) == 0 {
		return nil, errors.New("a cluster needs at least one node")
	}
	plan := &Plan{}
	isListed := map[string]bool{}
	for index, node := range nodes {
		if node.GetAddress() == "" || isListed[node.Address] {
			return nil, fmt.Errorf("founding node %d has the empty or repeated address %q", index+1, node.GetAddress())
		}
		isListed[node.Address] = true
		plan.Nodes = append(plan.Nodes, newNodeRecord(ids.NodeID(index+1), node, pb.Node_STATE_ACTIVE))
	}
	if err := pb.CheckReplicaCount(cmp.Or(replicaCount, pb.DefaultReplicaCount), len(nodes), GetInitialVersion(plan)); err != nil {
		return nil, err
	}
	if replicaCount == pb.MaxReplicaCount {
		plan.Replication = &pb.ReplicationPolicy{AllHaveFive: true}
	}
	for index, key := range splitKeys {
		if err := pb.ValidateSplitKey(key); err != nil {
			return nil, err
		}
		if index > 0 && bytes.Compare(splitKeys[index-1], key) >= 0 {
			return nil, fmt.Errorf("split keys must ascend, but %.100q follows %.100q", key, splitKeys[index-1])
		}
	}

	// The system shard is placed last, so it goes to spare nodes if there are any.
	userShardCount := len(splitKeys) + 1
	assignments := placement.AssignNodes(plan.Nodes, userShardCount+1, plan.Replication.GetDefaultCount())
	plan.Shards = []*pb.Shard{newShard(ids.SystemShard, assignments[userShardCount])}
	for index := range userShardCount {
		shard := newShard(ids.SystemShard+1+ids.ShardID(index), assignments[index])
		if index > 0 {
			shard.Start = splitKeys[index-1]
		}
		if index < len(splitKeys) {
			shard.End = splitKeys[index]
		}
		plan.Shards = append(plan.Shards, shard)
	}
	// Any founder may have to write the plan to the system shard, so its saved state must hold all of it.
	if size := len(EncodeInitialState(plan)); size > maxStateBytes {
		return nil, fmt.Errorf("%d nodes and %d split keys take %d bytes; the limit is %d",
			len(nodes), len(splitKeys), size, maxStateBytes)
	}
	return plan, nil
}

// EncodeInitialState returns the Options.State of a founding node.
func EncodeInitialState(plan *Plan) []byte { return encode(newInitialState(plan)) }

func newInitialState(plan *Plan) *directorypb.State {
	page := &directorypb.Page{}
	add := func(entry *directorypb.Entry) {
		page.Through++
		entry.Revision = page.Through
		page.Entries = append(page.Entries, entry)
	}
	for _, node := range plan.Nodes {
		add(&directorypb.Entry{Node: node})
	}
	for _, shard := range plan.Shards {
		add(&directorypb.Entry{Route: &pb.Route{Shard: shard, LeaderNodeId: shard.Replicas[0].NodeId}})
	}
	// A stored plan of version 1 must give the feed that 7744f2b has derived on other founders.
	if version := GetInitialVersion(plan); version > ids.ClusterVersion1 {
		add(&directorypb.Entry{Settings: &directorypb.Settings{TargetVersion: uint32(version), Version: uint32(version), Replication: plan.Replication}})
	}
	return &directorypb.State{Format: format, Page: page}
}

// GetInitialVersion returns the highest cluster version that all of plan's nodes can run.
func GetInitialVersion(plan *Plan) ids.ClusterVersion {
	version := ids.DevelopmentClusterVersion
	for _, node := range plan.Nodes {
		version = min(version, ids.DecodeClusterVersion(node.MaxClusterVersion))
	}
	return version
}

func newShard(id ids.ShardID, voters []ids.NodeID) *pb.Shard {
	shard := &pb.Shard{Id: uint64(id), Generation: 1, NextReplicaId: 1}
	for _, nodeID := range voters {
		shard.Replicas = append(shard.Replicas, &pb.Replica{
			ReplicaId: shard.NextReplicaId, NodeId: uint64(nodeID), Role: pb.Replica_ROLE_VOTER,
		})
		shard.NextReplicaId++
	}
	return shard
}

// newNodeRecord returns a registry record with the address and labels of node.
func newNodeRecord(id ids.NodeID, node *pb.Node, state pb.Node_State) *pb.Node {
	return &pb.Node{
		Id: uint64(id), Address: node.Address, Machine: node.Machine, Zone: node.Zone, State: state,
		MaxClusterVersion: node.MaxClusterVersion, RestoresConflictValues: node.RestoresConflictValues,
	}
}
