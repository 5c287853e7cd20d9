package nodeselect

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// A client cannot tell a silent leader from a busy one, but the other replicas
// can: they elect a successor. So a client whose attempts have stalled sends
// one read, a probe, through another node. The new leader answers it, if
// there is one, and the route in that answer moves the stalled requests. They
// thus leave a failed leader as soon as the election ends, and never repeat on
// a busy one. Likewise, they leave a relay only if the probe is served promptly.

const (
	// avoidDuration is how long a shard's requests bypass a node that could not serve one.
	avoidDuration = time.Second
	// bypassDuration is how long all requests bypass a relay that a probe has
	// overtaken, unless it serves one. It outlasts the leader's own checks of its relays.
	bypassDuration = 10 * time.Second
	// An attempt may outlast its timeout by busyTimeoutFactor while its path serves others.
	busyTimeoutFactor = 4
	// A node that accepts a new connection soon after one fell silent is slow, not dead, and
	// more dials would slow it further. So its timeout doubles, until silenceMemory has passed.
	maxSilenceDoublings = 3
	silenceMemory       = 30 * time.Second
)

// pathState describes how well a connected node serves.
type pathState struct {
	progress       progress
	bypassedUntil  time.Duration
	avoidedUntil   map[ids.ShardID]time.Duration
	nextProbeTimes map[ids.ShardID]time.Duration
}

// progress outlasts calls, whose timeouts may all be too short to see a stall.
type progress struct {
	// unservedSince is the first attempt after the last answer of a working leader, or zero.
	unservedSince time.Duration
}

func (p progress) getStallDuration(now time.Duration) time.Duration {
	return now - cmp.Or(p.unservedSince, now)
}

func (c *Call) getProgress() *progress {
	if c.relayed != nil && c.relayed.node == c.Node {
		return &c.relayed.progress
	}
	return &c.Node.progress
}

// isOnRelay reports whether a node other than the leader holds a relayed attempt.
// That node finds the next leader by itself.
func (c *Call) isOnRelay() bool { return c.relayed != nil && uint64(c.Node.id) != c.route.LeaderNodeId }

// getStallDuration returns how long the path of the call's attempt has served nothing.
func (c *Call) getStallDuration(now time.Duration) time.Duration {
	if c.relayed != nil && c.relayed.node != c.Node {
		return now - c.SentAt
	}
	return c.getProgress().getStallDuration(now)
}

// avoidForShard sends the shard's requests elsewhere for a while. A leader that
// is cut off from its peers still talks to clients, and knows no better route.
func (n *Node) avoidForShard(shard ids.ShardID, now time.Duration) {
	if n.avoidedUntil == nil {
		n.avoidedUntil = map[ids.ShardID]time.Duration{}
	}
	n.avoidedUntil[shard] = now + avoidDuration
}

func (n *Node) isUsable(shard ids.ShardID, now time.Duration) bool {
	return n.IsReady() && n.bypassedUntil <= now && n.avoidedUntil[shard] <= now
}

// GetSilenceTimeout returns how long node may answer nothing, not even a ping, before its connection is closed.
func (s *Selector) GetSilenceTimeout(node *Node, now time.Duration) time.Duration {
	if now-node.silenceTime > silenceMemory {
		node.silenceCount = 0
	}
	return s.options.AttemptTimeout << min(node.silenceCount, maxSilenceDoublings)
}

// RecordSilence notes that GetSilenceTimeout has passed.
func (s *Selector) RecordSilence(node *Node, now time.Duration) {
	node.silenceCount, node.silenceTime = node.silenceCount+1, now
}

// Action says what to do about an unanswered attempt.
type Action int

const (
	// Wait leaves the attempt as it is.
	Wait Action = iota
	// Abandon ends the attempt as lost.
	Abandon
	// Probe leaves the attempt, and sends NewProbe.
	Probe
)

// GetCheckInterval returns the time between two calls of CheckAttempt.
func (s *Selector) GetCheckInterval() time.Duration { return s.options.AttemptTimeout / 4 }

