package replica

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/shard/reads"
)

// callTimes are copies of clock readings that whole batches share.
type callTimes struct {
	submitTime time.Duration
	// confirmationWait is the wait for the voters' clocks, or a read's for log time. roundWait is that of a read's round.
	confirmationWait, roundWait time.Duration
}

func (c *submittedCall) getStartTime() time.Duration {
	return c.deadline.Arrival - c.deadline.SenderDelay
}

// newSample takes the stages that c shares with its entry or batch, and gives the rest of its time to remainder.
func (c *submittedCall) newSample(stages latency.Stages, remainder latency.Stage, now time.Duration) latency.Sample {
	stages[latency.Gateway], stages[latency.TimeConfirmation] = c.submitTime-c.getStartTime(), c.confirmationWait
	stages[latency.Replication] += c.roundWait
	// An entry has the reading time of its longest fetch, which may have begun before c arrived.
	if rest := now - c.getStartTime() - stages.Sum(); rest < 0 {
		stages[latency.Reading] = max(stages[latency.Reading]+rest, 0)
	} else {
		stages[remainder] += rest
	}
	return latency.Sample{Operation: c.operation, Stages: stages}
}

func recordRoundWait(round *reads.Round[Call], now time.Duration) {
	for _, call := range round.Calls {
		call.(*submittedCall).roundWait = now - round.Start
	}
}

// recordServed may follow the responses, so it gets a key only through getKey. It may run on any task.
func (r *Replica) recordServed(shard *pb.Shard, calls []Call, getKey func(index int) []byte, stages latency.Stages, now time.Duration) {
	if len(calls) == 0 || shard.ShardID() == ids.SystemShard {
		return
	}
	recorder := r.shared.Latency
	batch, oldest, oldestIndex := recorder.BeginBatch(&r.latencyMeter, shard, now), calls[0].(*submittedCall), 0
	for start, end := 0, 0; start < len(calls); start = end {
		first := calls[start].(*submittedCall)
		for end++; end < len(calls); end++ {
			if next := calls[end].(*submittedCall); next.callTimes != first.callTimes || next.operation != first.operation || next.getStartTime() != first.getStartTime() {
				break
			}
		}
		sample := first.newSample(stages, latency.Queue, now)
		if batch.AddSample(&sample, end-start); first.getStartTime() < oldest.getStartTime() {
			oldest, oldestIndex = first, start
		}
	}
	if batch.Flush(); recorder.IsSlow(oldest.operation, now-oldest.getStartTime(), now) {
		recorder.RecordSlowRequest(latency.SlowRequest{Sample: oldest.newSample(stages, latency.Queue, now), Shard: shard.ShardID(), Key: getKey(oldestIndex)}, now)
	}
}

// recordFailure precedes the responses of calls, which are not empty. isProposed says that they have waited for their entry's commit.
func (l *leader) recordFailure(calls []Call, failure *pb.Failure, isProposed bool) {
	first, shard, stage := calls[0].(*submittedCall), l.replica.applied.Shard.ShardID(), latency.Queue
	switch {
	case shard == ids.SystemShard || !l.shared.Latency.IsSlow(first.operation, l.now-first.getStartTime(), l.now):
		return
	case isProposed || first.write == nil && first.roundWait == 0:
		stage = latency.Replication
	case first.checkNumber > 0 && first.confirmedTime == 0:
		stage = latency.TimeConfirmation
	}
	l.shared.Latency.RecordSlowRequest(latency.SlowRequest{
		Sample: first.newSample(latency.Stages{}, stage, l.now), Shard: shard, Key: first.GetFirstKey(), Failure: failure,
	}, l.now)
}
