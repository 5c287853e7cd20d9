package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestFastClockDoesNotExtendTTLAtEndOfMove(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const ttl = time.Second
		s.follower.SetClockOffset(time.Hour)
		s.startObservedMove(leaveJointChange)
		releaseApply := s.leader.Stall("apply.before")
		s.Network.Drop(func(p *Packet) bool { return p.From == s.other })
		write := s.sendOnce(s.leader, newPutIfAbsent(seatKey, "held", ttl))
		s.RunFor(20 * time.Millisecond)
		releaseApply()

		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
		s.RunFor(ttl + maxExpiryDelay)
		s.Zero(s.get(seatKey).Version)
	}, withNodeCount(4), withUniformDisks)
}

// A new voter set has no bounds of the time until its first round ends.
func TestFastClockOfLeaderDelaysNoExpiryEventAfterMove(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const ttl = 4 * time.Second
		s.leader.SetClockOffset(time.Hour)
		w := s.establishWatch(s.leader, &pb.WatchRequest{})
		s.executeThrough(s.leader, newPutIfAbsent(seatKey, "held", ttl))
		deadline := s.Elapsed() + ttl + 2*maxExpiryDelay
		s.delayAllLinks(30 * time.Millisecond)
		s.moveReplica(s.parentID, s.other, s.spare)
		s.requireEventWithin(deadline-s.Elapsed(), w, pb.WatchEvent_KIND_EXPIRE, seatKey, "held")
		w.Disconnect()
	}, withNodeCount(4), withUniformDisks)
}
