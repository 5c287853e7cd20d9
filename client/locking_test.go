package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

func TestSocketsAreServedWhileClientMutexIsHeld(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("ShareEventLoops=", isShared), func(t *testing.T) {
			const writeCount = 20
			cluster, receive := startManualMock(t)
			c := cluster.connect(Config{ShareEventLoops: isShared})
			var results []<-chan *pb.Response
			var attempts []exchange
			for range writeCount {
				results, attempts = append(results, submitPut(c, "a")), append(attempts, receive())
			}
			func() {
				c.mutex.Lock()
				defer c.unlock()
				for _, attempt := range attempts {
					attempt.respond(newApplied())
				}
				c.connections[0].sender.sendQuery(nodeselect.NewPing())
				require.Eventually(t, func() bool {
					c.inbox.mutex.Lock()
					defer c.inbox.mutex.Unlock()
					return len(c.inbox.batches) == writeCount+1
				}, testTimeout, time.Millisecond)
			}()
			for _, result := range results {
				require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, result).Outcome)
			}
		})
	}
}

// submitUnencoded returns once a write of key is an attempt on node 0, which is not encoded until resume is called.
func submitUnencoded(t *testing.T, c *testClient, key string) (result chan *pb.Response, resume func()) {
	c.mutex.Lock()
	connection := c.connections[0]
	c.unlock()
	connection.sender.mutex.Lock()
	result = make(chan *pb.Response, 1)
	go c.Submit(newPut(key), testTimeout, func(response *pb.Response) { result <- response })
	waitUntilLocked(t, c, func() bool { return connection.attempts.getCount() == 1 })
	return result, connection.sender.mutex.Unlock
}

func TestEncodingDelaysNoOtherConnection(t *testing.T) {
	c, cluster, receive := connectToLeader(t)
	c.mutex.Lock()
	c.selector.LearnRoute(cluster.newRoute(3, 2, "", "m", 0))
	c.unlock()
	_, resume := submitUnencoded(t, c, "a")
	defer resume()
	result := submitPut(c, "z")
	receive().respond(newApplied())
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, result).Outcome)
}

func TestResultWaitsUntilRequestIsEncoded(t *testing.T) {
	cluster, _ := startManualMock(t)
	c := cluster.connect(Config{})
	result, resume := submitUnencoded(t, c, "a")
	c.Close()
	require.Empty(t, result, "the caller could overwrite its request")
	resume()
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, waitForValue(t, result).Outcome)
}

func TestRetryWaitsUntilPreviousAttemptIsEncoded(t *testing.T) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{NaiveRetries: true})
	_, resume := submitUnencoded(t, c, "a")
	cluster.nodes[0].closeConnections()
	waitUntilLocked(t, c, func() bool { return c.schedule.getFirstCall().connection == nil })
	submitPut(c, "b")
	require.Equal(t, "b", string(receive().FirstKey()))
	resume()
	retried := receive()
	require.Equal(t, "a", string(retried.FirstKey()))
	require.True(t, retried.WriteID().InDoubt)
}
