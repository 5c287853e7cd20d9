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
