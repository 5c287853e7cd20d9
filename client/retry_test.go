package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/retry"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

func TestRetryKeepsWriteIDAndReportsDoubt(t *testing.T) {
	cluster, receive := startManualMock(t)
	result := submitPut(cluster.connect(Config{}), "a")

	first := receive()
	id := first.WriteID()
	require.False(t, id.InDoubt)
	require.WithinRange(t, time.UnixMicro(id.DeadlineMicros), mockClusterTime, mockClusterTime.Add(pb.MaxWriteDeadline))
	first.respond(newRejection(ReasonOverloaded, "busy"))

	second := receive()
	require.True(t, id.EqualVT(second.WriteID()), "a rejection leaves no doubt")
	cluster.nodes[0].closeConnections()

	third := receive()
	id.InDoubt = true
	require.True(t, id.EqualVT(third.WriteID()))
	third.respond(newRejection(ReasonDeadlinePassed, "too late"))
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, waitForValue(t, result).Outcome)
}

func TestLateConflictOfAbandonedAttemptIsIgnored(t *testing.T) {
	var first atomic.Pointer[exchange]
	cluster := startMock(t, func(e exchange) *pb.Response {
		if !e.WriteID().InDoubt {
			first.Store(&e)
			return nil
		}
		// This conflict was not logged, so the later attempt can still apply.
		first.Load().respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT})
		return newApplied()
	})
	result := submitPut(cluster.connect(Config{AttemptTimeout: 200 * time.Millisecond}), "a")
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, result).Outcome)
}

func TestLateSuccessOfAbandonedAttemptEndsTheWrite(t *testing.T) {
	var latest atomic.Pointer[exchange]
	cluster := startMock(t, func(e exchange) *pb.Response {
		if !e.IsWrite() {
			return nil
		}
		if abandoned := latest.Swap(&e); abandoned != nil {
			abandoned.respond(newApplied())
		}
		return nil
	})
	c := cluster.connect(Config{AttemptTimeout: 200 * time.Millisecond})
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, submitPut(c, "a")).Outcome)
	c.mutex.Lock()
	defer c.unlock()
	for _, connection := range c.connections {
		require.True(t, connection == nil || len(connection.abandonedCalls) == 0)
	}
}

func TestWatermarkWaitsForOldestWrite(t *testing.T) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{})
	oldestResult := submitPut(c, "a")
	oldest := receive()
	for range 2 {
		result, next := submitPut(c, "b"), receive()
		require.EqualValues(t, 1, next.WriteID().Watermark)
		next.respond(newApplied())
		waitForValue(t, result)
	}
	oldest.respond(newApplied())
	waitForValue(t, oldestResult)
	submitPut(c, "c")
	require.EqualValues(t, 4, receive().WriteID().Watermark)
}

func TestEndingEarlyGivesUnknownOnlyForSentWrites(t *testing.T) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{})
	for _, isWrite := range []bool{true, false} {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { receive(); cancel() }()
		if isWrite {
			_, err := c.Put(ctx, "a", nil)
			require.ErrorAs(t, err, new(*UnknownError))
			require.ErrorIs(t, err, context.Canceled)
		} else {
			_, err := c.Get(ctx, "a")
			require.ErrorAs(t, err, new(*RejectedError))
		}
		_, err := c.Put(ctx, "a", nil)
		require.ErrorAs(t, err, new(*RejectedError), "the context had ended before the write was sent")
	}

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := c.Put(ctx, "a", nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	pending := submitPut(c, "a")
	c.Close()
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, waitForValue(t, pending).Outcome)
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, waitForValue(t, submitPut(c, "a")).Outcome)
}

// runAfterEachFault runs check on a client whose leader, node 0, has just failed.
func runAfterEachFault(t *testing.T, check func(*testing.T, *testClient)) {
	const (
		faultNone int32 = iota
		faultRejects
		faultHolds
	)
	var fault atomic.Int32
	for name, injectFault := range map[string]func(*mockNode){
		"killed":             (*mockNode).kill,
		"paused":             func(n *mockNode) { n.paused.Store(true) },
		"draining":           func(*mockNode) { fault.Store(faultRejects) },
		"cut off from peers": func(*mockNode) { fault.Store(faultHolds) },
	} {
		t.Run(name, func(t *testing.T) {
			fault.Store(faultNone)
			var route atomic.Pointer[pb.Route]
			cluster := startMock(t, func(e exchange) *pb.Response {
				switch {
				case e.nodeIndex == 0 && fault.Load() == faultRejects:
					return newRejection(ReasonUnavailable, "draining")
				case e.nodeIndex == 0 && fault.Load() == faultHolds:
					lost := retry.NewLostResponse("the node does not reach the shard's leader")
					lost.Routes = []*pb.Route{{Shard: route.Load().Shard}}
					time.AfterFunc(300*time.Millisecond, func() { e.respond(lost) })
					return nil
				}
				return newApplied(route.Load())
			})
			route.Store(cluster.newRoute(2, 1, "", "", 0))
			c := cluster.connect(Config{AttemptTimeout: 300 * time.Millisecond})
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, submitPut(c, "a")).Outcome)

			nextRoute := cluster.newRoute(2, 1, "", "", 1)
			nextRoute.Term++
			route.Store(nextRoute)
			injectFault(cluster.nodes[0])
			check(t, c)
		})
	}
}

