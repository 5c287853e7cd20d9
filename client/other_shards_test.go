package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestWaitingTransactionsHoldNeitherFlowNorWatermarkOfOthers(t *testing.T) {
	writeIDs := make(chan *pb.WriteID, 1)
	cluster := startMock(t, func(e exchange) *pb.Response {
		if string(e.Txn.Mutations[len(e.Txn.Mutations)-1].Key) == "z" {
			return nil
		}
		writeIDs <- e.WriteID().CloneVT()
		return newApplied()
	})
	c := cluster.connect(Config{})
	for index, bounds := range [][2]string{{"", "m"}, {"m", "t"}, {"t", ""}} {
		c.selector.LearnRoute(cluster.newRoute(uint64(2+index), 1, bounds[0], bounds[1], 0))
	}
	submitCheckout := func(otherKey string) <-chan *pb.Response {
		request, result := newPut("a"), make(chan *pb.Response, 1)
		request.Txn.Mutations = append(request.Txn.Mutations, newPut(otherKey).Txn.Mutations...)
		c.Submit(request, testTimeout, func(response *pb.Response) { result <- response })
		return result
	}
	for range 2000 {
		submitCheckout("z")
	}
	c.mutex.Lock()
	waitingQueueCount := len(c.waiting.queues)
	c.unlock()
	require.Equal(t, 1, waitingQueueCount, "the waiting transactions fill their flow")
	for _, otherKey := range []string{"a", "b", "n"} {
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, submitCheckout(otherKey)).Outcome, otherKey)
		id := waitForValue(t, writeIDs)
		require.Equal(t, id.Sequence, id.Watermark, otherKey)
	}
}

// The node holds a write to a locked key, which waits for the lock's home in another shard.
func TestKnownBugWriteToLockedKeyHoldsWatermark(t *testing.T) {
	writeIDs := make(chan *pb.WriteID, 1)
	c := startMock(t, func(e exchange) *pb.Response {
		select {
		case writeIDs <- e.WriteID().CloneVT():
		default:
		}
		if string(e.FirstKey()) == "locked" {
			return nil
		}
		return newApplied()
	}).connect(Config{AttemptTimeout: testTimeout})
	_, err := c.Put(t.Context(), "route", nil)
	require.NoError(t, err)
	waitForValue(t, writeIDs)
	c.Submit(newPut("locked"), testTimeout, func(*pb.Response) {})
	waitForValue(t, writeIDs)
	_, err = c.Put(t.Context(), "unlocked", nil)
	require.NoError(t, err)
	id := waitForValue(t, writeIDs)
	knownbugs.ExpectFailure(t, "LOAD-55", id.Watermark < id.Sequence, fmt.Sprintf("sequence %d has watermark %d", id.Sequence, id.Watermark))
}
