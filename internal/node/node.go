// Package node assembles one storage node: its log, its replicas and their
// life cycle, the gateway and the directory service.
//
// It reaches the outside only through the file system, Runtime and Network of
// its Options, so the same code runs in a process and in a simulation.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/rounds"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/node/archiver"
	"github.com/finchline/splitkv/internal/node/fanin"
	"github.com/finchline/splitkv/internal/node/gateway"
	"github.com/finchline/splitkv/internal/node/scrub"
	"github.com/finchline/splitkv/internal/node/watch"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/protocol/fragments"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/versioncache"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// drainTimeout bounds the wait for other nodes to take over leaderships.
const drainTimeout = 5 * time.Second

// Network carries one-way messages, which may be lost, to other nodes.
type Network interface {
	// Send never blocks, and returns false only if message was certainly not
	// sent. message must not change afterwards.
	Send(to ids.NodeID, message *peerpb.Message) bool
	// Contact tries once to give a node this one's address. It never blocks, and a failure has no effect.
	Contact(to ids.NodeID)
	// GetQueuedBytes returns the size of the replicas' messages that wait to be sent to a node.
	GetQueuedBytes(to ids.NodeID) int
	// GetSegmentCounts returns how many packets were sent to a node so far, and how many were lost.
	GetSegmentCounts(to ids.NodeID) (sentCount, lostCount int64)
}

// Options configures a Node.
type Options struct {
	// AwaitsDialBack keeps an empty node from getting replicas until SetDialBackFailure is called.
	AwaitsDialBack bool

	FS        vfs.FS
	Directory string
	Runtime   env.Runtime
	Logger    *slog.Logger
	Network   Network
	// Cork, if set, is the one that defers the frames of Network.
	Cork *rounds.Cork
	// Pacer, if set, is the one by which the server reads its clients.
	Pacer *rounds.Pacer
	// OpenRollbackDetector returns the machine's detector for the log with logID. The node closes it.
	OpenRollbackDetector func(logID uint64) (diskio.RollbackDetector, error)
	// IsMachineRestored, if set, reports whether the machine has resumed from a snapshot since the process started.
	// Each message and each batch of requests calls it. The next process's detector must then confirm no disk.
	IsMachineRestored func() bool
	// OpenObjectStore returns the store of an archive, whose methods may block.
	OpenObjectStore func(location string) (objectstore.Store, error)
	// ArchiveFileBytes is archiver.Options.FileBytes.
	ArchiveFileBytes int64
	// JoinAddresses, if any, need ProbeJoinAddress. That reports whether an address has
	// answered, and which member of the cluster it is, if any. It must not block.
	JoinAddresses    []string
	ProbeJoinAddress func(address string) (member *pb.Node, hasAnswered bool)

	Address, Machine, Zone string
	// GetResourceSignals supplies the signals of the CPU and of the disk's bandwidth. The node adds the rest.
	GetResourceSignals func() signals.Resources
	// SetDiskUrgency, if set, is the SetUrgency of the diskio.Scheduler in FS.
	SetDiskUrgency func(float64)
	// ProbeReads, if set, is its ProbeReads for a file on the stores' disk.
	ProbeReads func(diskio.ReadProbeRequest) diskio.ReadProbeResult
	// Budget defaults to that of a small machine.
	Budget *budget.Budget
	// MaxClusterVersion, if set, is the highest cluster version that the node accepts.
	MaxClusterVersion ids.ClusterVersion
	// OnFailure reports an error after which the process must exit.
	OnFailure func(error)

	// Of Storage and Log, only the size and tuning fields are read.
	Storage         storage.Options
	Log             raftlog.Options
	Config          replica.Config
	DirectoryConfig directory.Config
	FanInConfig     fanin.Config
}