func TestFailoverFailsNoRequest(t *testing.T) {
	runAfterEachFault(t, func(t *testing.T, c *testClient) {
		// These are far more than the retry budget holds.
		require.Equal(t, map[pb.Outcome]int{pb.Outcome_OUTCOME_APPLIED: 1000}, submitAll(c, 1000, testTimeout))
	})
}

func TestFailoverWithTimeoutsShorterThanAnAttempt(t *testing.T) {
	runAfterEachFault(t, func(t *testing.T, c *testClient) {
		require.Eventually(t, func() bool {
			return submitAll(c, 1, c.config.AttemptTimeout/4)[pb.Outcome_OUTCOME_APPLIED] == 1
		}, testTimeout, time.Millisecond)
	})
}

// submitAll returns how many of count writes ended with each outcome.
func submitAll(c *testClient, count int, timeout time.Duration) map[pb.Outcome]int {
	return startWrites(c, count, timeout)()
}

func startWrites(c *testClient, count int, timeout time.Duration) (waitForOutcomes func() map[pb.Outcome]int) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	outcomes := map[pb.Outcome]int{}
	group.Add(count)
	for range count {
		c.Submit(newPut("a"), timeout, func(response *pb.Response) {
			defer group.Done()
			mutex.Lock()
			defer mutex.Unlock()
			outcomes[response.Outcome]++
		})
	}
	return func() map[pb.Outcome]int {
		group.Wait()
		return outcomes
	}
}

func TestOverloadIsNotMultiplied(t *testing.T) {
	const requestCount = 5000
	c := startMock(t, func(exchange) *pb.Response { return newRejection(ReasonOverloaded, "busy") }).connect(Config{})
	require.Equal(t, map[pb.Outcome]int{pb.Outcome_OUTCOME_REJECTED: requestCount}, submitAll(c, requestCount, testTimeout))
	require.Less(t, float64(c.Stats().WriteAttemptCount), 1.11*requestCount)
}

func TestBacklogOfSlowShardStaysInClientAndIsNeverInDoubt(t *testing.T) {
	const requestCount = 5000
	var sequences sync.Map
	var receivedCount atomic.Int64
	c := startMock(t, func(e exchange) *pb.Response {
		if !e.IsWrite() {
			return nil
		}
		if _, isRetry := sequences.LoadOrStore([2]uint64{e.WriteID().ClientLow, e.WriteID().Sequence}, true); !isRetry {
			receivedCount.Add(1)
		}
		return nil
	}).connect(Config{AttemptTimeout: 2 * time.Second})
	// The writes share a deadline. One with a later deadline is rightly sent once the others have expired.
	frozenClockTime.Store(int64(readClock()))
	waitForOutcomes := startWrites(c, requestCount, 3*time.Second)
	frozenClockTime.Store(0)
	outcomes := waitForOutcomes()
	unknownCount := outcomes[pb.Outcome_OUTCOME_UNKNOWN]
	require.Equal(t, requestCount-unknownCount, outcomes[pb.Outcome_OUTCOME_REJECTED])
	require.Eventually(t, func() bool { return receivedCount.Load() == int64(unknownCount) }, testTimeout, time.Millisecond)
	require.Less(t, c.Stats().WriteAttemptCount, uint64(requestCount/2))
}

func TestNaiveRetriesIgnoreBudgetAndDelay(t *testing.T) {
	var attemptCount atomic.Int32
	c := startMock(t, func(exchange) *pb.Response {
		if attemptCount.Add(1) == 100 {
			return newApplied()
		}
		rejection := newRejection(ReasonOverloaded, "busy")
		rejection.Failure.RetryDelayMs = uint32(time.Hour.Milliseconds())
		return rejection
	}).connect(Config{NaiveRetries: true})
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, submitPut(c, "a")).Outcome)
}

