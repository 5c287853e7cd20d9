package replica

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/membership"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/snapshot"
)

const (
	// missingVoterDelay lets a voter create a child by itself before it is sent a snapshot.
	missingVoterDelay = 500 * time.Millisecond
	snapshotBackoff   = 500 * time.Millisecond
)

// followerSnapshot is the leader's knowledge of the snapshots for one member.
type followerSnapshot struct {
	// transfer is the leader's own, at or after transferIndex. createsReplica means that it began while the member was missing.
	transfer       *snapshot.Transfer
	transferIndex  ids.Index
	createsReplica bool
	// seeds has at most one for each source. Those that have ended stay until all have, because the member may have installed any.
	seeds []*delegatedSnapshot
	race  membership.SourceRace
	// minIndex bounds the last snapshot's index from below. It is zero once the member has caught up.
	minIndex ids.Index
	// nextTime is zero until a snapshot has ended.
	nextTime time.Duration
}

func (s *followerSnapshot) isRunning() bool { return s.transfer != nil || s.hasRunningSeed() }

// getProgress describes the snapshot that is furthest ahead.
func (s *followerSnapshot) getProgress() (byteCount, totalBytes uint64) {
	for _, attempt := range s.listAttempts(0) {
		if attempt.ByteCount >= byteCount {
			byteCount, totalBytes = attempt.ByteCount, attempt.TotalBytes
		}
	}
	return byteCount, totalBytes
}

// observeMissing handles a node's answer that the member does not run there.
func (f *followers) observeMissing(id ids.ReplicaID) {
	l := f.leader
	state := f.get(id)
	if state.missingSince == 0 {
		state.missingSince = l.now
	}
	state.hasResponded = false
	if !l.replica.applied.Shard.FindReplica(id).IsVoter() || l.now-state.missingSince >= missingVoterDelay {
		f.startSnapshot(id)
	}
}

// startSnapshot reports whether a transfer to the member is running.
func (f *followers) startSnapshot(id ids.ReplicaID) bool {
	l := f.leader
	r := l.replica
	f.expectSeeds()
	state, member := &f.get(id).snapshot, r.applied.Shard.FindReplica(id)
	if state.isRunning() || member == nil || l.now < state.nextTime {
		return state.isRunning()
	}
	if !membership.CanSendSnapshot(r.applied.Shard, r.id, member) {
		// The next leader sends it. A handover cancels this leader's transfers, and the next may
		// be leaving too, so it first serves the learners that it can.
		if !slices.ContainsFunc(r.applied.Shard.Replicas, f.isSnapshotPending) {
			l.transfer.handOver()
		}
		return false
	}
	f.addSnapshotTarget(id)
	state.minIndex, state.transferIndex, state.createsReplica = r.applied.Entry.Index, r.applied.Entry.Index, !f.get(id).hasResponded
	state.transfer = r.sendSnapshot(member, l.term, func(err error) {
		index := state.transfer.GetIndex()
		if state.transfer = nil; err == nil {
			f.cancelSeeds(id)
			f.endSnapshot(id, index)
		} else if !state.isRunning() {
			f.endSnapshot(id, 0)
		}
	})
	return true
}

func (f *followers) addSnapshotTarget(id ids.ReplicaID) {
	if !slices.Contains(f.snapshotTargets, id) {
		f.snapshotTargets = append(f.snapshotTargets, id)
	}
}

// isSnapshotPending reports whether member is a learner whose snapshot this leader sends, or has yet to send.
func (f *followers) isSnapshotPending(member *pb.Replica) bool {
	r := f.leader.replica
	if member.IsVoter() || !membership.CanSendSnapshot(r.applied.Shard, r.id, member) {
		return false
	}
	state := f.get(member.ReplicaID())
	isDelegated := slices.ContainsFunc(state.snapshot.seeds, func(seed *delegatedSnapshot) bool { return seed.report != nil && !seed.hasEnded })
	return state.snapshot.transfer != nil || !state.hasResponded && !isDelegated
}

// endSnapshot follows the end of every snapshot for the member. It takes the index that the member is known to have installed, or zero.
func (f *followers) endSnapshot(id ids.ReplicaID, index ids.Index) {
	l, state := f.leader, &f.get(id).snapshot
	*state = followerSnapshot{minIndex: state.minIndex, nextTime: l.shared.Runtime.Elapsed() + snapshotBackoff}
	f.snapshotTargets = slices.DeleteFunc(f.snapshotTargets, func(target ids.ReplicaID) bool { return target == id })
	if !l.closed {
		l.group.raft.ReportSnapshot(id, index)
	}
}

// tickSnapshots ends those that are of no more use, and those whose source is silent. It races the slow ones.
func (f *followers) tickSnapshots() {
	l := f.leader
	f.expectSeeds()
	l.group.log.SetPinned(l.replica.applied.Shard.IsMoving()) // A learner needs the entries that follow its snapshot.
	for _, id := range slices.Clone(f.snapshotTargets) {
		state, member := &f.get(id).snapshot, l.replica.applied.Shard.FindReplica(id)
		hasStore := f.get(id).hasResponded
		if member == nil || hasStore {
			f.cancelSeeds(id)
		}
		if state.transfer != nil {
			state.transfer.SetBlocksCommits(member.IsVoter() && !f.hasMajorityWithoutSnapshots())
			byteCount, totalBytes := state.transfer.GetProgress()
			if hasLostRace := state.createsReplica && hasStore && len(state.seeds) > 0 && byteCount < totalBytes; member == nil || hasLostRace {
				state.transfer.Cancel()
			}
		}
		for _, seed := range state.seeds {
			seed.hasEnded = seed.hasEnded || l.now-seed.reportTime > seedTimeout
		}
		if !state.isRunning() {
			f.endSnapshot(id, 0)
		} else if member.GetRole() == pb.Replica_ROLE_LEARNER && !hasStore {
			f.advanceRace(member)
		}
	}
}

// hasMajorityWithoutSnapshots counts the voters that answer, and wait for no snapshot.
func (f *followers) hasMajorityWithoutSnapshots() bool {
	return raftgroup.HasQuorum(f.leader.replica.applied.Shard, func(member *pb.Replica) bool {
		return f.isResponsive(member.ReplicaID()) && !slices.Contains(f.snapshotTargets, member.ReplicaID())
	})
}

// isSendingSnapshot reports whether a member has accepted a snapshot, and does not have all of it yet.
func (f *followers) isSendingSnapshot() bool {
	return slices.ContainsFunc(f.snapshotTargets, func(id ids.ReplicaID) bool {
		state := &f.get(id).snapshot
		return state.hasRunningSeed() || state.transfer != nil && state.transfer.GetIndex() != 0
	})
}

func (f *followers) close() {
	f.leader.group.log.SetPinned(false)
	for _, id := range f.snapshotTargets {
		if transfer := f.get(id).snapshot.transfer; transfer != nil {
			f.leader.replica.logger.Info("cancelling a snapshot, as the term has ended", "replica", id)
			transfer.Cancel()
		}
		// Raft may still lead, and sends the member nothing until it has this report.
		f.leader.group.raft.ReportSnapshot(id, 0)
	}
}
