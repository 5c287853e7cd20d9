package nodeselect

import "time"

// chooseReader returns leader, unless call is the first attempt of a read of a busy shard. That goes to the voter with
// the fewest unanswered requests, so a slow or silent one gets few. No call waits for the dial of a follower.
func (s *Selector) chooseReader(call *Call, leader *Node, now time.Duration) *Node {
	shard := call.GetShardID()
	if call.Node != nil || !s.busyShards.ShouldSpread(shard, call.Request, now) {
		return leader
	}
	best, tieCount := leader, 1
	for _, member := range call.route.Shard.Replicas {
		switch node := s.getNode(member.NodeID()); {
		case node == leader || !member.IsVoter():
		case node.canDial(now) && s.grant.grantedCount >= minDirectRequests:
			s.dials.planDial(node, now)
		case !node.isUsable(shard, gatewayAvoidDuration, now):
		case node.countUnanswered() < best.countUnanswered():
			best, tieCount = node, 1
		case node.countUnanswered() == best.countUnanswered():
			if tieCount++; s.random.IntN(tieCount) == 0 {
				best = node
			}
		}
	}
	return best
}

// countUnanswered includes the bulk connection, and accepts a nil n.
func (n *Node) countUnanswered() int {
	if n == nil {
		return 0
	}
	return n.path.sentCount - n.path.answeredCount + n.bulk.countUnanswered()
}
