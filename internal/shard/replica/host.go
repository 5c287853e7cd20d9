package replica

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/flow/rounds"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/leadership"
	"github.com/finchline/splitkv/internal/shard/merge"
	"github.com/finchline/splitkv/internal/shard/peers"
	"github.com/finchline/splitkv/internal/shard/snapshot"
	"github.com/finchline/splitkv/internal/shard/versioncache"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// Shared is what all replicas of one node have in common.
type Shared struct {
	Config    Config
	NodeID    ids.NodeID
	Runtime   env.Runtime
	Cork      *rounds.Cork
	Logger    *slog.Logger
	FS        vfs.FS
	Layout    catalog.Layout
	Log       *raftlog.Log
	Catalog   *catalog.Catalog
	Engine    *storage.Engine
	Peers     *peers.Tracker
	Health    *leadership.Monitor
	Snapshots *snapshot.Manager
	Host      Host
	LifeCycle LifeCycle
	Versions  *versioncache.Cache
	Counters  Counters
	Latency   *latency.Recorder

	Budget         *budget.Budget
	ReadSchedulers ReadSchedulers
	FetchScheduler *admission.Scheduler
	WriteScheduler writepipeline.Scheduler

	// LogBytesAtDiskReading is Log.GetWrittenBytes from just before the latest reading of the free space.
	LogBytesAtDiskReading atomic.Int64

	// splitSpaceMutex makes a split's space check and its reservation atomic.
	splitSpaceMutex sync.Mutex
	mergeCopies     merge.CopyBudget
}

// Host is a replica's view of its node. No method blocks.
type Host interface {
	// Send may lose message. It relays the disk epochs of members.
	Send(to ids.NodeID, message *peerpb.ReplicaMessage, members ...*pb.Replica)
	// GetQueuedBytes returns the size of the messages of Send that have not left for the node yet.
	GetQueuedBytes(to ids.NodeID) int
	// SendDescriptorQuery may lose query. A reply goes to Replica.ReceiveDescriptor.
	SendDescriptorQuery(to ids.NodeID, query *peerpb.DescriptorExchange)
	// ListOtherNodes returns the cluster's other nodes of which the node has any
	// sign, on its disk or outside it, and the join addresses that have not answered.
	ListOtherNodes() (nodes []ids.NodeID, silentAddresses []string)
	// ReportRestore makes every replica recover, because peer has proved that the node was restored.
	ReportRestore(peer ids.NodeID)
	// IsAwaitingContact reports whether the node started too recently for every running member to have reached it.
	IsAwaitingContact() bool
	GetResourceSignals() signals.Resources
	// MeasureCPUUtilization takes a new reading, whereas that of GetResourceSignals is up to a signals.SampleInterval old.
	MeasureCPUUtilization() float64
	// GetClusterVersion gates the proposal of new commands, and the writing of new formats.
	GetClusterVersion() ids.ClusterVersion
	// CheckOpenFileLimit returns why the node cannot open addedCount more stores.
	CheckOpenFileLimit(addedCount int) error
	// SumReservedDiskBytes adds up Replica.GetReservedDiskBytes of all shards but excluded.
	SumReservedDiskBytes(excluded ids.ShardID) int64
	AllocateSplit(parent ids.ShardID, term ids.Term, childCount int, automatic bool, done func(split ids.SplitID, firstChild ids.ShardID, err error))
	// SendMerge may lose record, which goes to Replica.ReceiveMerge of its right parent on the node, even if that is this one.
	SendMerge(to ids.NodeID, record *pb.Split)
	// GetGeneration returns the highest committed generation that the node knows for key.
	GetGeneration(key []byte) uint64
	// GetReplica returns nil unless the node runs a replica of shard.
	GetReplica(shard ids.ShardID) *Replica
	RecordVerification(id uint64, verification *pb.Verification)
	// NotifyChange reports that a replica's View has changed, or that its load has become saturated.
	NotifyChange(previous, next *View)
	// Fail stops the node.
	Fail(err error)
}

// LifeCycle creates and destroys the node's replicas. No method blocks.
type LifeCycle interface {
	// CreateChildren freezes parent and creates its children in one log record,
	// then runs durable. It returns, for each child, whether the caller must
	// build its store: a child that has local state is never created again.
	CreateChildren(parent ids.ShardID, children []*pb.Shard, commit *statepb.SplitCommit, cutover ids.EntryID, durable func()) (needed []bool)
	// StartChild starts a child that CreateChildren created.
	StartChild(options Options)
	// FreezeForMerge records that parent has applied the commit entry of a merge.
	FreezeForMerge(parent ids.ShardID)
	// OfferMergeParent follows FreezeForMerge. The node builds and starts the child once it has both parents.
	OfferMergeParent(parent *MergeParent)
	// HasCreated reports whether the node has a durable record of shard.
	HasCreated(shard ids.ShardID) bool
	// Retire destroys a parent whose children exist on a majority, unless a
	// local child still needs it.
	Retire(parent *Replica)
	// IsAbsentFromSuccessors reports whether other shards own all of shard's keys, and none lists node.
	IsAbsentFromSuccessors(shard *pb.Shard, node ids.NodeID) bool
	// MarkCorrupt stops a replica whose store is corrupt or unreadable, until its files verify or peers rebuild it.
	MarkCorrupt(replica *Replica, err error)
	// MarkLineageCorrupt is MarkCorrupt for the replica of shard, and for each
	// one that splits and merges have made of its keys. Their rows are wrong, so only peers can rebuild them.
	MarkLineageCorrupt(shard *pb.Shard, err error)
	// RemoveDirectory deletes, in the background, a store that no record claims.
	RemoveDirectory(path string)
}

// isDiskFull reports whether the node must refuse client writes.
func (s *Shared) isDiskFull() bool {
	return s.Host.GetResourceSignals().DiskFreeBytes < s.Config.DiskReserveBytes
}

// IsDiskContended reports whether the node's flushes compete for bandwidth.
func (s *Shared) IsDiskContended() bool {
	const contendedUtilization = 0.7
	return s.Host.GetResourceSignals().DiskUtilization >= contendedUtilization
}

// Call is one client request. A replica ends it with exactly one call of
// Respond, RespondPlain or Reroute, from any task.
type Call interface {
	// Its GetSize is at least the EstimateSize of its request.
	admission.Item
	// Request is valid, and its first key is in the shard's range. For a flat write, each call decodes it again.
	Request() *pb.Request
	GetFirstKey() []byte
	// SetWrite stores what GetWrite returns. A flat write has that from the start.
	SetWrite(*kv.PreparedWrite)
	GetWrite() *kv.PreparedWrite
	Respond(*pb.Response)
	RespondPlain(kv.PlainResponse)
	// Prefetch starts to load the call into the processor's cache.
	Prefetch()
	// SetConfirmation stores what GetConfirmation returns. It does not leave the node.
	SetConfirmation(*Confirmation)
	GetConfirmation() *Confirmation
	// Reroute returns a request that had no effect, for the shard's current
	// leader or its children to serve.
	Reroute()
	// RerouteAsLarge is Reroute for a small write that would log large stored values. It returns with the size of a large one.
	RerouteAsLarge()
	// DeferUnlessRoom precedes a read. If the caller has no room for the response,
	// it reroutes the call for later, and returns true.
	DeferUnlessRoom() bool
}