// NewProbe returns the probe for a stalled call, and its timeout.
func (s *Selector) NewProbe(stalled *Call) (Call, time.Duration) {
	request := &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{bytes.Clone(stalled.Request.FirstKey())}}}
	return Call{Request: request, Suspect: stalled.Node}, s.options.AttemptTimeout - s.GetCheckInterval()
}

// CheckAttempt tells a failed node from a busy one. Moving requests off a deposed
// leader adds no load. Repeating requests that a busy leader still holds does, so
// that needs budget. timeout is the attempt's own.
func (s *Selector) CheckAttempt(call *Call, timeout, now time.Duration) Action {
	age, isStalled := now-call.SentAt, call.getStallDuration(now) >= s.GetCheckInterval()
	isPreferred := call.relayed != nil || call.Node == s.getLeader(call.route)
	if call.failedNode != nil && !isPreferred {
		// The failed node may only have been forwarding to this one, which may be cut off.
		timeout = s.options.AttemptTimeout / 2
	} else if isPreferred && !isStalled {
		timeout *= busyTimeoutFactor
	}
	switch {
	case (age >= s.options.AttemptTimeout || call.failedNode != nil || isStalled) && s.hasLeaderChanged(call) && !call.isOnRelay(),
		age >= timeout && s.options.Budget.Withdraw(retry.CauseFailover):
		return Abandon
	case isStalled:
		return s.claimProbe(call, now)
	}
	return Wait
}

// RecheckAttempt runs for each unanswered attempt when RecordResponse asks for it.
// An attempt that stays may now belong to a child that has had no probe.
func (s *Selector) RecheckAttempt(call *Call, now time.Duration) Action {
	switch {
	case call.Suspect != nil:
		return Wait
	case call.relayed != nil && call.Node.bypassedUntil > call.SentAt+bypassDuration:
		return Abandon
	case call.getStallDuration(now) < s.GetCheckInterval():
		return Wait
	case s.claimFailover(call, now):
		return Abandon
	}
	return s.claimProbe(call, now)
}

// claimProbe allows one probe for each node, shard and AttemptTimeout. The shards of a relay count as one.
func (s *Selector) claimProbe(call *Call, now time.Duration) Action {
	node, shard := call.Node, s.findRoute(call).GetShard().ShardID()
	if call.relayed != nil {
		shard = 0
	}
	if call.Suspect != nil || call.Request.GetRoutes != nil || now < node.nextProbeTimes[shard] ||
		!s.options.Budget.Withdraw(retry.CauseFailover) {
		return Wait
	}
	if node.nextProbeTimes == nil {
		node.nextProbeTimes = map[ids.ShardID]time.Duration{}
	}
	node.nextProbeTimes[shard] = now + s.options.AttemptTimeout
	return Probe
}

// claimFailover reports whether a stalled attempt is repeated, and spends the
// budget for that. Leaving a deposed leader is free. Leaving a forwarder is not,
// because the leader may hold the attempt, and it needs a better path: under
// overload, clients that change forwarders only add to it.
func (s *Selector) claimFailover(call *Call, now time.Duration) bool {
	route := s.findRoute(call)
	switch leader := s.getLeader(route); {
	case leader == nil || leader == call.Node || call.isOnRelay():
		return false
	case s.hasLeaderChanged(call):
		return true
	default:
		hasBetterPath := call.route == nil ||
			call.relayed == nil && leader.isUsable(route.Shard.ShardID(), now) && leader.progress.getStallDuration(now) < s.GetCheckInterval()
		return hasBetterPath && s.options.Budget.Withdraw(retry.CauseFailover)
	}
}

// hasLeaderChanged reports whether another leader has become known since the attempt was sent.
func (s *Selector) hasLeaderChanged(call *Call) bool {
	leader := s.findRoute(call).GetLeaderNodeId()
	return call.route != nil && leader != 0 && leader != call.route.LeaderNodeId
}

// hasNodeBeenElected reports whether the attempt's node has become the leader
// since the attempt was sent, and so failed only to forward it.
func (s *Selector) hasNodeBeenElected(call *Call) bool {
	route := s.findRoute(call)
	return route.GetTerm() > call.route.GetTerm() && s.getLeader(route) == call.Node
}