// Node is safe for concurrent use. Only Open, Initialize and Start block.
type Node struct {
	options Options
	lock    io.Closer
	shared  *replica.Shared
	routes  *routing.Table

	diskCheck diskCheck
	// unsupportedPeers maps a node's ID to its *rpc.UnsupportedReleaseError.
	unsupportedPeers sync.Map
	membership       membershipCheck
	peerEpochs       *peerEpochs
	peerPositions    *peerPositions
	// fence mirrors that of the identity, so that a message takes no lock for it.
	fence atomic.Pointer[statepb.RecoveryFence]
	// detectorPeer is a node that the rollback detector named at the start, or zero.
	detectorPeer ids.NodeID
	// isNewDirectory means that this process created the data directory, so no copy of it has run.
	isNewDirectory bool
	// diskVersion is the durable format version of the node's identity.
	diskVersion atomic.Uint32
	// preparedStores are open from Initialize or PrepareStores until Start.
	preparedStores                map[ids.ShardID]replica.Options
	diskFreeBytes, diskTotalBytes atomic.Int64
	dialBackFailure               atomic.Pointer[string]
	// isIdle means that no replica needed the last tick. Each wake-up then costs more than the work that it does.
	isIdle atomic.Bool
	// These belong to pingAbsentNodes.
	absentPingCount, removedContactCount int
	// isStopped ends the periodic tasks.
	isStopped atomic.Bool

	// Start sets the rest.
	replicas      *replicaSet
	gateway       *gateway.Gateway
	directory     *directory.Service
	watches       *watch.Hub
	resources     resourceMonitor
	verifications verifications
	captures      captureService
	archiver      *archiver.Archiver
	rebuilds      rebuildSet
	scrubber      *scrub.Scrubber

	fragmentSender   *fragments.Sender
	fragmentReceiver fragments.Receiver
}

// Open locks the data directory, creating it if needed, and reads the log.
func Open(options Options) (_ *Node, err error) {
	options.MaxClusterVersion = cmp.Or(options.MaxClusterVersion, ids.MaxClusterVersion)
	options.Budget = cmp.Or(options.Budget, budget.New(budget.Limits{MemoryBytes: 8 << 30, CoreCount: 4}))
	options.Cork = cmp.Or(options.Cork, rounds.NewCork(options.Runtime))
	layout := catalog.Layout(options.Directory)
	n := &Node{options: options, routes: routing.NewTable(), preparedStores: make(map[ids.ShardID]replica.Options)}
	n.options.Network = checkedNetwork{options.Network, &n.options}
	n.isNewDirectory = isNewDirectory(options.FS, layout)
	if err := createDirectories(options.FS, layout); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", options.Directory, err)
	}
	if n.lock, err = diskio.LockDataDirectory(options.FS, layout.LockFile(), "process"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("open data directory %s: %w", options.Directory, err), n.lock.Close())
		}
	}()
	n.shared = &replica.Shared{
		Config: options.Config.WithDefaults(), Runtime: options.Runtime, Logger: options.Logger,
		FS: options.FS, Layout: layout, Host: replicaHost{n}, Cork: options.Cork,
		Versions: versioncache.New(options.Budget.VersionCacheBytes, options.Runtime.Go),
		Budget:   options.Budget, ReadSchedulers: replica.NewReadSchedulers(options.Runtime, options.Budget.Limits),
		FetchScheduler: replica.NewFetchScheduler(options.Runtime, options.Budget.Limits),
	}

	logOptions := options.Log
	logOptions.FS = options.FS
	logOptions.Directory = layout.Log()
	logOptions.Runtime = options.Runtime
	logOptions.Cork = options.Cork
	logOptions.Logger = options.Logger
	logOptions.OnFailure = options.OnFailure
	logOptions.OnSynced = n.diskCheck.storePosition
	if n.shared.Log, err = raftlog.Open(logOptions); errors.Is(err, raftlog.ErrCorrupt) {
		return nil, fmt.Errorf("%w; move the directory aside, start the node with an empty directory and --join, "+
			"and keep the old one until its replicas have been rebuilt from their peers", err)
	} else if err != nil {
		return nil, err
	}
	if n.shared.Catalog, err = catalog.Load(n.shared.Log, options.MaxClusterVersion); err == nil {
		err = cmp.Or(n.checkUninitialized(), n.loadFence())
	}
	if err == nil {
		err = n.checkDisk()
	}
	if err != nil {
		n.shared.Log.Close(func(error) {})
		return nil, err
	}

	storageOptions := options.Storage
	storageOptions.FS, storageOptions.Runtime, storageOptions.Logger = options.FS, options.Runtime, options.Logger
	storageOptions.OnFailure = options.OnFailure
	n.shared.Engine = storage.NewEngine(storageOptions)
	return n, nil
}

// Identity returns zero values until the node has been initialized.
func (n *Node) Identity() (clusterID string, id ids.NodeID) {
	identity := n.shared.Catalog.Identity()
	return identity.ClusterId, ids.NodeID(identity.NodeId)
}

