package client

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// The sizes select inline writes, gathered batches, and writes that outgrow the socket's buffer.
func TestRequestsOfEverySizeSurviveLostConnections(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("ShareEventLoops=", isShared), func(t *testing.T) {
			cluster := startMock(t, func(e exchange) *pb.Response {
				return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: uint64(len(e.Txn.Mutations[0].Value))}
			})
			c := cluster.connect(Config{ShareEventLoops: isShared})
			var callers sync.WaitGroup
			for seed := range uint64(8) {
				callers.Go(func() {
					random := rand.New(rand.NewPCG(seed, 0))
					for index := range 100 {
						request, size := newPut("key"), 1<<random.IntN(21)
						request.Txn.Mutations[0].Value = make([]byte, size)
						response, err := c.execute(t.Context(), request)
						assert.NoError(t, err)
						assert.EqualValues(t, size, response.Version)
						if seed == 0 && index%40 == 0 {
							cluster.nodes[0].closeConnections()
						}
					}
				})
			}
			callers.Wait()
		})
	}
}

func TestSenderGathersForAdvisedDelayWithinLimits(t *testing.T) {
	for advisedMicros, expected := range map[uint32]time.Duration{0: minBatchDelay, 9200: 9200 * time.Microsecond, 37500: 30 * time.Millisecond, math.MaxUint32: maxAdvisedDelay} {
		s := sender{isBlocking: new(atomic.Bool)}
		s.countResponses(&pb.ResponseBatch{BatchDelayMicros: advisedMicros}, 0)
		s.beginBatch(0)
		require.Equal(t, expected, s.dueTime, "batch_delay_micros %d", advisedMicros)
	}
}

func TestGatheredRequestLeavesWithoutAResponse(t *testing.T) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{})
	for _, key := range []string{"a", "b", "c"} {
		c.Submit(newPut(key), time.Hour, func(*pb.Response) {})
		require.Equal(t, key, string(receive().FirstKey()))
	}
}

func TestOnlyResponsesWithLongTimeoutsMayWaitForOthers(t *testing.T) {
	s := sender{isBlocking: new(atomic.Bool), hybridTime: hybridTimeCarrier{highest: new(atomic.Int64)}, isSending: true}
	getResponseDelay := func(request *pb.Request, timeout, now time.Duration) time.Duration {
		s.enqueueRequest(request, request.SizeVT(), now+timeout, now)
		return s.getResponseDelay(now)
	}
	require.Zero(t, getResponseDelay(newPut("a"), 10*time.Second, 0))
	s.countResponses(&pb.ResponseBatch{BatchDelayMicros: 50_000}, 0)
	require.Equal(t, 50*time.Millisecond, getResponseDelay(newPut("a"), 10*time.Second, time.Second))
	require.Zero(t, getResponseDelay(nodeselect.NewPing(), time.Hour, 2*time.Second))
	require.Zero(t, getResponseDelay(newPut("a"), 200*time.Millisecond, 3*time.Second))
	require.Zero(t, getResponseDelay(newPut("a"), 10*time.Second, 3100*time.Millisecond), "the short request may be unanswered")
	require.Equal(t, 50*time.Millisecond, getResponseDelay(newPut("a"), 10*time.Second, 3200*time.Millisecond))
}

func TestSenderDoesNotHoldMostOfItsRequests(t *testing.T) {
	for _, state := range []struct {
		queuedCount, unansweredCount int
		advisedDelay                 time.Duration
		hasWrite, isDueExpected      bool
	}{
		{minEagerRequests, minEagerRequests, 0, false, true},
		{minEagerRequests, minEagerRequests, 0, true, false},
		{minEagerRequests - 1, 1, 0, false, false},
		{minEagerRequests, minEagerRequests + 1, 0, false, false},
		{minEagerRequests, 1, maxBatchDelay, false, false},
	} {
		// A pending timer keeps checkDue from setting one.
		s := sender{
			queue: []*encodedBatch{{requestCount: state.queuedCount, hasWrite: state.hasWrite}}, unansweredCount: state.unansweredCount,
			advisedDelay: state.advisedDelay, dueTime: minBatchDelay, timerTime: minBatchDelay,
		}
		require.Equal(t, state.isDueExpected, s.checkDue(0), "%+v", state)
	}
}