func TestPendingRequestsAreBounded(t *testing.T) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{MaxPendingRequests: 1})
	accepted := submitPut(c, "a")
	require.Equal(t, ReasonOverloaded, waitForValue(t, submitPut(c, "b")).Failure.Reason)

	receive().respond(retry.NewLostResponse("a retry takes no second slot"))
	receive().respond(newApplied())
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, accepted).Outcome)
	submitPut(c, "c")
	require.Equal(t, "c", string(receive().FirstKey()))
}

// lateContext ends some time after its deadline, as any context does in a busy process.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestNewNamesWhyItCannotConnect(t *testing.T) {
	address, err := localcluster.FindFreeAddress() // Another test could take a closed listener's ephemeral port.
	require.NoError(t, err)
	_, err = New(t.Context(), Config{Endpoints: []string{address}, Timeout: time.Second})
	require.ErrorContains(t, err, "connection refused")

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = New(lateContext{ctx, time.Now().Add(time.Second)}, Config{Endpoints: []string{address}})
	require.ErrorContains(t, err, "connection refused")

	_, err = New(t.Context(), Config{Endpoints: []string{"no-port"}})
	require.ErrorContains(t, err, `endpoint "no-port" is not host:port`)
}

// BenchmarkSubmit measures the client's own work for one write: admission,
// routing, encoding, and handling its response. It leaves out the socket and
// the decoding of the response.
func BenchmarkSubmit(b *testing.B) {
	const batchSize = 64
	cluster := startMock(b, nil)
	c := cluster.connect(Config{})
	c.selector.LearnRoute(cluster.newRoute(2, 1, "", "", 0))
	unsent := &connection{node: c.connections[0].node, sender: sender{close: func() {}, isBlocking: &c.blocking.isBlocking, isSending: true, hybridTime: hybridTimeCarrier{highest: &c.hybridTime}}}
	c.connections[0] = unsent
	request := newPut("seat/e42/sec101#r7s12")
	request.Txn.Mutations[0].Value = make([]byte, 256)
	batch := &pb.ResponseBatch{}
	for range batchSize {
		batch.Responses = append(batch.Responses, newApplied())
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 1) % batchSize {
		c.Submit(request, time.Minute, func(*pb.Response) {})
		if batch.Responses[index].Id = request.Id; index == batchSize-1 {
			encodedBatches.Put(unsent.sender.queue[0])
			unsent.sender.setQueue(unsent.sender.queue[:0])
			c.deliverBatch(receivedBatch{connection: unsent, responses: batch.Responses})
		}
	}
}

// connectToLeader returns a client of nodes 0 and 1, whose only shard node 1 leads.
func connectToLeader(t *testing.T) (*testClient, *mockCluster, func() exchange) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{})
	for nodeIndex := 0; nodeIndex != 1; {
		result, attempt := submitPut(c, "z"), receive()
		attempt.respond(newApplied(cluster.newRoute(2, 1, "", "", 1)))
		waitForValue(t, result)
		nodeIndex = attempt.nodeIndex
	}
	return c, cluster, receive
}

// A node that is cut off from its peers at a cutover fails the children's requests too.
func TestRetryAvoidsFailedNodeAcrossSplit(t *testing.T) {
	c, cluster, receive := connectToLeader(t)
	submitPut(c, "z")
	failing := receive()
	result := submitPut(c, "z")
	receive().respond(newApplied(cluster.newRoute(4, 2, "m", "", 1)))
	waitForValue(t, result)

	failing.respond(newRejection(ReasonUnavailable, "no leader"))
	require.NotEqual(t, 1, receive().nodeIndex)
}

func TestWriteLostInGatewayIsRetriedElsewhereInDoubt(t *testing.T) {
	c, _, receive := connectToLeader(t)
	submitPut(c, "a")
	receive().respond(retry.NewLostResponse("the node does not reach the shard's leader"))
	second := receive()
	require.NotEqual(t, 1, second.nodeIndex)
	require.True(t, second.WriteID().InDoubt)
}

// stallCalls lets a quarter of the AttemptTimeout pass for the unanswered attempts.
func stallCalls(c *testClient) {
	clockOffset.Add(int64(c.config.AttemptTimeout / 4))
	c.handleTimer()
}

func TestRetryStaysOnForwarderThatBecameLeader(t *testing.T) {
	c, cluster, receive := connectToLeader(t)
	submitPut(c, "z")
	receive().respond(newRejection(ReasonUnavailable, "draining"))
	forwarded := receive()
	route := cluster.newRoute(2, 1, "", "", forwarded.nodeIndex)
	route.Term++
	lost := retry.NewLostResponse("the shard's leader did not answer")
	lost.Routes = []*pb.Route{route}
	forwarded.respond(lost)
	require.Equal(t, forwarded.nodeIndex, receive().nodeIndex)
}
