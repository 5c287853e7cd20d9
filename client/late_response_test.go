package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestLateResponseOfAbandonedAttemptEndsTheRead(t *testing.T) {
	cluster, receive := startManualMock(t)
	c, result := cluster.connect(Config{}), make(chan *pb.Response, 1)
	request := &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("a")}}}
	call := c.startCall(request, testTimeout/2, func(response *pb.Response) { result <- response })
	abandoned := receive()
	c.mutex.Lock()
	c.abandonAttempt(call, readClock())
	c.unlock()
	abandoned.respond(newApplied())
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, result).Outcome)
}

func TestLateRejectionsEndTheDoubtOnlyOnceEveryAttemptIsRejected(t *testing.T) {
	const abandonedCount = 2
	for rejectedCount, expected := range []pb.Outcome{pb.Outcome_OUTCOME_UNKNOWN, pb.Outcome_OUTCOME_UNKNOWN, pb.Outcome_OUTCOME_REJECTED} {
		cluster, receive := startManualMock(t)
		c, result := cluster.connect(Config{}), make(chan *pb.Response, 1)
		request := &pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte("a")}}}}
		call := c.startCall(request, testTimeout, func(response *pb.Response) { result <- response })
		var abandoned []exchange
		for range abandonedCount {
			abandoned = append(abandoned, receive())
			c.mutex.Lock()
			c.abandonAttempt(call, readClock())
			c.unlock()
		}
		last := receive()
		for _, attempt := range abandoned[:rejectedCount] {
			attempt.respond(newRejection(ReasonOverloaded, "late"))
			attempt.respond(newRejection(ReasonOverloaded, "a duplicate counts for nothing"))
		}
		require.Eventually(t, func() bool {
			c.mutex.Lock()
			defer c.unlock()
			return countAbandonedCalls(c) == abandonedCount-rejectedCount
		}, testTimeout, time.Millisecond)
		last.respond(newRejection(ReasonInvalid, "final"))
		require.Equal(t, expected, waitForValue(t, result).Outcome, "%d late rejections", rejectedCount)
	}
}

func countAbandonedCalls(c *testClient) (count int) {
	for _, connection := range c.connections {
		if connection != nil {
			count += len(connection.abandonedCalls)
		}
	}
	return count
}
