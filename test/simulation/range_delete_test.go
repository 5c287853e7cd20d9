package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

func newRangeDelete(idempotencyKey string) *pb.Request {
	return &pb.Request{DeleteRange: &pb.DeleteRangeRequest{
		Start: []byte(rangeKeyPrefix), End: keys.PrefixEnd([]byte(rangeKeyPrefix)), IdempotencyKey: []byte(idempotencyKey),
	}}
}

// requireApplied keeps request out of the history, whose markers a range delete would remove.
func requireApplied(t *testing.T, c *Cluster, request *pb.Request) (response *pb.Response) {
	c.NewClient().retry(request, requestTimeout, func(result *pb.Response) { response = result })
	c.WaitUntil("the request ends", func() bool { return response != nil })
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
	return response
}

func fillRangePartitions(t *testing.T, c *Cluster, value string) {
	for index := range rangePartitionCount {
		requireApplied(t, c, NewPut(formatRangePartition(index)+"a", value))
	}
}

func readRangePartitions(t *testing.T, c *Cluster) (values []string) {
	for index := range rangePartitionCount {
		values = append(values, string(requireApplied(t, c, NewGet(formatRangePartition(index)+"a")).Records[0].Value))
	}
	return values
}

func TestRepeatedRangeDeleteDeletesOnlyTheRestAfterSplitsAndPowerLoss(t *testing.T) {
	for _, cut := range []pb.Cut{pb.Cut_CUT_LINK, pb.Cut_CUT_COPY} {
		runParallel(t, cut.String(), func(t *testing.T) {
			c := NewCluster(t, Options{Seed: 1, SplitKeys: [][]byte{[]byte(formatRangePartition(2))}})
			waitForBoundary := func(key string) {
				c.WaitUntil("the split completes", func() bool { return string(c.FindRoute(key).GetShard().GetStart()) == key })
			}
			fillRangePartitions(t, c, "old")
			var releases []func()
			for _, m := range c.Machines {
				releases = append(releases, m.Stall("checkpoint.after"))
			}
			c.Split(formatRangePartition(1), cut)
			require.Equal(t, formatRangePartition(2), string(requireApplied(t, c, newRangeDelete("first")).Remainder.Start))
			for _, release := range releases {
				release()
			}
			waitForBoundary(formatRangePartition(1))
			require.Equal(t, []string{"", "", "old", "old"}, readRangePartitions(t, c))

			fillRangePartitions(t, c, "new")
			c.Split(formatRangePartition(3), cut)
			waitForBoundary(formatRangePartition(3))
			for _, m := range c.Machines {
				m.LosePower(false)
			}
			c.Heal()
			var replayed []bool
			for part := newRangeDelete("first").DeleteRange; part != nil; {
				response := requireApplied(t, c, &pb.Request{DeleteRange: part})
				part, replayed = response.Remainder, append(replayed, response.Replayed)
			}
			require.Equal(t, []bool{true, false, false}, replayed)
			require.Equal(t, []string{"new", "new", "", ""}, readRangePartitions(t, c))
			c.Check()
		})
	}
}

// The second part's result outlasts that of the first.
func TestRangeDeleteWithAnExpiredIdempotencyKeyDeletesEveryPart(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, Options{Seed: 1, SplitKeys: [][]byte{[]byte(formatRangePartition(2))}})
	for _, delay := range []time.Duration{0, pb.IdempotencyWindow + time.Second} {
		c.RunFor(delay)
		fillRangePartitions(t, c, "held")
		requireApplied(t, c, &pb.Request{DeleteRange: requireApplied(t, c, newRangeDelete("nightly")).Remainder})
		require.Equal(t, make([]string, rangePartitionCount), readRangePartitions(t, c))
	}
}

func TestRangeDeleteIsNotStarvedByTransactionsInOtherPartitions(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, Options{Seed: 1, SplitKeys: [][]byte{[]byte("p04#")}})
	for range 32 {
		client := c.NewClient()
		var sendCheckout func(*pb.Response)
		sendCheckout = func(*pb.Response) {
			id := c.Rand().Uint32()
			order, seat := NewPut(fmt.Sprint("order/", id), ""), NewPut(fmt.Sprint(rangeKeyPrefix, id), "")
			client.retry(newWrite(order.Txn.Mutations[0], seat.Txn.Mutations[0]), requestTimeout, sendCheckout)
		}
		c.After(c.DrawDuration(0, 10*time.Millisecond), func() { sendCheckout(nil) })
	}
	c.RunFor(200 * time.Millisecond)
	var response *pb.Response
	c.FindLeader(rangeKeyPrefix).Send(newRangeDelete("first"), func(result *pb.Response) { response = result })
	require.True(t, c.RunUntil(func() bool { return response != nil }, 300*time.Millisecond))
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome)
}

func TestRangeDeleteHidesNoExpiryFromAWatch(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, Options{Seed: 1})
	w := c.NewWatcher(&pb.WatchRequest{Start: []byte(formatRangePartition(1)), End: []byte(formatRangePartition(2))})
	w.Connect()
	c.WaitUntil("the watch is established", func() bool { return w.IsEstablished })
	holds := newWrite()
	for index := range uint64(100) {
		key := fmt.Append(nil, formatRangePartition(1), index)
		holds.Txn.Mutations = append(holds.Txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: key, TtlMs: 10 + 10*index})
	}
	requireApplied(t, c, holds)
	c.RunFor(750 * time.Millisecond)
	start := c.Elapsed()
	requireApplied(t, c, newRangeDelete("first"))
	require.Less(t, c.Elapsed()-start, 100*time.Millisecond, "the delete waited for the remaining expiries")
	w.Check()
	require.Equal(t, pb.WatchEvent_KIND_DELETE_RANGE, w.Events[len(w.Events)-1].Kind)
}

func TestConditionsSeeARangeDelete(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, Options{Seed: 1})
	requireApplied(t, c, NewPut(rangeKeyPrefix+"applied", "held"))
	requireApplied(t, c, NewGet(rangeKeyPrefix+"applied"))
	defer c.FindLeader(rangeKeyPrefix).Stall("apply.before")()
	requireApplied(t, c, NewPut(rangeKeyPrefix+"unapplied", "held"))
	requireApplied(t, c, newRangeDelete("first"))
	for _, key := range []string{rangeKeyPrefix + "applied", rangeKeyPrefix + "unapplied"} {
		put := NewPut(key, "held")
		put.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: []byte(key)}}
		requireApplied(t, c, put)
	}
}
