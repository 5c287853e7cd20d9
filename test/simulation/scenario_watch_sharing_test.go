package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func (s *scenario) establishMultiplexedWatches(gateway *Machine, request *pb.WatchRequest, count int) (watchers []*Watcher) {
	for range count {
		w := s.NewWatcher(request.CloneVT())
		w.Gateway, w.IsMultiplexed = gateway, true
		w.Connect()
		s.WaitUntil("the watch is established", func() bool { return w.IsEstablished })
		watchers = append(watchers, w)
	}
	return watchers
}

// One member of a cohort stops acknowledging, one resumes from a shared cursor, and one leaves.
func TestWatchersOfEqualRequestsAreIndependent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const writeCount = pb.MaxUnacknowledgedWatchResponses + 100
		watchers := s.establishMultiplexedWatches(s.leader, &pb.WatchRequest{}, 5)
		stalled, resumed, departed, prompt := watchers[1], watchers[2], watchers[3], watchers[4]
		stalled.ProcessingTime = time.Minute
		for index := range writeCount {
			s.executeUnrecordedThrough(s.leader, NewPut("z#", fmt.Sprint(index)))
			s.requireEventWithin(25*time.Millisecond, prompt, pb.WatchEvent_KIND_PUT, "z#", fmt.Sprint(index))
			if index == 50 {
				departed.Disconnect()
			} else if index%100 == 0 {
				resumed.Connect()
			}
		}
		s.InDelta(pb.MaxUnacknowledgedWatchResponses, len(stalled.Events), 20)
		s.LessOrEqual(len(stalled.Events), pb.MaxUnacknowledgedWatchResponses)
		departed.Connect()
		checkWatchers(s.Cluster, watchers...)
	}, withUniformDisks)
}

// W4, W6: watchers of one parent, and of a part of each, on nodes with and without replicas.
func TestWatchersOfEachParentFollowMergesAndSplits(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		txnScenario{s.scenario}.addNode()
		watchersByKey := map[string][]*Watcher{}
		for _, m := range s.Machines {
			for key, request := range map[string]*pb.WatchRequest{leftKey: {End: []byte(splitKey)}, rightKey: {Start: []byte(splitKey)}} {
				w := s.NewWatcher(request)
				w.Gateway, w.IsMultiplexed = m, true
				watchersByKey[key] = append(watchersByKey[key], w)
			}
		}
		var watchers []*Watcher
		for _, key := range []string{leftKey, rightKey} {
			watchersByKey[key] = append(watchersByKey[key], s.NewWatcher(&pb.WatchRequest{Start: []byte(leftKey), End: []byte(rightKey + "~")}))
			watchers = append(watchers, watchersByKey[key]...)
		}
		for _, w := range watchers {
			w.Connect()
			s.WaitUntil("the watch is established", func() bool { return w.IsEstablished })
		}
		merge := func() { s.mergeUntilDone(splitKey) }
		split := func() { s.sendUntilCutover(s.NewSplitCommand(splitKey, pb.Cut_CUT_LINK)) }
		for round, change := range []func(){merge, split, merge} {
			change()
			for _, key := range []string{leftKey, rightKey} {
				s.put(key, fmt.Sprint("round", round))
				for _, w := range watchersByKey[key] {
					s.requireEventWithin(150*time.Millisecond, w, pb.WatchEvent_KIND_PUT, key, fmt.Sprint("round", round))
				}
			}
			now := s.Now()
			s.RunFor(2 * time.Second)
			for index, w := range watchers {
				s.Greater(w.CompleteBefore, now, "watcher %d has no progress in round %d", index, round)
			}
		}
		checkWatchers(s.Cluster, watchers...)
	}, withUniformDisks)
}

// W5: a step is in the network while the shards of the home and of both participants merge.
func TestWatchReportsTransactionWhoseLocksAMergeInherits(t *testing.T) {
	runTxnScenarios(t, txnSteps, func(s txnScenario, step stepMatcher) {
		s.splitAt(8)
		watchers := s.establishMultiplexedWatches(s.other, &pb.WatchRequest{}, 2)
		operation, held := s.holdStep(step, newCheckout("first", homeSeat, leftSeat, rightSeat))
		s.mergeUntilDone(formatPartition(8))
		s.mergeUntilDone(formatPartition(4))
		held.Release()
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operation)
		for _, seat := range []string{homeSeat, leftSeat, rightSeat} {
			s.requireEventWithin(maxLockDelay, watchers[1], pb.WatchEvent_KIND_PUT, seat, "first")
		}
		checkWatchers(s.Cluster, watchers...)
	})
}
