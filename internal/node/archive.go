package node

import (
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/node/archiver"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// Uploads may take one archiveMemoryDivisor-th of the memory, in the part of the budget that has no pool.
const archiveMemoryDivisor = 24

func (n *Node) newArchiver(clusterID string) *archiver.Archiver {
	return archiver.New(archiver.Options{
		Runtime: n.shared.Runtime, Logger: n.shared.Logger, Host: archiverHost{n}, ClusterID: clusterID, OpenStore: n.options.OpenObjectStore,
		MemoryBytes: n.shared.Budget.Limits.MemoryBytes / archiveMemoryDivisor, FileBytes: n.options.ArchiveFileBytes,
	})
}

// GetArchiveStatus returns nil unless an archive runs.
func (n *Node) GetArchiveStatus() *pb.NodeArchiveStatus {
	status := n.archiver.GetStatus()
	if status != nil && len(n.replicas.list()) == 0 {
		for _, extent := range n.ListLogExtents() {
			status.RetainedSpans = append(status.RetainedSpans,
				&pb.ArchivePosition_Span{ShardId: uint64(extent.Shard), AfterIndex: uint64(extent.After), ThroughIndex: uint64(extent.Through)})
		}
	}
	return status
}

// countUnarchivedLogs includes the replicas that are stopping, whose logs are about to be retained.
func (n *Node) countUnarchivedLogs() uint32 {
	if !n.directory.GetArchive().IsRunning() {
		return 0
	}
	countChanging := func() int {
		n.replicas.mu.Lock()
		defer n.replicas.mu.Unlock()
		return len(n.replicas.changing)
	}
	earlierCount, logCount := countChanging(), n.archiver.CountUnarchivedLogs()
	return uint32(logCount + max(earlierCount, countChanging()))
}

// GetHybridTime returns the time that a response carries, or zero.
func (n *Node) GetHybridTime() ids.Timestamp { return n.shared.Peers.GetHybridTime() }

// ObserveClientTime takes the hybrid time that a client's requests carry, or zero.
func (n *Node) ObserveClientTime(hybridTime ids.Timestamp) {
	n.shared.Peers.ObserveClientTime(hybridTime)
}

type archiverHost struct{ *Node }

func (h archiverHost) GetConfig() *pb.ArchiveConfig { return h.directory.GetArchive() }

func (h archiverHost) ListLogs() (groups []ids.ShardID) {
	for _, r := range h.replicas.list() {
		if r.ShardID() != ids.SystemShard {
			groups = append(groups, r.ShardID())
		}
	}
	for _, retained := range h.shared.Catalog.ListRetainedLogs() {
		if retained.Archive != nil {
			groups = append(groups, retained.Group)
		}
	}
	return groups
}

func (h archiverHost) IsLeader(shard ids.ShardID) bool {
	r := h.replicas.get(shard)
	return r != nil && r.View().IsLeader && !r.View().IsFrozen
}

func (h archiverHost) ReadLog(group ids.ShardID, visit func(archiver.Log)) {
	entries, retainedLogs := h.shared.Log.Group(group), h.shared.Catalog.ListRetainedLogs()
	if r := h.replicas.get(group); r != nil {
		r.ReadApplied(func(applied statemachine.Applied, isLeader bool) {
			h.shared.Runtime.Go(func() {
				visit(archiver.Log{
					Shard: applied.Shard, Position: applied.Archive, Through: applied.GetLastEffectiveIndex(),
					Cutover:  archive.Cutover{Children: applied.ListChildren(), ChildIndex: applied.GetChildIndex()},
					IsLeader: isLeader, IsFinal: applied.IsFrozen(), Entries: entries, ClusterVersion: h.GetClusterVersion(),
					IsHalfRestored: kv.CheckRestored(applied.Txns, applied.Shard.Range()) != nil,
				})
			})
		})
	} else if index := slices.IndexFunc(retainedLogs, func(log catalog.RetainedLog) bool { return log.Group == group }); index >= 0 {
		retained := retainedLogs[index]
		h.shared.Runtime.Go(func() {
			visit(archiver.Log{
				Shard: retained.Shard, Position: retained.Archive, Through: ids.Index(retained.ThroughIndex),
				Cutover: archive.Cutover{Children: retained.Children, ChildIndex: ids.Index(retained.ChildIndex)},
				IsFinal: true, Entries: entries, ClusterVersion: h.GetClusterVersion(),
			})
		})
	}
}

func (h archiverHost) LogPosition(shard ids.ShardID, position *pb.ArchivePosition) {
	if r := h.replicas.get(shard); r != nil {
		r.LogArchivePosition(position)
	}
}

func (h archiverHost) ReadShard(shard ids.ShardID, done func(*kv.ShardReader, error)) {
	if r := h.replicas.get(shard); r != nil {
		r.ReadShard(done)
	} else {
		done(nil, fmt.Errorf("the node has no replica of shard %d", shard))
	}
}
