package simulation

import (
	"cmp"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// snapshotMachine returns a function that kills m's process, and restores its present disk and rollback detector.
func snapshotMachine(m *Machine) (restore func()) {
	disk, detector := m.Disk.Clone(), cloneRollbackDetector(m.detector)
	return func() {
		m.RestoreDisk(disk)
		m.detector = detector
	}
}

// loseWriteOfFollower has s.leader and s.follower acknowledge a write, and leaves only lagging and the copy that restore installs.
func (s *scenario) loseWriteOfFollower(lagging *Machine, restore func()) {
	s.Network.Isolate(lagging)
	s.executeThrough(s.leader, NewPut(leftKey, "1"))
	s.leader.Kill()
	restore()
	s.follower.Start()
	s.Network.Heal()
}

func TestPeerRefusesMachineRestoredFromBeforeItsLastMessage(t *testing.T) {
	runScenarios(t, nameVariants("peer runs", "peer restarts", "peer is killed"), func(s *scenario, variant string) {
		restore := snapshotMachine(s.follower)
		s.put(rightKey, "1")
		if variant == "peer is killed" {
			for range 20 {
				s.put(rightKey, "1")
			}
		}
		s.RunFor(3 * time.Second)
		s.loseWriteOfFollower(s.other, func() {
			switch restore(); variant {
			case "peer restarts":
				isStopped := false
				s.other.Stop(func() { isStopped = true })
				s.WaitUntil("the peer has stopped", func() bool { return isStopped })
			case "peer is killed":
				s.other.Kill()
			}
			s.other.Start()
		})
		s.requireReadWaitsForLeader(s.other)
	})
}

// s.other hears nothing after the snapshot, so only the hypervisor has evidence.
func TestReportedRestoreCountsAsReboot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		restore := snapshotMachine(s.follower)
		s.loseWriteOfFollower(s.other, func() {
			restore()
			s.follower.ReportRestore()
		})
		s.requireReadWaitsForLeader(s.other)
	})
}

func TestProcessSendsAndAnswersNothingAfterReportedRestore(t *testing.T) {
	t.Parallel()
	for name, nodeCount := range map[string]int{"one node": 1, "three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.executeThrough(s.leader, NewGet(leftKey))
				resumed := s.leader.running
				sent := s.Network.Drop(func(p *Packet) bool { return p.From.running == resumed })
				s.leader.ReportRestore()
				read := s.sendOnce(cmp.Or(s.follower, s.leader), NewGet(leftKey))
				s.True(s.RunUntil(func() bool { return resumed.isDead }, 100*time.Millisecond))
				s.False(isDecided(read.Response))
				s.Empty(sent.Packets)
				if nodeCount == 1 { // Check sees only the entries that cross the network.
					s.waitForRunningMachine()
					s.growFromOneNode()
				}
			}, withNodeCount(nodeCount))
		})
	}
}

// A machine that is only suspended to a snapshot gets a new generation too.
func TestReportedRestoresUnderLoadLoseNoWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		for _, machines := range [][]*Machine{{s.leader}, {s.follower}, s.Machines} {
			s.RunFor(2 * time.Second)
			for _, m := range machines {
				m.ReportRestore()
			}
		}
		s.put(leftKey, "1")
	})
}

// One write moves the position by too little for the peer to save it on its disk.
func TestCrashedPeerDoesNotElectRestoredMachine(t *testing.T) {
	crashes := map[string]func(*Machine){"kill": (*Machine).Kill, "power loss": func(m *Machine) { m.LosePower(false) }}
	runScenarios(t, crashes, func(s *scenario, crash func(*Machine)) {
		s.RunFor(3 * time.Second)
		restore := snapshotMachine(s.follower)
		s.put(rightKey, "1")
		s.RunFor(1500 * time.Millisecond)
		s.loseWriteOfFollower(s.other, func() {
			restore()
			crash(s.other)
			s.other.Start()
		})
		s.requireReadWaitsForLeader(s.other)
	})
}

// The simulation cannot restore a process, so a new one's messages get the boot ID and start position of the first.
func TestResumedProcessLearnsOfItsRestoreFromPeer(t *testing.T) {
	runScenario(t, func(s *scenario) {
		first, restore := s.findPacket(matchShards(s.parentID).from(s.follower)).Message, snapshotMachine(s.follower)
		for range 5 {
			s.put(rightKey, "1")
		}
		s.RunFor(3 * time.Second)
		s.loseWriteOfFollower(s.other, restore)
		rewrites := s.Network.Drop(func(p *Packet) bool {
			if p.From == s.follower {
				message := p.Message.CloneVT()
				message.BootId, message.StartPosition = first.BootId, first.StartPosition
				p.To.Call(func(n *node.Node) { n.Receive(p.From.ID, []*peerpb.Message{message}) })
			}
			return p.From == s.follower
		})
		s.requireReadWaitsForLeader(s.other)
		s.follower.Kill()
		rewrites.Release()
	})
}

func TestMembersReachOneNodeCopyWithoutJoinAddress(t *testing.T) {
	variants := nameVariants("copy is a member", "its replicas have moved", "members reach it late", "its machine has not rebooted")
	runScenarios(t, variants, func(s *scenario, variant string) {
		returnToOriginal := s.leader.Migrate()
		s.leader.Start()
		s.growFromOneNode()
		if variant != "copy is a member" {
			s.spare = s.AddMachine()
			s.spare.Start()
			s.RunFor(2 * time.Second)
			for _, shardID := range []uint64{s.parentID, uint64(ids.SystemShard)} {
				s.executeCommandThrough(s.leader, s.newMove(shardID, s.leader, s.spare))
				s.WaitUntil("the replica has moved", func() bool { return len(s.listStores(s.leader, shardID)) == 0 })
			}
		}
		if returnToOriginal(); variant != "its machine has not rebooted" {
			reboot(s.leader)
		}
		s.RunFor(10 * time.Second)
		isLeading := func() bool { return s.getLeaderStatus(s.leader, s.parentID) != nil }
		s.Network.Isolate(s.leader)
		s.leader.Start()
		if variant == "members reach it late" {
			s.WaitUntil("the copy leads", isLeading)
			s.Network.Heal()
			s.RunFor(2 * time.Second)
		} else {
			s.After(time.Second, s.Network.Heal) // The members redial with a delay.
		}
		s.False(s.RunUntil(isLeading, 6*time.Second))
		s.requireValue(leftKey, "1")
	}, withNodeCount(1))
}
