package nodeselect

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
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
	// bypassDuration is how long requests bypass a relay that a probe has overtaken: those of
	// the probe's shard until the relay serves that shard, and the others until it serves any.
	// It outlasts the leader's own checks of its relays.
	bypassDuration = 10 * time.Second
	// LiveTimeoutFactor extends an attempt's timeout while its node answers pings.
	LiveTimeoutFactor = 4
	// A node that accepts a new connection soon after one fell silent is slow, not dead, and
	// more dials would slow it further. So its timeout doubles, until silenceMemory has passed.
	maxSilenceDoublings = 3
	silenceMemory       = 30 * time.Second
)

// pathState describes how well a connected node serves.
type pathState struct {
	progress      progress
	servedAt      time.Duration
	bypassedUntil time.Duration
	// shardsBypassedUntil outlasts the answers for other shards.
	shardsBypassedUntil map[ids.ShardID]time.Duration
	// nextRelayProbeTime is nextProbeTime for all relayed shards together.
	nextRelayProbeTime time.Duration
	shardPaths         map[ids.ShardID]*shardPath
}

// shardPath describes how well a node serves one shard. It may reach one shard's leader and not another's.
type shardPath struct {
	// servedAt is the last answer of a working leader, or the end of an election that a relay had to await.
	servedAt      time.Duration
	avoidedUntil  time.Duration
	nextProbeTime time.Duration
}

func (n *Node) getPath(shard ids.ShardID) *shardPath {
	path := n.shardPaths[shard]
	if path == nil {
		if n.shardPaths == nil {
			n.shardPaths = map[ids.ShardID]*shardPath{}
		}
		path = &shardPath{}
		n.shardPaths[shard] = path
	}
	return path
}

// findShardID follows the newest route, which may be that of a child of the attempt's shard.
func (s *Selector) findShardID(call *Call) ids.ShardID { return s.findRoute(call).GetShard().ShardID() }

func (s *Selector) findPath(call *Call) *shardPath { return call.Node.getPath(s.findShardID(call)) }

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

// getStallDuration returns how long the path of call's attempt has served nothing. A leader's
// answers for any shard count, and a forwarder's only for the shard that now has the key.
func (s *Selector) getStallDuration(call *Call, now time.Duration) time.Duration {
	servedAt := s.findPath(call).servedAt
	if call.relayed == nil && call.Node == s.getLeader(s.findRoute(call)) {
		servedAt = call.Node.servedAt
	}
	duration := now - max(call.SentAt, servedAt)
	if call.relayed != nil && call.relayed.node != call.Node {
		return duration
	}
	return max(duration, call.getProgress().getStallDuration(now))
}

// avoidForShard sends the shard's requests elsewhere for a while. A leader that
// is cut off from its peers still talks to clients, and knows no better route.
func (n *Node) avoidForShard(shard ids.ShardID, now time.Duration) {
	n.getPath(shard).avoidedUntil = now + avoidDuration
}

// inheritAvoidance makes a shard avoid the same nodes as the one from which it has taken over keys.
func (s *Selector) inheritAvoidance(predecessor, successor ids.ShardID, isSuperseded bool) {
	if predecessor == 0 || predecessor == successor {
		return
	}
	for _, node := range s.ready {
		if path := node.shardPaths[predecessor]; path != nil {
			node.getPath(successor).avoidedUntil = path.avoidedUntil
		}
		if isSuperseded {
			delete(node.shardPaths, predecessor)
			delete(node.shardsBypassedUntil, predecessor)
		}
	}
}

func (n *Node) isUsable(shard ids.ShardID, now time.Duration) bool {
	if !n.IsReady() || max(n.bypassedUntil, n.shardsBypassedUntil[shard], n.link.bypassedUntil) > now {
		return false
	}
	path := n.shardPaths[shard]
	return path == nil || path.avoidedUntil <= now
}

func (n *Node) startBypass(shard ids.ShardID, now time.Duration) {
	if n.shardsBypassedUntil == nil {
		n.shardsBypassedUntil = map[ids.ShardID]time.Duration{}
	}
	n.bypassedUntil, n.shardsBypassedUntil[shard] = now+bypassDuration, now+bypassDuration
}

