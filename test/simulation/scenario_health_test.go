package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/leadership"
)

var slowdowns = map[string]Slowdown{
	"delay": {SendDelay: 150 * time.Millisecond},
	"loss":  {LossRate: 0.05},
	"disk":  {LogSyncDelay: 400 * time.Millisecond},
	"cpu":   {PausedShare: 0.9},
}

// startSteadyWrites increments a counter through gateway every 5 ms on average, until Check.
func (s *scenario) startSteadyWrites(gateway *Machine) {
	s.repeat(10*time.Millisecond, &s.isQuiescing, func() { gateway.Send(NewIncrement("steady"), func(*pb.Response) {}) })
	s.RunFor(2 * time.Second)
}

func (s *scenario) getTerm() uint64 { return s.FindRoute(splitKey).Term }

func getUnhealthyReason(m *Machine) string { return m.Node().GetLoad().UnhealthyReason }

func (s *scenario) dropRaftMessages(from *Machine, messageType raftpb.MessageType) *Filter {
	return s.Network.Drop(func(p *Packet) bool {
		raft := p.Message.Replica.GetRaft()
		return p.From == from && raft != nil && raftpb.MessageType(raft.Type) == messageType
	})
}

func TestSlowLeaderHandsOverOnceAndRecovers(t *testing.T) {
	runScenarios(t, slowdowns, func(s *scenario, slowdown Slowdown) {
		s.startSteadyWrites(s.follower)
		term := s.getTerm()
		undo := s.leader.SlowDown(slowdown)
		s.RunFor(3 * time.Second)
		s.Contains([]string{s.follower.Name, s.other.Name}, s.FindLeader(splitKey).Name)

		s.RunFor(12 * time.Second)
		s.NotEmpty(getUnhealthyReason(s.leader))
		s.Empty(getUnhealthyReason(s.follower) + getUnhealthyReason(s.other))
		_, err := s.follower.ExecuteCommand(&peerpb.Command{
			ShardId: s.parentID, Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: uint64(s.leader.ID)},
		})
		s.ErrorContains(err, "slower than its peers")

		undo()
		s.isQuiescing = true
		s.RunFor(20 * time.Second)
		s.Empty(getUnhealthyReason(s.leader))
		s.Equal(term+1, s.getTerm())
	})
}

func TestEvenlySlowNodesKeepTheirLeader(t *testing.T) {
	runScenarios(t, slowdowns, func(s *scenario, slowdown Slowdown) {
		s.startSteadyWrites(s.follower)
		term := s.getTerm()
		for _, m := range s.Machines {
			s.After(5*time.Second, m.SlowDown(slowdown))
		}
		s.False(s.RunUntil(func() bool {
			return slices.ContainsFunc(s.Machines, func(m *Machine) bool { return getUnhealthyReason(m) != "" })
		}, 10*time.Second))
		s.Equal(term, s.getTerm())
	})
}

func TestLeaderThatFillsItsLinksKeepsLeading(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, follower := range []*Machine{s.follower, s.other} {
			s.Network.Congest(s.leader, follower, Congestion{BytesPerSecond: 20 << 20, QueuesPings: true})
		}
		value := strings.Repeat("x", 64<<10)
		var write func(*pb.Response)
		write = func(*pb.Response) {
			if !s.isQuiescing {
				s.leader.Send(NewPut("bulk", value), write)
			}
		}
		for range 64 {
			write(nil)
		}
		s.False(s.RunUntil(func() bool { return getUnhealthyReason(s.leader) != "" }, 3*time.Second))
	})
}

func TestBurstBeforeIdlePeriodMakesNoNodeSlow(t *testing.T) {
	runScenarios(t, map[string]Slowdown{
		"delay": {SendDelay: 40 * time.Millisecond}, "disk": {LogSyncDelay: 620 * time.Millisecond},
	}, func(s *scenario, slowdown Slowdown) {
		s.RunFor(3 * time.Second)
		for range 5 {
			undo, isStopped := s.leader.SlowDown(slowdown), false
			s.repeat(20*time.Millisecond, &isStopped, func() { s.sendOnce(s.leader, NewGet(leftKey)) })
			s.sendOnce(s.leader, NewPut(leftKey, "1"))
			s.RunFor(400 * time.Millisecond)
			isStopped = true
			s.After(200*time.Millisecond, undo)
			s.False(s.RunUntil(func() bool { return getUnhealthyReason(s.leader) != "" }, 4*time.Second))
		}
	})
}

func TestSlowFollowerGetsNoAppointment(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.SlowDown(Slowdown{SendDelay: 40 * time.Millisecond})
		s.RunFor(10 * time.Second)
		for index := 1; index < 8; index++ {
			split := s.Split(formatPartition(index), pb.Cut_CUT_LINK)
			s.WaitUntil("the children have leaders", func() bool {
				s.Empty(s.other.Node().Stats().Leaders)
				route := s.FindRoute(formatPartition(index))
				return route.Shard.Id != split.ParentId && route.Term != 0
			})
		}
	})
}

func TestMajorityDeposesSlowLeaderThatCannotHandOver(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startSteadyWrites(s.follower)
		s.dropRaftMessages(s.leader, raftpb.MsgTimeoutNow)
		s.leader.SlowDown(slowdowns["delay"])
		s.RunFor(7 * time.Second)
		s.Contains([]string{s.follower.Name, s.other.Name}, s.FindLeader(splitKey).Name)
	})
}

func TestFollowerWithSlowLinkToLeaderDeposesNobody(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startSteadyWrites(s.follower)
		term := s.getTerm()
		s.Network.Congest(s.leader, s.other, Congestion{Delay: 300 * time.Millisecond})
		s.RunFor(10 * time.Second)
		s.Equal(term, s.getTerm())
		s.Empty(getUnhealthyReason(s.leader))
	})
}

func TestLeaderWhoseEntriesAreLostStepsDown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.dropRaftMessages(s.leader, raftpb.MsgApp)
		s.executeThrough(s.follower, NewPut(leftKey, "1"))
		s.requireWritePause(8 * time.Second)
	})
}

func TestStalledShardNamesItsCause(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower.Stall("raftlog.")
		s.other.Stall("raftlog.")
		description := leadership.StallDescriptions[leadership.QuorumStall]
		s.Contains(s.waitForResponse(s.sendOnce(s.leader, NewPut(leftKey, "1"))).Failure.GetMessage(), description)
		s.RunFor(5 * time.Second)
		status, err := s.GetStatus(s.parentID)
		s.NoError(err, "no other leader could commit, so this one must stay")
		s.Equal(description, status.UnavailableReason)
	})
}

func TestNodeWithFullDiskGetsNoLeadershipBack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.leader.FillDisk(400 << 20)
		s.StartWorkload()
		s.RunFor(3 * time.Second)
		s.isQuiescing = true
		termCount := s.leader.Node().Stats().Counters.TermsLed.Load()
		s.RunFor(time.Minute)
		s.Equal(termCount, s.leader.Node().Stats().Counters.TermsLed.Load())
		s.Equal("its disk is full", getUnhealthyReason(s.leader))
		for index := range partitionCount {
			s.executeOnce(s.follower, NewPut(formatPartition(index)+"scripted", "1"))
		}
	}, func(o *Options) {
		o.Automation = true
		for index := 2; index < partitionCount; index += 2 {
			o.SplitKeys = append(o.SplitKeys, []byte(formatPartition(index)))
		}
	})
}
