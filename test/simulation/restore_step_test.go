package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

func newRestoreStep(action pb.RestoreStep_Action, runID uint64, records ...*pb.Record) *pb.Request {
	fence := &pb.RestoreFence{Start: []byte(rangeKeyPrefix), End: keys.PrefixEnd([]byte(rangeKeyPrefix)), RunId: runID}
	return &pb.Request{RestoreStep: &pb.RestoreStep{Action: action, Fence: fence, Records: records}}
}

// Checkouts run throughout, and the leader of the fenced keys loses power after each step.
func TestFenceAdmitsOnlyTheLatestRunThroughFailovers(t *testing.T) {
	for seed := range uint64(4) {
		runParallel(t, fmt.Sprint(seed), func(t *testing.T) {
			c := NewCluster(t, Options{Seed: seed, SplitKeys: [][]byte{[]byte("p04#")}})
			w := c.NewWatcher(&pb.WatchRequest{Start: []byte(rangeKeyPrefix)})
			w.Connect()
			c.WaitUntil("the watch is established", func() bool { return w.IsEstablished })
			for range 8 {
				client := c.NewClient()
				var sendCheckout func()
				sendCheckout = func() {
					id := c.Rand().Uint32()
					order, seat := NewPut(fmt.Sprint("order/", id), ""), NewPut(fmt.Sprint(formatRangePartition(0), id), "sold")
					client.retry(newWrite(order.Txn.Mutations[0], seat.Txn.Mutations[0]), requestTimeout, func(response *pb.Response) {
						c.After(response.Failure.RetryDelay()/10, sendCheckout)
					})
				}
				c.After(c.DrawDuration(0, 10*time.Millisecond), sendCheckout)
			}
			c.RunFor(100 * time.Millisecond)
			fenced := requireApplied(t, c, newRestoreStep(pb.RestoreStep_ACTION_FENCE, 1)).RestoreStatus
			require.NotEmpty(t, fenced.Links)
			restored := &pb.Record{Key: []byte(formatRangePartition(0) + "a"), Value: []byte("free")}
			for _, step := range []*pb.Request{
				newRestoreStep(pb.RestoreStep_ACTION_TAKE_OVER, 2), newRestoreStep(pb.RestoreStep_ACTION_CLEAR, 2),
				newRestoreStep(pb.RestoreStep_ACTION_LOAD, 2, restored),
			} {
				requireApplied(t, c, step)
				c.RunFor(100 * time.Millisecond)
				c.FindLeader(rangeKeyPrefix).LosePower(true)
				c.Heal()
			}
			var late *pb.Response
			c.NewClient().retry(newRestoreStep(pb.RestoreStep_ACTION_CLEAR, 1), requestTimeout, func(response *pb.Response) { late = response })
			c.WaitUntil("the first run's step ends", func() bool { return late != nil })
			require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, late.Outcome)
			requireApplied(t, c, newRestoreStep(pb.RestoreStep_ACTION_RELEASE, 1))

			w.Check()
			lastEvents := w.Events[len(w.Events)-2:]
			require.Equal(t, pb.WatchEvent_KIND_DELETE_RANGE, lastEvents[0].Kind)
			require.Equal(t, restored.Value, lastEvents[1].Record.Value)
			final := requireApplied(t, c, newRestoreStep(pb.RestoreStep_ACTION_READ, 2)).RestoreStatus
			require.True(t, slices.EqualFunc(fenced.Links, final.Links, (*pb.TxnLink).EqualVT), "a transaction committed under the fence")
		})
	}
}
