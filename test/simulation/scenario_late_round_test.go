package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// The only reachable follower has restarted, and receives its pings late, once.
func TestOneDelayedRoundExtendsNoHold(t *testing.T) {
	runScenarios(t, map[string]time.Duration{"known bounds": 0, "expired bounds": 5 * time.Second}, func(s *scenario, idleDuration time.Duration) {
		const ttl, pingDelay = 3 * time.Second, 1500 * time.Millisecond
		s.Network.Isolate(s.other)
		s.follower.Kill()
		s.follower.Start()
		s.executeThrough(s.leader, newPutIfAbsent(leftKey+"hold", "held", ttl))
		s.RunFor(idleDuration)

		pings := s.Network.Hold(func(p *Packet) bool { return p.To == s.follower && p.Message.Ping != nil && !p.Message.Ping.IsReply })
		start, hold := s.Elapsed(), s.sendOnce(s.leader, newPutIfAbsent(seatKey, "held", ttl))
		s.requireUndecided(hold, pingDelay)
		pings.Release()
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(hold).Outcome)
		end := s.Elapsed()

		s.RunFor(start + ttl - 100*time.Millisecond - s.Elapsed())
		s.NotZero(s.get(seatKey).Version)
		s.RunFor(end + ttl + maxExpiryDelay - s.Elapsed())
		s.Zero(s.get(seatKey).Version)
	})
}
