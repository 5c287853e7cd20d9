package replica

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/membership"
)

// delegatedSnapshot is a leader's record of a snapshot that a voter's seeder sends to a learner.
type delegatedSnapshot struct {
	source ids.ReplicaID
	// minIndex bounds its index from below.
	minIndex   ids.Index
	report     *peerpb.SeedReport // nil before the first
	reportTime time.Duration
	hasEnded   bool
}

func (s *followerSnapshot) hasRunningSeed() bool {
	return slices.ContainsFunc(s.seeds, func(seed *delegatedSnapshot) bool { return !seed.hasEnded })
}

// listAttempts describes the running snapshots.
func (s *followerSnapshot) listAttempts(leaderID ids.ReplicaID) (attempts []membership.Attempt) {
	if s.transfer != nil {
		byteCount, totalBytes := s.transfer.GetProgress()
		attempts = append(attempts, membership.Attempt{Source: leaderID, ByteCount: byteCount, TotalBytes: totalBytes, SourceWait: s.transfer.GetSenderWait()})
	}
	for _, seed := range s.seeds {
		if !seed.hasEnded {
			attempts = append(attempts, membership.Attempt{
				Source: seed.source, ByteCount: seed.report.GetByteCount(), TotalBytes: seed.report.GetTotalBytes(),
				SourceWait: time.Duration(seed.report.GetSenderWaitMicros()) * time.Microsecond,
			})
		}
	}
	return attempts
}

func (s *followerSnapshot) removeSeed(source ids.ReplicaID) {
	s.seeds = slices.DeleteFunc(s.seeds, func(seed *delegatedSnapshot) bool { return seed.source == source })
}

// putSeed replaces any earlier record of the same source, and keeps the log for every snapshot that the learner may install.
func (f *followers) putSeed(id ids.ReplicaID, added *delegatedSnapshot) {
	state := &f.get(id).snapshot
	state.removeSeed(added.source)
	added.reportTime = f.leader.shared.Runtime.Elapsed()
	state.seeds, state.minIndex = append(state.seeds, added), added.minIndex
	for _, seed := range state.seeds {
		state.minIndex = min(state.minIndex, seed.minIndex)
	}
	if state.transfer != nil {
		state.minIndex = min(state.minIndex, state.transferIndex)
	}
	f.addSnapshotTarget(id)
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
			f.putSeed(member.ReplicaID(), &delegatedSnapshot{source: ids.ReplicaID(member.SourceReplicaId), minIndex: ids.Index(first - 1)})
		}
	}
}

// receiveSeedReport leaves it to the learner's own responses to say what it has installed.
// It adopts a running snapshot of which it has no record, such as one that an earlier leader asked for.
func (f *followers) receiveSeedReport(source ids.ReplicaID, report *peerpb.SeedReport) {
	id, shard := ids.ReplicaID(report.LearnerId), f.leader.replica.applied.Shard
	if shard.FindReplica(id).GetRole() != pb.Replica_ROLE_LEARNER {
		return
	}
	state := &f.get(id).snapshot
	isExpected := slices.ContainsFunc(state.seeds, func(seed *delegatedSnapshot) bool { return seed.source == source && !seed.hasEnded })
	if report.HasEnded && !isExpected {
		return
	}
	if !report.HasEnded && f.get(id).hasResponded {
		f.sendSeedRequest(source, &peerpb.SeedRequest{LearnerId: report.LearnerId, Cancel: true})
		return
	}
	f.putSeed(id, &delegatedSnapshot{source: source, minIndex: ids.Index(report.MinIndex), report: report, hasEnded: report.HasEnded})
	if !state.isRunning() {
		f.endSnapshot(id, 0)
	}
}

// acknowledgeSeed continues from what a learner says it has applied, which is committed and durable. Raft still
// probes at the entry that added the learner, and would send another snapshot if the log has been truncated past that.
func (f *followers) acknowledgeSeed(id ids.ReplicaID) {
	l, applied := f.leader, f.get(id).applied
	if l.replica.applied.Shard.FindReplica(id).GetRole() != pb.Replica_ROLE_LEARNER || applied > l.group.commit || f.get(id).snapshot.transfer != nil {
		return
	}
	first, _ := l.group.log.FirstIndex()
	if progress := f.getProgress(id); progress.Match == 0 && progress.Next <= applied && uint64(applied)+1 >= first {
		l.group.raft.ReportSnapshot(id, applied)
	}
}

func (f *followers) advanceRace(learner *pb.Replica) {
	l, id := f.leader, learner.ReplicaID()
	r, state := l.replica, &f.get(id).snapshot
	switch decision := state.race.Decide(l.mover.getView(), learner, state.listAttempts(r.id), l.now); {
	case decision.Challenger != 0:
		r.logger.Info("asking a second voter for a slow snapshot", "node", learner.NodeId, "source_node", l.group.findNode(decision.Challenger))
		first, _ := l.group.log.FirstIndex()
		minIndex := max(f.getApplied(decision.Challenger), ids.Index(first-1))
		f.putSeed(id, &delegatedSnapshot{source: decision.Challenger, minIndex: minIndex})
		f.sendSeedRequest(decision.Challenger, &peerpb.SeedRequest{LearnerId: uint64(id), MinIndex: uint64(minIndex)})
	case decision.Loser == r.id && state.transfer != nil:
		state.transfer.Cancel()
	case decision.Loser != 0:
		state.removeSeed(decision.Loser)
		f.sendSeedRequest(decision.Loser, &peerpb.SeedRequest{LearnerId: uint64(id), Cancel: true})
	}
}

// cancelSeeds is for a member that has a store, or has left. If a request is lost, the source's next report causes another.
func (f *followers) cancelSeeds(id ids.ReplicaID) {
	for _, seed := range f.get(id).snapshot.seeds {
		if !seed.hasEnded {
			seed.hasEnded = true
			f.sendSeedRequest(seed.source, &peerpb.SeedRequest{LearnerId: uint64(id), Cancel: true})
		}
	}
}

func (f *followers) sendSeedRequest(source ids.ReplicaID, request *peerpb.SeedRequest) {
	l := f.leader
	switch request.LeaderTerm = uint64(l.term); {
	case l.closed || !l.shared.Host.GetClusterVersion().Allows(ids.FeatureSourceRaces):
	case source == l.replica.id:
		l.replica.seeder.receiveRequest(request)
	default:
		l.group.send(source, &peerpb.ReplicaMessage{SeedRequest: request})
	}
}
