package catalog

import (
	"fmt"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// firstRetainedGroup is above every shard's ID.
const firstRetainedGroup ids.ShardID = 1 << 63

// IsRetainedGroup reports whether a log group is that of a RetainedLog.
func IsRetainedGroup(group ids.ShardID) bool { return group >= firstRetainedGroup }

// RetainedLog is entries that a replica no longer has, but that watches or the archive may need.
// They have a log group of their own, so a node can have several of one shard beside its replica.
type RetainedLog struct {
	Group ids.ShardID
	*statepb.RetainedLog
}

func (c *Catalog) loadRetainedLog(group ids.ShardID) error {
	retained := RetainedLog{group, &statepb.RetainedLog{}}
	if err := retained.UnmarshalVT(c.log.Group(group).Metadata()); err != nil {
		return fmt.Errorf("decode the record of retained log %d: %w", group, err)
	}
	c.retainedLogs = append(c.retainedLogs, retained)
	return nil
}

// ListRetainedLogs returns an immutable list, ordered by Group, which is oldest first.
func (c *Catalog) ListRetainedLogs() []RetainedLog {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.retainedLogs
}

// RetainLog moves shard's entries to a new RetainedLog, unless description is nil or covers none of them.
// A batch may call it once, and must then reset or clear the shard's log.
func (b *Batch) RetainLog(shard ids.ShardID, description *statepb.RetainedLog) {
	c := b.catalog
	if !c.identity.DecodeDiskVersion().Allows(ids.FeatureWatch) { // The node may still return to a release that cannot read a move.
		return
	}
	if first, _ := c.log.Group(shard).FirstIndex(); description.GetThroughIndex() < first {
		return
	}
	c.lastRetainedGroup++
	c.retainedLogs = append(c.retainedLogs, RetainedLog{c.lastRetainedGroup, description})
	metadata, _ := description.MarshalVT() // cannot fail
	b.Write(raftlog.Write{Shard: shard, MoveTo: c.lastRetainedGroup})
	b.Write(raftlog.Write{Shard: c.lastRetainedGroup, Metadata: metadata})
}

// DeleteRetainedLog drops the record and the entries of group.
func (b *Batch) DeleteRetainedLog(group ids.ShardID) {
	c := b.catalog
	c.retainedLogs = slices.DeleteFunc(slices.Clone(c.retainedLogs), func(retained RetainedLog) bool { return retained.Group == group })
	b.Write(raftlog.Write{Shard: group, Clear: true, DeleteMetadata: true})
}
