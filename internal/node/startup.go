package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/catalog"
	"github.com/finchline/splitkv/internal/directory"
	"github.com/finchline/splitkv/internal/diskio"
	"github.com/finchline/splitkv/internal/env"
	"github.com/finchline/splitkv/internal/gateway"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/peerpb"
	"github.com/finchline/splitkv/internal/peers"
	"github.com/finchline/splitkv/internal/replica"
	"github.com/finchline/splitkv/internal/snapshot"
	"github.com/finchline/splitkv/internal/split"
	"github.com/finchline/splitkv/internal/statepb"
	"github.com/finchline/splitkv/internal/storage"
)

// foundingEntry is where the log of a new cluster's shard starts.
var foundingEntry = ids.EntryID{Term: 1, Index: 1}

// seedVersion is the version of the rows in seed tables.
const seedVersion ids.Version = 1

// maxParallelStores are created or opened at a time, because each waits for a series of fsyncs.
const maxParallelStores = 32

func createDirectories(fs vfs.FS, layout catalog.Layout) error {
	for _, path := range []string{layout.Log(), layout.Stores(), layout.Splits(), layout.Snapshots()} {
		if err := fs.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	return errors.Join(diskio.SyncDirectory(fs, string(layout)), diskio.SyncDirectory(fs, fs.PathDir(string(layout))))
}

// checkUninitialized refuses stores that have lost their log, and would
// otherwise be deleted as garbage. An interrupted Initialize leaves a log.
func (n *Node) checkUninitialized() error {
	names, err := n.options.FS.List(n.shared.Layout.Stores())
	if _, id := n.Identity(); err != nil || id != 0 || len(names) == 0 || n.shared.Log.SyncedPosition() > 0 {
		return err
	}
	return errors.New("it holds stores but no log; restore the log, or start with an empty directory")
}

// checkDisk starts a new epoch, in which every replica is recovering, unless
// the witness vouches that the log holds all that the node has acknowledged.
// The record precedes every later vote and acknowledgement in the log.
func (n *Node) checkDisk(isVouched bool) {
	records := n.shared.Catalog
	if isVouched {
		n.diskEpoch.Store(records.Identity().DiskEpoch)
		return
	}
	epoch, shards := n.options.Runtime.Uint64(), records.Shards()
	n.diskEpoch.Store(epoch)
	if len(shards) > 0 {
		n.options.Logger.Warn("the machine restarted or the disk is an old copy; replicas will consult their peers before they vote")
	}
	records.Update(nil, func(batch *catalog.Batch) {
		batch.EditIdentity(func(identity *statepb.Identity) { identity.DiskEpoch = epoch })
		for _, shard := range shards {
			if !isTombstone(batch.Get(shard)) {
				batch.Edit(shard, func(record *statepb.Catalog) { record.Recovering = true })
			}
		}
	})
}

// Initialize gives an empty node its identity. A founder passes the cluster's
// plan, and a node that joins passes nil. seedTables, if any, preload the user
// shard, of which the plan must then have one.
func (n *Node) Initialize(clusterID string, id ids.NodeID, plan *directory.Plan, directoryState []byte, seedTables []string, done func(error)) {
	if existing, existingID := n.Identity(); existingID != 0 {
		done(fmt.Errorf("the node is already node %d of cluster %s", existingID, existing))
		return
	}
	if plan != nil && len(directoryState) == 0 {
		directoryState = directory.EncodeInitialState(plan)
	}
	// The stores are created only once the log is not empty; see checkUninitialized.
	n.shared.Catalog.Update(func() {
		n.createFoundingStores(id, plan, seedTables, func(records []*statepb.Catalog, err error) {
			if err != nil {
				done(err)
				return
			}
			n.shared.Catalog.Update(func() { n.options.Runtime.Go(func() { done(nil) }) }, func(batch *catalog.Batch) {
				batch.EditIdentity(func(identity *statepb.Identity) {
					identity.ClusterId, identity.NodeId, identity.DirectoryState = clusterID, uint64(id), directoryState
				})
				for _, record := range records {
					batch.Create(record, foundingEntry)
				}
			})
		})
	}, func(batch *catalog.Batch) { batch.EditIdentity(func(*statepb.Identity) {}) })
}

func (n *Node) createFoundingStores(id ids.NodeID, plan *directory.Plan, seedTables []string, done func([]*statepb.Catalog, error)) {
	var records []*statepb.Catalog
	for _, shard := range plan.GetShards() {
		if member := shard.FindReplicaOnNode(id); member != nil {
			name := catalog.NameStore(shard.ShardID(), 0)
			records = append(records, &statepb.Catalog{State: statepb.Catalog_STATE_ACTIVE, ReplicaId: member.ReplicaId, Directory: name, Shard: shard})
		}
	}
	stores := make([]*storage.Store, len(records))
	create := func(index int) (err error) {
		shard, tables := records[index].Shard, seedTables
		if shard.ShardID() == ids.SystemShard {
			tables = nil
		}
		state := replica.EncodeInitialState(shard, foundingEntry, seedVersion)
		stores[index], err = n.shared.Engine.Create(n.shared.Layout.Store(records[index].Directory), storage.Mark{Index: foundingEntry.Index}, state, tables)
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
				n.preparedStores[record.Shard.ShardID()] = replica.Options{Store: stores[index], FirstLeader: record.Shard.Replicas[0].ReplicaID()}
			}
			done(records, err)
		})
	})
}

