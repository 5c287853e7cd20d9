package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/storage"
)

// A leader stops adding rows below Config.DiskReserveBytes of free space. Other work continues down to these shares of that.
const (
	// AppendReserveShare is for a follower's entries that add rows. Below it, a disk is exhausted.
	AppendReserveShare = 1.0 / 4
	// deletionReserveShare is for clients' deletions, which may store an idempotency key.
	deletionReserveShare = 1.0 / 8
	// ReclaimReserveShare is for all other work that frees space or locks.
	ReclaimReserveShare = 1.0 / 32
	// decisionReserveShare is for the steps of transactions that change no row. Locks in healthy shards wait for them.
	decisionReserveShare = 1.0 / 512
)

// An entry that is uncommitted quorumWaitTimeout after a follower refused it has no quorum without that follower.
const quorumWaitTimeout = time.Second

var followerDisksFull = &pb.Failure{
	Reason: pb.Failure_REASON_DISK_FULL, Message: "the disks of the shard's followers are full", RetryDelayMs: 1000,
}

var leavingFullDisk = &pb.Failure{
	Reason: pb.Failure_REASON_UNAVAILABLE, Message: "the disk of the shard's leader is full, and another replica is to take over",
	RetryDelayMs: 50,
}

// hasVoterWithDiskSpace reports whether another voter would accept client writes as the leader.
func (l *leader) hasVoterWithDiskSpace() bool {
	return slices.ContainsFunc(l.replica.applied.Shard.Replicas, func(member *pb.Replica) bool {
		return member.Role == pb.Replica_ROLE_VOTER && l.shared.Peers.HasDiskSpace(member.NodeID())
	})
}

// describeFullDisk returns a failure that clients retry, unless no voter has space.
func (l *leader) describeFullDisk() *pb.Failure {
	if l.hasVoterWithDiskSpace() {
		return leavingFullDisk
	}
	return diskFull
}

// GetReserveBytes returns the given share of Config.DiskReserveBytes.
func (s *Shared) GetReserveBytes(share float64) int64 {
	return int64(share * float64(s.Config.DiskReserveBytes))
}

// HasFreeReserve reports whether the given share of Config.DiskReserveBytes is free.
func (s *Shared) HasFreeReserve(share float64) bool {
	return s.Host.GetResourceSignals().DiskFreeBytes >= s.GetReserveBytes(share)
}

// estimateFreeBytes deducts what the log has accepted since the last reading of the disk. A follower that
// catches up can receive its whole reserve between two readings, and a log without space can record no deletion.
func (s *Shared) estimateFreeBytes() int64 {
	acceptedBytes := s.Log.PendingBytes() + s.Log.GetWrittenBytes() - s.LogBytesAtDiskReading.Load()
	return s.Host.GetResourceSignals().DiskFreeBytes - acceptedBytes
}

// checkDiskSpace returns the failure, or nil, of a write that may add rows. canDelete exempts one that only deletes.
func (l *leader) checkDiskSpace() (failure *pb.Failure, canDelete bool) {
	switch {
	case l.replica.shardID == ids.SystemShard:
	case l.shared.isDiskFull():
		return l.describeFullDisk(), l.shared.HasFreeReserve(deletionReserveShare)
	case l.needsExhaustedMember():
		return followerDisksFull, true
	}
	return nil, true
}

// hasSpaceToResolve admits a resolution for as long as followers accept its entry, because locks in other shards wait for it.
func (l *leader) hasSpaceToResolve(call *submittedCall) bool {
	if call.write.IsFlat() || call.Request().Resolution == nil {
		return false
	}
	resolution := call.Request().Resolution
	return l.shared.HasFreeReserve(ReclaimReserveShare) ||
		resolution.CommitVersion == 0 && l.shared.HasFreeReserve(decisionReserveShare) && !l.mayReportPostponedWrites(resolution)
}

// mayReportPostponedWrites is true of a release whose entry can hold a partition's events, even if its attempt has aborted.
func (l *leader) mayReportPostponedWrites(resolution *pb.TxnResolution) bool {
	return resolution.Participant != nil && l.replica.GetTxnTable().GetTable().HasPostponedWrites(keys.GetPartitionRange(resolution.Participant.Key))
}

// needsExhaustedMember reports whether the live members have a quorum only with an exhausted disk.
func (l *leader) needsExhaustedMember() bool {
	shard, peers := l.replica.applied.Shard, l.shared.Peers
	isExhausted := func(member *pb.Replica) bool { return peers.IsDiskExhausted(member.NodeID()) }
	return slices.ContainsFunc(shard.Replicas, isExhausted) && !raftgroup.HasQuorum(shard, func(member *pb.Replica) bool {
		return peers.IsLive(member.NodeID()) && !isExhausted(member)
	})
}

