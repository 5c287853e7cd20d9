package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/eventloop"
)

func waitUntilLocked(t *testing.T, c *Client, condition func() bool) {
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
	node.paused.Store(true)
	node.closeConnections()
	waitUntilLocked(t, c, func() bool { return !c.selector.HasConnection() })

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

	node.paused.Store(false)
	node.closeConnections()
	for index := range writeCount {
		require.Equal(t, fmt.Sprint(index), string(receive().FirstKey()))
	}
}

// checkAttemptAfter runs the periodic checks of an attempt as if duration had
// passed while no other goroutine of the client ran.
func checkAttemptAfter(c *Client, attemptID uint64, duration time.Duration) {
	call := c.inFlight.findCall(attemptID)
	for now := call.SentAt; now < call.SentAt+duration && call.connection != nil; now += c.selector.GetCheckInterval() {
		c.checkAttempt(call, now)
	}
}

func TestUnreadResponseKeepsConnectionAndAttempt(t *testing.T) {
	if !eventloop.IsSupported {
		t.Skip("Socket.HasUnreadBytes needs Linux")
	}
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("ShareEventLoops=", isShared), func(t *testing.T) {
			cluster, receive := startManualMock(t)
			c := cluster.connect(Config{ShareEventLoops: isShared})
			// This callback stops the receiver, as a lack of CPU would.
			stopped, resumed := make(chan struct{}), make(chan struct{})
			c.Submit(newPut("a"), testTimeout, func(*pb.Response) {
				close(stopped)
				<-resumed
			})
			receive().respond(newApplied())
			waitForValue(t, stopped)
			result, attempt := submitPut(c, "b"), receive()
			attempt.respond(newApplied())
			connection := c.connections[0]
			waitUntilLocked(t, c, connection.socket.Socket.HasUnreadBytes)

			c.mutex.Lock()
			checkAttemptAfter(c, attempt.Id, 10*c.config.AttemptTimeout)
			c.unlock()
			close(resumed)
			stats := c.Stats()
			require.Equal(t, Stats{RequestCount: 2, AttemptCount: 2, WriteCount: 2, WriteAttemptCount: 2, DialCount: 1}, stats)
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, result).Outcome)
		})
	}
}

func TestPingTimesOutOnlyAfterItIsWritten(t *testing.T) {
	const interval = time.Second
	for name, test := range map[string]struct {
		connection      *connection
		expectedTimeout time.Duration // zero for none
	}{
		"writer has not run":   {&connection{}, 0},
		"socket is full":       {&connection{sender: sender{isWriting: true}}, 2 * interval},
		"ping is written late": {&connection{sender: sender{pingWrittenAt: 5 * interval}}, 6 * interval},
	} {
		t.Run(name, func(t *testing.T) {
			test.connection.pingedAt = interval
			for now := interval; now < 10*interval; now += interval {
				isAlive := test.expectedTimeout == 0 || now < test.expectedTimeout
				require.Equal(t, isAlive, test.connection.checkLiveness(now, interval), "at %v", now)
			}
		})
	}
}
