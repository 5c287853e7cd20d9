package node

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/compaction"
)

// A store that is in the way of a snapshot may be deleted, and is not reinstated, until discardTimeout after the last offer.
const discardTimeout = 5 * time.Second

// The estimated size of a snapshot may be off by one estimateErrorDivisor-th.
const estimateErrorDivisor = 8

// checkSnapshotSpace refuses an offer, or a round of its files, that the disk has no space for.
// Only a learner must leave the whole reserve free: a voter's shard is degraded without the snapshot.
func (s *replicaSet) checkSnapshotSpace(offer *peerpb.SnapshotOffer) error {
	// The periodic reading may still count the files of a failed transfer.
	record, freeBytes := s.shared.Catalog.Get(offer.Shard.ShardID()), s.node.measureFreeBytes()
	isVoter := offer.Shard.FindReplica(ids.ReplicaID(offer.ToReplicaId)).IsVoter()
	neededBytes := s.shared.Config.DiskReserveBytes
	if isVoter {
		neededBytes = s.shared.GetReserveBytes(replica.ReclaimReserveShare)
	}
	for _, file := range offer.Files {
		neededBytes += int64(file.Size)
	}
	if len(offer.Files) == 0 {
		neededBytes += int64(offer.EstimatedBytes)
		if isVoter {
			neededBytes = s.planReplacement(record, offer, neededBytes, freeBytes)
		}
	}
	shard := offer.Shard.ShardID()
	if freeBytes < neededBytes {
		refusal := spaceRefusal{neededBytes: neededBytes, estimatedBytes: int64(offer.EstimatedBytes), time: s.shared.Runtime.Elapsed()}
		if record != nil {
			refusal.lastEntry = s.shared.Log.Group(shard).LastEntry()
		}
		s.spaceRefusals.Store(shard, refusal)
		return errors.New(s.describeSpaceShortage(neededBytes, freeBytes))
	}
	s.spaceRefusals.Delete(shard)
	return nil
}

// hasSpareSpace reports whether a snapshot of byteCount would leave twice the reserve free.
func (s *replicaSet) hasSpareSpace(byteCount int64) bool {
	return s.node.measureFreeBytes()-byteCount-byteCount/estimateErrorDivisor >= 2*s.shared.Config.DiskReserveBytes
}

// spaceRefusal describes the last offer for a replica, whose log ended at lastEntry.
type spaceRefusal struct {
	neededBytes    int64
	estimatedBytes int64
	lastEntry      ids.EntryID
	// time is a Runtime.Elapsed.
	time time.Duration
}

// isSnapshotShortOfSpace reports whether a running replica of shard keeps offering a snapshot that does not fit.
func (s *replicaSet) isSnapshotShortOfSpace(shard ids.ShardID) bool {
	stored, _ := s.spaceRefusals.Load(shard)
	refusal, isFound := stored.(spaceRefusal)
	return isFound && s.shared.Runtime.Elapsed() < refusal.time+discardTimeout
}

// findSpaceRefusal returns the last refusal for record, unless its log has changed since.
func (s *replicaSet) findSpaceRefusal(record *statepb.Catalog) (_ spaceRefusal, isFound bool) {
	shard := record.Shard.ShardID()
	stored, _ := s.spaceRefusals.Load(shard)
	refusal, isFound := stored.(spaceRefusal)
	return refusal, isFound && !isTombstone(record) && s.shared.Log.Group(shard).LastEntry() == refusal.lastEntry
}

func (s *replicaSet) describeSpaceShortage(neededBytes, freeBytes int64) string {
	return fmt.Sprintf("the snapshot needs %d bytes of disk, and node %d has %d", neededBytes, s.shared.NodeID, freeBytes)
}

// appendSpaceRefusal extends reason, which may be empty, if the replica has refused
// a snapshot, and has since got neither the space for it nor an entry.
func (s *replicaSet) appendSpaceRefusal(reason string, record *statepb.Catalog) string {
	refusal, hasRefused := s.findSpaceRefusal(record)
	freeBytes := s.node.diskFreeBytes.Load()
	if !hasRefused || freeBytes >= refusal.neededBytes {
		return reason
	}
	return strings.TrimPrefix(reason+"; "+s.describeSpaceShortage(refusal.neededBytes, freeBytes), "; ")
}

