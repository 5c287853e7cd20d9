package directory

import (
	"bytes"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
)

// handleCall drops a call that it cannot answer yet; the caller repeats it.
func (l *leader) handleCall(from ids.NodeID, call *directorypb.Call) {
	now := l.service.getElapsed()
	if !l.isReady() || needsCompleteView(call) && !l.isViewComplete(now) {
		return
	}
	reply := func(answer *directorypb.Answer) {
		answer.Id = call.Id
		l.service.routeMessage(&directorypb.Message{ToNodeId: uint64(from), Answer: answer})
	}
	if answer := l.answerQuery(call, now); answer != nil {
		reply(answer)
		return
	}
	if answer, isRepeated := l.answers.get(call.Id); isRepeated {
		if answer != nil {
			reply(answer)
		}
		return
	}
	l.answers.put(call.Id, nil)
	l.nextRoundTime = 0
	answer := l.applyChange(call, now)
	l.store.sync(func() {
		l.answers.put(call.Id, answer)
		reply(answer)
	})
}

// needsCompleteView reports whether call depends on which nodes are live.
func needsCompleteView(call *directorypb.Call) bool {
	return call.GetScatter() != nil || call.GetSetNodeState() != nil
}

// answerQuery returns nil if call needs the store.
func (l *leader) answerQuery(call *directorypb.Call, now time.Duration) *directorypb.Answer {
	switch request := call.Request.(type) {
	case *directorypb.Call_GetCluster:
		return &directorypb.Answer{Cluster: l.describeCluster(now)}
	case *directorypb.Call_ReadShardReports:
		return &directorypb.Answer{Shards: l.readShardReports(request.ReadShardReports, now)}
	case *directorypb.Call_ListEvents:
		return &directorypb.Answer{Events: l.events.list(request.ListEvents)}
	case *directorypb.Call_ListSplits:
		return &directorypb.Answer{Splits: l.splits.list()}
	case *directorypb.Call_GetSplitId:
		if state := l.splits.records.get(ids.SplitID(request.GetSplitId)); state != nil {
			return &directorypb.Answer{Split: l.splits.resolve(state.split)}
		}
		return newRefusal(codes.NotFound, "split %d is not among the last %d splits", request.GetSplitId, maxSplitHistory)
	default:
		return nil
	}
}

func (l *leader) applyChange(call *directorypb.Call, now time.Duration) *directorypb.Answer {
	switch request := call.Request.(type) {
	case *directorypb.Call_Join:
		if request.Join.GetNode().GetAddress() == "" {
			return newRefusal(codes.InvalidArgument, "the joining node has no address")
		}
		if err := checkRelease(l.settings, request.Join.Node); err != nil {
			return newRefusal(codes.FailedPrecondition, "%v", err)
		}
		l.removeUnusedIDs(request.Join, now)
		return &directorypb.Answer{Node: &pb.NodeStatus{Node: l.registry.join(request.Join.Node, request.Join.Token, now).Node}}
	case *directorypb.Call_AllocateSplit:
		return l.allocateSplit(request.AllocateSplit, now)
	case *directorypb.Call_SetNodeState:
		return l.setNodeState(request.SetNodeState, now)
	case *directorypb.Call_RetireNodes:
		return l.retireNodes(request.RetireNodes)
	case *directorypb.Call_SetAutomation:
		settings := l.settings.CloneVT()
		settings.AutomationFrozen = request.SetAutomation.GetFrozen()
		l.setSettings(settings)
		return &directorypb.Answer{}
	case *directorypb.Call_SetReplicas:
		return l.setReplicas(request.SetReplicas)
	case *directorypb.Call_SetArchive:
		return l.setArchive(request.SetArchive.GetArchive())
	case *directorypb.Call_RecordEvent:
		l.events.setOutcome(request.RecordEvent.CloneVT(), request.RecordEvent.Outcome)
		return &directorypb.Answer{}
	case *directorypb.Call_PinShardId:
		l.controller.Pin(now, placement.Pin{Shard: ids.ShardID(request.PinShardId), Duration: placement.PinDuration})
		l.recordPins()
		return &directorypb.Answer{}
	case *directorypb.Call_Scatter:
		span := keys.Range{Start: request.Scatter.GetStart(), End: request.Scatter.GetEnd()}
		if len(span.End) > 0 && bytes.Compare(span.Start, span.End) >= 0 {
			return newRefusal(codes.InvalidArgument, "scatter start %.100q is not before end %.100q", span.Start, span.End)
		}
		cluster := l.buildCluster(now)
		if err := placement.CheckScatter(cluster, span); err != nil {
			return newRefusal(codes.Unavailable, "%v", err)
		}
		defer l.recordPins()
		return &directorypb.Answer{PendingCount: uint32(l.controller.Scatter(now, cluster, span))}
	default:
		return newRefusal(codes.Unimplemented, "the system shard's leader does not know this directory call")
	}
}

func (l *leader) allocateSplit(request *directorypb.AllocateSplit, now time.Duration) *directorypb.Answer {
	parent, childCount, automatic := ids.ShardID(request.GetParentId()), max(int(request.GetChildCount()), 2), request.GetAutomatic()
	switch limit := l.service.options.Config.MaxAutomaticSplits; {
	case automatic && l.settings.AutomationFrozen:
		return newRefusal(codes.FailedPrecondition, "automation is frozen")
	case automatic && l.splits.countAutomatic(parent, now) >= limit:
		return newRefusal(codes.ResourceExhausted, "the cluster is at its limit of %d running automatic splits", limit)
	default:
		return &directorypb.Answer{Split: l.splits.allocate(parent, ids.Term(request.GetTerm()), childCount, automatic, now)}
	}
}

