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
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

func getFirstConnection(c *Client) *connection {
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
func abandonLargePut(t *testing.T, c *Client, beforeTimeout func()) {
	request, result := newLargePut(), make(chan *pb.Response, 1)
	c.Submit(request, c.selector.GetCheckInterval(), func(response *pb.Response) { result <- response })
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
			c, err := New(t.Context(), Config{Endpoints: []string{address}, AttemptTimeout: 2 * testTimeout, ShareEventLoops: isShared})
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

func TestAbandonedRequestIsDiscardedOnlyAheadOfEveryAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		earlierCount, laterCount   int
		intervalBytes              uint64
		isWindowLimited, isDropped bool
	}{
		"alone":                {isDropped: true},
		"later attempts":       {laterCount: 3, isDropped: true},
		"earlier attempt":      {earlierCount: 1},
		"attempts over budget": {laterCount: 30},
		"fast link":            {intervalBytes: 600_000},
		"overloaded node":      {laterCount: 3, isWindowLimited: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, receive := startManualMock(t)
			c := cluster.connect(Config{})
			c.mutex.Lock()
			c.selector.LearnRoute(cluster.newRoute(2, 1, "", "", 0))
			c.unlock()
			for range test.earlierCount {
				submitPut(c, "a")
			}
			abandonLargePut(t, c, func() { receive() })
			for range test.laterCount {
				submitPut(c, "a")
			}

			// The loopback device cannot be the limit, so the samples are those of a slow link.
			connection := getFirstConnection(c)
			c.mutex.Lock()
			defer c.unlock()
			c.selector.RecordSendSample(connection.node, nodeselect.SendSample{}, readClock())
			connection.abandonedBytes = 10 * slowLinkChunkBytes
			sample := nodeselect.SendSample{BacklogBytes: 1_000_000, IsLinkLimited: !test.isWindowLimited}
			now := readClock()
			c.recordSendSample(connection, sample, now)
			require.NoError(t, connection.failure)
			sample.AcknowledgedBytes, sample.BacklogBytes = test.intervalBytes, sample.BacklogBytes-test.intervalBytes
			c.recordSendSample(connection, sample, now+c.selector.GetCheckInterval())
			require.Equal(t, test.isDropped, connection.failure != nil)
		})
	}
}

func TestBacklogOfNodeThatDoesNotReadIsNotLinkLimited(t *testing.T) {
	if !eventloop.IsSupported {
		t.Skip("Socket.GetSendState needs Linux")
	}
	node := startMock(t, func(exchange) *pb.Response { return nil }).nodes[0]
	address := startSlowLink(t, node.listener.Addr().String(), func() { <-t.Context().Done() })
	c, err := New(t.Context(), Config{Endpoints: []string{address}, AttemptTimeout: 8 * testTimeout})
	require.NoError(t, err)
	defer c.Close()
	c.Submit(newLargePut(), 2*testTimeout, func(*pb.Response) {})
	sender := &getFirstConnection(c).sender
	require.Eventually(t, func() bool {
		sample := sender.sampleBacklog(time.Second)
		return sample.BacklogBytes > 0 && !sample.IsLinkLimited
	}, testTimeout, 300*time.Millisecond)
}
