package replica

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/leadership"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
)

// A node whose log takes stalledSyncTime to sync cannot help another leader either.
const stalledSyncTime = time.Second

// checkProgress runs at each tick. A stalled leader stays while no other could
// do better, because it may still serve reads, and it names the cause.
func (l *leader) checkProgress() {
	r := l.replica
	progress := leadership.Progress{Applied: r.applied.Entry.Index, Commit: l.group.commit, Last: l.group.lastIndex, WaitCause: l.getWaitCause()}
	progress.FetchCount = l.writes.GetFinishedFetchCount()
	for _, member := range r.applied.Shard.Replicas {
		if progress.Commit < progress.Last && member.IsVoter() {
			progress.MatchSum += min(l.followers.getProgress(member.ReplicaID()).Match, progress.Commit)
		}
	}
	if l.isAwaitingLog() {
		progress.IsAwaitingLog, progress.PeerSyncTicks = true, float64(l.getFastestPeerSyncTime())/float64(TickInterval)
	}
	l.stall.Tick(progress)
	if l.stall.MustStepDown() && r.hasWorkingQuorumWithout(r.id) && !l.isRestoringQuorum() {
		r.logger.Warn("stepping down, as the shard makes no progress", "cause", leadership.StallDescriptions[l.stall.GetCause()])
		l.group.raft.StepDown()
	}
}

// isAwaitingLog reports whether the store is idle although entries have committed.
// The followers can commit an entry alone, but Raft releases it only after the leader's own sync.
func (l *leader) isAwaitingLog() bool {
	applied := l.replica.applied.Entry.Index
	return l.group.enqueuedIndex <= applied && applied < l.group.commit
}

// getFastestPeerSyncTime returns the least log sync time of the other live voters, or zero if one is unknown.
func (l *leader) getFastestPeerSyncTime() time.Duration {
	var syncTimes []time.Duration
	for _, member := range l.replica.applied.Shard.Replicas {
		if member.IsVoter() && member.ReplicaID() != l.replica.id && l.shared.Peers.IsLive(member.NodeID()) {
			syncTimes = append(syncTimes, l.shared.Health.GetLogSyncTime(member.NodeID()))
		}
	}
	if len(syncTimes) == 0 {
		return 0
	}
	return slices.Min(syncTimes)
}

// isRestoringQuorum reports whether entries wait for a quorum while a voter receives
// the leader's snapshot. The end of the term would cancel that, however far it has come.
func (l *leader) isRestoringQuorum() bool {
	return l.stall.GetCause() == leadership.QuorumStall && slices.ContainsFunc(l.followers.snapshotTargets, func(id ids.ReplicaID) bool {
		transfer := l.followers.get(id).snapshot.transfer
		return l.replica.applied.Shard.FindReplica(id).IsVoter() && transfer != nil && transfer.GetIndex() != 0
	})
}

func (l *leader) getWaitCause() leadership.StallCause {
	switch {
	case l.writes.HasRunningFetches():
		return leadership.FetchStall
	case l.writes.isEmpty() && l.clockGate.isEmpty():
		return leadership.NoStall
	case max(l.replica.GetStoragePressure(), l.coordinator.pressure) >= 1:
		return leadership.StorageStall
	}
	if _, _, isKnown := l.shared.Peers.BoundTime(l.replica.applied.Shard); !isKnown || !l.clockGate.isEmpty() {
		return leadership.ClockStall
	}
	return leadership.NoStall
}

// hasWorkingQuorumWithout reports whether the other voters could commit by themselves.
func (r *Replica) hasWorkingQuorumWithout(excluded ids.ReplicaID) bool {
	shared := r.shared
	return raftgroup.HasQuorum(r.applied.Shard, func(member *pb.Replica) bool {
		node := member.NodeID()
		hasDiskSpace := shared.Peers.HasDiskSpace(node) || node == shared.NodeID && !shared.isDiskFull()
		return member.ReplicaID() != excluded && hasDiskSpace && shared.Health.GetLogSyncTime(node) < stalledSyncTime
	})
}

// getStallCause adds the reads that wait for a hung disk, whether or not writes progress.
// They cause no handover here: the node is slow, and hands over, only if another voter's disk works.
func (l *leader) getStallCause() leadership.StallCause {
	cause := l.stall.GetCause()
	if cause == leadership.NoStall && l.shared.Health.HasHungReads() && !l.reads.isIdle() {
		return leadership.FetchStall
	}
	return cause
}

// getStallDescription says why no write can commit or no read finishes, or returns "".
func (l *leader) getStallDescription() string {
	cause := l.getStallCause()
	if cause == leadership.NoStall && l.shared.isDiskFull() && l.replica.shardID != ids.SystemShard {
		cause = leadership.DiskFullStall
	}
	return leadership.StallDescriptions[cause]
}

// describeStall returns the failure stalled, with its cause if that is known.
func (l *leader) describeStall() *pb.Failure {
	description := l.getStallDescription()
	if !l.followers.hasHeardMajority(isolationTimeout) {
		description = "no majority of the replicas answers the leader"
	} else if description == "" {
		return stalled
	}
	failure := stalled.CloneVT()
	failure.Message += ": " + description
	return failure
}