// Execute answers each of requests exactly once, within a few seconds. It takes
// ownership of the requests, but not of the slice.
func (n *Node) Execute(requests []*pb.Request, responder gateway.Responder) {
	n.ExecuteBatch(kv.RequestBatch{Messages: requests}, responder)
}

// ExecuteBatch is Execute for requests in both forms.
func (n *Node) ExecuteBatch(requests kv.RequestBatch, responder gateway.Responder) {
	n.options.Cork.BeginTasks(requests.Len())
	defer n.options.Cork.EndTasks(requests.Len())
	if n.options.checkMachine() {
		requests.Messages = n.gateway.Transactions.Coordinator.TakeRequests(requests.Messages, responder)
		n.gateway.ExecuteBatch(requests, responder)
	}
}

// ShedWrite returns why write is refused, and then counts it, or nil.
func (n *Node) ShedWrite(write admission.EncodedWrite) *pb.Failure { return n.gateway.ShedWrite(write) }

// ExecuteCommand runs command on its shard's leader.
func (n *Node) ExecuteCommand(command *peerpb.Command, done func(*peerpb.CommandResult)) {
	if n.options.checkMachine() {
		n.gateway.ExecuteCommand(command, done)
	}
}

// ReadShard opens a linearizable snapshot of the shard that owns start, which
// this node must lead.
func (n *Node) ReadShard(start []byte, done func(*kv.ShardReader, error)) {
	if !n.options.checkMachine() {
		done(nil, ErrMachineRestored)
	} else if local := n.replicas.get(n.routes.Lookup(start).GetShard().ShardID()); local != nil {
		local.ReadShard(done)
	} else {
		done(nil, status.Errorf(codes.Unavailable, "node %d does not hold the shard of key %q", n.shared.NodeID, start))
	}
}

// sendWithPing lets message carry a ping, if one is due.
func (n *Node) sendWithPing(to ids.NodeID, message *peerpb.Message) bool {
	message.IsSenderUnconfirmed = n.membership.isUnconfirmed.Load()
	if message.Ping == nil {
		message.CarriedPing = n.shared.Peers.TakeCarriedPing(to)
	}
	if message.Forward != nil || message.ForwardReply != nil {
		message.HybridTimeMicros = int64(n.GetHybridTime())
	}
	if message.Replica != nil {
		message.EchoMicros = n.shared.Health.GetEchoMicros(to, n.shared.Runtime.Elapsed())
	}
	return n.options.Network.Send(to, message)
}

// Receive handles messages from another node.
func (n *Node) Receive(from ids.NodeID, messages []*peerpb.Message) {
	n.options.Cork.BeginTasks(len(messages))
	defer n.options.Cork.EndTasks(len(messages))
	if !n.checkRetirement(from, messages) {
		return
	}
	n.membership.detectPause()
	n.shared.Peers.RecordMessage(from)
	n.shared.Health.ObserveMessages(from, messages, n.shared.Runtime.Elapsed())
	for _, message := range messages {
		if !n.checkPeerEpoch(from, message) || !n.membership.permitMessage(from, message) {
			continue
		}
		n.adoptMemberEpochs(message.MemberEpochs)
		n.shared.Peers.ObserveHybridTime(ids.Timestamp(message.HybridTimeMicros))
		if message.CarriedPing != nil {
			n.shared.Peers.ReceiveCarried(from, message.CarriedPing)
		}
		switch {
		case message.Replica != nil:
			n.replicas.deliver(from, message.Replica)
		case message.Fragment != nil:
			n.receiveFragment(from, message.Fragment)
		case message.FragmentReply != nil:
			n.fragmentSender.ReceiveReply(from, message.FragmentReply)
		case message.Forward != nil:
			n.gateway.ReceiveForward(from, message.Forward)
		case message.ForwardReply != nil:
			n.gateway.ReceiveReply(message.ForwardReply)
		case message.WatchQuery != nil:
			n.answerWatchQuery(from, message.WatchQuery)
		case message.WatchReply != nil:
			n.watches.ReceiveReply(message.WatchReply.CloneVT()) // A watcher must not retain the frame.
		case message.Merge != nil:
			n.replicas.deliverMerge(message.Merge.CloneVT())
		case message.Ping != nil:
			n.shared.Peers.Receive(from, message.Ping)
		case message.Snapshot != nil:
			n.shared.Snapshots.Receive(from, message.Snapshot)
		case message.Capture != nil:
			n.receiveCaptureMessage(from, message.Capture)
		case message.Directory != nil:
			n.shared.Peers.RequestClusterTime(from)
			n.directory.Receive(from, message.Directory)
		case message.NewerDiskEpoch != 0:
			n.handleNewerEpoch(from, diskEpoch(message.NewerDiskEpoch))
		case message.DescriptorQuery != nil:
			n.answerDescriptorQuery(from, message.DescriptorQuery)
		case message.DescriptorReply != nil:
			if r := n.replicas.get(ids.ShardID(message.DescriptorReply.ShardId)); r != nil {
				r.ReceiveDescriptor(from, message.DescriptorReply)
			}
		}
	}
}

