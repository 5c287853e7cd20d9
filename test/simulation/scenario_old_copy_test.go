package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func TestOldCopyRecoversAfterNewerOneRanOnAnotherMachine(t *testing.T) {
	variants := map[string]func(s *scenario){
		"third node is killed":  func(s *scenario) { s.other.Kill() },
		"third node is cut off": func(s *scenario) { s.Network.Isolate(s.other) },
	}
	runScenarios(t, variants, func(s *scenario, removeOther func(*scenario)) {
		returnToOriginal := s.follower.Migrate()
		s.follower.Start()
		s.waitForRecovery(s.follower, s.parentID)
		removeOther(s)
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.requireOldCopyWaits(returnToOriginal)
	})
}

// requireOldCopyWaits leaves only s.other and an old copy of s.follower, which both lack the last write of leftKey.
func (s *scenario) requireOldCopyWaits(returnToOriginal func()) {
	s.leader.Kill()
	returnToOriginal()
	s.Network.Heal()
	s.other.Start()
	s.follower.Start()
	read := s.NewClient().Submit(NewGet(leftKey))
	s.requireUndecided(read, 5*time.Second)
	s.Contains(s.findUnavailableReason(s.follower, s.parentID), "confirm-disk can lose acknowledged writes")
	s.leader.Start()
	s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
}

func TestMigratedDiskAcknowledgesNothingUntilMajorityKnowsItsEpoch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		returnToOriginal := s.follower.Migrate()
		s.Network.Block(s.follower, s.other)
		s.follower.Start()
		s.RunFor(time.Second)
		s.NotEmpty(s.findUnavailableReason(s.follower, s.parentID))
		s.Network.Heal()
		s.waitForRecovery(s.follower, s.parentID)
		s.other.Kill()
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.requireOldCopyWaits(returnToOriginal)
	})
}

func (s *scenario) growFromOneNode() {
	s.follower, s.other = s.AddMachine(), s.AddMachine()
	s.follower.Start()
	s.other.Start()
	s.SetAutomation(true)
	s.WaitUntil("every shard has three voters", func() bool {
		for _, route := range s.listRoutes() {
			if len(route.Shard.Replicas) < 3 || route.Shard.IsMoving() {
				return false
			}
		}
		return true
	})
	s.SetAutomation(false)
	s.put(leftKey, "1")
}

func TestOneNodeCopyOfGrownClusterDoesNotLeadAlone(t *testing.T) {
	variants := nameVariants("detector knows a peer", "reboot with join addresses", "original machine with join addresses", "shard has split",
		"original machine that knew other nodes", "reboot before the restore")
	runScenarios(t, variants, func(s *scenario, variant string) {
		if variant == "original machine that knew other nodes" {
			s.AddMachine().Start()
			s.RunFor(3 * time.Second)
		}
		returnToOriginal := s.leader.Migrate()
		backup := s.leader.Disk.Clone()
		s.leader.Start()
		s.growFromOneNode()
		if variant == "shard has split" {
			s.completeSplit()
			s.RunFor(5 * time.Second)
		}
		if variant == "reboot before the restore" {
			reboot(s.leader)
			s.leader.Start()
			s.waitForRecovery(s.leader, s.parentID)
		}
		s.leader.RestoreDisk(backup)
		switch variant {
		case "reboot with join addresses":
			reboot(s.leader)
			s.leader.JoinAddresses = []string{s.leader.Name, s.follower.Name}
		case "original machine that knew other nodes":
			returnToOriginal()
		case "original machine with join addresses":
			returnToOriginal()
			s.leader.JoinAddresses = []string{s.other.Name}
		}
		s.Network.Isolate(s.leader)
		for range 2 { // A restart does not end the wait.
			s.leader.Kill()
			s.leader.Start()
			s.False(s.RunUntil(func() bool { return s.getLeaderStatus(s.leader, s.parentID) != nil }, 3*time.Second))
			s.Contains(s.findUnavailableReason(s.leader, s.parentID), "confirm-disk")
		}
		s.Network.Heal()
		s.requireValue(leftKey, "1")
	}, withNodeCount(1))
}

func TestSoleVoterAwaitsNoRemovedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		joiner := s.AddMachine()
		joiner.Start()
		s.RunFor(3 * time.Second)
		s.leader.Kill() // Its recovery then hears from joiner.
		s.leader.Start()
		s.requireValue(leftKey, "")
		s.RunFor(3 * time.Second)
		s.leader.Call(func(n *node.Node) {
			request := &pb.SetNodeStateRequest{NodeId: uint64(joiner.ID), State: pb.Node_STATE_REMOVED}
			n.Directory().SetNodeState(request, func(_ *pb.SetNodeStateResponse, err error) { s.NoError(err) })
		})
		s.RunFor(15 * time.Second)
		joiner.Kill()
		for _, interrupt := range []func(*Machine){(*Machine).Kill, reboot} {
			interrupt(s.leader)
			s.leader.Start()
			s.requireValue(leftKey, "")
		}

		backup := s.leader.Disk.Clone()
		s.growFromOneNode()
		s.leader.RestoreDisk(backup)
		s.Network.Isolate(s.leader)
		s.leader.Start()
		s.False(s.RunUntil(func() bool { return s.getLeaderStatus(s.leader, s.parentID) != nil }, 5*time.Second))
	}, withNodeCount(1))
}

func TestSoleVoterServesOnceOtherNodesKnowNoNewerDescriptor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		joiner := s.AddMachine()
		joiner.Start()
		s.WaitUntil("the node has joined", joiner.IsRunning)
		s.leader.JoinAddresses = []string{joiner.Name}
		s.rebootAll()
		s.startAll()
		s.requireValue(leftKey, "")

		s.leader.JoinAddresses = []string{"unknown"}
		s.leader.Kill()
		s.leader.Start()
		read := s.NewClient().Submit(NewGet(leftKey))
		s.requireUndecided(read, 3*time.Second)
		s.Contains(s.findUnavailableReason(s.leader, s.parentID), "--join addresses [unknown]")
		s.leader.Call(func(n *node.Node) { n.ConfirmDisk() })
		s.Len(s.waitForResponse(read).Records, 1)
		s.growFromOneNode()
	}, withNodeCount(1))
}

func TestPendingChildrenOfSoleVoterWaitForJoinAddresses(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.completeSplit()
		s.leader.Kill()
		s.Equal(statepb.Catalog_STATE_PENDING, s.readCatalogState(s.leader, split.LeftId))
		s.leader.JoinAddresses = []string{"unknown"}
		s.leader.Start()
		read := s.NewClient().Submit(NewGet(leftKey))
		s.requireUndecided(read, 3*time.Second)
		s.Contains(s.findUnavailableReason(s.leader, split.LeftId), "--join addresses [unknown]")
		s.leader.Kill()
		s.leader.JoinAddresses = nil
		s.leader.Start()
		s.Len(s.waitForResponse(read).Records, 1)
		s.growFromOneNode() // The final check learns of commits from the messages between replicas.
	}, withNodeCount(1))
}

func TestDiskCopiedDuringFoundingRecovers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Isolate(s.other)
		s.executeOnce(s.leader, NewPut(leftKey, "1"))
		s.requireOldCopyWaits(func() {
			s.other.Kill()
			s.follower.RestoreDisk(s.follower.foundingDisk)
			s.follower.startAsFounder(s.follower.ID)
		})
	})
}

func TestDiskThatAnOlderReleaseCanOpenRecoversAtEachStart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.leader.Kill()
		s.follower.Kill()
		s.follower.Start()
		s.RunFor(time.Second)
		s.Contains(s.findUnavailableReason(s.follower, s.parentID), "confirm-disk")
	}, func(o *Options) { o.InitialVersion = ids.ClusterVersion1 })
}

func TestRepairedNodeStoresItsPeersEpochsAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.RunFor(15 * time.Second) // A later save of the directory's state would store the epochs too.
		backup := s.other.Disk.Clone()
		returnToOriginal := s.follower.Migrate()
		s.follower.Start()
		s.waitForRecovery(s.follower, s.parentID)
		s.RunFor(5 * time.Second)
		s.other.RestoreDisk(backup)
		s.other.Start()
		s.waitForRecovery(s.other, s.parentID)
		s.RunFor(time.Second)
		s.other.Kill()
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.requireOldCopyWaits(returnToOriginal)
	})
}
