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

func TestLargePutOnSlowLinksKeepsLeader(t *testing.T) {
	runScenarios(t, map[string]int{"6 Mbit": 6, "10 Mbit": 10, "20 Mbit": 20}, func(s *scenario, megabitsPerSecond int) {
		s.capBandwidth(megabitsPerSecond, s.Machines...)
		s.startSmallPuts()
		s.RunFor(time.Second)
		term := s.getTerm()
		var outcome pb.Outcome
		s.sendLargePut(func(response *pb.Response) { outcome = response.Outcome })
		s.RunFor(7 * time.Second)
		s.Equal(term, s.getTerm())
		s.Equal(pb.Outcome_OUTCOME_APPLIED, outcome)
	}, withLargeFiles)
}

func TestOverlappingLargePutsOnSlowLinksKeepLeader(t *testing.T) {
	runScenarios(t, map[string]int{"14 Mbit": 14, "20 Mbit": 20}, func(s *scenario, megabitsPerSecond int) {
		s.capBandwidth(megabitsPerSecond, s.Machines...)
		s.startSmallPuts()
		s.RunFor(time.Second)
		term := s.getTerm()
		var outcomes []pb.Outcome
		for range 2 {
			s.sendLargePut(func(response *pb.Response) { outcomes = append(outcomes, response.Outcome) })
			s.RunFor(200 * time.Millisecond)
		}
		s.RunFor(7 * time.Second)
		s.Equal(term, s.getTerm())
		s.Equal([]pb.Outcome{pb.Outcome_OUTCOME_APPLIED, pb.Outcome_OUTCOME_APPLIED}, outcomes)
	}, withLargeFiles)
}

// The pause is that of the workload's small writes. It exceeds the limit with only some seeds.
func TestKnownBugLargePutsOnCappedLeaderPauseCutover(t *testing.T) {
	const linkBytesPerSecond = 8_000_000 / 8 / 2 // two links share 8 Mbit/s
	t.Parallel()
	value := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	var pause time.Duration
	for seed := uint64(1); seed <= 16 && pause <= promisedWritePause; seed++ {
		s := newScenario(t, seed, []scenarioOption{withLargeFiles, func(options *Options) { options.HasSelectingClients = true }})
		s.StartWorkload()
		split, release := s.prepareSplit()
		for _, follower := range []*Machine{s.follower, s.other} {
			s.Network.Congest(s.leader, follower, Congestion{BytesPerSecond: linkBytesPerSecond, QueuesPings: true})
		}
		release()
		for index := range 8 {
			s.leader.Send(NewPut(fmt.Sprint("bulk", index), string(value)), func(*pb.Response) {})
			s.RunFor(300 * time.Millisecond)
		}
		s.waitForChildren(split)
		s.RunFor(2 * promisedWritePause)
		pause, _ = s.History.MeasureWritePause()
	}
	knownbugs.ExpectFailure(t, "LOAD-25", pause > promisedWritePause, fmt.Sprint("the longest write took ", pause))
}
