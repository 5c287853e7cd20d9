package replica

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/membership"
	"github.com/finchline/splitkv/internal/shard/snapshot"
)

const (
	// missingVoterDelay lets a voter create a child by itself before it is sent a snapshot.
	missingVoterDelay = 500 * time.Millisecond
	snapshotBackoff   = 500 * time.Millisecond
)

// followerSnapshot is the leader's knowledge of the snapshots for one member.
type followerSnapshot struct {
	// At most one of transfer and seed is set.
	transfer *snapshot.Transfer
	seed     *delegatedSnapshot
	// minIndex bounds the last snapshot's index from below. It is zero once the member has caught up.
	minIndex ids.Index
	// nextTime is zero until a snapshot has ended.
	nextTime time.Duration
}

// delegatedSnapshot is a snapshot that the seeder of a learner's source sends.
type delegatedSnapshot struct {
	report     *peerpb.SeedReport
	reportTime time.Duration
}

func (s *followerSnapshot) isRunning() bool { return s.transfer != nil || s.seed != nil }

func (s *followerSnapshot) getProgress() (byteCount, totalBytes uint64) {
	switch {
	case s.transfer != nil:
		return s.transfer.GetProgress()
	case s.seed != nil:
		return s.seed.report.GetByteCount(), s.seed.report.GetTotalBytes()
	}
	return 0, 0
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
	f.snapshotTargets = append(f.snapshotTargets, id)
	state.minIndex = r.applied.Entry.Index
	state.transfer = r.sendSnapshot(member, l.term, func(err error) {
		index := state.transfer.GetIndex()
		if err != nil {
			index = 0
		}
		f.endSnapshot(id, index)
	})
	return true
}

// isSnapshotPending reports whether member is a learner whose snapshot this leader sends, or has yet to send.
func (f *followers) isSnapshotPending(member *pb.Replica) bool {
	r := f.leader.replica
	if member.IsVoter() || !membership.CanSendSnapshot(r.applied.Shard, r.id, member) {
		return false
	}
	state := f.get(member.ReplicaID())
	isDelegated := state.snapshot.seed != nil && state.snapshot.seed.report != nil
	return state.snapshot.transfer != nil || !state.hasResponded && !isDelegated
}

// endSnapshot takes the index that the member is known to have installed, or zero.
func (f *followers) endSnapshot(id ids.ReplicaID, index ids.Index) {
	l, state := f.leader, &f.get(id).snapshot
	state.transfer, state.seed, state.nextTime = nil, nil, l.shared.Runtime.Elapsed()+snapshotBackoff
	f.snapshotTargets = slices.DeleteFunc(f.snapshotTargets, func(target ids.ReplicaID) bool { return target == id })
	if !l.closed {
		l.group.raft.ReportSnapshot(id, index)
	}
}

// expectSeeds takes each learner's first snapshot of this term to be running on its source.
func (f *followers) expectSeeds() {
	l := f.leader
	for _, member := range l.replica.applied.Shard.Replicas {
		if member.SourceReplicaId == 0 {
			continue
		}
		if state := &f.get(member.ReplicaID()).snapshot; !state.isRunning() && state.nextTime == 0 {
			first, _ := l.group.log.FirstIndex()
			state.minIndex, state.seed = ids.Index(first-1), &delegatedSnapshot{reportTime: l.shared.Runtime.Elapsed()}
			f.snapshotTargets = append(f.snapshotTargets, member.ReplicaID())
		}
	}
}

// receiveSeedReport leaves it to the learner's own responses to say what it has installed.
func (f *followers) receiveSeedReport(report *peerpb.SeedReport) {
	id := ids.ReplicaID(report.LearnerId)
	if state := &f.get(id).snapshot; state.seed != nil {
		state.minIndex, state.seed = ids.Index(report.MinIndex), &delegatedSnapshot{report, f.leader.now}
		if report.HasEnded {
			f.endSnapshot(id, 0)
		}
	}
}

// tickSnapshots ends those of removed members, and those whose source is silent.
func (f *followers) tickSnapshots() {
	l := f.leader
	f.expectSeeds()
	l.group.log.SetPinned(l.replica.applied.Shard.IsMoving()) // A learner needs the entries that follow its snapshot.
	for _, id := range slices.Clone(f.snapshotTargets) {
		state, isMember := &f.get(id).snapshot, l.replica.applied.Shard.FindReplica(id) != nil
		if state.seed == nil && !isMember {
			state.transfer.Cancel()
		} else if state.seed != nil && (!isMember || l.now-state.seed.reportTime > seedTimeout) {
			f.endSnapshot(id, 0)
		}
	}
}

// isSendingSnapshot reports whether a member has accepted a snapshot, and does not have all of it yet.
func (f *followers) isSendingSnapshot() bool {
	return slices.ContainsFunc(f.snapshotTargets, func(id ids.ReplicaID) bool {
		state := &f.get(id).snapshot
		return state.seed != nil || state.transfer.GetIndex() != 0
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
