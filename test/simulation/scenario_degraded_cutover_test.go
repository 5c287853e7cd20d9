package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestLeaderWithCappedBandwidthPausesCutoverBriefly(t *testing.T) {
	const linkBytesPerSecond = 300_000 / 8 / 2 // two links share 300 kbit/s
	runScenario(t, func(s *scenario) {
		followers, value := []*Machine{s.follower, s.other}, strings.Repeat("x", 200)
		s.StartWorkloadThrough(followers)
		s.repeat(3*time.Millisecond, &s.isQuiescing, func() { s.follower.Send(NewPut("bulk", value), func(*pb.Response) {}) })
		_, release := s.prepareSplit()
		s.RunFor(time.Second)
		s.requireWritePause(promisedWritePause)
		s.onPacket(isCommitEntry, func() {
			for _, follower := range followers {
				s.Network.Congest(s.leader, follower, Congestion{BytesPerSecond: linkBytesPerSecond, QueuesPings: true})
			}
		})
		release()
		s.RunFor(3 * promisedWritePause)
		s.requireWritePause(promisedWritePause)
		s.NotEmpty(getUnhealthyReason(s.leader), "placement would give the node its shards back")
	}, withLargeFiles)
}

// pauseAtCutover calls release, and pauses m when the cutover is proposed.
func (s *scenario) pauseAtCutover(m *Machine, release func()) {
	s.requireWritePause(promisedWritePause)
	isPaused := false
	s.onPacket(isCommitEntry, func() { m.Pause(); isPaused = true })
	release()
	s.WaitUntil("the cutover is proposed", func() bool { return isPaused })
	s.RunFor(3 * promisedWritePause)
}

func (s *scenario) delayAllLinks(delay time.Duration) {
	for _, from := range s.Machines {
		for _, to := range s.Machines {
			s.Network.Congest(from, to, Congestion{Delay: delay})
		}
	}
	s.RunFor(2 * time.Second)
}

func (s *scenario) pauseLeaderOnQueueingNetwork(delay time.Duration) {
	s.StartWorkloadThrough([]*Machine{s.follower, s.other})
	_, release := s.prepareSplit()
	s.delayAllLinks(delay)
	s.pauseAtCutover(s.leader, release)
}

func TestChildDoesNotWaitForLeaderThatItsParentTimedOut(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ { // Only some seeds would wait.
		s := newScenario(t, seed, []scenarioOption{withUniformDisks})
		s.StartWorkloadThrough([]*Machine{s.follower, s.other})
		split, release := s.prepareSplit()
		s.delayAllLinks(roundTrip / 2)
		s.onPacket(isCommitEntry, func() { s.leader.Pause() })
		var cutoverTime time.Duration
		s.OnFailpoint(nil, "cutover.record.before", func(*Machine) { cutoverTime = s.Elapsed() })
		release()
		s.waitForPacket("a child requests votes", matchChildren(split).and(isVoteRequest))
		s.Less(s.Elapsed()-cutoverTime, 4*roundTrip, "seed %d", seed)
	}
}

// Such a leader is never silent: it sends heartbeats until it steps down, and then pre-votes.
func TestChildDoesNotWaitForReplacedLeaderThatReceivesNothing(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ {
		s := newScenario(t, seed, []scenarioOption{withUniformDisks})
		s.StartWorkloadThrough([]*Machine{s.follower, s.other})
		split, release := s.prepareSplit()
		s.onPacket(isCommitEntry, func() { singleFaults["receives nothing"](s, s.leader) })
		var cutoverTime time.Duration
		s.OnFailpoint(nil, "cutover.record.before", func(*Machine) { cutoverTime = s.Elapsed() })
		release()
		s.waitForPacket("a child requests votes", matchChildren(split).and(isVoteRequest))
		s.Less(s.Elapsed()-cutoverTime, 50*time.Millisecond, "seed %d", seed)
	}
}

// prepareSplitBesideCatchUp restarts s.other with a backlog of mebibyteCount, which it receives at bytesPerSecond.
func (s *scenario) prepareSplitBesideCatchUp(mebibyteCount, bytesPerSecond int) (release func()) {
	s.StartWorkloadThrough([]*Machine{s.leader})
	_, release = s.prepareSplit()
	s.other.Kill()
	for index := range mebibyteCount {
		s.executeThrough(s.leader, NewPut(fmt.Sprint("large", index, "#"), strings.Repeat("x", 1<<20)))
	}
	s.Network.Congest(s.leader, s.other, Congestion{BytesPerSecond: bytesPerSecond})
	s.other.Start()
	return release
}

func TestOneFaultBesideCatchUpPausesCutoverBriefly(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.pauseAtCutover(s.follower, s.prepareSplitBesideCatchUp(16, 2<<20))
		s.requireWritePause(promisedWritePause)
	})
}

func TestCutoverDoesNotWaitForBacklogWithoutProgress(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.prepareSplitBesideCatchUp(4, 100<<10)()
		s.RunFor(6 * time.Second)
		s.NotNil(s.findPacket(isCommitEntry))
	})
}
