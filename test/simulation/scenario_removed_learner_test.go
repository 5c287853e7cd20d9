package simulation

import (
	"testing"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// A learner never campaigns, so no node tells it that its shard has retired.
func TestRemovedLearnerDoesNotWaitForRetireTimeout(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Drop(func(p *Packet) bool { return p.To == s.spare && p.Message.Replica != nil && matchShards(s.parentID)(p) })
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.follower, s.spare))
		s.waitForFailpoint(s.spare, "snapshot.install.after")
		s.executeCommandThrough(s.leader, &peerpb.Command{
			ShardId: s.parentID, Action: &peerpb.Command_Move{Move: &peerpb.Move{Cancel: true}},
		})
		s.completeSplit()
		s.waitForParentDeletion(s.leader, s.follower, s.other)
		s.NotEmpty(s.listStores(s.spare, s.parentID))
		// Forwarding teaches the node the terms of the children.
		for _, key := range []string{leftKey, rightKey} {
			s.spare.Node().Routes().Update(s.FindRoute(key))
		}
		s.waitForParentDeletion(s.spare)
	}, withNodeCount(4), withLongRetireTimeout)
}
