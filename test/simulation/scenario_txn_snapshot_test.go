package simulation

import (
	"testing"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestReplicasFromSnapshotsFinishCommit(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenario(t, func(s txnScenario) {
			added := s.addNode()
			s.transferLeader(s.parentID, s.follower)
			// While the two shards have different leaders, no resolution passes between them.
			dropped := s.Network.Drop(func(p *Packet) bool {
				return txnSteps["release"].matchPacket(p) || matchResolution(pb.TxnResolution_KIND_DECIDE).matchPacket(p)
			})
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, s.sendTxn(s.other, newFullCheckout()))
			homeID, lockCount := s.FindRoute(homeSeat).Shard.Id, s.follower.Node().GetTxnStats().LockCount
			s.Positive(lockCount)
			s.moveReplica(homeID, s.other, added)
			s.moveReplica(s.parentID, s.other, added)
			added.Kill()
			added.Start()
			s.WaitUntil("the node has restarted", added.IsRunning)

			s.transferLeader(homeID, added)
			s.Equal(1, added.Node().GetTxnStats().DecisionCount)
			s.transferLeader(homeID, s.leader)
			s.transferLeader(s.parentID, added)
			s.Equal(lockCount, added.Node().GetTxnStats().LockCount)
			s.transferLeader(homeID, added)
			dropped.Release()
			s.requireOwner(leftSeat, "first")
			s.requireOwner(FormatTxnKey(rightPartition, "counter"), "1")
		})
	})
}