// planReplacement returns the free space that a voter's snapshot needs, which is at
// least minBytes. It requests the deletion of the store if only that makes it fit.
func (s *replicaSet) planReplacement(record *statepb.Catalog, offer *peerpb.SnapshotOffer, minBytes, freeBytes int64) int64 {
	newBytes, appendBytes := int64(offer.EstimatedBytes), s.shared.GetReserveBytes(replica.AppendReserveShare)
	if freeBytes >= newBytes+appendBytes {
		return minBytes
	}
	if freeBytes < minBytes && record != nil && mayNeedParent(record) && s.findRetainedParent(record) != nil {
		// The space is the parent's, and returns only once every child has released it, whether or not its own snapshot then fits.
		s.requestDiscard(record, offer)
		return minBytes
	}
	oldBytes := sumFileSizes(s.listStoreFiles(record))
	// Unless it is clearly smaller than the store, the snapshot must leave space for the entries that follow it.
	getUsefulBytes := func(storeBytes, snapshotBytes int64) int64 {
		if record.GetState() == statepb.Catalog_STATE_DAMAGED || isWorthReclaiming(storeBytes-snapshotBytes, storeBytes) {
			return 0
		}
		return appendBytes + max(snapshotBytes-storeBytes, 0)
	}
	if usefulBytes := getUsefulBytes(oldBytes, newBytes); freeBytes < usefulBytes {
		return usefulBytes
	}
	fitsAfterDiscard := func(includesSiblings bool) bool {
		freedBytes, siblingBytes := s.measureDiscard(record, includesSiblings)
		return freeBytes >= getUsefulBytes(freedBytes, newBytes+siblingBytes) && freeBytes+freedBytes >= minBytes+siblingBytes
	}
	// The estimate needs no margin. Either the snapshot is clearly smaller than the store, or
	// the disk is not exhausted, and the offer means that the log cannot make the store current.
	if freeBytes < minBytes && freeBytes+oldBytes >= minBytes && (fitsAfterDiscard(false) || fitsAfterDiscard(true)) {
		s.requestDiscard(record, offer)
	}
	return minBytes
}

// measureDiscard returns the space that the deletion of record's store frees, which excludes tables that captures or other stores link.
// With includesSiblings, those stores count as deleted too if they wait for snapshots, whose total size is siblingBytes.
func (s *replicaSet) measureDiscard(record *statepb.Catalog, includesSiblings bool) (freedBytes, siblingBytes int64) {
	ownFiles := s.listStoreFiles(record)
	freedFiles, retainedFiles := map[storeFile]bool{}, map[storeFile]bool{}
	maps.Copy(freedFiles, ownFiles)
	for _, shard := range s.shared.Catalog.Shards() {
		other := s.shared.Catalog.Get(shard)
		// A parent that a child needs is deleted only after such discards. Any other retires without them.
		if shard == record.Shard.ShardID() || other.IsFrozen() && s.isNeededByChild(shard) {
			continue
		}
		files := s.listStoreFiles(other)
		if refusal, isWaiting := s.findSpaceRefusal(other); includesSiblings && isWaiting && hasSharedTable(files, ownFiles) {
			maps.Copy(freedFiles, files)
			siblingBytes += refusal.estimatedBytes
		} else {
			maps.Copy(retainedFiles, files)
		}
	}
	for _, directory := range s.node.captures.archive.ListShardDirectories() {
		maps.Copy(retainedFiles, s.listFiles(directory))
	}
	maps.DeleteFunc(freedFiles, func(file storeFile, _ bool) bool { return retainedFiles[file] })
	return sumFileSizes(freedFiles), siblingBytes
}

func hasSharedTable(files, otherFiles map[storeFile]bool) bool {
	for file := range files {
		if otherFiles[file] && strings.HasSuffix(file.name, ".sst") {
			return true
		}
	}
	return false
}

// storeFile is equal for the hard links of a cut or a capture, which keep the names of their source's files.
type storeFile struct {
	name      string
	byteCount int64
}

// listStoreFiles returns the set of the files of record, which may be nil.
func (s *replicaSet) listStoreFiles(record *statepb.Catalog) map[storeFile]bool {
	if record == nil || isTombstone(record) {
		return nil
	}
	return s.listFiles(s.shared.Layout.Store(record.Directory))
}

