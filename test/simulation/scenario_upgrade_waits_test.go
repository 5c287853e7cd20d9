package simulation

import (
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func TestEpochThatEarlierReleaseStoredRefusesOldCopyOfMember(t *testing.T) {
	runScenario(t, func(s *scenario) {
		returnToOriginal := s.follower.Migrate()
		s.follower.Start()
		s.waitForRecovery(s.follower, s.parentID)
		s.loseWriteOfFollower(s.other, func() {
			s.other.Kill()
			s.editIdentity(s.other, ids.MaxClusterVersion, func(identity *statepb.Identity) {
				for _, entry := range identity.PeerEpochs {
					entry.IsMonotonic = false
				}
			})
			s.other.Start()
			returnToOriginal()
		})
		s.requireReadWaitsForLeader(s.other)
	})
}

func TestQueryWithOutdatedBootIDRevokesNoConfirmation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		fifth := s.addTwoVoters()
		s.installReleases(ids.MaxClusterVersion, s.leader, s.other, s.spare, fifth)
		s.RunFor(2 * time.Second)
		// fifth keeps an unconfirmed guard for a process of s.follower that then ends.
		replicaMessages := s.Network.Drop(func(p *Packet) bool { return p.To == fifth && p.Message.Replica != nil })
		s.installReleases(ids.ClusterVersion1, s.follower)
		s.RunFor(2 * time.Second)
		s.Network.Isolate(fifth)
		replicaMessages.Release()
		s.installReleases(ids.ClusterVersion1, s.follower)
		s.RunFor(2 * time.Second)
		s.other.Kill()
		s.executeThrough(s.leader, NewPut(leftKey, "1"))

		// Its queries arrive while s.follower is suspected.
		s.Network.Isolate(s.follower)
		s.RunFor(5 * time.Second)
		s.Network.Heal()
		s.Network.Isolate(s.follower)
		s.RunFor(time.Second)
		fifth.Kill()
		s.Network.Heal()
		s.put(leftKey, "2")
	}, withFirstClusterVersion, withNodeCount(5))
}
