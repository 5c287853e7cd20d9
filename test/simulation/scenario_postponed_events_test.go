package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// stallCheckout leaves a checkout of leftSeat unreleased, with a dead coordinator and an unavailable home.
func (s txnScenario) stallCheckout(isCommitted bool) *Filter {
	if isCommitted {
		s.holdRelease()
	} else {
		s.prepareTxn(newCheckout("first", homeSeat, leftSeat))
	}
	s.follower.Kill()
	s.follower.Start()
	return s.isolateHome()
}

func (s txnScenario) watchLeftPartition() *Watcher {
	return s.establishWatch(s.other, &pb.WatchRequest{Start: []byte(formatPartition(4))})
}

func TestWatchedPartitionServesWhileHomeIsUnavailable(t *testing.T) {
	type variant struct {
		isCommitted bool
		change      func(txnScenario)
	}
	runTxnScenarios(t, map[string]variant{
		"aborted":   {},
		"committed": {isCommitted: true},
		"split": {true, func(s txnScenario) {
			s.waitForChildren(s.Split(formatPartition(leftPartition), pb.Cut_CUT_LINK), s.Machines...)
		}},
		"new leader": {true, func(s txnScenario) { s.transferLeader(s.FindRoute(leftSeat).Shard.Id, s.other) }},
	}, func(s txnScenario, v variant) {
		watcher, hold, counter := s.watchLeftPartition(), FormatTxnKey(leftPartition, "hold"), FormatTxnKey(leftPartition, "counter")
		s.executeTxn(newPutIfAbsent(hold, "held", 500*time.Millisecond))
		isolated, tickets := s.stallCheckout(v.isCommitted), newBoundedIncrement(leftPartition, 100)
		first := s.sendTxn(s.other, newCheckout("second", neighborSeat))
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first)
		s.Less(first.getLatency(), maxLockDelay)
		if v.change != nil {
			v.change(s)
		}
		tickets.Txn.Mutations[0].Delta = 5
		for _, request := range []*pb.Request{addOperations(newCheckout("third", rightSeat, hold), tickets), NewGet(hold)} {
			later := s.sendTxn(s.other, request)
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, later)
			s.Less(later.getLatency(), 600*time.Millisecond, "only the first write waits for the home")
		}

		isolated.Release()
		expected := []string{"KIND_PUT hold=held", "KIND_PUT b=second", "KIND_EXPIRE hold=held", "KIND_PUT hold=third", "KIND_PUT counter=5"}
		if v.isCommitted {
			expected = slices.Insert(expected, 1, "KIND_PUT a=first")
		}
		s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, counter)
		var reported []string
		var lastCounter *pb.Record
		for _, event := range watcher.Events {
			if name, isInside := strings.CutPrefix(string(event.Record.Key), FormatTxnKey(leftPartition, "")); isInside && !strings.Contains(name, markerInfix) {
				reported = append(reported, fmt.Sprintf("%v %s=%s", event.Kind, name, event.Record.Value))
			}
			if string(event.Record.Key) == counter {
				lastCounter = event.Record
			}
		}
		s.Equal(expected, reported)
		s.True(lastCounter.EqualVT(s.executeTxn(NewGet(counter)).Records[0]))
		checkWatchers(s.Cluster, watcher)
	})
}

// The watch has no locked key, but its first events would repeat a write from before its start.
func TestWatchStartWaitsForPostponedEvents(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.watchLeftPartition()
		isolated, seat := s.stallCheckout(true), FormatTxnKey(leftPartition, "z")
		s.executeTxn(newCheckout("second", seat))
		s.After(time.Second, isolated.Release)
		watcher := s.establishWatch(s.other, &pb.WatchRequest{Start: []byte(seat), End: []byte(seat + "z"), IncludeExisting: true})
		s.requireOwner(leftSeat, "first")
		s.RunFor(100 * time.Millisecond)
		s.Len(watcher.Events, 1)
	})
}

// injectShardOutages takes the majority of one shard after another, while a node dies with its attempts.
func injectShardOutages(c *Cluster) {
	for range 3 {
		c.RunFor(time.Second)
		shardID, m := c.FindRoute(FormatTxnKey(c.Rand().IntN(16), "a")).GetShard().GetId(), c.waitForRunningMachine()
		isolated := c.Network.Drop(func(p *Packet) bool { return p.Message.Replica.GetShardId() == shardID })
		if c.Rand().IntN(2) == 0 {
			m.Kill()
			m.Start()
		}
		c.RunFor(c.DrawDuration(2*time.Second, 6*time.Second))
		isolated.Release()
	}
}

func TestWatchOrdersTransactionsThroughOutagesOfHomes(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		options := drawOptions(seed)
		options.InitialVersion, options.SplitKeys = ids.MaxClusterVersion, [][]byte{[]byte(formatPartition(4)), []byte(formatPartition(10))}
		c := newWatchedCluster(t, options)
		watcher := c.NewWatcher(&pb.WatchRequest{})
		watcher.MayMeetLocks = true
		watcher.Connect()
		c.StartTxnWorkload()
		checkWatchersUnderFaults(t, c, []*Watcher{watcher}, injectShardOutages, func() { healAndCheckTransactions(t, c) })
	})
}

// The restore covers only some keys of the partition, so another can be locked and written between its clear and its load.
func TestRestoredRecordFollowsEarlierWritesOfItsPartition(t *testing.T) {
	t.Parallel()
	for _, isHomeDown := range []bool{false, true} {
		s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
		watcher, restored := s.watchLeftPartition(), &pb.Record{Key: []byte(FormatTxnKey(leftPartition, "r"))}
		newStep := func(action pb.RestoreStep_Action, records ...*pb.Record) *pb.Request {
			fence := &pb.RestoreFence{Start: restored.Key, End: keys.PrefixEnd(restored.Key), RunId: 1}
			return &pb.Request{RestoreStep: &pb.RestoreStep{Action: action, Fence: fence, Records: records}}
		}
		requireApplied(t, s.Cluster, newStep(pb.RestoreStep_ACTION_FENCE))
		requireApplied(t, s.Cluster, newStep(pb.RestoreStep_ACTION_CLEAR))
		earlierKey := leftSeat
		if isHomeDown {
			isolated := s.stallCheckout(true)
			s.executeTxn(newCheckout("second", neighborSeat))
			s.After(time.Second, isolated.Release)
			earlierKey = neighborSeat
		} else {
			s.holdRelease()
		}
		requireApplied(t, s.Cluster, newStep(pb.RestoreStep_ACTION_LOAD, restored))
		s.Less(s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, earlierKey), s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, string(restored.Key)))
	}
}

// The release of the aborted checkout would log more postponed events than the disks have room for.
func TestAbortWaitsForDiskSpaceOfPostponedEvents(t *testing.T) {
	t.Parallel()
	s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
	s.moveHomeToNewNodes()
	watcher, isolated := s.watchLeftPartition(), s.stallCheckout(false)
	for range 6 {
		s.executeUnrecorded(s.other, NewPut(neighborSeat, strings.Repeat("x", 300<<10)))
	}
	s.RunFor(time.Second)
	freeDisks := []func(){s.leader.FillDisk(1200 << 10), s.other.FillDisk(1200 << 10), s.follower.FillDisk(1200 << 10)}
	s.RunFor(1500 * time.Millisecond)
	isolated.Release()
	s.RunFor(6 * time.Second)
	for _, m := range s.Machines {
		s.True(m.IsRunning(), m.Name)
	}
	s.executeUnrecorded(s.other, NewGet(rightSeat))
	for _, freeDisk := range freeDisks {
		freeDisk()
	}
	s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, neighborSeat)
}
