package directory

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

const (
	// callTimeout outlasts an election of the system shard.
	callTimeout = 4 * time.Second
	// cachedCallTimeout applies to GetCluster, which can fall back on the cache.
	cachedCallTimeout = 2 * time.Second
)

// Join registers a node under a new ID, and returns its Options.State. A
// repeated call with the same non-zero token returns the same ID.
// unusedTokens lists the node's joins, this one included, whose IDs it has never stored.
func (s *Service) Join(node *pb.Node, token uint64, unusedTokens []uint64, done func(id ids.NodeID, state []byte, err error)) {
	for _, unused := range unusedTokens {
		s.unusedTokens.Store(unused, true)
	}
	call := &directorypb.Call{Request: &directorypb.Call_Join{Join: &directorypb.Join{Node: node, Token: token, UnusedTokens: unusedTokens}}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) {
		if err != nil {
			done(0, nil, err)
			return
		}
		s.unusedTokens.Delete(token)
		done(ids.NodeID(answer.Node.GetNode().GetId()), s.cache.encodeState(), nil)
	})
}

// AllocateSplit reserves the IDs of a split of parent and of its children, which
// are consecutive. It refuses an automatic split while automation is frozen
// (FailedPrecondition) or Config.MaxAutomaticSplits are running (ResourceExhausted).
func (s *Service) AllocateSplit(
	parent ids.ShardID, term ids.Term, childCount int, automatic bool, done func(split ids.SplitID, firstChild ids.ShardID, err error),
) {
	request := &directorypb.AllocateSplit{ParentId: uint64(parent), Term: uint64(term), ChildCount: uint32(childCount), Automatic: automatic}
	call := &directorypb.Call{Request: &directorypb.Call_AllocateSplit{AllocateSplit: request}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) {
		split := answer.GetSplit()
		done(ids.SplitID(split.GetId()), ids.ShardID(split.GetLeftId()), err)
	})
}

// SetNodeState drains, reactivates or removes a node.
func (s *Service) SetNodeState(request *pb.SetNodeStateRequest, done func(*pb.SetNodeStateResponse, error)) {
	call := &directorypb.Call{Request: &directorypb.Call_SetNodeState{SetNodeState: request}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) {
		done(&pb.SetNodeStateResponse{Status: answer.GetNode()}, err)
	})
}

// SetAutomation freezes or resumes automatic splits, repair, relief and balance.
func (s *Service) SetAutomation(request *pb.SetAutomationRequest, done func(*pb.SetAutomationResponse, error)) {
	call := &directorypb.Call{Request: &directorypb.Call_SetAutomation{SetAutomation: request}}
	s.call(call, callTimeout, func(_ *directorypb.Answer, err error) {
		done(&pb.SetAutomationResponse{}, err)
	})
}

// Scatter starts or continues to spread the shards of a range over the nodes.
func (s *Service) Scatter(request *pb.ScatterRequest, done func(*pb.ScatterResponse, error)) {
	call := &directorypb.Call{Request: &directorypb.Call_Scatter{Scatter: request}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) {
		done(&pb.ScatterResponse{PendingCount: answer.GetPendingCount()}, err)
	})
}

// PinShard asks placement to leave a shard where an operator is about to put
// it. It has no effect while the system shard is down, as placement is too.
func (s *Service) PinShard(id ids.ShardID) {
	call := &directorypb.Call{Request: &directorypb.Call_PinShardId{PinShardId: uint64(id)}}
	s.call(call, callTimeout, func(*directorypb.Answer, error) {})
}

// HasLostLeader reports that no report of this node has been accepted for several seconds.
func (s *Service) HasLostLeader() bool { return s.isCutOff.Load() }

// GetCluster describes the nodes that have not been removed. If the leader does
// not answer, the result is from the cache, and shows only this node as live.
func (s *Service) GetCluster(done func(*pb.GetClusterResponse, error)) {
	call := &directorypb.Call{Request: &directorypb.Call_GetCluster{GetCluster: &pb.GetClusterRequest{}}}
	s.call(call, cachedCallTimeout, func(answer *directorypb.Answer, err error) {
		if err == nil {
			done(answer.Cluster, nil)
			return
		}
		response := &pb.GetClusterResponse{
			ClusterId:        s.options.ClusterID,
			AutomationFrozen: s.IsAutomationFrozen(),
			Archive:          s.GetArchive(),
			Replication:      s.cache.settings.Load().GetReplication(),
			ClusterVersion:   uint32(s.GetClusterVersion()),
			ShardCount:       uint32(len(s.options.Routes.List(keys.Range{}))),
		}
		for _, node := range s.cache.addresses.listNodes() {
			isSelf := node.Id == s.options.Self.Id
			response.Nodes = append(response.Nodes, &pb.NodeStatus{Node: node, Live: isSelf, LivenessUnknown: !isSelf})
		}
		done(response, nil)
	})
}

// ListSplits returns the retained splits that have begun, newest first.
func (s *Service) ListSplits(done func([]*pb.Split, error)) {
	call := &directorypb.Call{Request: &directorypb.Call_ListSplits{ListSplits: &pb.ListSplitsRequest{}}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) { done(answer.GetSplits(), err) })
}

// GetSplit returns a split's last reported record. Until the split's beginning
// is reported, the record has only IDs, the allocation term and STATE_UNSPECIFIED.
func (s *Service) GetSplit(id ids.SplitID, done func(*pb.Split, error)) {
	call := &directorypb.Call{Request: &directorypb.Call_GetSplitId{GetSplitId: uint64(id)}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) { done(answer.GetSplit(), err) })
}
