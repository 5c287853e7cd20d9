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
}

func summarizeCalls(calls []Call) []callSummary {
	summaries := make([]callSummary, len(calls))
	for index, call := range calls {
		request, s := call.Request(), &summaries[index]
		s.isWrite = request.IsWrite()
		if request.Scan == nil {
			s.cost = int32(signals.GetRequestCost(request, 0))
		}
		s.setsTTL = len(request.Txn.GetIdempotencyKey())+len(request.Load.GetIdempotencyResults()) > 0 ||
			request.Load.GetSession().GetMissingResultsMs() > 0
		s.readsRecord = len(request.Txn.GetConditions())+len(request.Load.GetConditionalRecords()) > 0
		s.onlyDeletes = len(request.Txn.GetMutations()) > 0
		for _, mutation := range request.Txn.GetMutations() {
			s.onlyDeletes = s.onlyDeletes && mutation.Kind == pb.Mutation_KIND_DELETE
			s.setsTTL = s.setsTTL || mutation.TtlMs != 0
			s.readsRecord = s.readsRecord || mutation.Kind != pb.Mutation_KIND_PUT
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
