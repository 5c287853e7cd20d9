package transactions

import (
	"cmp"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// The locks of a commit without an answer stay until its home answers. If that has lost its majority, each further
// transaction would add such locks, until the tables of healthy shards are full. So a coordinator that has
// seen one such commit prepares nothing more for that shard, until it has answered a resolution.

// decideUnansweredCommit is decideAttempt for a commit that may yet apply.
func (s *sender) decideUnansweredCommit(attempt *pb.TxnAttempt, done func(*pb.Response)) {
	shard := s.FindShard(attempt.Home)
	s.isSilentHome[shard] = true
	s.decideAttempt(attempt, func(decided *pb.Response) {
		if isApplied(decided) {
			delete(s.isSilentHome, shard)
		}
		done(decided)
	})
}

// startIfHomeAnswers starts the first attempt of t, or rejects t.
func startIfHomeAnswers(s *sender, t *transaction) {
	home := t.parts[t.homeIndex].partition
	shard := s.FindShard(home)
	if !s.isSilentHome[shard] {
		startAttempt(s, t)
		return
	}
	t.setCharge(t.byteCount)
	query := &pb.Request{
		Resolution:  &pb.TxnResolution{Kind: pb.TxnResolution_KIND_QUERY, Attempt: &pb.TxnAttempt{Home: home}},
		RemainingMs: t.deadline.GetRemainingMs(s.Runtime.Elapsed()),
	}
	s.sendRequest(query, responseHandler{receive: func(response *pb.Response) {
		if !isApplied(response) {
			t.respond(newRejection(cmp.Or(response.Failure.CloneVT(), admission.ExpiredFailure)))
			return
		}
		delete(s.isSilentHome, shard)
		startAttempt(s, t)
	}})
}
