package simulation

import (
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func TestCutoverPauseIsRecordedOnlyByALeaderThatCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		countPauses := func(m *Machine) uint64 { return m.Node().Stats().Counters.CutoverPauses.Read().Count }
		split, release := s.prepareSplit()
		s.Network.Drop(matchChildren(split).from(s.leader))
		release()
		s.waitForChildren(split, s.follower, s.other)
		s.RunFor(time.Second)
		s.Zero(countPauses(s.leader))
		s.EqualValues(2, countPauses(s.follower)+countPauses(s.other))
	})
}

func TestStatusQueryFindsChildrenWithoutTheDirectory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split, release := s.prepareSplit()
		s.Network.Drop(func(p *Packet) bool { return p.Message.Directory != nil })
		release()
		s.waitForChildren(split)
		query := &peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_GetStatus{GetStatus: &peerpb.GetStatus{}}}
		s.spare.SendCommand(query, func(*peerpb.CommandResult) {})
		s.RunFor(time.Second)
		s.NotNil(s.spare.Node().Routes().Get(ids.ShardID(split.RightId)))
	}, withNodeCount(4))
}

// The Admin service reports a shard as unavailable if this query fails.
func TestStatusQueryReachesLeaderDespiteOneBrokenLink(t *testing.T) {
	runScenarios(t, map[string]bool{"voter": true, "other node": false}, func(s *scenario, isVoter bool) {
		gateway := map[bool]*Machine{true: s.follower, false: s.spare}[isVoter]
		s.Network.Block(gateway, s.leader)
		s.Network.Block(s.leader, gateway)
		for _, delay := range []time.Duration{0, 5 * time.Second} {
			s.RunFor(delay)
			result, err := gateway.ExecuteCommand(&peerpb.Command{
				ShardId: s.parentID, Action: &peerpb.Command_GetStatus{GetStatus: &peerpb.GetStatus{}},
			})
			s.NoError(err)
			s.EqualValues(s.leader.ID, result.Status.Route.LeaderNodeId)
		}
		s.executeOnce(s.other, NewPut(leftKey, "1"))
	}, withNodeCount(4))
}

// During an upgrade, `cluster status --wait` returns at the first report that omits the replica.
func TestRebuiltReplicaIsListedAsUnavailableUntilItVotes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		isOmitted := func() bool { return s.findUnavailableReason(s.follower, s.parentID) == "" }
		s.follower.LosePower(false)
		s.removeStore(s.follower, s.parentID)
		filter := s.Network.Drop(func(p *Packet) bool {
			return p.Message.Replica.GetShardId() == s.parentID && p.Message.Replica.RecoveryReply != nil
		})
		resume := s.suspendTask(s.follower, "snapshot.install.after", s.follower.Start)
		s.False(isOmitted(), "the catalog has the snapshot, but the replica has not started")
		resume()
		s.False(s.RunUntil(isOmitted, time.Second), "the replica has started, but no voter has answered its recovery")
		filter.Release()
		s.WaitUntil("the replica votes", isOmitted)
	})
}
