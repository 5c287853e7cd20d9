package simulation

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// neighborSeat shares the partition of leftSeat.
var neighborSeat = FormatTxnKey(leftPartition, "b")

// holdRelease returns once the transaction that takes leftSeat has been acknowledged. Its coordinator's releases stay in the network.
func (s txnScenario) holdRelease(others ...*pb.Request) *Filter {
	checkout, held := s.holdStep(txnSteps["release"], addOperations(newCheckout("first", homeSeat, leftSeat), others...))
	s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, checkout)
	return held
}

// executeUnrecorded is for the requests that no history models.
func (s txnScenario) executeUnrecorded(m *Machine, request *pb.Request) (response *pb.Response) {
	m.Send(request, func(received *pb.Response) { response = received })
	s.WaitUntil("the request is answered", func() bool { return response != nil })
	s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
	return response
}

func (s txnScenario) waitForEvent(w *Watcher, kind pb.WatchEvent_Kind, key string) (index int) {
	s.WaitUntil(fmt.Sprintf("the watch reports %v of %s", kind, key), func() bool {
		index = slices.IndexFunc(w.Events, func(event *pb.WatchEvent) bool { return event.Kind == kind && string(event.Record.Key) == key })
		return index >= 0
	})
	return index
}

func TestWatchReportsTransactionBeforeLaterWrite(t *testing.T) {
	type variant struct {
		seats  []string
		change func(txnScenario)
	}
	runTxnScenarios(t, map[string]variant{
		"plain":       {seats: []string{neighborSeat}},
		"home":        {seats: []string{neighborSeat, rightSeat}},
		"participant": {seats: []string{rightSeat, neighborSeat}},
		"split":       {[]string{neighborSeat}, func(s txnScenario) { s.splitAt(leftPartition) }},
		"new leader":  {[]string{neighborSeat}, func(s txnScenario) { s.gatherLeaders(s.other) }},
	}, func(s txnScenario, v variant) {
		watcher := s.establishMultiplexedWatches(s.other, &pb.WatchRequest{}, 1)[0]
		held := s.holdRelease()
		if v.change != nil {
			v.change(s)
		}
		s.executeTxn(newCheckout("second", v.seats...))
		s.RunFor(100 * time.Millisecond)
		held.Release()
		s.Less(s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, leftSeat), s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, neighborSeat))
	})
}

// The checkers of keys ignore the partitions of the range workload.
func TestWatchReportsTransactionBeforeLaterBulkWrite(t *testing.T) {
	home, earlier, partition := formatRangePartition(0), formatRangePartition(1), formatRangePartition(2)
	runTxnScenarios(t, map[string]*pb.Request{
		"load":          {Load: &pb.LoadRequest{Records: []*pb.Record{{Key: []byte(earlier)}, {Key: []byte(partition + "c")}}}},
		"delete after":  {DeleteRange: &pb.DeleteRangeRequest{Start: []byte(partition + "c"), End: keys.PrefixEnd([]byte(partition)), IdempotencyKey: []byte("once")}},
		"delete before": {DeleteRange: &pb.DeleteRangeRequest{Start: []byte(earlier), End: []byte(partition + "a"), IdempotencyKey: []byte("once")}},
	}, func(s txnScenario, write *pb.Request) {
		watcher := s.establishWatch(s.other, &pb.WatchRequest{Start: []byte(partition), End: keys.PrefixEnd([]byte(partition))})
		held := s.Network.Hold(func(p *Packet) bool { return p.From == s.follower && txnSteps["release"].matchPacket(p) })
		s.executeUnrecorded(s.follower, newCheckout("first", home, partition+"b"))
		s.executeUnrecorded(s.other, write.CloneVT())
		held.Release()
		s.WaitUntil("the watch reports both writes", func() bool { return len(watcher.Events) == 2 })
		s.Equal(partition+"b", string(watcher.Events[0].Record.Key))
	})
}

