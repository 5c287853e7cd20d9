package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// A tombstone proves two things for ever: that its shard must not return to this node, and that its keys have
// had a descriptor of its generation. Once newer shards own those keys, two bits of a statepb.TombstonePage
// prove the first, and the descriptors of those successors the second. See journal/tombstones.md.

const (
	// compactedFormatVersion marks pages and the records of successors.
	compactedFormatVersion = 2
	// firstPageGroup is above every shard's ID, and below firstRetainedGroup.
	firstPageGroup ids.ShardID = 1 << 62
	shardsPerPage              = 4096
	shardsPerByte              = 4
)

// compactedStates maps the two bits of a shard to its state.
var compactedStates = [4]statepb.Catalog_State{1: statepb.Catalog_STATE_RETIRED, 2: statepb.Catalog_STATE_REMOVED}

func locateBits(shard ids.ShardID) (group ids.ShardID, byteIndex, shift int) {
	return firstPageGroup + shard/shardsPerPage, int(shard % shardsPerPage / shardsPerByte), int(2 * (shard % shardsPerByte))
}

func (c *Catalog) loadPage(group ids.ShardID) error {
	var page statepb.TombstonePage
	if err := page.UnmarshalVT(c.log.Group(group).Metadata()); err != nil {
		return fmt.Errorf("decode tombstone page %d: %w", group-firstPageGroup, err)
	}
	c.pages[group] = page.States
	return checkFormatVersion(page.FormatVersion, compactedFormatVersion)
}

// getCompactedState requires c.mu.
func (c *Catalog) getCompactedState(shard ids.ShardID) statepb.Catalog_State {
	group, byteIndex, shift := locateBits(shard)
	if states := c.pages[group]; byteIndex < len(states) {
		return compactedStates[states[byteIndex]>>shift&3]
	}
	return statepb.Catalog_STATE_UNSPECIFIED
}

// getRecord requires c.mu.
func (c *Catalog) getRecord(shard ids.ShardID) *statepb.Catalog {
	if record := c.records[shard]; record != nil {
		return record
	}
	if state := c.getCompactedState(shard); state != statepb.Catalog_STATE_UNSPECIFIED {
		return &statepb.Catalog{State: state, ReplicaId: math.MaxUint64, Directory: NameStore(shard, 0), Shard: &pb.Shard{Id: uint64(shard)}}
	}
	return nil
}

// IsCompacted reports whether CompactTombstone has replaced shard's record.
func (c *Catalog) IsCompacted(shard ids.ShardID) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.getCompactedState(shard) != statepb.Catalog_STATE_UNSPECIFIED
}

// ListSuccessors returns, in shard order, the descriptors that AddSuccessor has stored.
func (c *Catalog) ListSuccessors() []*pb.Shard {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.SortedFunc(maps.Values(c.successors), compareIDs)
}

// ListDescriptors returns, in shard order, the descriptors of all records and successors.
// For any key, the newest of them is no older than that of any compacted tombstone.
func (c *Catalog) ListDescriptors() []*pb.Shard {
	c.mu.RLock()
	defer c.mu.RUnlock()
	descriptors := slices.Collect(maps.Values(c.successors))
	for _, record := range c.records {
		descriptors = append(descriptors, record.Shard)
	}
	slices.SortFunc(descriptors, compareIDs)
	return descriptors
}

func compareIDs(a, b *pb.Shard) int { return cmp.Compare(a.GetId(), b.GetId()) }

// CompactTombstone keeps only the state of shard, which must be retired or removed. Shards no longer lists it, and
// Get returns a record with the highest replica ID and no range. The batch must add the successors of all its keys.
func (b *Batch) CompactTombstone(shard ids.ShardID) {
	c := b.catalog
	group, byteIndex, shift := locateBits(shard)
	states := append(c.pages[group], make([]byte, max(byteIndex+1-len(c.pages[group]), 0))...)
	states[byteIndex] = states[byteIndex]&^(3<<shift) | byte(slices.Index(compactedStates[:], c.records[shard].State))<<shift
	c.pages[group] = states
	if !slices.Contains(b.changedPages, group) {
		b.changedPages = append(b.changedPages, group)
	}
	delete(c.records, shard)
	b.Write(raftlog.Write{Shard: shard, Clear: true, DeleteMetadata: true})
}

func (b *Batch) writePages() {
	for _, group := range b.changedPages {
		metadata, _ := (&statepb.TombstonePage{FormatVersion: compactedFormatVersion, States: b.catalog.pages[group]}).MarshalVT() // cannot fail
		b.Write(raftlog.Write{Shard: group, Metadata: metadata})
	}
}

// AddSuccessor makes ListDescriptors return shard, or a newer descriptor of it. It does not change the result of Get for a shard
// without a record, and the first record replaces it.
func (b *Batch) AddSuccessor(shard *pb.Shard) {
	c, id := b.catalog, shard.ShardID()
	if c.getRecord(id) != nil || c.successors[id].GetGeneration() >= shard.Generation {
		return
	}
	c.successors[id] = shard
	metadata, _ := (&statepb.Catalog{FormatVersion: compactedFormatVersion, State: statepb.Catalog_STATE_SUCCESSOR, Shard: shard}).MarshalVT() // cannot fail
	b.Write(raftlog.Write{Shard: id, Metadata: metadata})
}

// DeleteSuccessor undoes AddSuccessor. The batch must add the successors of all of shard's keys.
func (b *Batch) DeleteSuccessor(shard ids.ShardID) {
	if b.catalog.successors[shard] != nil {
		delete(b.catalog.successors, shard)
		b.Write(raftlog.Write{Shard: shard, Clear: true, DeleteMetadata: true})
	}
}
