package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// sendLargePut sends the leader 1 MB that does not compress.
func (s *scenario) sendLargePut(done func(*pb.Response)) {
	value := make([]byte, 1_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	s.leader.Send(NewPut("bulk", string(value)), done)
}

func (s *scenario) startSmallPuts() {
	s.repeat(20*time.Millisecond, &s.isQuiescing, func() { s.follower.Send(NewPut("bulk", "small"), func(*pb.Response) {}) })
}

// capBandwidth gives each link from senders half of megabitsPerSecond, as two followers share it.
func (s *scenario) capBandwidth(megabitsPerSecond int, senders ...*Machine) {
	for _, from := range senders {
		for _, to := range s.Machines {
			s.Network.Congest(from, to, Congestion{BytesPerSecond: megabitsPerSecond * 1_000_000 / 8 / 2})
		}
	}
}

func TestLargePutOnSlowLinksKeepsLeader(t *testing.T) {
	runScenarios(t, map[string]int{"20 Mbit": 20, "14 Mbit": 14}, func(s *scenario, megabitsPerSecond int) {
		s.capBandwidth(megabitsPerSecond, s.Machines...)
		term := s.getTerm()
		for index := range 3 {
			if index == 1 {
				s.startSmallPuts()
			}
			var outcome pb.Outcome
			s.sendLargePut(func(response *pb.Response) { outcome = response.Outcome })
			s.RunFor(7 * time.Second)
			s.Equal(term, s.getTerm(), "put %d", index)
			s.Equal(pb.Outcome_OUTCOME_APPLIED, outcome)
		}
	}, withLargeFiles)
}

func (s *scenario) requireElectionWithin(timeout time.Duration) {
	term := s.getTerm()
	s.True(s.RunUntil(func() bool { return s.getTerm() > term }, timeout))
}

func TestLargePutsDoNotKeepLeaderWithCappedBandwidth(t *testing.T) {
	runScenarios(t, map[string]int{"1 Mbit": 1, "6 Mbit": 6, "20 Mbit": 20}, func(s *scenario, megabitsPerSecond int) {
		s.startSmallPuts() // Quiescent followers would rely on pings.
		isStopped := false
		s.repeat(300*time.Millisecond, &isStopped, func() { s.sendLargePut(func(*pb.Response) {}) })
		s.RunFor(1500 * time.Millisecond)
		s.capBandwidth(megabitsPerSecond, s.leader)
		s.requireElectionWithin(1300 * time.Millisecond)
		isStopped = true
	}, withLargeFiles)
}

func TestQueueOfLargePutsDeposesLeaderThatWasCappedEarlier(t *testing.T) {
	runScenarios(t, map[string]int{"6 Mbit": 6, "10 Mbit": 10, "20 Mbit": 20}, func(s *scenario, megabitsPerSecond int) {
		s.capBandwidth(megabitsPerSecond, s.leader)
		s.startSmallPuts()
		isStopped := false
		s.repeat(300*time.Millisecond, &isStopped, func() { s.sendLargePut(func(*pb.Response) {}) })
		s.requireElectionWithin(2 * time.Second)
		isStopped = true
	}, withLargeFiles)
}

func TestLeaderThatHearsNoFrameProgressIsReplaced(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.capBandwidth(20, s.Machines...)
		s.sendLargePut(func(*pb.Response) {})
		s.RunFor(50 * time.Millisecond)
		s.Network.Block(s.follower, s.leader)
		s.Network.Block(s.other, s.leader)
		s.requireElectionWithin(1300 * time.Millisecond)
	}, withLargeFiles)
}

// withBulkShard puts the key of sendLargePut outside the parent.
func withBulkShard(o *Options) { o.SplitKeys = [][]byte{[]byte("c#")} }

// capLeaderOfBothShards needs withBulkShard. It starts the workload on the parent.
func (s *scenario) capLeaderOfBothShards(megabitsPerSecond int) {
	s.transferLeader(s.FindRoute("bulk").Shard.Id, s.leader)
	s.capBandwidth(megabitsPerSecond, s.leader)
	s.StartWorkloadThrough([]*Machine{s.follower, s.other})
	s.RunFor(300 * time.Millisecond)
}

func TestSplitBehindLargeFrameOfCappedLeaderPausesBriefly(t *testing.T) {
	runScenarios(t, map[string]int{"6 Mbit": 6, "14 Mbit": 14}, func(s *scenario, megabitsPerSecond int) {
		s.capLeaderOfBothShards(megabitsPerSecond)
		s.sendLargePut(func(*pb.Response) {})
		s.RunFor(50 * time.Millisecond)
		s.waitForChildren(s.Split(splitKey, pb.Cut_CUT_LINK))
		s.RunFor(promisedWritePause)
		s.requireWritePause(1500 * time.Millisecond)
	}, withLargeFiles, withBulkShard)
}

func TestCutoverDoesNotWaitForLargeFrameOfCappedLeader(t *testing.T) {
	runScenarios(t, map[string]matcher{
		"parent": matchReport(pb.SplitPhase_SPLIT_PHASE_READY), "child": matchReport(pb.SplitPhase_SPLIT_PHASE_CUT_OVER),
	}, func(s *scenario, trigger matcher) {
		s.capLeaderOfBothShards(14) // The frame takes 1.15 s.
		split, release := s.prepareSplit()
		s.onPacket(trigger, func() { s.sendLargePut(func(*pb.Response) {}) })
		release()
		s.waitForChildren(split)
		s.RunFor(promisedWritePause)
		s.requireWritePause(time.Second)
	}, withLargeFiles, withBulkShard)
}

func TestKnownBugLargePutOnSlowLinksDeposesLeader(t *testing.T) {
	s := newScenario(t, 1, []scenarioOption{withLargeFiles})
	s.capBandwidth(10, s.Machines...)
	term := s.getTerm()
	s.sendLargePut(func(*pb.Response) {})
	s.RunFor(7 * time.Second)
	knownbugs.ExpectFailure(t, "LOAD-25", s.getTerm() != term, fmt.Sprint("the term rose by ", s.getTerm()-term))
}
