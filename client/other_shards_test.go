package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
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
func TestWriteToLockedKeyHoldsFewResults(t *testing.T) {
	const valueBytes = 30 << 10
	writeIDs := make(chan *pb.WriteID, 1)
	c := startMock(t, func(e exchange) *pb.Response {
		writeIDs <- e.WriteID().CloneVT()
		if string(e.FirstKey()) == "locked" {
			return nil
		}
		response := newApplied()
		response.Records = []*pb.Record{{Key: e.FirstKey(), Value: make([]byte, valueBytes), Version: 1}}
		return response
	}).connect(Config{AttemptTimeout: testTimeout})
	_, err := c.Put(t.Context(), "route", nil)
	require.NoError(t, err)
	waitForValue(t, writeIDs)
	c.Submit(newPut("locked"), testTimeout, func(*pb.Response) {})
	waitForValue(t, writeIDs)
	for range 100 {
		results := make(chan *pb.Response, 1)
		c.Submit(newPut("unlocked"), testTimeout, func(response *pb.Response) { results <- response })
		id := waitForValue(t, writeIDs)
		require.LessOrEqual(t, int(id.Sequence-id.Watermark), 1+maxHeldResultBytes/valueBytes)
		waitForValue(t, results)
	}
}

func TestWriteThatLockHasRefusedTakesNewSequenceUnlessInDoubt(t *testing.T) {
	for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_UNKNOWN} {
		writeIDs := make(chan *pb.WriteID, 2)
		c := startMock(t, func(e exchange) *pb.Response {
			if writeIDs <- e.WriteID().CloneVT(); len(writeIDs) == 2 {
				return newApplied()
			}
			return &pb.Response{Outcome: outcome, Failure: &pb.Failure{Reason: pb.Failure_REASON_OVERLOADED, Transient: true, LockTimeout: true}}
		}).connect(Config{})
		_, err := c.Put(t.Context(), "locked", nil)
		require.NoError(t, err)
		first, second := <-writeIDs, <-writeIDs
		require.Equal(t, outcome == pb.Outcome_OUTCOME_UNKNOWN, first.ClientLow == second.ClientLow && first.Sequence == second.Sequence)
	}
}
