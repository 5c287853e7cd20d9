package client

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/eventloop"
)

func getFirstConnection(c *testClient) *connection {
	c.mutex.Lock()
	defer c.unlock()
	return c.connections[0]
}

func newLargePut() *pb.Request {
	request := newPut("a")
	request.Txn.Mutations[0].Value = make([]byte, 10*slowLinkChunkBytes)
	return request
}

// abandonLargePut returns once a put of 1 MB has timed out. beforeTimeout runs while it is in flight.
func abandonLargePut(t *testing.T, c *testClient, beforeTimeout func()) {
	request, result := newLargePut(), make(chan *pb.Response, 1)
	c.Submit(request, c.config.AttemptTimeout/4, func(response *pb.Response) { result <- response })
	beforeTimeout()
	stallCalls(c)
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, waitForValue(t, result).Outcome)
}

// The rest of an abandoned request would take the bandwidth that repeats and later calls need.
func TestAbandonedRequestStopsCrossingSlowLink(t *testing.T) {
	if !eventloop.IsSupported {
		t.Skip("Socket.GetSendState needs Linux")
	}
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("ShareEventLoops=", isShared), func(t *testing.T) {
			var hasArrived atomic.Bool
			node := startMock(t, func(e exchange) *pb.Response {
				hasArrived.CompareAndSwap(false, e.Txn != nil)
				return nil
			}).nodes[0]
			chunks, release := make(chan struct{}, 10), make(chan struct{})
			address := startSlowLink(t, node.listener.Addr().String(), func() {
				chunks <- struct{}{}
				<-release
			})
			c, err := newTestClient(t.Context(), Config{Endpoints: []string{address}, AttemptTimeout: 2 * testTimeout, ShareEventLoops: isShared})
			require.NoError(t, err)
			defer c.Close()
			socket := getFirstConnection(c).sender.socket.Socket

			abandonLargePut(t, c, func() { waitForValue(t, chunks) })
			require.Eventually(t, func() bool {
				stallCalls(c)
				return socket.GetSendState() == eventloop.SendState{}
			}, testTimeout, time.Millisecond, "the client keeps its socket")
			close(release)
			for accepted := range node.sockets.Range {
				require.Eventually(t, func() bool { return accepted.(net.Conn).SetDeadline(time.Time{}) != nil }, testTimeout, time.Millisecond)
			}
			require.False(t, hasArrived.Load(), "a request crossed the link after its call had ended")
		})
	}
}

func TestWritesLeaveOnlyANodeThatAnswersNoPing(t *testing.T) {
	for name, isPaused := range map[string]bool{"paused": true, "busy": false} {
		t.Run(name, func(t *testing.T) {
			f := newStalledFixture(t)
			f.cluster.nodes[0].paused.Store(isPaused)
			f.awaitsLeaderQueries = !isPaused
			f.advanceClock(1200 * time.Millisecond)
			if isPaused {
				require.Equal(t, stalledWriteCount, f.countRepeats())
				return
			}
			f.advanceClock(4 * time.Second)
			require.Zero(t, f.countRepeats())
			require.EqualValues(t, 3, f.Stats().DialCount)
			require.InDelta(t, 10, f.cluster.nodes[0].pingCount.Load(), 1, "two a second")
			require.Zero(t, f.cluster.nodes[1].pingCount.Load()+f.cluster.nodes[2].pingCount.Load())
		})
	}
}

func TestLargeWriteRestartsEarlyAndOnlyOnce(t *testing.T) {
	f := newStalledFixture(t)
	for range stalledWriteCount {
		f.deliverResponse(0)
	}
	f.pauseNodes(0)
	f.Submit(newLargePut(), testTimeout, func(*pb.Response) {})
	f.advanceClock(550 * time.Millisecond)
	require.Equal(t, 2, f.countRepeats(), "the put's attempts")
	require.Nil(t, getFirstConnection(f.testClient), "the rest of the first attempt is discarded")
	waitUntilLocked(t, f.testClient, func() bool { return !f.schedule.getFirstCall().connection.isCheapToRestart(time.Second, readClock()) })
}

func TestWriteDoesNotWaitBehindLargeResponses(t *testing.T) {
	var isBlocking atomic.Bool
	blocked, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	c := startMock(t, func(e exchange) *pb.Response {
		if e.IsWrite() {
			return newApplied()
		}
		if isBlocking.Swap(false) { // This stops the read's whole connection, as its frame would on a slow link.
			close(blocked)
			<-release
		}
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: []*pb.Record{{Version: 1, Value: make([]byte, 500_000)}}}
	}).connect(Config{})
	submitGet := func(done func(*pb.Response)) {
		c.Submit(&pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("a")}}}, testTimeout, done)
	}
	for range 2 {
		result := make(chan *pb.Response, 1)
		submitGet(func(response *pb.Response) { result <- response })
		waitForValue(t, result)
	}
	waitUntilLocked(t, c, func() bool { return len(c.connections) == 2 })
	isBlocking.Store(true)
	submitGet(func(*pb.Response) {})
	waitForValue(t, blocked)
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, submitPut(c, "a")).Outcome)
}