// PrepareStores shortens the Start that must follow it, by opening the stores
// in parallel. A store that fails to open is left for Start to diagnose.
func (n *Node) PrepareStores(done func(error)) {
	records := slices.DeleteFunc(n.listUsableRecords(), func(record *statepb.Catalog) bool {
		return n.preparedStores[record.Shard.ShardID()].Store != nil
	})
	stores := make([]*storage.Store, len(records))
	env.ForEach(n.options.Runtime, len(records), maxParallelStores, func(index int) error {
		stores[index], _ = n.shared.Engine.Open(n.shared.Layout.Store(records[index].Directory))
		return nil
	}, func(err error) {
		for index, record := range records {
			n.preparedStores[record.Shard.ShardID()] = replica.Options{Store: stores[index]}
		}
		done(err)
	})
}

// listUsableRecords returns, in shard order, the records that claim a complete store.
func (n *Node) listUsableRecords() (usable []*statepb.Catalog) {
	for _, shard := range n.shared.Catalog.Shards() {
		if record := n.shared.Catalog.Get(shard); record.State == statepb.Catalog_STATE_ACTIVE || record.State == statepb.Catalog_STATE_FROZEN {
			usable = append(usable, record)
		}
	}
	return usable
}

// closePreparedStores closes the stores that no replica has taken.
func (n *Node) closePreparedStores() {
	for _, shard := range slices.Sorted(maps.Keys(n.preparedStores)) {
		if store := n.preparedStores[shard].Store; store != nil {
			store.Close(func() {})
		}
	}
	clear(n.preparedStores)
}

// Start opens the stores of an initialized node and starts its replicas.
func (n *Node) Start() (err error) {
	defer n.closePreparedStores()
	identity, shared, options := n.shared.Catalog.Identity(), n.shared, n.options
	shared.NodeID = ids.NodeID(identity.NodeId)
	n.replicas = newReplicaSet(n)
	shared.LifeCycle = n.replicas
	shared.Peers = peers.NewTracker(peers.Options{
		Runtime: options.Runtime, Self: shared.NodeID, OnChange: n.replicas.notifyPeerChange,
		Send: func(to ids.NodeID, ping *peerpb.Ping) { options.Network.Send(to, &peerpb.Message{Ping: ping}) },
	})
	shared.Snapshots = snapshot.NewManager(snapshot.Options{
		Runtime: options.Runtime, Logger: options.Logger, FS: options.FS, Layout: shared.Layout,
		BytesPerSecond: shared.Config.SnapshotBytesPerSecond, CheckOffer: n.replicas.checkOffer, Install: n.replicas.install,
		VerifyFile: shared.Engine.VerifyFile,
		Send: func(to ids.NodeID, message *peerpb.SnapshotMessage) {
			options.Network.Send(to, &peerpb.Message{Snapshot: message})
		},
	})
	n.gateway = gateway.New(gateway.Options{
		Runtime: options.Runtime, Self: shared.NodeID, Routes: n.routes, Send: options.Network.Send,
		GetReplica: n.replicas.get, HasSplit: n.replicas.hasSplit, WithAddresses: n.WithAddresses,
	})
	n.directory, err = directory.New(directory.Options{
		Runtime: options.Runtime, Logger: options.Logger, Host: directoryHost{n}, Routes: n.routes,
		Self:      &pb.Node{Id: identity.NodeId, Address: options.Address, Machine: options.Machine, Zone: options.Zone},
		ClusterID: identity.ClusterId, State: identity.DirectoryState, Config: options.DirectoryConfig,
	})
	if err != nil {
		return err
	}

	n.housekeeper = newHousekeeper(n)
	opened, err := n.openStores()
	if err == nil {
		err = n.removeOrphans(opened)
	}
	if err != nil {
		for _, unused := range opened {
			unused.Store.Close(func() {})
		}
		return err
	}
	for _, options := range opened {
		n.replicas.start(options)
	}
	n.directory.Start()
	n.housekeeper.start()
	return nil
}

