// Package catalog keeps a node's durable record of itself and of each replica.
//
// The records live in the node's Raft log, so one write can change a record
// together with its group's log, and no vote or entry of a group can become
// durable before the record that created the group. A directory that no record
// claims is garbage.
package catalog

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

const (
	formatVersion = 1
	// identityGroup is the log group whose metadata is the node's identity.
	identityGroup ids.ShardID = 0
)

// Catalog is safe for concurrent use. The records that it returns are immutable.
type Catalog struct {
	log *raftlog.Log

	mu       sync.RWMutex
	identity *statepb.Identity
	records  map[ids.ShardID]*statepb.Catalog
	// pages maps a log group to its TombstonePage.States. No shard is in both records and successors.
	pages      map[ids.ShardID][]byte
	successors map[ids.ShardID]*pb.Shard

	retainedLogs []RetainedLog
	// lastRetainedGroup grows no faster than the log's position, so no restart reuses a group.
	lastRetainedGroup ids.ShardID
}

// Load reads the catalog from log. It refuses a disk version above maxClusterVersion.
func Load(log *raftlog.Log, maxClusterVersion ids.ClusterVersion) (*Catalog, error) {
	c := &Catalog{
		log: log, identity: &statepb.Identity{}, records: map[ids.ShardID]*statepb.Catalog{},
		pages: map[ids.ShardID][]byte{}, successors: map[ids.ShardID]*pb.Shard{},
	}
	c.lastRetainedGroup = firstRetainedGroup + ids.ShardID(log.SyncedPosition())
	for _, group := range log.Shards() {
		load := c.loadRecord
		switch {
		case group == identityGroup:
			load = c.loadIdentity
		case IsRetainedGroup(group):
			load = c.loadRetainedLog
		case group >= firstPageGroup:
			load = c.loadPage
		}
		if err := load(group); err != nil {
			return nil, err
		}
	}
	if diskVersion := c.identity.DecodeDiskVersion(); diskVersion > maxClusterVersion {
		return nil, fmt.Errorf("the data directory needs cluster version %d; this release runs up to version %d", diskVersion, maxClusterVersion)
	}
	return c, nil
}

func (c *Catalog) loadIdentity(group ids.ShardID) error {
	if err := c.identity.UnmarshalVT(c.log.Group(group).Metadata()); err != nil {
		return fmt.Errorf("decode catalog record of shard %d: %w", group, err)
	}
	return checkFormatVersion(c.identity.FormatVersion, statepb.MaxIdentityFormat)
}

func (c *Catalog) loadRecord(shard ids.ShardID) error {
	record := &statepb.Catalog{}
	if err := record.UnmarshalVT(c.log.Group(shard).Metadata()); err != nil {
		return fmt.Errorf("decode catalog record of shard %d: %w", shard, err)
	}
	if record.State == statepb.Catalog_STATE_SUCCESSOR {
		c.successors[shard] = record.Shard
		return checkFormatVersion(record.FormatVersion, compactedFormatVersion)
	}
	c.records[shard] = record
	return checkFormatVersion(record.FormatVersion, formatVersion)
}

func checkFormatVersion(version, maxVersion uint32) error {
	if version > maxVersion {
		return fmt.Errorf("catalog has format version %d; this release reads up to version %d", version, maxVersion)
	}
	return nil
}

// Identity returns the node's identity, which is empty before initialization.
func (c *Catalog) Identity() *statepb.Identity {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.identity
}

// Get returns shard's record, or nil if the node has never held the shard.
func (c *Catalog) Get(shard ids.ShardID) *statepb.Catalog {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.getRecord(shard)
}

// Shards lists, in order, the shards that have a record other than a compacted tombstone.
func (c *Catalog) Shards() []ids.ShardID {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Sorted(maps.Keys(c.records))
}

// Update runs edit, which must not call the Catalog, and appends its changes to
// the log as one atomic record. They are visible at once; done, if not nil,
// runs when they are durable.
func (c *Catalog) Update(done func(), edit func(*Batch)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch := Batch{catalog: c}
	edit(&batch)
	batch.writePages()
	if len(batch.writes) > 0 || done != nil {
		c.log.Append(done, batch.writes...)
	}
}

// Batch collects the changes of one Update.
type Batch struct {
	catalog      *Catalog
	writes       []raftlog.Write
	changedPages []ids.ShardID
}

// Get is Catalog.Get, and sees the batch's own changes.
func (b *Batch) Get(shard ids.ShardID) *statepb.Catalog { return b.catalog.getRecord(shard) }

// GetIdentity is Catalog.Identity, and sees the batch's own changes.
func (b *Batch) GetIdentity() *statepb.Identity { return b.catalog.identity }

// Edit changes shard's record, which starts empty if there is none.
func (b *Batch) Edit(shard ids.ShardID, edit func(*statepb.Catalog)) {
	record := b.Get(shard).CloneVT()
	if record == nil {
		record = &statepb.Catalog{}
	}
	edit(record)
	// The epoch vouches only for a member that has forgotten nothing and has not reached its cutover.
	if record.Recovering || record.IsFrozen() || record.State == statepb.Catalog_STATE_REMOVED {
		record.MissedCutoverEpoch = 0
	}
	record.FormatVersion = formatVersion
	b.catalog.records[shard] = record
	delete(b.catalog.successors, shard)
	metadata, _ := record.MarshalVT() // cannot fail
	b.Write(raftlog.Write{Shard: shard, Metadata: metadata})
}

// Create replaces the record of a shard, and starts the shard's log after the
// committed entry start. A term and vote that the log already holds are kept,
// and so are the entries that follow start, which may be acknowledged writes.
// The commit index stays with them: it keeps the replica from campaigning
// among members that those entries have replaced.
func (b *Batch) Create(record *statepb.Catalog, start ids.EntryID) {
	shard := record.Shard.ShardID()
	group := b.catalog.log.Group(shard)
	hardState := group.HardState()
	if hardState.Term < start.Term {
		hardState = raftlog.HardState{Term: start.Term}
	}
	hardState.Commit = start.Index
	previous, neededLog := b.Get(shard).GetShard(), b.Get(shard).GetNeededLog()
	b.catalog.records[shard] = record
	b.Edit(shard, func(record *statepb.Catalog) {
		if previous.GetGeneration() > record.Shard.Generation {
			record.Shard = previous
		}
	})
	write := raftlog.Write{Shard: shard, HardState: &hardState}
	if term, err := group.Term(uint64(start.Index)); err != nil || ids.Term(term) != start.Term {
		b.RetainLog(shard, neededLog)
		write.Reset = &start
	} else {
		hardState.Commit = max(start.Index, group.HardState().Commit)
	}
	b.Write(write)
}

// EditIdentity changes the node's identity.
func (b *Batch) EditIdentity(edit func(*statepb.Identity)) {
	identity := b.catalog.identity.CloneVT()
	edit(identity)
	identity.FormatVersion = max(identity.FormatVersion, formatVersion)
	b.catalog.identity = identity
	metadata, _ := identity.MarshalVT() // cannot fail
	b.Write(raftlog.Write{Shard: identityGroup, Metadata: metadata})
}

// Write adds a change of a group's log to the batch.
func (b *Batch) Write(write raftlog.Write) { b.writes = append(b.writes, write) }
