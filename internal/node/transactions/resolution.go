package transactions

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// maxResolutionAttempts covers a change of leader. After a longer outage, a LockWaiter or a Sweeper starts again.
const maxResolutionAttempts = 3

// holderKey identifies an intent, or with an empty key, a decision.
type holderKey struct {
	id  pb.TxnAttemptID
	key string
}

func getHolderKey(holder *pb.LockHolder) holderKey {
	return holderKey{holder.Attempt.ID(), string(holder.Participant.Key)}
}

func (s *sender) sendResolution(resolution *pb.TxnResolution, done func(*pb.Response)) {
	s.repeatResolution(resolution, maxResolutionAttempts, done)
}

func (s *sender) repeatResolution(resolution *pb.TxnResolution, remainingCount int, done func(*pb.Response)) {
	s.sendRequest(&pb.Request{Resolution: resolution}, responseHandler{receive: func(response *pb.Response) {
		if isApplied(response) || remainingCount == 1 {
			done(response)
		} else {
			s.repeatResolution(resolution, remainingCount-1, done)
		}
	}})
}

// decideAttempt aborts attempt unless it has committed. An applied response has the pb.TxnCommit, or zero.
// That is also zero for a forgotten commit, which has no intent left to abort.
func (s *sender) decideAttempt(attempt *pb.TxnAttempt, done func(*pb.Response)) {
	s.sendResolution(&pb.TxnResolution{Kind: pb.TxnResolution_KIND_DECIDE, Attempt: attempt}, done)
}

func (s *sender) releaseLocks(attempt *pb.TxnAttempt, participant *pb.TxnParticipant, commit pb.TxnCommit, done func(*pb.Response)) {
	s.sendResolution(pb.NewRelease(attempt, participant, commit), done)
}

// resolveHolder releases one intent without its coordinator.
func (s *sender) resolveHolder(holder *pb.LockHolder, done func(*pb.Response)) {
	s.counters.ForcedResolutions.Add(1)
	s.decideAttempt(holder.Attempt, func(decided *pb.Response) {
		if isApplied(decided) {
			s.releaseLocks(holder.Attempt, holder.Participant, decided.GetCommit(), done)
		} else {
			done(decided)
		}
	})
}

// finishDecision releases participants, and then forgets the decision of attempt.
// After a failed release the decision stays, because without it the intent would count as aborted.
func (s *sender) finishDecision(attempt *pb.TxnAttempt, participants []*pb.TxnParticipant, commit pb.TxnCommit, done func(*pb.Response)) {
	pendingCount := len(participants) + 1
	var failed *pb.Response
	countRelease := func(response *pb.Response) {
		if response != nil && !isApplied(response) {
			failed = response
		}
		switch pendingCount--; {
		case pendingCount > 0:
		case failed != nil:
			done(failed)
		default:
			s.sendResolution(&pb.TxnResolution{Kind: pb.TxnResolution_KIND_FORGET, Attempt: attempt}, done)
		}
	}
	for _, participant := range participants {
		s.releaseLocks(attempt, participant, commit, countRelease)
	}
	countRelease(nil)
}

func ignoreResponse(*pb.Response) {}
