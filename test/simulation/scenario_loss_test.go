package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// countRetransmissions makes from's TCP counters show heavy loss on its link to to. No message is late.
func (s *scenario) countRetransmissions(from, to *Machine, isStopped *bool) {
	counts := &s.Network.getLink(from, to).segments
	s.repeat(10*time.Millisecond, isStopped, func() { counts.sent, counts.lost = counts.sent+1, counts.lost+1 })
}

func TestFollowersReplaceLossyLeaderWithoutItsHelp(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startSteadyWrites(s.follower)
		s.dropRaftMessages(s.leader, raftpb.MsgTimeoutNow)
		s.countRetransmissions(s.follower, s.leader, &s.isQuiescing)
		s.countRetransmissions(s.other, s.leader, &s.isQuiescing)
		s.RunFor(time.Second)
		s.Contains([]string{s.follower.Name, s.other.Name}, s.FindLeader(splitKey).Name)
	})
}

func TestOneLossyLinkOrBurstDeposesNobody(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startSteadyWrites(s.follower)
		term, hasBurstEnded := s.getTerm(), false
		s.countRetransmissions(s.follower, s.leader, &hasBurstEnded)
		s.countRetransmissions(s.other, s.leader, &s.isQuiescing)
		s.RunFor(50 * time.Millisecond)
		hasBurstEnded = true
		s.RunFor(700 * time.Millisecond)
		s.Equal(term, s.getTerm())
	})
}