func (l *leader) setNodeState(request *pb.SetNodeStateRequest, now time.Duration) *directorypb.Answer {
	id, state := ids.NodeID(request.GetNodeId()), request.GetState()
	m := l.registry.find(id)
	if m == nil {
		return newRefusal(codes.NotFound, "node %d does not exist", id)
	}
	activeCount, otherMachines := 0, map[string]bool{}
	for _, other := range l.registry.members {
		if other != m && other.State == pb.Node_STATE_ACTIVE {
			activeCount++
			otherMachines[other.Machine] = true
		}
	}
	status, voterCount := l.describeNodes(now)[id-1], l.settings.Replication.GetHighestCount()
	switch replicaCount := max(status.Load.ReplicaCount, m.countReportedReplicas(now)); {
	case state < pb.Node_STATE_ACTIVE || state > pb.Node_STATE_REMOVED:
		return newRefusal(codes.InvalidArgument, "node state %v is not active, draining or removed", state)
	case state == m.State:
	case m.State == pb.Node_STATE_REMOVED:
		return newRefusal(codes.FailedPrecondition, "node %d was removed; empty its data directory to join under a new ID", id)
	case state == pb.Node_STATE_REMOVED && status.Live && replicaCount > 0:
		return newRefusal(codes.FailedPrecondition, "node %d is live and holds %d replicas; drain it first", id, replicaCount)
	case state == pb.Node_STATE_REMOVED && status.Load.UnarchivedLogCount > 0 && !request.LogsArchived:
		return newRefusal(codes.FailedPrecondition, "node %d is live and holds %d logs that the archive lacks; drain it first", id, status.Load.UnarchivedLogCount)
	case state == pb.Node_STATE_DRAINING && replicaCount > 0 && activeCount < voterCount:
		return newRefusal(codes.FailedPrecondition,
			"draining node %d would leave %d active nodes, and shards need %d; add a node first",
			id, activeCount, voterCount)
	case state == pb.Node_STATE_DRAINING && replicaCount > 0 && len(otherMachines) < voterCount &&
		!otherMachines[m.Machine]:
		return newRefusal(codes.FailedPrecondition,
			"draining node %d would leave %d machines, so one would hold several of a shard's voters; add a machine first",
			id, len(otherMachines))
	}
	l.registry.setNode(m, newNodeRecord(id, m.Node, state))
	status.Node = m.Node
	return &directorypb.Answer{Node: status}
}

func (l *leader) describeCluster(now time.Duration) *pb.GetClusterResponse {
	response := &pb.GetClusterResponse{
		ClusterId:          l.service.options.ClusterID,
		AutomationFrozen:   l.settings.AutomationFrozen,
		Archive:            l.settings.Archive,
		Replication:        l.settings.Replication,
		ShardCount:         uint32(len(l.shards.records.keys) - 1),
		SystemLeaderNodeId: uint64(l.service.selfID),
		ClusterVersion:     uint32(ids.DecodeClusterVersion(l.service.cache.settings.Load().GetVersion())),
	}
	_, response.UpgradeBlockedReason = l.decideUpgrade()
	for _, pin := range l.controller.ListPins(now) {
		response.PinnedShardCount++
		response.PinRemainingSeconds = max(response.PinRemainingSeconds, float32(pin.Duration.Seconds()))
	}
	for _, status := range l.describeNodes(now) {
		// A removed node stays listed until its replicas have been rebuilt.
		if status.Node.State != pb.Node_STATE_REMOVED || status.Load.ReplicaCount > 0 {
			response.Nodes = append(response.Nodes, status)
		}
	}
	return response
}

// describeNodes is indexed by ID - 1. The counts come from the shards'
// descriptors, so they exist for a silent node too. The descriptor of a shard without
// a leader may be stale, so a draining node is empty only once it says so itself.
func (l *leader) describeNodes(now time.Duration) []*pb.NodeStatus {
	statuses := make([]*pb.NodeStatus, len(l.registry.members))
	for index, m := range l.registry.members {
		status := &pb.NodeStatus{Node: m.Node, Live: m.isLive(now), Load: &pb.NodeLoad{}}
		status.LivenessUnknown = !m.hasReported && now-m.startTime < liveTimeout
		if status.Live && m.load != nil {
			status.Load = m.load.CloneVT()
			status.Load.ReplicaCount, status.Load.LeaderCount = 0, 0
		}
		statuses[index] = status
	}
	for _, record := range l.shards.records.values {
		for _, replica := range record.status.Route.Shard.Replicas {
			if l.registry.find(replica.NodeID()) != nil {
				statuses[replica.NodeId-1].Load.ReplicaCount++
			}
		}
		if id := l.getLeaderID(record, now); id != 0 {
			statuses[id-1].Load.LeaderCount++
		}
	}
	for index, m := range l.registry.members {
		if load := statuses[index].Load; m.State == pb.Node_STATE_DRAINING {
			load.ReplicaCount = max(load.ReplicaCount, m.countReportedReplicas(now))
		}
	}
	return statuses
}

// countReportedReplicas returns how many replicas with keys m says that it stores, or zero unless it is live.
func (m *member) countReportedReplicas(now time.Duration) uint32 {
	if !m.isLive(now) {
		return 0
	}
	return m.load.GetReplicaCount() - m.load.GetFrozenReplicaCount() + m.load.GetDamagedReplicaCount()
}

func newRefusal(code codes.Code, template string, arguments ...any) *directorypb.Answer {
	return &directorypb.Answer{Code: uint32(code), Message: fmt.Sprintf(template, arguments...)}
}
