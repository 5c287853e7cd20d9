package simulation

import (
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
	variants := nameVariants("copy is a member", "its replicas have moved", "members reach it late")
	runScenarios(t, variants, func(s *scenario, variant string) {
		backup := s.leader.Disk.Clone()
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
		reboot(s.leader)
		s.leader.RestoreDisk(backup)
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
