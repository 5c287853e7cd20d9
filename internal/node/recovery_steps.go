package node

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/peers"
	"github.com/finchline/splitkv/internal/shard/rebuild"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

var errConcurrentRecovery = status.Error(codes.FailedPrecondition, "another recovery of shards is running")

// RunRecoveryStep is the node's part in package shardrecovery. It calls done once, and an error is a gRPC status.
func (n *Node) RunRecoveryStep(request *recoverypb.StepRequest, done func(*recoverypb.StepResponse, error)) {
	switch step := request.Step.(type) {
	case *recoverypb.StepRequest_Survey:
		s := &recoverySurvey{node: n, request: step.Survey, done: done}
		if step.Survey.Fence == nil {
			s.start()
		} else if err := n.beginRecoveryEpoch(step.Survey.Fence, s.start); err != nil {
			done(nil, err)
		}
	case *recoverypb.StepRequest_RetireNodes:
		n.directory.RetireNodes(step.RetireNodes, func(firstID ids.ShardID, err error) {
			if status.Code(err) == codes.Unavailable { // That code would stand for this node.
				err = status.Error(codes.DeadlineExceeded, status.Convert(err).Message())
			}
			done(&recoverypb.StepResponse{FirstShardId: uint64(firstID)}, err)
		})
	case *recoverypb.StepRequest_Rebuild:
		pending, err := n.advanceRebuilds(step.Rebuild)
		done(&recoverypb.StepResponse{PendingRebuilds: pending}, err)
	case *recoverypb.StepRequest_Announcement:
		for _, route := range step.Announcement.Routes {
			n.routes.UpdateWithCopy(route)
		}
		n.notifyChange()
		done(&recoverypb.StepResponse{}, nil)
	default:
		done(nil, status.Error(codes.Unimplemented, "the node does not know this step of a recovery"))
	}
}

// beginRecoveryEpoch runs done once fence is durable. No earlier epoch creates a replica after the call.
func (n *Node) beginRecoveryEpoch(fence *statepb.RecoveryFence, done func()) error {
	n.shared.Runtime.HitFailpoint("recover.fence.before")
	n.rebuilds.mu.Lock()
	defer n.rebuilds.mu.Unlock()
	if fence.Epoch <= n.fence.Load().GetEpoch() || len(n.rebuilds.running) > 0 {
		return errConcurrentRecovery
	}
	n.shared.Logger.Warn("an operator recovers lost shards", "epoch", fence.Epoch)
	clear(n.rebuilds.failures)
	n.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		batch.EditIdentity(func(identity *statepb.Identity) { identity.FencedDiskEpoch = identity.DiskEpoch })
	})
	n.extendFence(fence, func() {
		n.shared.Runtime.HitFailpoint("recover.fence.after")
		done()
	})
	return nil
}

// recoverySurvey describes the node, one replica after another.
type recoverySurvey struct {
	node    *Node
	request *recoverypb.SurveyRequest
	result  *recoverypb.Survey
	done    func(*recoverypb.StepResponse, error)
}

func (s *recoverySurvey) start() {
	n := s.node
	s.result = &recoverypb.Survey{Fence: n.fence.Load(), SilenceMillis: map[uint64]int64{}, IsRebuilding: n.rebuilds.isRunning()}
	n.directory.ReadLocalView(s.request.FeedRevision, func(view *directorypb.LocalView, silences []peers.Silence) {
		s.result.Directory = view
		for _, r := range n.replicas.list() {
			for _, member := range r.View().Shard.Replicas {
				silences = append(silences, peers.Silence{Node: member.NodeID(), Duration: n.shared.Peers.GetSilence(member.NodeID())})
			}
		}
		for _, silence := range silences {
			if known, isKnown := s.result.SilenceMillis[uint64(silence.Node)]; !isKnown || silence.Duration.Milliseconds() < known {
				s.result.SilenceMillis[uint64(silence.Node)] = silence.Duration.Milliseconds()
			}
		}
		s.result.ClusterTimeMicros, s.result.WallTimeMicros = int64(n.ClusterTime()), int64(n.shared.Runtime.Now())
		n.shared.Runtime.Go(func() { s.describeReplicas(n.shared.Catalog.Shards()) })
	})
}

func (s *recoverySurvey) describeReplicas(shards []ids.ShardID) {
	n := s.node
	for index, shard := range shards {
		record := n.shared.Catalog.Get(shard)
		if isTombstone(record) {
			continue
		}
		state := &recoverypb.ReplicaState{
			NodeId: uint64(n.shared.NodeID), ReplicaId: record.ReplicaId, Shard: record.Shard, Term: uint64(n.shared.Log.Group(shard).HardState().Term),
		}
		s.result.Replicas = append(s.result.Replicas, state)
		if r := n.replicas.get(shard); r != nil {
			r.InspectState(func(applied statemachine.Applied) {
				n.shared.Runtime.Go(func() {
					s.describeRunningReplica(record, applied, state)
					s.describeReplicas(shards[index+1:])
				})
			})
			return
		}
		if record.State == statepb.Catalog_STATE_DAMAGED || n.replicas.getStoreFailure(record) != nil {
			state.Status = recoverypb.ReplicaState_STATUS_DAMAGED
		}
	}
	s.result.Tombstones = slices.DeleteFunc(n.shared.Catalog.ListDescriptors(), func(shard *pb.Shard) bool {
		record := n.shared.Catalog.Get(shard.ShardID())
		return record != nil && !isTombstone(record) || n.routes.IsSuperseded(shard)
	})
	shardrecovery.LimitTxnChanges(s.result.Replicas)
	s.done(&recoverypb.StepResponse{Survey: s.result}, nil)
}

// describeRunningReplica leaves state as changing if the log changes under it.
func (s *recoverySurvey) describeRunningReplica(record *statepb.Catalog, applied statemachine.Applied, state *recoverypb.ReplicaState) {
	log := s.node.shared.Log.Group(record.Shard.ShardID())
	last := log.LastEntry()
	shard, err := s.node.replicas.findCommittedVoters(record)
	if err == nil && len(s.request.LostShards) > 0 {
		applied, err = rebuild.PredictState(applied, log, min(log.HardState().Commit, last.Index), nil)
	}
	// A deposed leader's uncommitted entries can be later than writes that its successor has acknowledged.
	committed, uncommittedWrites := applied, []keys.Range(nil)
	if err == nil && slices.ContainsFunc(s.request.LostShards, func(lost *pb.Shard) bool { return shardrecovery.SharesKeys(lost, shard) }) {
		applied, err = rebuild.PredictState(applied, log, last.Index, func(span keys.Range) { uncommittedWrites = append(uncommittedWrites, span) })
	}
	if err != nil || last.Index < applied.Entry.Index {
		return
	}
	state.Status, state.Shard = recoverypb.ReplicaState_STATUS_RUNNING, shard
	state.LastTerm, state.LastIndex = uint64(last.Term), uint64(last.Index)
	state.LastVersion, state.CommittedVersion, state.LogTimeMicros = uint64(applied.LastVersion), uint64(committed.LastVersion), int64(committed.LogTime)
	for _, child := range applied.Split.ListChildIDs() {
		state.LastChildId = max(state.LastChildId, uint64(child))
	}
	contents := shardrecovery.ReplicaLog{CommittedTxns: committed.Txns, Txns: applied.Txns, UncommittedWrites: uncommittedWrites}
	shardrecovery.DescribeLosses(state, contents, s.request.LostShards, max(len(s.node.replicas.list()), 1))
}
