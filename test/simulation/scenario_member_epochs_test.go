package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/node"
)

func TestOldCopyDoesNotElectReplicaThatNeverHeardFromNewerCopy(t *testing.T) {
	variants := nameVariants("move follows migration", "added node restarts", "learner precedes migration")
	runScenarios(t, variants, func(s *scenario, variant string) {
		migrate := func() (returnToOriginal func()) {
			returnToOriginal = s.follower.Migrate()
			s.Network.Block(s.follower, s.spare)
			s.follower.Start()
			s.waitForRecovery(s.follower, s.parentID)
			return returnToOriginal
		}
		var returnToOriginal func()
		if variant == "learner precedes migration" {
			responses := s.Network.Drop(matchShards(s.parentID).from(s.spare).and(isRaftMessage))
			s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
			s.RunFor(2 * time.Second)
			s.NotEmpty(s.listStores(s.spare, s.parentID))
			s.True(s.FindRoute(splitKey).Shard.IsMoving())
			returnToOriginal = migrate()
			responses.Release()
		} else {
			returnToOriginal = migrate()
			s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
		}
		s.WaitUntil("the replica has moved", func() bool { return len(s.listStores(s.other, s.parentID)) == 0 })
		s.other.Kill()
		if variant == "added node restarts" {
			s.spare.Kill()
			s.spare.Start()
		}
		s.loseWriteOfFollower(s.spare, returnToOriginal)
		s.requireReadWaitsForLeader(s.spare)
	}, withNodeCount(4))
}

// requireReadWaitsForLeader reads the write of "1" to leftKey, which only the stopped s.leader holds, through gateway.
func (s *scenario) requireReadWaitsForLeader(gateway *Machine) {
	client := s.NewClient()
	client.Gateway = gateway
	read := client.Submit(NewGet(leftKey))
	s.requireUndecided(read, 8*time.Second)
	s.Network.Heal()
	s.startAll()
	s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
}

// addTwoVoters makes s.spare and the returned machine voters of the user shard.
func (s *scenario) addTwoVoters() (fifth *Machine) {
	for _, m := range s.Machines {
		if !slices.Contains([]*Machine{s.leader, s.follower, s.other}, m) {
			if s.moveReplica(s.parentID, &Machine{}, m); m != s.spare {
				fifth = m
			}
		}
	}
	return fifth
}

// s.other refuses the old copy, but its own vote completes the majority in which s.spare counts that copy.
func TestOldCopyElectsNoLeaderAmongFiveVoters(t *testing.T) {
	runScenario(t, func(s *scenario) {
		fifth := s.addTwoVoters()
		returnToOriginal := s.follower.Migrate()
		s.Network.Block(s.follower, s.spare)
		s.follower.Start()
		s.waitForRecovery(s.follower, s.parentID)
		s.Network.Isolate(s.other)
		s.loseWriteOfFollower(s.spare, func() { fifth.Kill(); returnToOriginal() })
		s.Network.Block(s.follower, s.other)
		s.requireReadWaitsForLeader(s.spare)
	}, withNodeCount(5))
}

func TestDeposedLeaderDiscardsAcknowledgementOfOldCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		fifth := s.addTwoVoters()
		s.transferLeader(s.parentID, s.spare)
		s.RunFor(time.Second)
		s.Network.Isolate(s.spare)
		resume := s.spare.Freeze()
		// s.other learns the newer copy's epoch, but not the next term.
		raftMessages := s.Network.Drop(matchShards(s.parentID).to(s.other).and(isRaftMessage))
		returnToOriginal := s.follower.Migrate()
		s.follower.Start()
		s.RunFor(time.Second)
		s.follower.Call(func(n *node.Node) { n.ConfirmDisk() })
		s.executeThrough(s.leader, NewPut(leftKey, "1"))

		s.leader.Kill()
		fifth.Kill()
		returnToOriginal()
		s.follower.Start()
		raftMessages.Release()
		s.Network.Heal()
		s.Network.Block(s.follower, s.other)
		responses := s.Network.Hold(func(p *Packet) bool { return p.From == s.other })
		resume()
		s.After(300*time.Millisecond, responses.Release)
		s.requireReadWaitsForLeader(s.spare)
	}, withNodeCount(5))
}

func isRaftMessage(p *Packet) bool { return p.Message.Replica.GetRaft() != nil }
