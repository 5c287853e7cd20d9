package node

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/merge"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// The child of a merge is created like a snapshot: a durable store first, and then an ACTIVE record.
// Before that record, a restart deletes the store, replays both parents' commit entries, and builds it again.
// A node that lacks a parent gets the child by a snapshot. The parents retire like that of a split.

// mergeRetryDelay follows a failed build. A snapshot may create the child meanwhile.
const mergeRetryDelay = time.Second

// mergeParent waits for the child's build. replicaSet.mu guards it.
type mergeParent struct {
	*replica.MergeParent
	hasFailed bool
}

// CheckMerge returns, as a gRPC status, why no two shards with byteCount in all should merge.
func (n *Node) CheckMerge(byteCount uint64) error {
	if failure := n.checkFeature(ids.FeatureMerge, "the request is a merge"); failure != nil {
		return convertFeatureFailure(failure)
	}
	if limit := n.shared.Config.AutoSplitBytes; byteCount > uint64(limit) {
		return status.Errorf(codes.FailedPrecondition, "the shards have %d bytes in all, and would split again at --auto-split-size, %d", byteCount, limit)
	}
	return nil
}

func (s *replicaSet) deliverMerge(record *pb.Split) {
	if !record.IsMerge() {
		return
	}
	if right := s.get(ids.ShardID(record.Parents[1].Id)); right != nil {
		right.ReceiveMerge(record)
	}
}

// FreezeForMerge implements replica.LifeCycle.
func (s *replicaSet) FreezeForMerge(parent ids.ShardID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shared.Catalog.Update(nil, func(batch *catalog.Batch) { setFrozen(batch, parent) })
}

// OfferMergeParent implements replica.LifeCycle.
func (s *replicaSet) OfferMergeParent(parent *replica.MergeParent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if shard := parent.Replica.ShardID(); s.running[shard] == parent.Replica {
		s.mergeParents[shard] = &mergeParent{MergeParent: parent}
		s.startMergeLocked(parent.State.Split)
	}
}

// HasCreated implements replica.LifeCycle.
func (s *replicaSet) HasCreated(shard ids.ShardID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.shared.Catalog.Get(shard) != nil && !s.changing[shard]
}

// startMergeLocked builds the child of record, if the node has both parents and has never had the child.
func (s *replicaSet) startMergeLocked(record *pb.Split) {
	left, right := s.mergeParents[ids.ShardID(record.Parents[0].Id)], s.mergeParents[ids.ShardID(record.Parents[1].Id)]
	child := ids.ShardID(record.LeftId)
	if s.closed || left == nil || right == nil || s.changing[child] || s.shared.Catalog.Get(child) != nil {
		return
	}
	s.changing[child] = true
	endTask := s.beginTaskLocked()
	s.shared.Runtime.Go(func() {
		s.shared.Runtime.HitFailpoint("merge.build.before")
		name := catalog.NameStore(child, 0)
		store, state, err := merge.BuildChild(s.shared.Engine, s.shared.FS, s.shared.Layout.Store(name), left.Parent, right.Parent)
		if err != nil {
			s.shared.Logger.Warn("cannot build the child of a merge", "shard", child, "retry_delay", mergeRetryDelay, "error", err)
			s.retryMerge(left)
			endTask()
			return
		}
		s.shared.Runtime.HitFailpoint("merge.record.before")
		s.createMergedChild(name, replica.Options{
			Store: store, State: state, Parent: left.Replica, FirstLeader: state.Shard.FindReplicaOnNode(right.FirstLeaderNode).ReplicaID(),
			// The child starts only once its record is durable, and is never built after that, so no earlier process has led it.
			IsAppointed: true,
		}, endTask)
	})
}

func (s *replicaSet) retryMerge(left *mergeParent) {
	record := left.State.Split
	s.mu.Lock()
	defer s.mu.Unlock()
	left.hasFailed = true
	delete(s.changing, ids.ShardID(record.LeftId))
	s.shared.Runtime.After(mergeRetryDelay, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.startMergeLocked(record)
	})
}

func (s *replicaSet) createMergedChild(name string, options replica.Options, done func()) {
	child := options.State.Shard
	onDurable := func() {
		s.shared.Runtime.HitFailpoint("merge.record.after")
		s.startCreatedReplica(nil, options)
		s.node.notifyChange()
		done()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shared.Logger.Info("creating replica from the parents of a merge", "shard", child.Id)
	recorded := s.shared.Catalog.Shards()
	s.shared.Catalog.Update(func() { s.shared.Runtime.Go(onDurable) }, func(batch *catalog.Batch) {
		batch.Create(&statepb.Catalog{
			State: statepb.Catalog_STATE_ACTIVE, Shard: child, ReplicaId: child.FindReplicaOnNode(s.shared.NodeID).ReplicaId,
			Directory: name, Recovering: !s.hasNeverHeldLocked(batch, child, recorded), MissedCutoverEpoch: batch.GetIdentity().DiskEpoch,
		}, options.State.Entry)
	})
}

// isNeededByMerge reports whether parent is one of the two from which the node is about to create a child.
func (s *replicaSet) isNeededByMerge(parent *replica.Replica) bool {
	view := parent.View()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return view.IsFrozen && view.Split.IsMerge() && s.canFinishMergeLocked(view.Split, false)
}

// willMergeIntoLocked reports whether a snapshot of replica id would bring only what two local parents have, or soon will.
func (s *replicaSet) willMergeIntoLocked(child ids.ShardID, id ids.ReplicaID) bool {
	return slices.ContainsFunc(s.listLocked(), func(r *replica.Replica) bool {
		record := r.View().Split
		return record.IsMerge() && ids.ShardID(record.LeftId) == child && record.Parents[0].Shard.FindReplica(id) != nil && s.canFinishMergeLocked(record, true)
	})
}

// canFinishMergeLocked reports whether both parents of record have frozen here, and may still create the child.
// With acceptsLag, a parent that hears from its leader need not have frozen yet.
func (s *replicaSet) canFinishMergeLocked(record *pb.Split, acceptsLag bool) bool {
	return s.shared.Catalog.Get(ids.ShardID(record.LeftId)) == nil && !slices.ContainsFunc(record.Parents, func(parent *pb.Split_Parent) bool {
		r, offered := s.running[ids.ShardID(parent.Id)], s.mergeParents[ids.ShardID(parent.Id)]
		if r == nil || r.GetStoreFailure() != nil || offered != nil && offered.hasFailed {
			return true
		}
		view := r.View()
		return !reshard.IsFrozen(view.Shard, view.Split) && (!acceptsLag || !s.isApproachingCutover(view))
	})
}
