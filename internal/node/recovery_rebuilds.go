package node

import (
	"errors"
	"fmt"
	"sync"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/rebuild"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// rebuildSet holds the replacements of lost shards that the node is building, by their new IDs.
type rebuildSet struct {
	// mu is taken before replicaSet.mu.
	mu      sync.Mutex
	running map[ids.ShardID]bool
	// failures holds each error until it has been reported.
	failures map[ids.ShardID]error
}

func (r *rebuildSet) isRunning() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.running) > 0
}

func (r *rebuildSet) recordEnd(shard ids.ShardID, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if delete(r.running, shard); err != nil {
		r.failures[shard] = err
	}
}

// advanceRebuilds starts those of request's rebuilds that neither run nor have finished, and returns the unfinished ones.
func (n *Node) advanceRebuilds(request *recoverypb.RebuildRequest) (pending []*recoverypb.PendingRebuild, _ error) {
	r := &n.rebuilds
	r.mu.Lock()
	defer r.mu.Unlock()
	if request.Epoch != n.fence.Load().GetEpoch() {
		return nil, errConcurrentRecovery
	}
	if r.running == nil {
		r.running, r.failures = map[ids.ShardID]bool{}, map[ids.ShardID]error{}
	}
	for _, order := range request.Rebuilds {
		shard, result := order.Shard.ShardID(), &recoverypb.PendingRebuild{ShardId: order.Shard.Id}
		err := r.failures[shard]
		switch delete(r.failures, shard); {
		case r.running[shard] || err != nil:
		case n.shared.Catalog.Get(shard).GetShard().GetGeneration() >= order.Shard.Generation || n.shared.Catalog.IsCompacted(shard):
			continue
		case len(r.running) < maxParallelStores:
			if err = n.replicas.startRebuild(order, func(err error) { r.recordEnd(shard, err) }); err == nil {
				r.running[shard] = true
			}
		}
		if err != nil {
			result.Error = err.Error()
		}
		pending = append(pending, result)
	}
	return pending, nil
}

// startRebuild calls done from another task, unless it returns an error.
func (s *replicaSet) startRebuild(order *recoverypb.Rebuild, done func(error)) error {
	if err := s.shared.Host.CheckOpenFileLimit(1); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return errCannotCreate
	}
	order, name := order.CloneVT(), catalog.NameStore(order.Shard.ShardID(), s.shared.Runtime.Uint64())
	options := rebuild.Options{
		Runtime: s.shared.Runtime, FS: s.shared.FS, Engine: s.shared.Engine, IsCanceled: s.node.isStopped.Load,
		Directory: s.shared.Layout.Store(name), Shard: order.Shard, Entry: ids.EntryID{Term: ids.Term(order.Term), Index: ids.Index(order.Index)},
		LastVersion: ids.Version(order.LastVersion), Records: order.Records, ClusterTime: s.node.ClusterTime(),
	}
	if sourceID := ids.ShardID(order.SourceShardId); sourceID != 0 {
		source := s.running[sourceID]
		if source == nil || s.shared.Catalog.Get(sourceID).IsPending() {
			return fmt.Errorf("the replica of shard %d has stopped, or has not flushed since its split", sourceID)
		}
		options.Source = &rebuild.Source{Store: source.GetStore(), Log: s.shared.Log.Group(sourceID), Range: order.Shard.Range()}
		if sourceID == ids.SystemShard {
			options.Source.Range = directory.GetHistoryRange()
		}
	}
	endTask := s.beginTaskLocked()
	finish := func(err error) {
		done(err)
		endTask()
	}
	rebuild.BuildStore(options, func(store *storage.Store, state *statemachine.State, err error) {
		s.shared.Runtime.HitFailpoint("recover.record.before")
		if err != nil {
			finish(err)
		} else if !s.installRebuiltStore(name, replica.Options{Store: store, State: state}, func() { finish(nil) }) {
			store.Close(func() { finish(errors.Join(errCannotCreate, s.shared.FS.RemoveAll(options.Directory))) })
		}
	})
	return nil
}

// installRebuiltStore starts a replica from the store with the given name, unless it returns false. The
// system shard keeps its ID, so one catalog record then also ends the node's earlier replica of it.
func (s *replicaSet) installRebuiltStore(name string, options replica.Options, done func()) bool {
	descriptor, shard := options.State.Shard, options.State.Shard.ShardID()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.changing[shard] {
		return false
	}
	record := &statepb.Catalog{State: statepb.Catalog_STATE_ACTIVE, Shard: descriptor, ReplicaId: descriptor.Replicas[0].ReplicaId, Directory: name}
	createRecord := func() {
		previous := s.shared.Catalog.Get(shard)
		onDurable := func() {
			s.shared.Runtime.HitFailpoint("recover.record.after")
			s.shared.Logger.Warn("created the only replica of a recovered shard", "shard", shard)
			s.startCreatedReplica(previous, options)
			done()
		}
		s.shared.Catalog.Update(func() { s.shared.Runtime.Go(onDurable) }, func(batch *catalog.Batch) { batch.Create(record, options.State.Entry) })
	}
	s.changing[shard] = true
	if previous := s.running[shard]; previous != nil {
		delete(s.running, shard)
		s.sorted = nil
		previous.Close(true, createRecord)
	} else {
		createRecord()
	}
	return true
}