func (l *leader) hasMemberWithFullDisk() bool {
	return l.shared.isDiskFull() || slices.ContainsFunc(l.replica.applied.Shard.Replicas, func(member *pb.Replica) bool {
		node := member.NodeID()
		return node != l.shared.NodeID && l.shared.Peers.IsLive(node) && !l.shared.Peers.HasDiskSpace(node)
	})
}

// offerSnapshotsToExhaustedMembers lets those skip the rows that they refuse, which
// precede the deletions in the log. A member accepts only a snapshot that frees space.
func (l *leader) offerSnapshotsToExhaustedMembers() {
	for _, member := range l.replica.applied.Shard.Replicas {
		id := member.ReplicaID()
		if l.shared.Peers.IsDiskExhausted(member.NodeID()) && l.followers.getProgress(id).Match < l.group.commit && !l.followers.isCurrent(id) {
			l.followers.startSnapshot(id)
		}
	}
}

// appendRefusal says when a follower, with lastEntry at the end of its log, first refused an append for lack of space.
type appendRefusal struct {
	lastEntry ids.EntryID
	time      time.Duration
}

// hasDiskSpaceFor reports whether the follower may store the entries of message. An exhausted disk
// takes those that add no row, those that replace a suffix of the log, and those that no deletion can
// commit before. The last are few, because the leader admits no more of them.
// Below ReclaimReserveShare, it takes only those last, and the entries that change no row.
func (g *group) hasDiskSpaceFor(message *raftpb.Message) bool {
	shared := g.replica.shared
	freeBytes := shared.estimateFreeBytes()
	if freeBytes >= shared.GetReserveBytes(AppendReserveShare) {
		return true
	}
	if freeBytes < shared.GetReserveBytes(ReclaimReserveShare) {
		return freeBytes-int64(proto.Size(message)) >= shared.GetReserveBytes(decisionReserveShare) &&
			(!slices.ContainsFunc(message.Entries, changesStore) || g.lacksQuorumWithoutFollower(message))
	}
	mayStoreResults := freeBytes >= shared.GetReserveBytes(deletionReserveShare)
	return g.replica.shardID == ids.SystemShard ||
		!slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool { return addsRows(entry, mayStoreResults) }) ||
		slices.ContainsFunc(message.Entries, g.conflictsWithLog) || g.lacksQuorumWithoutFollower(message)
}

// lacksQuorumWithoutFollower takes a message that the follower would refuse, and notes that refusal.
func (g *group) lacksQuorumWithoutFollower(message *raftpb.Message) bool {
	now, lastEntry := g.replica.shared.Runtime.Elapsed(), g.log.LastEntry()
	if g.refusal.lastEntry != lastEntry {
		g.refusal = appendRefusal{lastEntry, now}
	}
	return ids.Index(message.GetCommit()) <= lastEntry.Index && now-g.refusal.time >= quorumWaitTimeout
}

func (g *group) conflictsWithLog(entry *raftpb.Entry) bool {
	term, err := g.log.Term(entry.GetIndex())
	return err == nil && term != entry.GetTerm()
}

// changesStore is false for an entry that is empty, or has only results and the changes of transactions.
func changesStore(entry *raftpb.Entry) bool {
	decoded, err := kv.DecodeEntry(entry.Data)
	return entry.GetType() != raftpb.EntryNormal || err == nil && (decoded.HasEffects() || len(decoded.Control) > 0)
}

// addsRows is false for an entry that is not a kv.Entry: an empty one, or a change of members.
// With mayStoreResults, the idempotency rows of an entry that deletes do not count.
func addsRows(entry *raftpb.Entry, mayStoreResults bool) bool {
	var hasRecord, hasResult, hasDeletion bool
	if decoded, err := kv.DecodeEntry(entry.Data); err == nil && entry.GetType() == raftpb.EntryNormal {
		results := keys.Range{}.IdempotencySpan()
		_ = decoded.ApplyEffects(func(effects []byte) error { // the applier reports malformed effects
			return storage.RangeEffects(effects, func(key, value []byte) {
				switch {
				case value == nil:
					hasDeletion = true
				case results.Contains(key):
					hasResult = true
				default:
					hasRecord = true
				}
			}, func(keys.Span) { hasDeletion = true })
		})
	}
	return hasRecord || hasResult && (!hasDeletion || !mayStoreResults)
}
