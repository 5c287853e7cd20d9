package transactions

import (
	"cmp"
	"math"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// Only the shards of a restored prefix know which writes the restore has undone. The result of a transaction is in its
// first partition, and a split can separate that of a range delete from its keys. So such a replay first asks the shards of those keys.

// responderFunc is a Responder.
type responderFunc func(*pb.Response)

func (f responderFunc) Respond(response *pb.Response) { f(response) }

func (c *Coordinator) executeRangeDelete(request *pb.Request, responder Responder) {
	deadline := admission.NewDeadline(c.sender.Runtime.Elapsed(), request.RemainingMs)
	c.sender.Execute([]*pb.Request{request}, responderFunc(func(response *pb.Response) {
		// As in the retry table, the result of the write's own attempt needs no check.
		if !response.Replayed || response.ReplayedForWriteId {
			response.WrittenByMicros = 0
			responder.Respond(response)
			return
		}
		c.sender.queue.Post(func() {
			c.sender.checkReplay(request, response, []keys.Range{request.DeleteRange.GetDeletedPart(response)}, deadline, responder.Respond)
		})
	}))
}

// checkReplay calls respond once: with replayed if no restore has undone request in written, and otherwise with a failure.
func (s *sender) checkReplay(request *pb.Request, replayed *pb.Response, written []keys.Range, deadline admission.Deadline, respond func(*pb.Response)) {
	write := &pb.ReplayedWrite{
		Home: replayed.GetReplayedHome(keys.Partition(request.FirstKey())), Version: replayed.Version,
		WrittenByMicros: cmp.Or(replayed.WrittenByMicros, math.MaxInt64),
	}
	if replayed.WrittenByMicros = 0; !isApplied(replayed) || len(written) == 0 || !s.GetClusterVersion().Allows(ids.FeatureRestoreHistory) {
		respond(replayed)
		return
	}
	pendingCount, answer := len(written), replayed
	var checkRange func(keys.Range)
	checkRange = func(rest keys.Range) {
		step := &pb.RestoreStep{Action: pb.RestoreStep_ACTION_CHECK_REPLAY, Fence: &pb.RestoreFence{Start: rest.Start, End: rest.End, RunId: 1}, ReplayedWrite: write}
		s.sendRequest(&pb.Request{RestoreStep: step, RemainingMs: deadline.GetRemainingMs(s.Runtime.Elapsed())}, responseHandler{receive: func(checked *pb.Response) {
			switch {
			case isApplied(checked) && len(checked.NextStart) > 0:
				checkRange(keys.Range{Start: checked.NextStart, End: rest.End})
				return
			case !isApplied(checked) && answer.Failure.GetReason() != pb.Failure_REASON_RESULTS_MISSING:
				answer = &pb.Response{Id: replayed.Id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: checked.Failure}
				// The write has applied, perhaps in an attempt that this node repeated. Only a restore can take that back.
				reason := checked.Failure.GetReason()
				if request.WriteID().GetInDoubt() || reason != pb.Failure_REASON_RESULTS_MISSING && reason != pb.Failure_REASON_RESTORING {
					answer.Outcome = pb.Outcome_OUTCOME_UNKNOWN
				}
			}
			if pendingCount--; pendingCount == 0 {
				respond(answer)
			}
		}})
	}
	for _, next := range written {
		checkRange(next)
	}
}