// isOvertaken reports whether a bypass of the attempt's relay has begun since it was sent.
// One for another shard counts only if the attempt isStalled too.
func (s *Selector) isOvertaken(call *Call, isStalled bool) bool {
	end := call.Node.shardsBypassedUntil[s.findShardID(call)]
	if isStalled {
		end = max(end, call.Node.bypassedUntil)
	}
	return call.relayed != nil && end > call.SentAt+bypassDuration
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
	// ProbeLink leaves the attempt, and sends NewLinkProbe.
	ProbeLink
)

// GetCheckInterval returns the time between two calls of CheckAttempt.
func (s *Selector) GetCheckInterval() time.Duration { return s.options.AttemptTimeout / 4 }

// NewProbe returns the probe for a stalled call, and its timeout.
func (s *Selector) NewProbe(stalled *Call) (Call, time.Duration) {
	// The stalled key's value may be large, and would compete with the stalled call for a slow link.
	key := bytes.Clone(stalled.Request.FirstKey())
	if next := keys.Successor(key); len(next) <= pb.MaxKeyBytes && (stalled.route == nil || stalled.route.Shard.Range().Contains(next)) {
		key = next
	}
	request := &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{key}}}
	probe := Call{Request: request, Suspect: stalled.Node, stalledLeader: s.getLeader(stalled.route), relayStallStart: stalled.relayStallStart}
	return probe, s.getProbeTimeout()
}

// CheckAttempt tells a failed node from a busy one. Moving requests off a deposed
// leader adds no load. Repeating requests that a busy leader still holds does, so
// that needs budget. timeout is the attempt's own.
func (s *Selector) CheckAttempt(call *Call, timeout, now time.Duration) Action {
	age, isStalled := now-call.SentAt, s.getStallDuration(call, now) >= s.GetCheckInterval()
	isPreferred := call.relayed != nil || call.Node == s.getLeader(call.route)
	if call.failedNode != nil && (!isPreferred || call.relayed != nil && isStalled && call.failureCount == 1) {
		// The failed node may only have been forwarding to this one, which may be cut off.
		timeout = s.options.AttemptTimeout / 2
	} else if isPreferred && !isStalled || call.relayed == nil && !call.Node.send.isCongested {
		timeout *= LiveTimeoutFactor
	}
	switch {
	case (age >= s.options.AttemptTimeout || call.failedNode != nil || isStalled) && s.hasLeaderChanged(call) && !call.isOnRelay(),
		s.isOvertaken(call, isStalled), s.claimLinkFailover(call, now), age >= timeout && !s.isWaitingForLink(call, now) && s.chargeFailover(call):
		return Abandon
	case s.claimLinkProbe(call, now) == ProbeLink:
		return ProbeLink
	case isStalled, now-max(call.SentAt, s.findPath(call).servedAt) >= s.options.AttemptTimeout:
		// A node that serves its other shards may have lost this one.
		if s.claimProbe(call, now) == Probe {
			return Probe
		}
	}
	return s.claimResponseProbe(call, now)
}

// RecheckAttempt runs for each unanswered attempt when RecordResponse asks for it.
// An attempt that stays may now belong to a child that has had no probe.
func (s *Selector) RecheckAttempt(call *Call, now time.Duration) Action {
	switch isStalled := s.getStallDuration(call, now) >= s.GetCheckInterval(); {
	case call.Suspect != nil:
		return Wait
	case s.isOvertaken(call, isStalled), s.isCheapToRepeat(call, now) && s.claimLinkFailover(call, now):
		return Abandon
	case call.Node.send.isConfirming && s.claimLinkProbe(call, now) == ProbeLink:
		return ProbeLink
	case !isStalled:
		return Wait
	case s.claimFailover(call, now):
		return Abandon
	}
	return s.claimProbe(call, now)
}

// claimProbe allows one probe for each node, shard and AttemptTimeout. The shards of a relay count as one.
func (s *Selector) claimProbe(call *Call, now time.Duration) Action {
	nextTime := &call.Node.nextRelayProbeTime
	if call.relayed == nil {
		nextTime = &s.findPath(call).nextProbeTime
	}
	if now < *nextTime || !s.chargeProbe(call) {
		return Wait
	}
	if *nextTime, call.relayStallStart = now+s.options.AttemptTimeout, 0; call.relayed != nil {
		call.relayStallStart = now - s.getStallDuration(call, now)
	}
	return Probe
}

