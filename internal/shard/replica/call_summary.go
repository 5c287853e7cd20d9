package replica

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// callSummary is what admission needs of a request. The submitter computes it while the
// request is in its core's cache, where the Raft queue would miss four times.
type callSummary struct {
	// cost is zero for a scan, whose cost only the leader can estimate.
	cost                          int32
	isWrite, setsTTL, readsRecord bool
	onlyDeletes                   bool
	// confirmed saves the clockGate an allocation on the Raft queue.
	confirmed confirmedCall
}

func summarizeCalls(calls []Call) []callSummary {
	summaries := make([]callSummary, len(calls))
	for index, call := range calls {
		if write := call.GetWrite(); write.IsFlat() {
			summaries[index] = summarizeWrite(write.SummarizeWork())
			continue
		}
		request := call.Request()
		if kind := request.Kind(); kind.IsWrite {
			summaries[index] = summarizeWrite(request.SummarizeWork())
		} else if !kind.ReadsRange {
			summaries[index].cost = int32(signals.GetRequestCost(request, 0))
		}
	}
	return summaries
}

func summarizeWrite(work pb.WorkSummary) callSummary {
	return callSummary{
		cost: int32(signals.GetWriteCost(work)), isWrite: true, setsTTL: work.SetsTTL, readsRecord: work.ReadsRecord, onlyDeletes: work.OnlyDeletes,
	}
}

// prepareWrites runs on the submitter's task for the same reason.
func prepareWrites(calls []Call) {
	var preparer kv.Preparer
	isUnprepared := func(call Call) bool { return !call.GetWrite().IsFlat() && call.Request().IsWrite() }
	for _, call := range calls {
		if isUnprepared(call) {
			preparer.ReserveWrite(call.Request())
		}
	}
	for _, call := range calls {
		if isUnprepared(call) {
			call.SetWrite(preparer.PrepareWrite(call.Request()))
		}
	}
}
