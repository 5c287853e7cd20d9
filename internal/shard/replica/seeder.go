package replica

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/snapshot"
)

const (
	// seedDelay lets an election or a late cutover make seeding unnecessary.
	seedDelay = 2 * time.Second
	// A source reports each seedReportInterval. After seedTimeout of silence, the leader sends a snapshot itself.
	seedReportInterval = 250 * time.Millisecond
	seedTimeout        = 3 * time.Second
)

// seeder gives a store to a member that has none. Applied state is committed, so
// any member may send it, and no change of leader interrupts that. It does so in three cases:
//
//   - The descriptor names the replica as a learner's source.
//   - The leader asks it to race a slow source; see membership.SourceRace.
//   - The shard has no leader. Only a replica with a store votes, so a shard with one
//     voter that missed its creation and one that lost its store would never elect one.
type seeder struct {
	replica *Replica
	// leaderlessTicks counts from the last leader or the last voterTransfer.
	leaderlessTicks int
	voterTransfer   *snapshot.Transfer
	// seeds holds the last attempt for each learner, until that is no longer a learner.
	seeds []*seed
}

// seed is a learner's first snapshot.
type seed struct {
	learnerID      ids.ReplicaID
	minIndex       ids.Index
	transfer       *snapshot.Transfer
	hasEnded       bool
	nextReportTime time.Duration
}

func (s *seeder) tick() {
	r := s.replica
	if s.leaderlessTicks++; r.group.leaderID != 0 {
		s.leaderlessTicks = 0
	}
	s.seeds = slices.DeleteFunc(s.seeds, func(next *seed) bool {
		isObsolete := r.applied.Shard.FindReplica(next.learnerID).GetRole() != pb.Replica_ROLE_LEARNER
		if isObsolete {
			next.transfer.Cancel()
		} else if r.shared.Runtime.Elapsed() >= next.nextReportTime {
			s.sendReport(next)
		}
		return isObsolete
	})
	s.startNamedSeeds()
}

// startNamedSeeds starts the snapshots of which the descriptor names this replica as the source.
func (s *seeder) startNamedSeeds() {
	r := s.replica
	for _, member := range r.applied.Shard.Replicas {
		if ids.ReplicaID(member.SourceReplicaId) == r.id && s.findSeed(member.ReplicaID()) == nil && s.canSeed() {
			s.startSeed(member)
		}
	}
}

func (s *seeder) findSeed(learnerID ids.ReplicaID) *seed {
	if index := slices.IndexFunc(s.seeds, func(next *seed) bool { return next.learnerID == learnerID }); index >= 0 {
		return s.seeds[index]
	}
	return nil
}

// canSeed excludes a replica that may be an old copy, or has found damage. The leader then finds another source.
func (s *seeder) canSeed() bool {
	return !s.replica.recovery.isActive() && s.replica.GetStoreFailure() == nil
}

// receiveRequest takes a request of the present leader. It declines by starting nothing.
func (s *seeder) receiveRequest(request *peerpb.SeedRequest) {
	r, learnerID := s.replica, ids.ReplicaID(request.LearnerId)
	learner, previous := r.applied.Shard.FindReplica(learnerID), s.findSeed(learnerID)
	switch {
	case ids.Term(request.LeaderTerm) != r.group.term:
	case previous != nil && !previous.hasEnded:
		if request.Cancel {
			previous.transfer.Cancel()
		}
	case !request.Cancel && learner.GetRole() == pb.Replica_ROLE_LEARNER && ids.ReplicaID(learner.ReplacesReplicaId) != r.id &&
		r.applied.Entry.Index >= ids.Index(request.MinIndex) && s.canSeed():
		s.seeds = slices.DeleteFunc(s.seeds, func(next *seed) bool { return next == previous })
		s.startSeed(learner)
	}
}

func (s *seeder) startSeed(learner *pb.Replica) {
	started := &seed{learnerID: learner.ReplicaID(), minIndex: s.replica.applied.Entry.Index}
	s.seeds = append(s.seeds, started)
	started.transfer = s.replica.sendSnapshot(learner, 0, func(error) {
		started.hasEnded = true
		s.sendReport(started)
	})
}

func (s *seeder) sendReport(reported *seed) {
	r := s.replica
	reported.nextReportTime = r.shared.Runtime.Elapsed() + seedReportInterval
	report := &peerpb.SeedReport{
		LearnerId: uint64(reported.learnerID), MinIndex: uint64(reported.minIndex), HasEnded: reported.hasEnded,
		SenderWaitMicros: reported.transfer.GetSenderWait().Microseconds(),
	}
	if report.ByteCount, report.TotalBytes = reported.transfer.GetProgress(); r.leader != nil {
		r.leader.followers.receiveSeedReport(r.id, report)
	} else if r.group.leaderID != 0 {
		r.group.send(r.group.leaderID, &peerpb.ReplicaMessage{SeedReport: report})
	}
}

// observeMissing handles a node's answer that the member does not run there.
func (s *seeder) observeMissing(id ids.ReplicaID) {
	r := s.replica
	member := r.applied.Shard.FindReplica(id)
	if s.voterTransfer != nil || !member.IsVoter() || s.leaderlessTicks < int(seedDelay/TickInterval) {
		return
	}
	r.logger.Info("sending a snapshot to a missing voter, because the shard has no leader", "node", member.NodeId)
	s.voterTransfer = r.sendSnapshot(member, 0, func(error) { s.voterTransfer, s.leaderlessTicks = nil, 0 })
}

// cancelTransfers must precede the end of the store, whose Close waits for the transfers.
func (s *seeder) cancelTransfers() {
	if s.voterTransfer != nil {
		s.voterTransfer.Cancel()
	}
	for _, next := range s.seeds {
		next.transfer.Cancel()
	}
}
