package transactions

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
)

var stepFromClient = &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: "request sets phase, resolution or order, which only nodes may send"}

// Coordinator runs the transactions that its node receives from clients.
type Coordinator struct {
	sender  *sender
	account *budget.Account
}

// transaction is one request of a client, which may take several attempts.
type transaction struct {
	plan
	// generation is that of the client's route to the first partition, and routes are those that its prepare has returned.
	generation                         uint64
	routes                             []*pb.Route
	needsExactCounters                 bool
	fingerprint, normalizedFingerprint []byte
	deadline                           admission.Deadline
	priority                           ids.Timestamp
	byteCount                          int
	timeRefusalCount                   int
	// account has chargedBytes from the start to the response.
	account      *budget.Account
	chargedBytes int
	start        func()
	respond      func(*pb.Response)
}

func (t *transaction) setCharge(byteCount int) {
	t.account.Add(byteCount - t.chargedBytes)
	t.chargedBytes = byteCount
}

// setInDoubt makes the later attempts obey the rules of a client's retry: they end with a logged result, or as unknown.
func (t *transaction) setInDoubt() {
	if t.txn.WriteId == nil || t.txn.WriteId.InDoubt || t.txn.IsReadOnly() {
		return
	}
	t.txn = t.txn.CloneVT()
	t.txn.WriteId.InDoubt = true
	respond := t.respond
	t.respond = func(response *pb.Response) {
		if response.Outcome == pb.Outcome_OUTCOME_REJECTED {
			response.Outcome = pb.Outcome_OUTCOME_UNKNOWN
		}
		respond(response)
	}
}

func (t *transaction) GetDeadline() admission.Deadline { return t.deadline }

func (t *transaction) GetSize() int { return t.byteCount }

func newCoordinator(s *sender) *Coordinator {
	s.windows = &windowTable{sender: s, windows: map[ids.ShardID]*window{}}
	s.isSilentHome = map[ids.ShardID]bool{}
	return &Coordinator{sender: s, account: s.Queues.NewAccount()}
}

// TakeRequests returns those of a client's requests that go straight to their shards, and answers the others.
func (c *Coordinator) TakeRequests(requests []*pb.Request, responder Responder) []*pb.Request {
	isTaken := func(request *pb.Request) bool {
		return isInternal(request) || request.Txn.NeedsCoordinator() || request.DeleteRange != nil
	}
	firstIndex := slices.IndexFunc(requests, isTaken)
	if firstIndex < 0 {
		return requests
	}
	others := slices.Clip(requests[:firstIndex])
	for _, request := range requests[firstIndex:] {
		if !isTaken(request) {
			others = append(others, request)
		} else if request.DeleteRange != nil && !isInternal(request) {
			c.executeRangeDelete(request, responder)
		} else if failure := c.startTransaction(request, responder); failure != nil {
			responder.Respond(&pb.Response{Id: request.Id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure})
		}
	}
	return others
}

func isInternal(request *pb.Request) bool { return request.IsTxnStep() || request.Order != nil }

func (c *Coordinator) startTransaction(request *pb.Request, responder Responder) *pb.Failure {
	if isInternal(request) {
		return stepFromClient
	}
	if err := request.ValidateFromClient(); err != nil {
		return &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: err.Error()}
	}
	if failure := c.sender.CheckEnabled(); failure != nil {
		return failure
	}
	t := &transaction{
		plan: newPlan(request.Txn), generation: request.Generation, priority: c.sender.GetClusterTime(),
		deadline: admission.NewDeadline(c.sender.Runtime.Elapsed(), request.RemainingMs), account: c.account,
	}
	t.byteCount = request.EstimateBytes() + len(t.parts)*admission.RequestOverheadBytes
	respond := func(response *pb.Response) {
		t.setCharge(0)
		response.Id, response.TxnState, response.ConflictIndex, response.CommitTime, response.CommitDeadlineMicros = request.Id, 0, 0, nil, 0
		if response.TxnHome = nil; len(response.Routes) == 0 {
			response.Routes = t.routes
		}
		if !t.hasWrite() {
			response.Version = 0
		}
		responder.Respond(response)
	}
	t.respond = func(response *pb.Response) {
		if response.Replayed {
			c.sender.checkReplay(request, response, t.listWrittenParticipants(), t.deadline, respond)
		} else {
			respond(response)
		}
	}
	t.start = func() {
		if !c.account.HasRoom(0) {
			t.respond(newRejection(admission.FullFailure))
			return
		}
		if t.needsExactCounters = c.sender.GetClusterVersion().Allows(ids.FeatureExactCounters); t.needsExactCounters {
			t.homeIndex = c.sender.keyUses.chooseHome(&t.plan)
		}
		startIfHomeAnswers(c.sender, t)
	}
	c.sender.queue.Post(func() { c.sender.windows.admitTransaction(t, false) })
	return nil
}
