package client

import (
	"bytes"
	"maps"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/retry"
)

// A client cannot tell a silent leader from a busy one, but the other replicas
// can: they elect a successor. So a client whose connection has stalled sends
// one read, a probe, through another replica. The new leader answers it, if
// there is one, and the route in that answer moves the stalled requests. They
// thus leave a failed leader as soon as the election ends, and never repeat on
// a busy one.

// isStalled reports whether connection has served nothing for a check interval.
func (c *Client) isStalled(connection *connection, now time.Duration) bool {
	return connection.unservedSince != 0 && now-connection.unservedSince >= c.getCheckInterval()
}

// getCheckInterval returns the time between two checks of an unanswered attempt.
func (c *Client) getCheckInterval() time.Duration { return c.config.AttemptTimeout / 4 }

// probeLeader starts at most one probe for each connection, shard and AttemptTimeout.
func (c *Client) probeLeader(stalled *call, now time.Duration) {
	connection, shard := stalled.connection, c.routes.Lookup(stalled.request.FirstKey()).GetShard().ShardID()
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

// reviewStalledAttempts follows a new route or a probe's answer. It moves the
// attempts whose node does not lead their shard. The others may now belong to
// a child that has had no probe.
func (c *Client) reviewStalledAttempts(now time.Duration) {
	for _, call := range c.inFlight {
		if !c.isStalled(call.connection, now) {
			continue
		}
		leader := c.pool.getLeader(c.routes.Lookup(call.request.FirstKey()))
		isForwarded := leader != nil && leader != call.connection.node && call.suspect == nil
		// Unless the leader has changed, it may hold the attempt.
		if isForwarded && (c.hasLeaderChanged(call) || c.budget.Withdraw(retry.CauseFailover)) {
			c.abandonAttempt(call, now)
		} else {
			c.probeLeader(call, now)
		}
	}
}

// chooseProbeNode returns a connected node other than suspect: a replica, if
// route is known. If there is none, it dials one and returns nil.
func (p *pool) chooseProbeNode(route *pb.Route, suspect *node, now time.Duration) *node {
	candidates := p.listReplicas(route)
	if route == nil {
		candidates = slices.Collect(maps.Values(p.byAddress))
	}
	isDialing := false
	for _, n := range candidates {
		if n != suspect && n.isUsable(route.GetShard().ShardID(), now) {
			return n
		}
		isDialing = isDialing || n != nil && n.dialing && n.expediteDial == nil
	}
	if !isDialing {
		p.dialCandidate(route, now)
	}
	return nil
}
