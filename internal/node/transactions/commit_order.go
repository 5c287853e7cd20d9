package transactions

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// A round gives up the query about a settled intent after maxQueryTime, which covers the second path to a home.
const maxQueryTime = 700 * time.Millisecond

// orderQueue has the writes to one watched partition that must follow its committed intents; see kv/commit_order.go.
// It serves them in rounds. A round asks the homes about the intents, and then sends the releases and the writes
// in one batch, so a hot partition takes one commit for all of them. No query waits for a lock, so no cycle can form.
// The evaluator enforces the order, and a write that a round has failed to clear joins the next.
type orderQueue struct {
	partition keys.Range
	// queued waits for the next round.
	queued   []*suspension
	hasRound bool
	// isReleased has the attempts whose releases have been sent, until the replica has applied them. releaseCount are in flight.
	isReleased   map[pb.TxnAttemptID]bool
	releaseCount int
	// hasFailedRelease means that those in flight may fail behind it, so the next round must not rely on them.
	hasFailedRelease bool
	// undecidedThrough has, for an attempt that was undecided, the highest version among the partition's intents before that query.
	// The answer holds for their releases too, which spares a busy partition most queries about abandoned attempts.
	undecidedThrough map[pb.TxnAttemptID]uint64
}

type orderRound struct {
	waiter *LockWaiter
	queue  *orderQueue
	// steps is sorted only when it is sent.
	steps        []orderedStep
	queries      []*decisionQuery
	undecidedIDs []uint64
	// lastVersion is the highest among the intents at the start.
	lastVersion     uint64
	unansweredCount int
	// From passTime on, the round gives up the queries about settled intents.
	passTime time.Duration
	// passesSettled is set once the round has given up a query.
	passesSettled bool
	cancelTimer   func()
}

// orderedStep is a waiting call, or else a release that the round adds. It follows the intents through throughVersion.
type orderedStep struct {
	throughVersion uint64
	waiting        *suspension
	release        *pb.TxnResolution
}

type decisionQuery struct {
	intent                 *statepb.TxnIntent
	isInFlight, isAnswered bool
}

func (w *LockWaiter) awaitOrder(c *waitingCall, failure *pb.Failure) {
	c.order = &pb.CommitOrder{
		ThroughVersion: failure.Order.ThroughVersion, ShardEnd: failure.Order.ShardEnd,
		UndecidedIds: c.order.GetUndecidedIds(), PassesSettled: c.order.GetPassesSettled(),
	}
	partition := keys.GetPartitionRange(failure.LockHolders[0].Participant.Key)
	queue := w.orderQueues[string(partition.Start)]
	if queue == nil {
		queue = &orderQueue{partition: partition}
		w.orderQueues[string(partition.Start)] = queue
	}
	queue.queued = append(queue.queued, c.suspend(1))
	w.advanceQueue(queue)
}

// advanceQueue starts a round, or removes queue if it is idle.
func (w *LockWaiter) advanceQueue(queue *orderQueue) {
	switch {
	case queue.hasRound:
	case len(queue.queued) > 0:
		queue.hasRound = true
		w.sender.queue.Post(func() { w.startRound(queue) }) // after the other failures of the same entry
	case queue.releaseCount == 0:
		delete(w.orderQueues, string(queue.partition.Start))
	}
}

func (w *LockWaiter) startRound(queue *orderQueue) {
	r := &orderRound{waiter: w, queue: queue, passTime: w.sender.Runtime.Elapsed() + maxQueryTime, cancelTimer: func() {}}
	table, isCovered := r.findTable(), map[pb.TxnAttemptID]bool{}
	var throughVersion, ownVersion uint64
	for _, waiting := range queue.queued {
		if c := waiting.call; c != nil {
			r.steps = append(r.steps, orderedStep{throughVersion: c.order.ThroughVersion, waiting: waiting})
			throughVersion, ownVersion = max(throughVersion, c.order.ThroughVersion), max(ownVersion, findOwnVersion(table, c.Request.Resolution))
			isCovered[c.Request.Resolution.GetAttempt().ID()] = true
			if c.order.PassesSettled { // An earlier round has waited, but log time had not reached the settle time yet.
				r.passTime = w.sender.Runtime.Elapsed() + resubscribeInterval
			}
		}
	}
	last := *queue
	queue.hasFailedRelease = false
	queue.queued, queue.isReleased, queue.undecidedThrough = nil, map[pb.TxnAttemptID]bool{}, map[pb.TxnAttemptID]uint64{}
	for intent := range table.IterateOrderedWrites(queue.partition) {
		id := intent.Attempt.ID()
		if r.lastVersion = max(r.lastVersion, intent.Version); last.undecidedThrough[id] != 0 {
			queue.undecidedThrough[id] = last.undecidedThrough[id]
		}
		switch {
		case last.isReleased[id] && !last.hasFailedRelease:
			queue.isReleased[id] = true
		case intent.Version > throughVersion || isCovered[id]:
		case last.undecidedThrough[id] >= ownVersion:
			r.undecidedIDs, isCovered[id] = append(r.undecidedIDs, id.Low), true
		default:
			r.queries, isCovered[id] = append(r.queries, &decisionQuery{intent: intent}), true
		}
	}
	if r.unansweredCount = len(r.queries); r.unansweredCount == 0 {
		r.sendSteps()
	} else {
		r.reviewQueries()
	}
}