// NotifyPeerDown reports that a connection to node broke.
func (n *Node) NotifyPeerDown(node ids.NodeID) {
	n.peerPositions.recordDisconnection(node)
	n.shared.Peers.MarkDown(node)
	n.replicas.notifyPeerChange(node)
	n.gateway.NotifyPeerDown(node)
}

// NotifyRequestsLost reports that the connection for forwards to node broke.
func (n *Node) NotifyRequestsLost(node ids.NodeID) { n.gateway.NotifyPeerDown(node) }

// Routes returns the node's route cache, whose routes have no addresses.
func (n *Node) Routes() *routing.Table { return n.routes }

// WithAddresses returns a copy of route with its nodes' addresses.
func (n *Node) WithAddresses(route *pb.Route) *pb.Route {
	addressed := &pb.Route{Shard: route.Shard, LeaderNodeId: route.LeaderNodeId, Term: route.Term}
	for _, member := range route.Shard.Replicas {
		addressed.Addresses = append(addressed.Addresses, n.directory.GetAddress(member.NodeID()))
	}
	return addressed
}

// Directory returns the node's directory service.
func (n *Node) Directory() *directory.Service { return n.directory }

// ClusterTime estimates the present from the clocks of the node and its peers.
func (n *Node) ClusterTime() ids.Timestamp { return n.shared.Peers.ClusterTime() }

// FanIn returns the source of the node's advice to clients.
func (n *Node) FanIn() *fanin.Meter { return n.gateway.FanIn }

// ReadClusterTime returns ClusterTime, and whether a majority of some shard's clocks confirms it.
func (n *Node) ReadClusterTime() (now ids.Timestamp, isConfirmed bool) {
	return n.shared.Peers.ReadClusterTime()
}

// Drain hands the node's leaderships to other nodes, and runs done when none
// that can move is left, or after a timeout.
func (n *Node) Drain(done func()) {
	n.shared.Peers.BeginDrain()
	runtime := n.options.Runtime
	deadline := runtime.Elapsed() + drainTimeout
	var poll func()
	poll = func() {
		isLeading := false
		for _, r := range n.replicas.list() {
			if view := r.View(); view.IsLeader && n.hasSuccessor(view.Shard) {
				isLeading = true
				r.Wake()
			}
		}
		if isLeading && runtime.Elapsed() < deadline {
			runtime.After(replica.TickInterval, poll)
		} else {
			done()
		}
	}
	runtime.Go(poll)
}

func (n *Node) hasSuccessor(shard *pb.Shard) bool {
	for _, member := range shard.Replicas {
		if member.IsVoter() && n.shared.Peers.IsLive(member.NodeID()) && !n.shared.Peers.IsDraining(member.NodeID()) {
			return true
		}
	}
	return false
}

// Close stops the node and releases its directory. It flushes no store: the
// log holds all that a restart needs.
func (n *Node) Close(done func(error)) {
	closeStorage := func() {
		n.shared.Log.Close(func(err error) {
			n.shared.Engine.Close()
			done(errors.Join(err, n.diskCheck.close(), n.lock.Close()))
		})
	}
	if n.directory == nil {
		closeStorage()
		return
	}
	n.isStopped.Store(true)
	n.savePeerPositions(1)
	n.archiver.Close()
	n.directory.Close()
	n.gateway.Close()
	n.captures.archive.Close(func() { n.shared.Snapshots.Close(func() { n.replicas.close(closeStorage) }) })
}