func (s *replicaSet) listFiles(directory string) map[storeFile]bool {
	files := map[storeFile]bool{}
	names, _ := s.shared.FS.List(directory) // files that cannot be found free no space
	for _, name := range names {
		if info, err := s.shared.FS.Stat(s.shared.FS.PathJoin(directory, name)); err == nil {
			files[storeFile{name, info.Size()}] = true
		}
	}
	return files
}

func sumFileSizes(files map[storeFile]bool) (byteCount int64) {
	for file := range files {
		byteCount += file.byteCount
	}
	return byteCount
}

// findRetainedParent returns the record of child's parent, or nil if the node has no store of it.
func (s *replicaSet) findRetainedParent(child *statepb.Catalog) *statepb.Catalog {
	if parent := s.shared.Catalog.Get(ids.ShardID(child.ParentId)); parent != nil && !isTombstone(parent) {
		return parent
	}
	return nil
}

// needsSpaceOfAncestors reports whether the deletion of child's ancestors is worth a snapshot of each pending
// descendant: much of their space is in files that no descendant links, or only a snapshot can rebuild one descendant.
func (s *replicaSet) needsSpaceOfAncestors(child *statepb.Catalog) bool {
	files, oldest := map[storeFile]bool{}, child
	for parent := s.findRetainedParent(child); parent != nil; parent = s.findRetainedParent(parent) {
		maps.Copy(files, s.listStoreFiles(parent))
		oldest = parent
	}
	totalBytes := sumFileSizes(files)
	for _, shard := range s.shared.Catalog.Shards() {
		record := s.shared.Catalog.Get(shard)
		if !isAncestor(oldest.Shard, record.Shard) || record.IsFrozen() {
			continue
		}
		if record.State == statepb.Catalog_STATE_DAMAGED && record.Damage == statepb.Catalog_DAMAGE_ROWS {
			return true
		}
		for file := range s.listStoreFiles(record) {
			delete(files, file)
		}
	}
	return isWorthReclaiming(sumFileSizes(files), totalBytes)
}

func isWorthReclaiming(garbageBytes, totalBytes int64) bool {
	return garbageBytes >= max(totalBytes/estimateErrorDivisor, compaction.MinGarbageBytes)
}

// requestDiscard starts to delete a store whose snapshot fits only in its place. The replica first stops
// as damaged, which is reversible. Its files stay until releaseCorruptReplicaLog has proof that others hold all of their rows.
func (s *replicaSet) requestDiscard(record *statepb.Catalog, offer *peerpb.SnapshotOffer) {
	shard := record.Shard.ShardID()
	r := s.get(shard)
	if record.ReplicaId != offer.ToReplicaId || ids.Term(offer.LeaderTerm) < s.shared.Log.Group(shard).HardState().Term ||
		record.IsFrozen() || r == nil && record.State != statepb.Catalog_STATE_DAMAGED {
		return
	}
	// The leader may still need this replica's responses to serve reads.
	if r != nil && !raftgroup.HasQuorum(offer.Shard, func(member *pb.Replica) bool {
		return member.ReplicaId != record.ReplicaId && !s.shared.Peers.IsDown(member.NodeID())
	}) {
		return
	}
	s.mu.Lock()
	report := s.getDamageReportLocked(shard)
	report.discardDeadline = s.shared.Runtime.Elapsed() + discardTimeout
	if r != nil {
		report.cause = fmt.Errorf("the disk has no space for both the store and a snapshot of %d bytes", offer.EstimatedBytes)
		report.nextTime = report.discardDeadline
	}
	s.mu.Unlock()
	if r == nil {
		s.requestLogRelease(record)
	} else if s.destroy(r, statepb.Catalog_STATE_DAMAGED) {
		s.shared.Logger.Warn("stopping a lagging replica, as its snapshot needs the space of its store", "shard", shard)
	}
}

// isDiscardDueLocked reports whether a snapshot waits for the space of the damaged replica's store.
func (s *replicaSet) isDiscardDueLocked(shard ids.ShardID) bool {
	report := s.damageReports[shard]
	return report != nil && s.shared.Runtime.Elapsed() < report.discardDeadline && !s.isNeededByChild(shard)
}