// openStores opens every store that the catalog lists as usable. One that is
// corrupt, or does not fit its log, is left for a snapshot to replace.
func (n *Node) openStores() (opened []replica.Options, _ error) {
	records := n.shared.Catalog
	for _, record := range n.listUsableRecords() {
		shard := record.Shard.ShardID()
		options, err := n.openStore(shard, record)
		switch {
		case err == nil:
			opened = append(opened, options)
		case !isDamage(err) || len(record.Shard.Replicas) == 1:
			return opened, fmt.Errorf("open store of shard %d: %w", shard, err)
		default:
			n.options.Logger.Error("store is corrupt; waiting for a snapshot", "shard", shard, "error", err)
			records.Update(nil, func(batch *catalog.Batch) { setState(batch, shard, statepb.Catalog_STATE_DAMAGED) })
		}
	}
	n.replicas.abandonOrphanedChildren()
	return opened, nil
}

var errStoreMismatch = errors.New("the store does not fit the log")

func isDamage(err error) bool { return storage.IsCorruption(err) || errors.Is(err, errStoreMismatch) }

func (n *Node) openStore(shard ids.ShardID, record *statepb.Catalog) (options replica.Options, err error) {
	if options = n.preparedStores[shard]; options.Store != nil {
		delete(n.preparedStores, shard)
	} else if options.Store, err = n.shared.Engine.Open(n.shared.Layout.Store(record.Directory)); err != nil {
		return options, err
	}
	if options.State, err = replica.LoadState(options.Store); err == nil {
		entry := options.State.Entry
		if term, logErr := n.shared.Log.Group(shard).Term(uint64(entry.Index)); logErr != nil || ids.Term(term) != entry.Term || options.State.Shard.ShardID() != shard {
			err = fmt.Errorf("%w: it holds shard %d at index %d of term %d", errStoreMismatch, options.State.Shard.Id, entry.Index, entry.Term)
		}
	}
	if err != nil {
		options.Store.Close(func() {})
	}
	return options, err
}

// removeOrphans deletes every directory that neither the catalog nor a running
// split claims.
func (n *Node) removeOrphans(opened []replica.Options) error {
	layout, records := n.shared.Layout, n.shared.Catalog
	claimed := make(map[string]bool)
	for _, shard := range records.Shards() {
		if record := records.Get(shard); !isTombstone(record) {
			claimed[layout.Store(record.Directory)] = true
		}
	}
	for _, options := range opened {
		record := options.State.Split
		children := []ids.ShardID{ids.ShardID(record.GetLeftId()), ids.ShardID(record.GetRightId())}
		// Once a child has a record, the parent resumes no staging.
		if split.IsRunning(record) && !slices.ContainsFunc(children, func(child ids.ShardID) bool { return records.Get(child) != nil }) {
			claimed[layout.Split(ids.SplitID(record.Id))] = true
			for _, child := range children {
				claimed[layout.Store(catalog.NameStore(child, 0))] = true
			}
		}
	}
	return errors.Join(n.removeUnclaimed(layout.Stores(), claimed), n.removeUnclaimed(layout.Splits(), claimed), n.removeUnclaimed(layout.Snapshots(), nil))
}

func (n *Node) removeUnclaimed(parent string, claimed map[string]bool) error {
	fs := n.options.FS
	names, err := fs.List(parent)
	slices.Sort(names)
	for _, name := range names {
		if path := fs.PathJoin(parent, name); !claimed[path] {
			n.options.Logger.Info("deleting unclaimed directory", "directory", path)
			err = errors.Join(err, fs.RemoveAll(path))
		}
	}
	return err
}
