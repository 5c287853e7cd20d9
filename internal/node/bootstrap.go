package node

import (
	"fmt"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// bootstrapEntry is where the log of a new cluster's shard starts.
var bootstrapEntry = ids.EntryID{Term: 1, Index: 1}

// seedVersion is the version of the rows in seed tables.
const seedVersion ids.Version = 1

// Initialize gives an empty node its identity. A founder passes the cluster's
// plan, and a node that joins passes nil. seedTables, if any, preload the user
// shard, of which the plan must then have one.
func (n *Node) Initialize(
	clusterID string, id ids.NodeID, plan *directory.Plan, directoryState []byte, seedTables []string, done func(error),
) {
	if existing, existingID := n.Identity(); existingID != 0 {
		done(fmt.Errorf("the node is already node %d of cluster %s", existingID, existing))
		return
	}
	if plan != nil && len(directoryState) == 0 {
		directoryState = directory.EncodeInitialState(plan)
	}
	// The stores are created only once the log is not empty; see checkUninitialized.
	n.shared.Catalog.Update(func() {
		n.createBootstrapStores(id, plan, seedTables, func(records []*statepb.Catalog, err error) {
			if err != nil {
				done(err)
				return
			}
			n.shared.Catalog.Update(func() { n.options.Runtime.Go(func() { done(nil) }) }, func(batch *catalog.Batch) {
				batch.EditIdentity(func(identity *statepb.Identity) {
					identity.ClusterId, identity.NodeId, identity.DirectoryState = clusterID, uint64(id), directoryState
					if plan != nil {
						identity.SetDiskVersion(directory.GetInitialVersion(plan))
					} else { // Otherwise the node would refuse the cluster's features as invalid until its next sync.
						identity.SetDiskVersion(directory.DecodeSavedVersion(directoryState))
					}
				})
				for _, record := range records {
					batch.Create(record, bootstrapEntry)
				}
			})
		})
	}, func(batch *catalog.Batch) { batch.EditIdentity(func(*statepb.Identity) {}) })
}

func (n *Node) createBootstrapStores(
	id ids.NodeID, plan *directory.Plan, seedTables []string, done func([]*statepb.Catalog, error),
) {
	var records []*statepb.Catalog
	for _, shard := range plan.GetShards() {
		if member := shard.FindReplicaOnNode(id); member != nil {
			name := catalog.NameStore(shard.ShardID(), 0)
			records = append(records, &statepb.Catalog{
				State: statepb.Catalog_STATE_ACTIVE, ReplicaId: member.ReplicaId, Directory: name, Shard: shard,
				// A directory from an earlier process may be a copy of one that has founded and voted since.
				Recovering: !n.isNewDirectory,
			})
		}
	}
	stores := make([]*storage.Store, len(records))
	create := func(index int) (err error) {
		shard, tables := records[index].Shard, seedTables
		if shard.ShardID() == ids.SystemShard {
			tables = nil
		}
		state := statemachine.EncodeInitialState(shard, bootstrapEntry, seedVersion)
		stores[index], err = n.shared.Engine.Create(n.shared.Layout.Store(records[index].Directory),
			storage.Mark{Index: bootstrapEntry.Index}, state, tables)
		if err != nil {
			return fmt.Errorf("create store of shard %d: %w", shard.Id, err)
		}
		return nil
	}
	n.options.Runtime.Go(func() {
		if err := n.removeUnclaimed(n.shared.Layout.Stores(), nil); err != nil {
			done(nil, err)
			return
		}
		env.ForEach(n.options.Runtime, len(records), maxParallelStores, create, func(err error) {
			for index, record := range records {
				n.preparedStores[record.Shard.ShardID()] = replica.Options{
					Store: stores[index], FirstLeader: record.Shard.Replicas[0].ReplicaID(),
				}
			}
			done(records, err)
		})
	})
}
