package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/eventloop"
)

func waitUntilLocked(t *testing.T, c *testClient, condition func() bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		c.mutex.Lock()
		defer c.unlock()
		return condition()
	}, testTimeout, time.Millisecond)
}

func TestOnlyOneWaitingCallPollsForConnection(t *testing.T) {
	cluster, receive := startManualMock(t)
	c, node := cluster.connect(Config{}), cluster.nodes[0]
	// Calls keep their order only within one queue, so none may wait for a route.
	route := cluster.newRoute(2, 1, "", "", 0)
	route.Shard.Replicas, route.Addresses = route.Shard.Replicas[:1], route.Addresses[:1]
	routed := submitPut(c, "routed")
	receive().respond(newApplied(route))
	waitForValue(t, routed)
	node.handshakeGate.Lock()
	resumeHandshakes := sync.OnceFunc(node.handshakeGate.Unlock)
	defer resumeHandshakes()
	node.closeConnections()
	waitUntilLocked(t, c, func() bool {
		return !slices.ContainsFunc(c.connections, func(open *connection) bool { return open != nil })
	})

	const writeCount = 100
	expired := make(chan *pb.Response, 1)
	c.Submit(newPut("first"), 2*connectionPollInterval, func(response *pb.Response) { expired <- response })
	for index := range writeCount {
		submitPut(c, fmt.Sprint(index))
	}
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, waitForValue(t, expired).Outcome)
	pollingCount := 0
	c.mutex.Lock()
	for _, call := range c.schedule.listCalls() {
		if call.wakeAt < call.deadline {
			pollingCount++
		}
	}
	c.unlock()
	require.Equal(t, 1, pollingCount)

	resumeHandshakes()
	for index := range writeCount {
		require.Equal(t, fmt.Sprint(index), string(receive().FirstKey()))
	}
}

func TestUnreadResponseKeepsConnectionAndAttempt(t *testing.T) {
	if !eventloop.IsSupported {
		t.Skip("Socket.HasUnreadBytes needs Linux")
	}
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("ShareEventLoops=", isShared), func(t *testing.T) {
			cluster, receive := startManualMock(t)
			c := cluster.connect(Config{ShareEventLoops: isShared, AttemptTimeout: maxWriteTimeout / 20})
			resume := stopReceiver(t, c, receive)
			result := make(chan *pb.Response, 1)
			c.Submit(newPut("b"), time.Hour, func(response *pb.Response) { result <- response })
			receive().respond(newApplied())
			waitUntilLocked(t, c, c.connections[0].sender.socket.Socket.HasUnreadBytes)

			for range 10 * c.config.AttemptTimeout / (c.config.AttemptTimeout / 4) {
				stallCalls(c)
			}
			resume()
			stats := c.Stats()
			require.Equal(t, Stats{RequestCount: 2, AttemptCount: 2, WriteCount: 2, WriteAttemptCount: 2, DialCount: 1}, stats)
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, result).Outcome)
		})
	}
}

func TestSilentConnectionIsDroppedAlthoughEveryCallIsCanceled(t *testing.T) {
	cluster, _ := startManualMock(t)
	c := cluster.connect(Config{AttemptTimeout: 200 * time.Millisecond})
	cluster.nodes[0].paused.Store(true)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, cancel)
		_, err := c.Get(ctx, "a")
		return err != nil && c.Stats().DialCount > 1
	}, testTimeout, time.Millisecond)
}

func TestTimerReceivesResponseIfEventLoopIsLate(t *testing.T) {
	if !eventloop.IsSupported {
		t.Skip("event loops need Linux")
	}
	group, original := eventloop.NewGroup(1, func(int) {}), getSharedLoops
	getSharedLoops = func() *eventloop.Group { return group }
	t.Cleanup(func() { getSharedLoops = original })
	cluster, receive := startManualMock(t)
	config := Config{ShareEventLoops: true, AttemptTimeout: maxWriteTimeout / 5}
	c, other := cluster.connect(config), cluster.connect(config)
	defer stopReceiver(t, other, receive)()

	result := submitPut(c, "b")
	receive().respond(newApplied())
	waitUntilLocked(t, c, c.connections[0].sender.socket.Socket.HasUnreadBytes)
	for range testTimeout / (c.config.AttemptTimeout / 4) {
		stallCalls(c)
	}
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, result).Outcome)
	require.EqualValues(t, 1, c.Stats().WriteAttemptCount)
}

// stopReceiver blocks c's receiver in a callback, as a lack of CPU would stop it.
func stopReceiver(t *testing.T, c *testClient, receive func() exchange) (resume func()) {
	stopped, resumed := make(chan struct{}), make(chan struct{})
	c.Submit(newPut("a"), testTimeout, func(*pb.Response) {
		close(stopped)
		<-resumed
	})
	receive().respond(newApplied())
	waitForValue(t, stopped)
	return func() { close(resumed) }
}
