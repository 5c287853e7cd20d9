package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// Each write of the other key brings a response, and so a mark.
func TestWatchMarkWaitsForExpiry(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"same leader": func(*scenario) {},
		"new leader":  func(s *scenario) { s.transferLeader(s.FindRoute(leftKey).Shard.Id, s.other) },
	}, func(s *scenario, change func(*scenario)) {
		w := s.establishWatch(s.follower, &pb.WatchRequest{})
		s.executeThrough(s.leader, newPutIfAbsent("p01#hold", "held", 100*time.Millisecond))
		change(s)
		for range 80 {
			s.executeThrough(s.leader, NewPut(rightKey, "visited"))
			s.RunFor(10 * time.Millisecond)
		}
		s.requireEventWithin(maxExpiryDelay, w, pb.WatchEvent_KIND_EXPIRE, "p01#hold", "held")
		checkWatchers(s.Cluster, w)
	})
}

// The hold's TTL counts from the commit, and has passed when the sweeper releases it.
func TestWatchMarkWaitsForExpiryOfLateRelease(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		w := s.establishWatch(s.other, &pb.WatchRequest{})
		s.holdRelease(newPutIfAbsent(neighborSeat, "held", 200*time.Millisecond))
		position := s.waitForEvent(w, pb.WatchEvent_KIND_EXPIRE, neighborSeat)
		s.LessOrEqual(int64(w.marks[position]), w.Events[position].Record.ExpiresAtMicros)
		w.Disconnect()
	})
}