func TestWatchReportsTransactionBeforeLaterExpiry(t *testing.T) {
	runTxnScenarios(t, map[string]bool{"untouched": false, "replaced": true}, func(s txnScenario, isReplaced bool) {
		watcher, hold := s.establishWatch(s.other, &pb.WatchRequest{}), FormatTxnKey(leftPartition, "hold")
		s.executeTxn(newPutIfAbsent(hold, "held", 100*time.Millisecond))
		held := s.holdRelease()
		if s.RunFor(time.Second); isReplaced {
			s.executeTxn(newCheckout("second", rightSeat, hold))
		}
		held.Release()
		s.Less(s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, leftSeat), s.waitForEvent(watcher, pb.WatchEvent_KIND_EXPIRE, hold))
	})
}

// The second transaction's increment alone would give a value that the counter never had.
func TestWatchReportsReservedIncrementsInCommitOrder(t *testing.T) {
	runCounterScenario(t, func(s txnScenario) {
		watcher, larger := s.establishWatch(s.other, &pb.WatchRequest{}), newBoundedIncrement(leftPartition, 10)
		larger.Txn.Mutations[0].Delta = 5
		held := s.holdRelease(newBoundedIncrement(leftPartition, 10))
		s.executeTxn(addOperations(newCheckout("second", rightSeat), larger))
		first := watcher.Events[s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, FormatTxnKey(leftPartition, "counter"))]
		s.Equal("1", string(first.Record.Value))
		held.Release()
		checkWatchers(s.Cluster, watcher)
	})
}

func TestWatchReportsUnacknowledgedTransactionBeforeWriteOfItsReader(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		watcher := s.establishWatch(s.other, &pb.WatchRequest{})
		_, held := s.holdStep(txnSteps["commit"], newCheckout("first", homeSeat, leftSeat))
		s.Network.Block(s.leader, s.follower)
		held.Release()
		s.RunFor(20 * time.Millisecond)
		s.requireOwner(homeSeat, "first")
		s.executeTxn(newCheckout("second", neighborSeat))
		s.Network.Heal()
		s.Less(s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, leftSeat), s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, neighborSeat))
	})
}

func TestWatchedWritePassesUndecidedTransaction(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		watcher := s.establishWatch(s.other, &pb.WatchRequest{})
		checkout, resume := s.prepareTxn(newCheckout("first", homeSeat, leftSeat))
		start := s.Elapsed()
		s.executeTxn(newCheckout("second", neighborSeat))
		s.executeTxn(newCheckout("third", rightSeat, FormatTxnKey(leftPartition, "c")))
		passed := s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, FormatTxnKey(leftPartition, "c"))
		s.Less(s.Elapsed()-start, 100*time.Millisecond)
		resume()
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, checkout)
		s.Zero(s.follower.Node().GetTxnStats().Counters.Restarts.Load())
		s.Less(passed, s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, leftSeat))
	})
}

func TestWatchedWriteWaitsForSilentHome(t *testing.T) {
	runTxnScenarios(t, map[string]bool{"release arrives": true, "home answers": false}, func(s txnScenario, isReleased bool) {
		watcher := s.establishWatch(s.other, &pb.WatchRequest{})
		s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
		releases := s.holdRelease()
		queries := s.Network.Hold(matchResolution(pb.TxnResolution_KIND_QUERY).matchPacket)
		write := s.sendTxn(s.other, newCheckout("second", neighborSeat))
		s.executeTxn(newCheckout("third", rightSeat))
		s.RunFor(300 * time.Millisecond)
		s.Nil(write.Response)
		if isReleased {
			releases.Release()
		} else {
			queries.Release()
		}
		s.requireEventWithin(100*time.Millisecond, watcher, pb.WatchEvent_KIND_PUT, neighborSeat, "second")
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, write)
		checkWatchers(s.Cluster, watcher)
	})
}

