package node

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/node/fanin"
	"github.com/finchline/splitkv/internal/node/gateway"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/fragments"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/leadership"
	"github.com/finchline/splitkv/internal/shard/peers"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/snapshot"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/health"
)

// maxParallelStores are created or opened at a time, because each waits for a series of fsyncs.
const maxParallelStores = 32

func createDirectories(fs vfs.FS, layout catalog.Layout) error {
	for _, path := range []string{layout.Log(), layout.Stores(), layout.Splits(), layout.Snapshots()} {
		if err := fs.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	// A parent that the node may not read is the administrator's, who then made the directory.
	if err := diskio.SyncDirectory(fs, fs.PathDir(string(layout))); err != nil && !errors.Is(err, os.ErrPermission) {
		return err
	}
	return diskio.SyncDirectory(fs, string(layout))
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
		if record := n.shared.Catalog.Get(shard); record.State == statepb.Catalog_STATE_ACTIVE ||
			record.State == statepb.Catalog_STATE_FROZEN {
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
	n.diskVersion.Store(uint32(identity.DecodeDiskVersion()))
	n.replicas = newReplicaSet(n)
	n.fragmentSender = &fragments.Sender{Runtime: options.Runtime, Transmit: n.sendWithPing, MayDelay: n.mayDelayAppends}
	shared.LifeCycle = n.replicas
	shared.Engine.SetDamagedLinkHook(n.replicas.verifyLinks)
	shared.Health = leadership.NewMonitor(shared.NodeID)
	shared.Peers = peers.NewTracker(peers.Options{
		GetHealth: shared.Health.GetSample, Cork: shared.Cork,
		OnRoundTrip: func(node ids.NodeID, roundTrip time.Duration, sample *peerpb.HealthSample) {
			shared.Health.ObserveRoundTrip(node, roundTrip, sample, options.Runtime.Elapsed())
		},
		Runtime: options.Runtime, Self: shared.NodeID, OnChange: n.replicas.notifyPeerChange, MaxClusterVersion: options.MaxClusterVersion,
		Send: func(to ids.NodeID, ping *peerpb.Ping) { n.sendWithEpoch(to, &peerpb.Message{Ping: ping}) },
	})
	shared.Latency = latency.NewRecorder(options.Runtime.Elapsed(), shared.Peers.ClusterTime)
	shared.Snapshots = snapshot.NewManager(snapshot.Options{
		Runtime: options.Runtime, Logger: options.Logger, FS: options.FS, Layout: shared.Layout,
		BytesPerSecond: shared.Config.SnapshotBytesPerSecond, CheckOffer: n.replicas.checkOffer, Install: n.replicas.install,
		MemoryBytes: options.Budget.SnapshotBytes,
		VerifyFile:  shared.Engine.VerifyFile, HasSpareSpace: n.replicas.hasSpareSpace, Send: n.sendSnapshotMessage,
	})
	n.gateway = gateway.New(gateway.Options{
		Runtime: options.Runtime, Self: shared.NodeID, Routes: n.routes, Send: n.sendWithPing, Pacer: options.Pacer, Cork: options.Cork,
		GetReplica: n.getServingReplica, HasSplit: n.replicas.hasSplit, WithAddresses: n.WithAddresses, Queues: options.Budget.Queues,
		FanIn:  fanin.NewMeter(options.FanInConfig, shared.NodeID, func() []*pb.Node { return n.directory.ListRegisteredNodes() }),
		IsSlow: n.isSlow, IsPeerDown: shared.Peers.IsDown, CheckFeature: n.checkFeature,
		GetPeerSilence: shared.Peers.GetSilence, Rejections: &shared.Counters.Rejections, Latency: shared.Latency,
	})
	n.gateway.Transactions = n.newTransactionService()
	n.watches = n.newWatchHub(identity.ClusterId)
	n.archiver = n.newArchiver(identity.ClusterId)
	options.DirectoryConfig.Merge.SplitBytes = shared.Config.AutoSplitBytes
	n.directory, err = directory.New(directory.Options{
		Runtime: options.Runtime, Logger: options.Logger, Host: directoryHost{n}, Routes: n.routes,
		Self: &pb.Node{
			Id: identity.NodeId, Address: options.Address, Machine: options.Machine, Zone: options.Zone,
			MaxClusterVersion: uint32(options.MaxClusterVersion), RestoresConflictValues: true,
		},
		ClusterID: identity.ClusterId, State: identity.DirectoryState, Config: options.DirectoryConfig,
		OnNodeRetired: n.recordRetirement,
	})
	if err != nil {
		return err
	}

	n.diskFreeBytes.Store(math.MaxInt64)
	n.measureDisk()
	if err := n.startCaptureService(); err != nil {
		return err
	}
	if !shared.HasFreeReserve(replica.AppendReserveShare) {
		// Opening a store needs space. This also deletes a running split's staging, which a full disk would drop anyway.
		_ = n.removeOrphans(nil) // The next call reports what remains.
	}
	retainTombstoneLogs(shared.Catalog)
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
	n.checkSoleVoters()
	n.membership.start(n)
	for _, options := range opened {
		n.replicas.start(options)
	}
	n.directory.Start()
	n.startPeriodicTasks()
	n.schedulePositionSave()
	n.repeatTask(machineCheckInterval, func() { n.options.checkMachine() })
	n.repeatTask(firstNodePingInterval, n.pingFirstNode)
	n.repeatTask(absentNodePingInterval, n.pingAbsentNodes)
	(&healthSampler{node: n}).scheduleReading()
	return nil
}

// openStores opens every store that the catalog lists as usable. One that is
// corrupt, unreadable or unwritable, or does not fit its log, is marked as damaged.
func (n *Node) openStores() (opened []replica.Options, _ error) {
	records := n.shared.Catalog
	for _, record := range n.listUsableRecords() {
		shard := record.Shard.ShardID()
		options, err := n.openStore(record, n.preparedStores[shard])
		delete(n.preparedStores, shard)
		switch hasPeers := len(record.Shard.Replicas) > 1; {
		case err == nil:
			opened = append(opened, options)
			continue
		case hasPeers && isDamaged(err):
			n.replicas.reportDamage(shard, err)
		case hasPeers && n.replicas.isUnwritable(record, err):
			n.replicas.stopFailingReplica(shard, err)
		default:
			return opened, fmt.Errorf("open store of shard %d: %w", shard, err)
		}
		records.Update(nil, func(batch *catalog.Batch) {
			setState(batch, shard, statepb.Catalog_STATE_DAMAGED)
			if errors.Is(err, errStoreMismatch) { // The log may be the older of the two.
				batch.Edit(shard, func(record *statepb.Catalog) { record.Recovering = true })
			}
		})
	}
	n.replicas.abandonOrphanedChildren()
	return opened, nil
}

var errStoreMismatch = errors.New("the store does not fit the log")

// isDamaged reports whether openErr may come from the store's own files. If it was transient, the replica is reinstated.
func isDamaged(openErr error) bool {
	return storage.IsCorruption(openErr) || health.IsMediaError(openErr) || errors.Is(openErr, errStoreMismatch)
}

// openStore opens the store of record, unless options has it, and checks that the log continues from it.
func (n *Node) openStore(record *statepb.Catalog, options replica.Options) (_ replica.Options, err error) {
	shard := record.Shard.ShardID()
	if options.Store == nil {
		if options.Store, err = n.shared.Engine.Open(n.shared.Layout.Store(record.Directory)); err != nil {
			return options, err
		}
	}
	if record.Damage == statepb.Catalog_DAMAGE_ROWS {
		err = fmt.Errorf("%w: an earlier process found wrong rows", health.ErrCorruption)
	} else if options.State, err = statemachine.LoadState(options.Store); err == nil {
		entry := options.State.Entry
		if term, logErr := n.shared.Log.Group(shard).Term(uint64(entry.Index)); logErr != nil ||
			ids.Term(term) != entry.Term || options.State.Shard.ShardID() != shard {
			err = fmt.Errorf("%w: it holds shard %d at index %d of term %d",
				errStoreMismatch, options.State.Shard.Id, entry.Index, entry.Term)
		}
	}
	if err != nil {
		options.Store.CloseUnused()
	}
	return options, err
}