// chargeFailover reports whether the budget pays for repeating an attempt that the leader may hold.
func (s *Selector) chargeFailover(call *Call) bool {
	call.isCharged = s.options.Budget.Withdraw(retry.CauseFailover)
	return call.isCharged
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
	case call.Node.send.isCongested && call.Node.send.peakBytes > 0:
		// The leader may be behind the same link, which only a probe of that link can tell.
		return false
	default:
		hasBetterPath := call.route == nil ||
			call.relayed == nil && leader.isUsable(route.Shard.ShardID(), now) && leader.progress.getStallDuration(now) < s.GetCheckInterval()
		return hasBetterPath && !s.responseBypass.excludesNode(call, leader, now) && s.chargeFailover(call)
	}
}

// hasLeaderChanged reports whether another leader has become known since the attempt was sent.
func (s *Selector) hasLeaderChanged(call *Call) bool {
	leader := s.findRoute(call).GetLeaderNodeId()
	return call.route != nil && leader != 0 && leader != call.route.LeaderNodeId
}

// hasNodeBeenElected reports whether the attempt's node has become the leader
// since the attempt was sent, and so failed only to forward it. A higher term of the same
// leader is no evidence: it may predate the attempt, and a child's first route has term 0.
func (s *Selector) hasNodeBeenElected(call *Call) bool {
	route := s.findRoute(call)
	return route.GetTerm() > call.route.GetTerm() && s.getLeader(route) == call.Node && s.getLeader(call.route) != call.Node
}

// chooseForProbe returns the leader if the suspect only stood in for it, and
// otherwise another relay or a replica, or any node if no route is known.
func (s *Selector) chooseForProbe(call *Call, now time.Duration) *Node {
	shard := call.GetShardID()
	relayed := s.relays.find(shard, now)
	candidates := s.listCandidates(call.route, relayed)
	switch leader := s.getLeader(call.route); {
	case call.route == nil:
		candidates = slices.Clone(s.ready)
	case relayed == nil && leader != nil && leader != call.Suspect:
		candidates = []*Node{leader}
	case call.stalledLeader != nil:
		// Either the suspect or that leader has failed, so any other node works.
		candidates = append(slices.DeleteFunc(candidates, func(node *Node) bool { return node == call.stalledLeader }), call.stalledLeader)
	}
	candidates = slices.DeleteFunc(candidates, func(node *Node) bool { return node == call.Suspect })
	if node := findUsable(candidates, shard, now); node != nil {
		return node
	}
	if call.route == nil && len(s.ready) < maxForwarderCount {
		return s.awaitAnyDial(now)
	}
	// An election that outlasts an attempt makes the client avoid working nodes too.
	return cmp.Or(s.dials.awaitDial(candidates, now), findLeastAvoided(candidates, shard))
}

