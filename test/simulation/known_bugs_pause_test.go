package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/finchline/splitkv/test/knownbugs"
)

// expectLongPause calls release, and pauses m when the cutover is proposed.
func (s *scenario) expectLongPause(m *Machine, release func()) {
	s.requireWritePause(promisedWritePause)
	isPaused := false
	s.onPacket(isCommitEntry, func() { m.Pause(); isPaused = true })
	release()
	s.WaitUntil("the cutover is proposed", func() bool { return isPaused })
	s.RunFor(3 * promisedWritePause)
	pause, _ := s.History.MeasureWritePause()
	knownbugs.ExpectFailure(s.t, "LIMIT-5", pause > promisedWritePause, fmt.Sprint("the longest write took ", pause))
}

func (s *scenario) delayAllLinks(delay time.Duration) {
	for _, from := range s.Machines {
		for _, to := range s.Machines {
			s.Network.Congest(from, to, Congestion{Delay: delay})
		}
	}
	s.RunFor(2 * time.Second)
}

func TestKnownBugOneFaultOnQueueingNetworkPausesCutover(t *testing.T) {
	s := newScenario(t, 1, nil)
	s.StartWorkloadThrough([]*Machine{s.follower, s.other})
	_, release := s.prepareSplit()
	s.delayAllLinks(200 * time.Millisecond)
	s.expectLongPause(s.leader, release)
}

func TestKnownBugOneFaultBesideCatchUpPausesCutover(t *testing.T) {
	s := newScenario(t, 1, nil)
	s.StartWorkloadThrough([]*Machine{s.leader})
	_, release := s.prepareSplit()
	s.other.Kill()
	for index := range 16 {
		s.executeThrough(s.leader, NewPut(fmt.Sprint("large", index, "#"), strings.Repeat("x", 1<<20)))
	}
	s.Network.Congest(s.leader, s.other, Congestion{BytesPerSecond: 2 << 20})
	s.other.Start()
	s.expectLongPause(s.follower, release)
}
