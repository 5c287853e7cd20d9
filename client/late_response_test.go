package client

import (
	"testing"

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
