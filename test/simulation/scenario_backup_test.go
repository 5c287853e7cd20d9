package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/cluster/capture"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func withTwoShards(o *Options) { o.SplitKeys, o.HasUniformDisks = [][]byte{[]byte(splitKey)}, true }

// separateLeaders gives the two shards idle leaders on different machines.
func (s *scenario) separateLeaders() (left, right, coordinator *Machine) {
	left, right, coordinator = s.Machines[0], s.Machines[1], s.Machines[2]
	s.transferLeader(s.FindRoute(leftKey).Shard.Id, left)
	s.transferLeader(s.FindRoute(rightKey).Shard.Id, right)
	s.RunFor(5 * time.Second)
	return left, right, coordinator
}

// startHalfCapturedBackup returns once only the left shard has been captured.
func (s *scenario) startHalfCapturedBackup(right, coordinator *Machine) (backup *Backup, captureRight func()) {
	held := s.Network.Hold(matchPause(right))
	backup, _ = coordinator.StartBackup(time.Millisecond)
	s.WaitUntil("the pause is requested", func() bool { return len(held.Packets) > 0 })
	s.RunFor(8 * time.Millisecond)
	return backup, held.Release
}

func (s *scenario) waitForBackup(backup *Backup) {
	s.WaitUntil("the backup is read", func() bool { return backup.IsRead || backup.Err != nil })
	s.NoError(backup.Err)
}

func (s *scenario) countCaptures() (count int) {
	for _, m := range s.Machines {
		names, _ := m.Disk.List(scenarioLayout.Captures())
		count += len(names)
	}
	return count
}

func TestCapturedShardTakesNoWriteUntilRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		left, right, coordinator := s.separateLeaders()
		backup, captureRight := s.startHalfCapturedBackup(right, coordinator)
		order := s.sendOnce(left, NewPut(leftKey, "order"))
		s.requireUndecided(order, 20*time.Millisecond)
		captureRight()
		s.waitForBackup(backup)
		s.EqualValues(1, backup.Capture.AttemptCount)
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(order).Outcome)
	}, withTwoShards)
}

func TestCaptureIncludesAcknowledgedWriteThatIsUnapplied(t *testing.T) {
	runScenario(t, func(s *scenario) {
		left, _, coordinator := s.separateLeaders()
		resumeApply := left.Stall("apply.")
		s.executeOnce(left, NewPut(leftKey, "order"))
		s.executeOnce(left, NewPut(leftKey, "paid"))
		backup, _ := coordinator.StartBackup(time.Millisecond)
		s.RunFor(15 * time.Millisecond)
		resumeApply()
		s.waitForBackup(backup)
		s.Equal("paid", string(backup.Records[leftKey].Value))
	}, withTwoShards)
}

func TestExpiredPauseVoidsCapture(t *testing.T) {
	runScenario(t, func(s *scenario) {
		left, right, coordinator := s.separateLeaders()
		backup, captureRight := s.startHalfCapturedBackup(right, coordinator)
		start := s.Elapsed()
		s.executeOnce(left, NewPut(leftKey, "order"))
		s.Less(s.Elapsed()-start, 50*time.Millisecond)
		s.executeOnce(right, NewPut(rightKey, "sold"))
		captureRight()
		s.waitForBackup(backup)
	}, withTwoShards)
}

func TestDeposedLeaderVoidsCapture(t *testing.T) {
	runScenario(t, func(s *scenario) {
		left, right, coordinator := s.separateLeaders()
		// The pause outlasts an election, as under a slow clock, and the leader never hears of its successor.
		pauses := s.Network.Drop(matchPause(left))
		backup, captureRight := s.startHalfCapturedBackup(right, coordinator)
		pauses.Release()
		longPause := pauses.Packets[0].Message.CloneVT()
		longPause.Capture.PauseMicros = 10_000_000
		left.Call(func(n *node.Node) { n.Receive(coordinator.ID, []*peerpb.Message{longPause}) })
		s.RunFor(8 * time.Millisecond)
		resume := left.Pause()
		dropped := s.Network.Drop(func(p *Packet) bool { return p.To == left && p.Message.Replica != nil })
		s.sendOnce(right, NewGet(leftKey))
		s.sendOnce(coordinator, NewGet(leftKey))
		successor := s.waitForLeader(s.FindRoute(leftKey).Shard.Id, right, coordinator)
		s.executeOnce(successor, NewPut(leftKey, "order"))
		s.executeOnce(right, NewPut(rightKey, "sold"))
		captureRight()
		resume()
		s.RunFor(time.Second)
		dropped.Release()
		s.waitForBackup(backup)
	}, withTwoShards)
}

func TestCaptureOutlivesSplitAndPowerLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var captured *pb.CaptureClusterResponse
		s.follower.Call(func(n *node.Node) {
			n.CaptureCluster(func(response *pb.CaptureClusterResponse, _ error) { captured = response })
		})
		s.WaitUntil("the cluster is captured", func() bool { return captured != nil })
		s.put(leftKey, "later")
		s.Split(splitKey, pb.Cut_CUT_LINK)
		s.WaitUntil("the parent is deleted", func() bool { return len(s.listStores(s.leader, s.parentID)) == 0 })
		reboot(s.leader)
		s.leader.Start()

		backup := &Backup{Capture: captured, Records: map[string]*pb.Record{}}
		s.NoError(s.readCapturedShard(s.leader.Node(), backup, captured.Shards[0]))
		s.Equal("0", string(backup.Records[leftKey].Value))
		s.Equal("0", string(backup.Records[rightKey].Value))
	})
}

func TestAbandonedCaptureIsDeleted(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"deadline": func(s *scenario) { s.RunFor(time.Minute) },
		"low disk": func(s *scenario) { s.leader.FillDisk(768 << 20) },
	}, func(s *scenario, abandon func(*scenario)) {
		s.follower.Call(func(n *node.Node) { n.CaptureCluster(func(*pb.CaptureClusterResponse, error) {}) })
		s.RunFor(5 * time.Second)
		s.Equal(1, s.countCaptures())
		s.Positive(s.leader.Node().Captures().GetByteCount())
		abandon(s)
		s.RunFor(time.Second)
		s.Zero(s.countCaptures())
		s.Zero(s.leader.Node().Captures().GetByteCount())
	})
}

func TestSlowNetworkRaisesPauseLimit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, _, coordinator := s.separateLeaders()
		for _, m := range s.Machines {
			s.Network.Congest(coordinator, m, Congestion{Delay: 120 * time.Millisecond})
		}
		s.StartWorkload()
		backup, _ := coordinator.StartBackup(time.Millisecond)
		s.waitForBackup(backup)
		s.Greater(backup.Capture.PauseSeconds, capture.DefaultPauseLimit.Seconds())
		s.LessOrEqual(backup.Capture.PauseLimitSeconds, 1.0)
	}, withTwoShards)
}

func TestUnavailableShardFailsBackupWithoutStoppingOthers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, right, coordinator := s.separateLeaders()
		leftID := s.FindRoute(leftKey).Shard.Id
		s.Network.Drop(func(p *Packet) bool { return p.Message.Replica.GetShardId() == leftID })
		backup, cancel := coordinator.StartBackup(time.Millisecond)
		s.After(5*time.Second, cancel)
		for backup.Err == nil {
			s.Nil(backup.Capture)
			start := s.Elapsed()
			s.executeOnce(right, NewIncrement(rightKey))
			s.Less(s.Elapsed()-start, 60*time.Millisecond)
			s.RunFor(20 * time.Millisecond)
		}
		s.ErrorContains(backup.Err, "no leader answered")
	}, withTwoShards)
}
