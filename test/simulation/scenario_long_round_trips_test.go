package simulation

import (
	"testing"
	"time"
)

func TestVotersWithLongRoundTripsElectALeader(t *testing.T) {
	s := newScenario(t, 1, nil)
	s.StartWorkloadThrough([]*Machine{s.follower, s.other})
	s.delayAllLinks(300 * time.Millisecond)
	s.leader.Pause()
	hasLeader := s.RunUntil(func() bool {
		return s.getLeaderStatus(s.follower, s.parentID) != nil || s.getLeaderStatus(s.other, s.parentID) != nil
	}, 15*time.Second)
	s.True(hasLeader)
}
