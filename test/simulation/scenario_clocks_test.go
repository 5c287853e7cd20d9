package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func TestClocksThatAreWrongInTurnExpireNothing(t *testing.T) {
	runScenarios(t, map[string]time.Duration{"fast": time.Hour, "slow": -time.Hour}, func(s *scenario, offset time.Duration) {
		s.StartWorkload()
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", time.Minute))
		for index, m := range slices.Repeat([]*Machine{s.follower, s.leader, s.other, s.follower, s.other, s.leader}, 4) {
			m.SetClockOffset(offset)
			// Like a blind write, this entry raises log time and waits for no clock.
			s.executeCommandThrough(s.leader, &peerpb.Command{
				ShardId: s.parentID, Action: &peerpb.Command_ChecksumId{ChecksumId: 1<<62 + uint64(index)},
			})
			s.RunFor(s.DrawDuration(0, 2*time.Second))
			m.SetClockOffset(0)
			s.RunFor(10 * maxLinkDelay) // longer than a round trip
		}
		s.requireValue(seatKey, "held")
	})
}

// With one voter silent, no round can show that the leader's recent bounds have fallen behind.
func TestFrozenLeaderWithRecentBoundsDoesNotShortenTTL(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const ttl = 5 * time.Second
		s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgPreVote))
		s.Network.Isolate(s.other)
		resume := s.leader.Freeze()
		s.RunFor(3 * time.Second)
		resume()
		start := s.Elapsed()
		s.executeThrough(s.leader, newPutIfAbsent(seatKey, "held", ttl))
		s.leader.SetClockOffset(0)
		s.RunFor(start + ttl - 100*time.Millisecond - s.Elapsed())
		s.NotZero(s.executeOnce(s.leader, NewGet(seatKey)).Records[0].Version)
	})
}
