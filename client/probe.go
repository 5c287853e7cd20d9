package client

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// A client cannot tell a silent leader from a busy one, but the other replicas
// can: they elect a successor. So a client whose connection has stalled sends
// one read, a probe, through another node. The new leader answers it, if
// there is one, and the route in that answer moves the stalled requests. They
// thus leave a failed leader as soon as the election ends, and never repeat on
// a busy one.

// isStalled reports whether connection has served nothing for a check interval.
func (c *Client) isStalled(connection *connection, now time.Duration) bool {
	return connection.unservedSince != 0 && now-connection.unservedSince >= c.getCheckInterval()
}

// probeLeader starts at most one probe for each connection, shard and AttemptTimeout.
func (c *Client) probeLeader(stalled *call, now time.Duration) {
	connection, shard := stalled.connection, c.findRoute(stalled).GetShard().ShardID()
	if stalled.suspect != nil || now < connection.nextProbeTimes[shard] || !c.budget.Withdraw(retry.CauseFailover) {
		return
	}
	if connection.nextProbeTimes == nil {
		connection.nextProbeTimes = map[ids.ShardID]time.Duration{}
	}
	connection.nextProbeTimes[shard] = now + c.config.AttemptTimeout
	c.sendAttempt(&call{
		request: &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{bytes.Clone(stalled.request.FirstKey())}}},
		done:    func(*pb.Response) {},
		suspect: connection.node, deadline: now + c.config.AttemptTimeout - c.getCheckInterval(), scheduleIndex: unscheduled,
	}, now)
}

// recheckStalledAttempts follows a new route or a probe's answer. An attempt
// that stays may now belong to a child that has had no probe.
func (c *Client) recheckStalledAttempts(now time.Duration) {
	for _, call := range c.inFlight {
		switch {
		case call.suspect != nil || !c.isStalled(call.connection, now):
		case c.claimFailover(call, now):
			c.abandonAttempt(call, now)
		default:
			c.probeLeader(call, now)
		}
	}
}

// claimFailover reports whether a stalled attempt leaves its node, and spends the
// budget for that. Leaving a deposed leader is free. Leaving a forwarder is not,
// because the leader may hold the attempt, and it needs a better path: under
// overload, clients that change forwarders only add to it.
func (c *Client) claimFailover(call *call, now time.Duration) bool {
	route := c.findRoute(call)
	switch leader := c.pool.getLeader(route); {
	case leader == nil || leader == call.connection.node:
		return false
	case c.hasLeaderChanged(call):
		return true
	default:
		hasBetterPath := call.route == nil || leader.isUsable(route.Shard.ShardID(), now) && !c.isStalled(leader.connection, now)
		return hasBetterPath && c.budget.Withdraw(retry.CauseFailover)
	}
}

// chooseProbeNode returns a connected node other than suspect: the leader if
// suspect only forwards, else a replica, else any node. If there is none, it
// dials one and returns nil.
func (p *pool) chooseProbeNode(route *pb.Route, suspect *node, now time.Duration) *node {
	candidates := shuffleNodes(p.listReplicas(route))
	if leader := p.getLeader(route); leader != nil && leader != suspect {
		candidates = []*node{leader}
	} else if route == nil {
		candidates = slices.Concat(p.ready, p.listDialCandidates(nil))
	}
	isDialing := false
	for _, n := range candidates {
		if n != suspect && n.isUsable(route.GetShard().ShardID(), now) {
			return n
		}
		isDialing = isDialing || n != nil && n.dialing && n.expediteDial == nil
	}
	if !isDialing {
		p.dialOne(candidates, now)
	}
	return nil
}
