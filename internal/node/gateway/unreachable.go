package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// A client never leaves a node that answers its pings. So a gateway that cannot reach a leader
// must say so to the clients that keep routes, which have another gateway. It counts unanswered
// probes and not time, so neither a busy leader nor a pause of this process makes it report.

const (
	probeInterval = silenceTimeout / 2
	maxPace       = 500 * time.Millisecond
	// leaderSilenceTimeout outlasts most elections, which would give the call a new leader here.
	leaderSilenceTimeout = 700 * time.Millisecond
)

var unreachable = &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: "the node does not reach the shard's leader"}

// probeState describes the probes of one peer.
type probeState struct {
	nextTime, sendTime, roundTrip time.Duration
	unansweredCount               int
}

// getExpectedDelay returns by how much longer than a healthy peer this one may stay silent.
func (p *probeState) getExpectedDelay() time.Duration {
	return 2 * p.roundTrip.Truncate(probeInterval/4)
}

// getPace returns the least time between two messages that only ask the peer about its state.
// Its round trip is outdated while it answers nothing, so a quarter of that silence counts too.
func (p *probeState) getPace() time.Duration {
	return min(max(p.roundTrip, time.Duration(p.unansweredCount)*probeInterval/4), maxPace)
}

// claimProbe reports whether the caller must send a probe. A peer gets at most one in each of its round trips,
// since those of all gateways could take a starved node's whole CPU. The others only count as sent.
func (p *probeState) claimProbe(now time.Duration) bool {
	if now < p.nextTime {
		return false
	}
	if now-p.nextTime > holdTimeout { // The link may have healed long ago.
		p.unansweredCount = 0
	}
	p.nextTime, p.unansweredCount = now+probeInterval, p.unansweredCount+1
	if now-p.sendTime < p.getPace() && p.sendTime != 0 {
		return false
	}
	p.sendTime = now
	return true
}

// reachabilityCheck collects the probes that are due while forwarder.mu is held.
type reachabilityCheck struct {
	forwarder *forwarder
	now       time.Duration
	dueNodes  []ids.NodeID
}

// measureSilence returns for how much longer than expected node has left probes unanswered.
func (r *reachabilityCheck) measureSilence(node ids.NodeID) time.Duration {
	probes := &r.forwarder.getPeerLocked(node).probes
	if probes.claimProbe(r.now) {
		r.dueNodes = append(r.dueNodes, node)
	}
	return time.Duration(probes.unansweredCount-1)*probeInterval - probes.getExpectedDelay()
}

// getPace is probeState.getPace of node.
func (f *forwarder) getPace(node ids.NodeID) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.getPeerLocked(node).probes.getPace()
}

// isUnreachable reports whether c should return to its client, because its leader or every member of its shard is silent.
func (r *reachabilityCheck) isUnreachable(c *call, route *pb.Route) bool {
	if c.Generation == 0 || c.forwarder != 0 || r.now-c.arrival < probeInterval {
		return false
	}
	// The other members need no probe while the leader answers.
	if leader := r.forwarder.peers[ids.NodeID(route.GetLeaderNodeId())]; leader != nil && leader.replyTime != 0 &&
		r.now-leader.replyTime < probeInterval+leader.probes.getExpectedDelay() {
		return false
	}
	const noOtherMember = time.Duration(math.MaxInt64)
	leastSilence, leaderSilence := noOtherMember, time.Duration(0)
	for _, member := range route.GetShard().GetReplicas() {
		if member.NodeID() != r.forwarder.gateway.Self {
			silence := r.measureSilence(member.NodeID())
			if leastSilence = min(leastSilence, silence); member.NodeId == route.LeaderNodeId {
				leaderSilence = silence
			}
		}
	}
	age := r.now - c.arrival
	// If the members are down, failures at once would only multiply the retries.
	isIsolated := leastSilence != noOtherMember && leastSilence >= silenceTimeout && (leastSilence < holdTimeout || age >= probeInterval+silenceTimeout)
	return isIsolated || min(leaderSilence, age) >= leaderSilenceTimeout
}

// checkReachability runs check under forwarder.mu, and then sends its probes.
func (f *forwarder) checkReachability(check func(*reachabilityCheck)) {
	r := &reachabilityCheck{forwarder: f, now: f.gateway.Runtime.Elapsed()}
	f.mu.Lock()
	check(r)
	f.mu.Unlock()
	for _, node := range r.dueNodes {
		f.gateway.requestReply(node)
	}
}

// isUnreachable is reachabilityCheck.isUnreachable for a call that is not forwarded.
func (f *forwarder) isUnreachable(c *call, route *pb.Route) (isUnreachable bool) {
	f.checkReachability(func(r *reachabilityCheck) { isUnreachable = r.isUnreachable(c, route) })
	return isUnreachable
}

// failUnreachableCalls ends the forwarded calls that should return to their clients.
func (f *forwarder) failUnreachableCalls() {
	var failed []*call
	f.checkReachability(func(r *reachabilityCheck) {
		var silent []*forward
		for _, pending := range f.pending {
			if f.isSilent(pending, r.now+silenceTimeout-probeInterval) {
				silent = append(silent, pending)
			}
		}
		slices.SortFunc(silent, func(a, b *forward) int { return cmp.Compare(a.id, b.id) })
		for _, pending := range silent {
			for index, element := range pending.calls {
				if c, isPending := element.(*call); isPending && c.isRepeatable() && r.isUnreachable(c, c.findRoute()) {
					pending.recordTimeout(pending.takeCall(index))
					failed = append(failed, c)
				}
			}
		}
	})
	for _, c := range failed {
		if c.isWrite() {
			c.fail(pb.Outcome_OUTCOME_UNKNOWN, unreachable)
		} else {
			c.fail(pb.Outcome_OUTCOME_REJECTED, unreachable)
		}
	}
}

// requestReply sends a probe, which takes the path of forwarded requests in both directions.
func (g *Gateway) requestReply(node ids.NodeID) {
	g.Send(node, &peerpb.Message{Forward: &peerpb.Forward{Probe: &peerpb.ForwardProbe{SentNanos: int64(g.Runtime.Elapsed())}}})
}

func (g *Gateway) answerProbe(from ids.NodeID, probe *peerpb.ForwardProbe) {
	g.replies.send(from, &peerpb.ForwardReply{Probe: &peerpb.ForwardProbe{SentNanos: probe.SentNanos, NodeId: uint64(g.Self)}})
}

func (g *Gateway) receiveProbeReply(reply *peerpb.ForwardReply) {
	from := ids.NodeID(reply.Probe.NodeId)
	g.forwarder.mu.Lock()
	defer g.forwarder.mu.Unlock()
	g.forwarder.recordReplyLocked(from, reply)
	// An earlier process of this node may have sent the probe.
	roundTrip := g.Runtime.Elapsed() - time.Duration(reply.Probe.SentNanos)
	g.forwarder.getPeerLocked(from).probes.roundTrip = min(max(roundTrip, 0), holdTimeout)
}