func TestWatchMarkWaitsForTransaction(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		watchers := append(s.establishMultiplexedWatches(s.other, &pb.WatchRequest{Start: []byte(leftSeat)}, 2), s.establishWatch(s.other, &pb.WatchRequest{}))
		s.holdRelease()
		commitTime, responseCounts := s.Now(), []int{watchers[0].stepCount, watchers[1].stepCount, watchers[2].stepCount}
		s.RunFor(1800 * time.Millisecond) // The home's sweeper sends the release after 2 s.
		for index, w := range watchers {
			s.LessOrEqual(w.CompleteBefore, commitTime.Add(maxLogTimeLead))
			s.Greater(w.stepCount, responseCounts[index], "watcher %d got no response", index)
		}
		checkWatchers(s.Cluster, watchers...)
	})
}

// Without a watch, a write passes the transaction.
func TestWatchBeginsWithRecordsOfEarlierTransaction(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.holdRelease()
		s.executeTxn(newCheckout("second", neighborSeat))
		watcher := s.establishWatch(s.other, &pb.WatchRequest{IncludeExisting: true})
		s.requireEventWithin(0, watcher, pb.WatchEvent_KIND_EXISTING, leftSeat, "first")
		checkWatchers(s.Cluster, watcher)
	})
}

// Each release must follow earlier ones, which come from other coordinators. At one commit for each, the locks would pile up.
func TestWatchedCounterServesOverlappingTransactions(t *testing.T) {
	runCounterScenario(t, func(s txnScenario) {
		const checkoutCount, interval = 600, 200 * time.Microsecond
		watcher := s.establishWatch(s.other, &pb.WatchRequest{})
		for index := range checkoutCount {
			order := newCheckout("buyer", FormatTxnKey(homePartition, strconv.Itoa(index)))
			s.sendTxn(s.Machines[index%len(s.Machines)], addOperations(order, newBoundedIncrement(leftPartition, checkoutCount)))
			s.RunFor(interval)
		}
		s.requireEventWithin(100*time.Millisecond, watcher, pb.WatchEvent_KIND_PUT, FormatTxnKey(leftPartition, "counter"), strconv.Itoa(checkoutCount))
		checkWatchers(s.Cluster, watcher)
	})
}

// A prepare that waited would leave its coordinator's window, so a backlog would grow without bound.
func TestPrepareDoesNotWaitForAbandonedIntentOfWatchedPartition(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		watcher := s.establishWatch(s.other, &pb.WatchRequest{})
		s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
		s.holdStep(txnSteps["commit"], newCheckout("first", homeSeat, leftSeat))
		s.RunFor(2 * time.Second)
		queries, start := s.Network.Hold(matchResolution(pb.TxnResolution_KIND_QUERY).matchPacket), s.Elapsed()
		s.executeTxn(newCheckout("second", rightSeat, neighborSeat))
		s.Less(s.Elapsed()-start, 100*time.Millisecond)
		queries.Release()
		s.requireEventWithin(100*time.Millisecond, watcher, pb.WatchEvent_KIND_PUT, neighborSeat, "second")
	})
}

// The watchers start before the faults, and nothing but transactions runs.
func TestWatchOrdersTransactionsUnderRandomFaults(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		options, injectFaults := drawOptions(seed), injectRandomFaults
		if seed%2 == 0 {
			options, injectFaults = drawMergeOptions(seed), injectRandomMerges
		}
		c := newWatchedCluster(t, options)
		watchers := []*Watcher{c.NewWatcher(&pb.WatchRequest{}), c.NewWatcher(&pb.WatchRequest{IncludeExisting: true})}
		for _, w := range watchers {
			w.MayMeetLocks, w.IsMultiplexed = true, true
			w.Connect()
		}
		c.StartTxnWorkload()
		checkWatchersUnderFaults(t, c, watchers, injectFaults, func() { healAndCheckTransactions(t, c) })
	})
}

func TestWriteRemovesAbandonedIntentOfWatchedPartitionOnceItHasSettled(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.establishWatch(s.other, &pb.WatchRequest{})
		s.prepareTxn(newCheckout("first", homeSeat, leftSeat))
		s.follower.Kill()
		s.RunFor(1600 * time.Millisecond)
		s.executeTxn(newCheckout("second", neighborSeat))
		s.RunFor(100 * time.Millisecond)
		s.Zero(s.leader.Node().GetTxnStats().LockCount)
	})
}
