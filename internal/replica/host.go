package replica

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/catalog"
	"github.com/finchline/splitkv/internal/env"
	"github.com/finchline/splitkv/internal/histogram"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/peerpb"
	"github.com/finchline/splitkv/internal/peers"
	"github.com/finchline/splitkv/internal/raftlog"
	"github.com/finchline/splitkv/internal/snapshot"
	"github.com/finchline/splitkv/internal/storage"
)

// Config holds the limits that an operator or a test may set. A zero field
// means its default.
type Config struct {
	// SplitBufferDiskBytes caps one replica's change buffer on disk.
	SplitBufferDiskBytes int64
	// AutoSplitBytes is the size at which a shard splits by itself.
	AutoSplitBytes int64
	// DiskReserveBytes is the free space below which a node refuses writes.
	DiskReserveBytes int64
	// LogRetainBytes is how much of the node's log stays for lagging followers.
	LogRetainBytes int64
	// SnapshotBytesPerSecond paces each incoming snapshot.
	SnapshotBytesPerSecond int64
	// RetireTimeout is how long a frozen parent waits for its last replica.
	RetireTimeout time.Duration
	// SweepInterval is the least time between two purges of expired rows.
	SweepInterval time.Duration
}

// WithDefaults fills in the zero fields.
func (c Config) WithDefaults() Config {
	return Config{
		// An eight-minute cut at 60,000 writes/s records about 10 GiB.
		SplitBufferDiskBytes:   cmp.Or(c.SplitBufferDiskBytes, 32<<30),
		AutoSplitBytes:         cmp.Or(c.AutoSplitBytes, 50<<30),
		DiskReserveBytes:       cmp.Or(c.DiskReserveBytes, 512<<20),
		LogRetainBytes:         cmp.Or(c.LogRetainBytes, 512<<20),
		SnapshotBytesPerSecond: cmp.Or(c.SnapshotBytesPerSecond, 128<<20),
		RetireTimeout:          cmp.Or(c.RetireTimeout, 30*time.Second),
		SweepInterval:          cmp.Or(c.SweepInterval, 5*time.Minute),
	}
}

// Shared is what all replicas of one node have in common.
type Shared struct {
	Config    Config
	NodeID    ids.NodeID
	Runtime   env.Runtime
	Logger    *slog.Logger
	FS        vfs.FS
	Layout    catalog.Layout
	Log       *raftlog.Log
	Catalog   *catalog.Catalog
	Engine    *storage.Engine
	Peers     *peers.Tracker
	Snapshots *snapshot.Manager
	Host      Host
	LifeCycle LifeCycle
	Counters  Counters
}

// Host is a replica's view of its node. No method blocks.
type Host interface {
	// Send may lose message.
	Send(to ids.NodeID, message *peerpb.ReplicaMessage)
	GetDiskFreeBytes() int64
	GetCPUUtilization() float64
	// CheckOpenFileLimit returns why the node cannot open addedCount more stores.
	CheckOpenFileLimit(addedCount int) error
	AllocateSplit(parent ids.ShardID, automatic bool, done func(split ids.SplitID, left, right ids.ShardID, err error))
	RecordVerification(id uint64, verification *pb.Verification)
	// NotifyChange reports that a replica's View has changed.
	NotifyChange(previous, next *View)
	// Fail stops the node.
	Fail(err error)
}

// LifeCycle creates and destroys the node's replicas. No method blocks.
type LifeCycle interface {
	// CreateChildren freezes parent and creates its children in one log record,
	// then runs durable. It returns, for each child, whether the caller must
	// build its store: a child that has local state is never created again.
	CreateChildren(parent ids.ShardID, children []*pb.Shard, cutover ids.EntryID, durable func()) (needed []bool)
	// StartChild starts a child that CreateChildren created.
	StartChild(store *storage.Store, state *State, firstLeader ids.ReplicaID)
	// Retire destroys a parent whose children exist on a majority, unless a
	// local child still needs it.
	Retire(parent *Replica)
	// Damage stops a replica whose store is corrupt, so that peers rebuild it.
	Damage(replica *Replica, err error)
	// RemoveDirectory deletes, in the background, a store that no record claims.
	RemoveDirectory(path string)
}

// Counters are cumulative over a node's replicas.
type Counters struct {
	AppliedWrites, Conflicts, Reads, Rejections atomic.Int64
	Proposals, Campaigns, TermsLed              atomic.Int64
	CompletedSplits, AbortedSplits              atomic.Int64
	PeakBufferMemoryBytes, PeakBufferDiskBytes  atomic.Int64
	// CutoverPauses run from a parent's commit entry until a child's first leader evaluates.
	CutoverPauses histogram.Durations
}

func raiseTo(peak *atomic.Int64, value int64) {
	for current := peak.Load(); value > current && !peak.CompareAndSwap(current, value); {
		current = peak.Load()
	}
}

// isDiskFull reports whether the node must refuse client writes.
func (s *Shared) isDiskFull() bool { return s.Host.GetDiskFreeBytes() < s.Config.DiskReserveBytes }

// Call is one client request. A replica ends it with exactly one call of
// Respond or Reroute, from any task.
type Call interface {
	// Request is valid, and its first key is in the shard's range.
	Request() *pb.Request
	Respond(*pb.Response)
	// Reroute returns a request that had no effect, for the shard's current
	// leader or its children to serve.
	Reroute()
}
