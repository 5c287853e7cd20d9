package replica

import (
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
}

func summarizeCalls(calls []Call) []callSummary {
	summaries := make([]callSummary, len(calls))
	for index, call := range calls {
		request := call.Request()
		if kind := request.Kind(); kind.IsWrite {
			work := request.SummarizeWork()
			summaries[index] = callSummary{
				cost:    int32(signals.GetWriteCost(work)),
				isWrite: true, setsTTL: work.SetsTTL, readsRecord: work.ReadsRecord, onlyDeletes: work.OnlyDeletes,
			}
		} else if !kind.ReadsRange {
			summaries[index].cost = int32(signals.GetRequestCost(request, 0))
		}
	}
	return summaries
}

// prepareWrites runs on the submitter's task for the same reason.
func prepareWrites(calls []Call) {
	var preparer kv.Preparer
	for _, call := range calls {
		if request := call.Request(); request.IsWrite() {
			preparer.ReserveWrite(request)
		}
	}
	for _, call := range calls {
		if request := call.Request(); request.IsWrite() {
			call.SetWrite(preparer.PrepareWrite(request))
		}
	}
}