// findOwnVersion returns the version of the intent of release, which may be nil. Without one, it is above every version.
func findOwnVersion(table *txntable.Table, release *pb.TxnResolution) uint64 {
	return cmp.Or(table.FindIntent(release.GetParticipant().GetKey(), release.GetAttempt().ID()).GetVersion(), math.MaxUint64)
}

// findTable returns nil unless the node leads the partition.
func (r *orderRound) findTable() *txntable.Table {
	return r.waiter.sender.FindTable(r.queue.partition.Start).GetTable()
}

// reviewQueries sends those that are not in flight, and gives up those that have become needless.
func (r *orderRound) reviewQueries() {
	if r.unansweredCount == 0 {
		return
	}
	r.cancelTimer = r.waiter.sender.postAfter(resubscribeInterval, r.reviewQueries)
	table := r.findTable()
	hasCalls := slices.ContainsFunc(r.steps, func(step orderedStep) bool { return step.waiting != nil && step.waiting.call != nil })
	for _, query := range r.queries {
		if intent := query.intent; !hasCalls || table.FindIntent(intent.Locks[0].Key, intent.Attempt.ID()) == nil {
			r.finishQuery(query)
		} else if !query.isAnswered && r.mayPassIntent(table, intent) {
			if r.passesSettled = true; !table.HasPostponedWrites(r.queue.partition) { // The events wait for its release.
				r.waiter.sender.resolveHolder(txntable.DescribeHolder(intent), ignoreResponse)
			}
			r.finishQuery(query)
		} else if !query.isInFlight && !query.isAnswered {
			query.isInFlight = true
			request := &pb.Request{Resolution: &pb.TxnResolution{Kind: pb.TxnResolution_KIND_QUERY, Attempt: intent.Attempt}}
			r.waiter.sender.sendRequest(request, responseHandler{receive: func(response *pb.Response) { r.receiveDecision(query, response) }})
		}
	}
}

func (r *orderRound) mayPassIntent(table *txntable.Table, intent *statepb.TxnIntent) bool {
	s := r.waiter.sender
	return (s.Runtime.Elapsed() >= r.passTime || table.HasPostponedWrites(r.queue.partition)) &&
		txntable.IsSettled(intent, s.GetClusterTime()) && s.GetClusterVersion().Allows(ids.FeaturePostponedEvents)
}

func (r *orderRound) receiveDecision(query *decisionQuery, response *pb.Response) {
	if query.isInFlight = false; query.isAnswered || !isApplied(response) {
		return
	}
	if intent := query.intent; response.Version == 0 {
		r.undecidedIDs, r.queue.undecidedThrough[intent.Attempt.ID()] = append(r.undecidedIDs, intent.Attempt.IdLow), r.lastVersion
		if s := r.waiter.sender; txntable.IsSettled(intent, s.GetClusterTime()) { // It cannot commit, and every later write would have to ask.
			s.resolveHolder(txntable.DescribeHolder(intent), ignoreResponse)
		}
	} else {
		release := pb.NewRelease(intent.Attempt, txntable.DescribeHolder(intent).Participant, response.GetCommit())
		r.steps = append(r.steps, orderedStep{throughVersion: txntable.GetPrecedingVersion(intent), release: release})
	}
	r.finishQuery(query)
}

func (r *orderRound) finishQuery(query *decisionQuery) {
	if query.isAnswered {
		return
	}
	query.isAnswered = true
	if r.unansweredCount--; r.unansweredCount == 0 {
		r.sendSteps()
	}
}

// sendSteps ends the round. The next need not wait for the responses, because its steps follow these to the replica.
func (r *orderRound) sendSteps() {
	w := r.waiter
	r.cancelTimer()
	slices.Sort(r.undecidedIDs)
	slices.SortStableFunc(r.steps, func(a, b orderedStep) int { return cmp.Compare(a.throughVersion, b.throughVersion) })
	for _, step := range r.steps {
		if step.waiting == nil {
			r.sendRelease(&pb.Request{Resolution: step.release, Order: &pb.CommitOrder{UndecidedIds: r.undecidedIDs, PassesSettled: r.passesSettled}}, ignoreResponse)
		} else if c := step.waiting.call; c != nil {
			c.endSuspension()
			c.order.PassesSettled = c.order.PassesSettled || r.passesSettled
			if c.order.UndecidedIds = mergeIDs(c.order.UndecidedIds, r.undecidedIDs); c.Request.Resolution == nil {
				w.executeCall(c)
			} else {
				r.sendRelease(w.copyRequest(c), func(response *pb.Response) { w.receiveResponse(c, response) })
			}
		}
	}
	r.queue.hasRound = false
	w.advanceQueue(r.queue)
}

func (r *orderRound) sendRelease(request *pb.Request, receive func(*pb.Response)) {
	queue, id := r.queue, request.Resolution.Attempt.ID()
	queue.isReleased[id] = true
	queue.releaseCount++
	r.waiter.sender.sendRequest(request, responseHandler{receive: func(response *pb.Response) {
		if !isApplied(response) {
			delete(queue.isReleased, id)
			queue.hasFailedRelease = true
		}
		receive(response)
		queue.releaseCount--
		r.waiter.advanceQueue(queue)
	}})
}

// mergeIDs takes and returns ascending lists, and changes neither.
func mergeIDs(earlier, added []uint64) []uint64 {
	if len(earlier) == 0 {
		return added
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlier, added))))
}
