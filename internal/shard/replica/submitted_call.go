package replica

import (
	"cmp"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// submittedCall is a Call with all that a leader needs of it before the evaluation. The submitter collects that
// while the request is in its core's cache, where the Raft queue would miss four times.
type submittedCall struct {
	Call
	callTimes
	deadline admission.Deadline
	// write is nil for a read.
	write     *kv.PreparedWrite
	inherited *Confirmation
	// sentTime and isInDoubt are those of the write's ID.
	sentTime ids.Timestamp
	// The clockGate sets the number of the first confirmation that started after the write's arrival, and then its result.
	checkNumber   int
	confirmedTime ids.Timestamp
	// minHybridTime is that of a commit's latest prepare, or of a release's commit, or zero.
	minHybridTime ids.Timestamp
	// commitTTLBase is that of a release's commit, or zero.
	commitTTLBase ids.Timestamp
	size          int32
	// cost is zero for a scan, whose cost only the leader can estimate.
	cost                                         int32
	isInDoubt, setsTTL, readsRecord, onlyDeletes bool
	// followsCommitTime marks the steps of a transaction other than its commit, whose entry alone places it in the archive.
	followsCommitTime bool
	operation         latency.Operation
}

func (c *submittedCall) GetDeadline() admission.Deadline { return c.deadline }

func (c *submittedCall) GetSize() int { return int(c.size) }

func (c *submittedCall) GetWrite() *kv.PreparedWrite { return c.write }

func newSubmittedCalls(calls []Call, now time.Duration) []submittedCall {
	prepareWrites(calls)
	submitted := make([]submittedCall, len(calls))
	txnOperation := latency.GetOperation(pb.KindTxn)
	for index, call := range calls {
		c := &submitted[index]
		c.deadline, c.size, c.submitTime, c.operation = call.GetDeadline(), int32(call.GetSize()), now, txnOperation
		switch c.Call, c.write = call, call.GetWrite(); {
		case c.write.IsFlat():
			c.describeWrite(c.write.SummarizeWork())
		case c.write != nil:
			c.describeWrite(call.Request().SummarizeWork())
			c.describeTxnStep(call.Request())
		case !call.Request().Kind().ReadsRange:
			c.cost = int32(signals.GetRequestCost(call.Request(), 0))
		}
		if !c.write.IsFlat() {
			c.operation = latency.GetOperation(call.Request().Kind())
		}
	}
	return submitted
}

func (c *submittedCall) describeWrite(work pb.WorkSummary) {
	c.cost = int32(signals.GetWriteCost(work))
	c.sentTime, c.setsTTL, c.readsRecord, c.onlyDeletes = c.write.GetSentTime(), work.SetsTTL, work.ReadsRecord, work.OnlyDeletes
	_, _, c.isInDoubt = c.write.GetAttempt()
	c.inherited = c.GetConfirmation()
}

func (c *submittedCall) describeTxnStep(request *pb.Request) {
	phase := request.Txn.GetPhase()
	c.followsCommitTime = request.Kind() == pb.KindResolution || phase != nil && phase.Kind != pb.TxnPhase_KIND_COMMIT
	c.commitTTLBase = ids.Timestamp(request.Resolution.GetCommitTime().GetTtlBaseMicros())
	c.minHybridTime = ids.Timestamp(cmp.Or(request.Resolution.GetCommitTime(), phase.GetPrepared().GetCommitTime()).GetHybridTimeMicros())
}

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
