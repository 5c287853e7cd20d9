package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestTruncatedTailDoesNotMakeLaterChildrenRecover(t *testing.T) {
	runScenario(t, func(s *scenario) {
		upgraded := s.leader
		s.installReleases(ids.MaxClusterVersion, upgraded)
		s.Same(upgraded, s.FindLeader(splitKey))
		appends := s.Network.Drop(matchShards(s.parentID).from(upgraded).and(hasEntries))
		for index := range 30 {
			s.sendOnce(upgraded, NewPut(fmt.Sprint(seatKey, index), string(make([]byte, 80_000))))
			s.RunFor(5 * time.Millisecond)
		}
		upgraded.LosePower(false)
		appends.Release()
		s.RunFor(time.Second)
		// The other two elect a leader, which replaces the tail only after the upgraded node has begun its recovery.
		raftMessages := s.Network.Drop(matchShards(s.parentID).and(func(p *Packet) bool {
			return p.Message.Replica.GetRaft() != nil && (p.From == upgraded || p.To == upgraded)
		}))
		s.RunFor(5 * time.Second)
		upgraded.Start()
		s.RunFor(3 * time.Second)
		raftMessages.Release()
		s.RunFor(10 * time.Second)

		s.leader = s.FindLeader(splitKey)
		s.NotSame(upgraded, s.leader)
		stopped := s.other
		if stopped == s.leader {
			stopped = s.follower
		}
		stopped.Kill()
		s.completeSplit()
		s.put(leftKey, "1")
		s.put(rightKey, "1")
	}, withFirstClusterVersion)
}