// chooseForProbe returns the leader if the suspect only stood in for it, and
// otherwise another relay or a replica, or any node if no route is known.
func (s *Selector) chooseForProbe(call *Call, now time.Duration) *Node {
	shard := call.GetShardID()
	relayed := s.relays.find(shard, now)
	candidates := s.listCandidates(call.route, relayed)
	if leader := s.getLeader(call.route); relayed == nil && leader != nil && leader != call.Suspect {
		candidates = []*Node{leader}
	} else if call.route == nil {
		candidates = slices.Clone(s.ready)
	}
	candidates = slices.DeleteFunc(candidates, func(node *Node) bool { return node == call.Suspect })
	if node := findUsable(candidates, shard, now); node != nil {
		return node
	}
	if call.route == nil && len(s.ready) < maxForwarderCount {
		return s.awaitAnyDial(now)
	}
	return s.dials.awaitDial(candidates, now)
}

// RecordResponse learns from what node has answered. call is nil if the attempt
// was abandoned. It reports whether the unanswered attempts need RecheckAttempt.
func (s *Selector) RecordResponse(node *Node, call *Call, response *pb.Response, now time.Duration) (needsRecheck bool) {
	for _, route := range response.Routes {
		needsRecheck = s.LearnRoute(route) || needsRecheck
	}
	// Only a leader that hears its majority refuses as overloaded. Routes come from any node's cache.
	if response.Failure != nil && response.Failure.Reason != pb.Failure_REASON_OVERLOADED ||
		call != nil && call.Request.GetRoutes != nil {
		return needsRecheck
	}
	if node.progress, node.bypassedUntil = (progress{}), 0; call == nil {
		return needsRecheck
	}
	*call.getProgress() = progress{}
	if latency := now - call.SentAt; latency > s.slowestAnswer.latency || now-s.slowestAnswer.time > s.options.AttemptTimeout {
		s.slowestAnswer.latency, s.slowestAnswer.time = latency, now
	}
	if response.RelayAdvice != nil && s.findRoute(call) != nil {
		s.learnAdvice(s.findRoute(call), response.RelayAdvice, now)
	}
	if call.Suspect == nil || response.Failure != nil {
		return needsRecheck
	}
	s.judgeRelay(call, now)
	return true
}

// judgeRelay follows a probe that was served.
func (s *Selector) judgeRelay(probe *Call, now time.Duration) {
	relayed, relay := s.relays.shards[probe.GetShardID()], probe.Suspect
	switch {
	case relayed == nil || relayed.node != relay || relayed.progress.getStallDuration(now) < s.GetCheckInterval():
	case s.hasLeaderChanged(probe):
		// That explains the stall, and the relay now has a backlog to forward.
		relayed.progress.unservedSince = now
		clear(relay.nextProbeTimes)
	case relayed.progress.getStallDuration(now) < 2*s.slowestAnswer.latency:
		// The leader's own backlog, which a probe overtakes, explains the stall.
	case now-probe.SentAt < s.GetCheckInterval()/2:
		// A slower probe has waited for the leader, as the relay's requests have.
		relay.bypassedUntil = now + bypassDuration
	}
}

// RecordRetry notes that call gets another attempt. isUnavailable says that its node found no leader, or did not answer.
func (s *Selector) RecordRetry(call *Call, isUnavailable bool, now time.Duration) {
	if call.failedNode = nil; !isUnavailable || s.hasNodeBeenElected(call) {
		return
	}
	// A failed leader fails one attempt on every relay, which is no reason to leave one.
	if call.failureCount++; call.relayed == nil || call.failureCount > 1 {
		call.failedNode = call.Node
		call.Node.avoidForShard(call.GetShardID(), now)
	}
}

// RecordTimeout notes that call's deadline has passed during an attempt.
func (s *Selector) RecordTimeout(call *Call, now time.Duration) {
	if call.getStallDuration(now) >= s.options.AttemptTimeout {
		call.Node.avoidForShard(call.GetShardID(), now)
	}
}