// RecordResponse learns from what node has answered. call is nil if the attempt
// was abandoned. It reports whether the unanswered attempts need RecheckAttempt.
func (s *Selector) RecordResponse(node *Node, call *Call, response *pb.Response, now time.Duration) (needsRecheck bool) {
	for _, route := range response.Routes {
		needsRecheck = s.LearnRoute(route) || needsRecheck
	}
	s.recordConflictSize(response, now)
	// Only a leader that hears its majority refuses as overloaded. Routes come from any node's cache.
	if response.Failure != nil && response.Failure.Reason != pb.Failure_REASON_OVERLOADED ||
		call != nil && call.Request.GetRoutes != nil {
		return needsRecheck
	}
	if node.progress, node.servedAt, node.bypassedUntil = (progress{}), now, 0; call == nil {
		clear(node.shardsBypassedUntil) // An attempt that the client had given up was only slow.
		return needsRecheck
	}
	*call.getProgress() = progress{}
	shard := s.findShardID(call)
	node.getPath(shard).servedAt = now
	delete(node.shardsBypassedUntil, shard)
	// The wait for an election says nothing about a leader's backlog.
	if latency := now - call.SentAt; (latency > s.slowestAnswer.latency || now-s.slowestAnswer.time > s.options.AttemptTimeout) &&
		!s.hasLeaderChanged(call) {
		s.slowestAnswer.latency, s.slowestAnswer.time = latency, now
	}
	if response.RelayAdvice != nil && s.findRoute(call) != nil {
		s.learnAdvice(s.findRoute(call), response.RelayAdvice, now)
	}
	if response.Failure != nil {
		return needsRecheck
	}
	if call.isCharged && s.isPrompt(call, now) {
		s.options.Budget.Refund(retry.CauseFailover)
	}
	if call.Suspect == nil {
		return needsRecheck
	}
	if isBypassed := s.judgeResponses(call, now); s.judgeLink(call, now) || s.judgeRelay(call, now) || isBypassed || s.hasLeaderChanged(call) {
		// The probe has found a failure, which may affect any number of the suspect's shards.
		s.options.Budget.Refund(retry.CauseProbe)
		call.Suspect.nextRelayProbeTime = 0
	}
	if s.hasLeaderChanged(call) {
		// Relayed answers name no leader, so those that waited for this election have passed for a backlog.
		s.slowestAnswer.latency = 0
	}
	return true
}

// isPrompt reports whether an answer came too soon to have waited in a leader's backlog.
func (s *Selector) isPrompt(call *Call, now time.Duration) bool {
	return now-call.SentAt < s.GetCheckInterval()/2
}

// judgeRelay follows a probe that was served, and reports whether the client leaves the probe's suspect.
func (s *Selector) judgeRelay(probe *Call, now time.Duration) (isBypassed bool) {
	shard, relay := s.findShardID(probe), probe.Suspect
	path := relay.getPath(shard)
	switch stallDuration := now - max(probe.relayStallStart, path.servedAt); {
	case probe.relayStallStart == 0 || stallDuration < s.GetCheckInterval():
	case s.hasLeaderChanged(probe):
		// That explains the stall, and the relay now has a backlog to forward.
		path.servedAt = now
		if relayed := s.relays.shards[shard]; relayed != nil && relayed.node == relay {
			relayed.progress.unservedSince = now
		}
	case stallDuration < 2*s.slowestAnswer.latency:
		// The leader's own backlog, which a probe overtakes, explains the stall.
	case s.isPrompt(probe, now):
		relay.startBypass(shard, now)
		return true
	}
	if probe.relayStallStart != 0 && s.isPrompt(probe, now) {
		// The leader works, so a stall that outlasts its explanation needs the next probe at once.
		explainedUntil := max(probe.relayStallStart, path.servedAt) + max(s.GetCheckInterval(), 2*s.slowestAnswer.latency)
		relay.nextRelayProbeTime = min(relay.nextRelayProbeTime, explainedUntil)
	}
	return false
}

// RecordRetry notes that call gets another attempt. isUnavailable says that its node found no leader, or did not answer.
func (s *Selector) RecordRetry(call *Call, isUnavailable bool, now time.Duration) {
	if call.failedNode = nil; !isUnavailable || call.relayed == nil && s.hasNodeBeenElected(call) {
		return
	}
	// A leader that crashes fails one attempt on every relay at once, which is no reason to leave one.
	// An overtaken attempt cannot rely on the bypass, which a late response may end before the retry.
	isLate := now-call.SentAt >= s.GetCheckInterval()
	if call.failureCount++; call.relayed == nil || call.failureCount > 1 || isLate || s.isOvertaken(call, true) {
		call.failedNode = call.Node
		call.Node.avoidForShard(call.GetShardID(), now)
	}
	// The relay may only have waited for the leader, which must not be the next relay.
	if leader := s.getLeader(call.route); call.relayed != nil && isLate && leader.IsReady() {
		leader.avoidForShard(s.findShardID(call), now)
	}
}

// RecordTimeout notes that call's deadline has passed during an attempt.
func (s *Selector) RecordTimeout(call *Call, now time.Duration) {
	if s.getStallDuration(call, now) >= s.options.AttemptTimeout {
		call.Node.avoidForShard(call.GetShardID(), now)
	}
}
