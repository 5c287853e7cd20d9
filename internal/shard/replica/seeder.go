package replica

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/snapshot"
)

const (
	// seedDelay lets an election or a late cutover make seeding unnecessary.
	seedDelay = 2 * time.Second
	// A leader repeats its SeedRequest each seedRequestInterval. Either side gives up after seedTimeout of silence.
	seedRequestInterval = 250 * time.Millisecond
	seedTimeout         = 3 * time.Second
)

// seeder lets a follower give a store to a member that has none. Applied state
// is committed, so any member may send it. It does so in two cases:
//
//   - The leader asks it to, for a learner.
//   - The shard has no leader. Only a replica with a store votes, so a shard with one
//     voter that missed its creation and one that lost its store would never elect one.
type seeder struct {
	replica *Replica
	// leaderlessTicks counts from the last leader or the last transfer.
	leaderlessTicks int
	transfer        *snapshot.Transfer
	// report describes the last transfer that a leader requested.
	report      *peerpb.SeedReport
	requestTime time.Duration
}

func (s *seeder) tick() {
	r := s.replica
	if s.leaderlessTicks++; r.group.leaderID != 0 {
		s.leaderlessTicks = 0
	}
	if s.report != nil && !s.report.HasEnded &&
		(r.applied.Shard.FindReplica(ids.ReplicaID(s.report.LearnerId)) == nil || r.shared.Runtime.Elapsed()-s.requestTime > seedTimeout) {
		s.cancelTransfer()
	}
}

// observeMissing handles a node's answer that the member does not run there.
func (s *seeder) observeMissing(id ids.ReplicaID) {
	r := s.replica
	member := r.applied.Shard.FindReplica(id)
	if s.transfer != nil || !member.IsVoter() || s.leaderlessTicks < int(seedDelay/TickInterval) {
		return
	}
	r.logger.Info("sending a snapshot to a missing voter, because the shard has no leader", "node", member.NodeId)
	s.transfer = r.sendSnapshot(member, 0, func(error) { s.transfer, s.leaderlessTicks = nil, 0 })
}

// handleRequest does not answer until the replica has applied the learner's addition.
func (s *seeder) handleRequest(leader ids.ReplicaID, request *peerpb.SeedRequest) {
	r := s.replica
	sendReport := func() {
		if !s.report.HasEnded {
			s.report.ByteCount, s.report.TotalBytes = s.transfer.GetProgress()
		}
		r.group.send(leader, &peerpb.ReplicaMessage{SeedReport: s.report.CloneVT()})
	}
	if s.report.GetLearnerId() != request.LearnerId {
		learner := r.applied.Shard.FindReplica(ids.ReplicaID(request.LearnerId))
		if learner == nil || s.transfer != nil {
			return
		}
		r.logger.Info("sending a snapshot to a learner, for the leader", "node", learner.NodeId)
		s.report = &peerpb.SeedReport{LearnerId: request.LearnerId}
		s.transfer = r.sendSnapshot(learner, 0, func(error) {
			s.transfer, s.report.HasEnded = nil, true
			sendReport()
		})
	}
	s.requestTime = r.shared.Runtime.Elapsed()
	sendReport()
}

// cancelTransfer must precede the end of the store, whose Close waits for the transfer.
func (s *seeder) cancelTransfer() {
	if s.transfer != nil {
		s.transfer.Cancel()
	}
}
