package nodeselect

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// Each batch of responses has the time at which the node sent it, so a queue behind the node differs
// from one in the node. If a probe's whole round trip takes half as long as the wait in that queue,
// transactions bypass the node. A response cannot be padded, so the other path may share the link.
// Hence only one node is bypassed at a time, and reads stay: their responses may be large, and
// on a second connection they would take the bandwidth of earlier ones.

// maxRepeatedBytes bounds the transfer for which a probe without padding is evidence.
const maxRepeatedBytes = 32 << 10

// responseState describes the incoming direction of a connection.
type responseState struct {
	// epoch estimates the node's time at the client's time zero.
	epoch ids.Timestamp
	// delay is how much longer than the fastest batch the one at sampleTime took to be read.
	delay, sampleTime time.Duration
	nextProbeTime     time.Duration
}

// responseBypass names the node, if any, that transactions bypass. No other bypass begins before endTime.
type responseBypass struct {
	node *Node
	// substitute, if set, ends the bypass when its responses queue too.
	substitute *Node
	endTime    time.Duration
}

// RecordNodeTime follows a batch that node sent at nodeTime, which is zero if its release does not say.
// sentAt is that of an attempt that the batch answers, or zero. It bounds the effect of a clock's drift or jump.
func (s *Selector) RecordNodeTime(node *Node, nodeTime ids.Timestamp, sentAt, receivedAt time.Duration) {
	if nodeTime == 0 {
		return
	}
	state, epoch := &node.responses, nodeTime.Add(-receivedAt)
	state.epoch = max(min(state.epoch, nodeTime.Add(-sentAt)), epoch)
	state.delay, state.sampleTime = state.epoch.Sub(epoch), receivedAt
	if node == s.responseBypass.substitute && state.delay >= s.GetCheckInterval()/2 {
		s.responseBypass.node = nil
	}
}

// hasSlowResponses is false if the responses may wait for this process to read them, or a node is already bypassed.
func (s *Selector) hasSlowResponses(node *Node, now time.Duration) bool {
	return node.responses.delay >= s.GetCheckInterval() && now-node.responses.sampleTime < s.options.AttemptTimeout &&
		!node.send.sample.HasUnreadBytes && now >= s.responseBypass.endTime
}

func (s *Selector) claimResponseProbe(call *Call, now time.Duration) Action {
	state := &call.Node.responses
	if call.Request.Kind() != pb.KindTxn || !s.hasSlowResponses(call.Node, now) || now < state.nextProbeTime || !s.chargeProbe(call) {
		return Wait
	}
	state.nextProbeTime, call.relayStallStart = now+s.options.AttemptTimeout/2, 0
	return Probe
}

// judgeResponses follows a probe that was served, and reports whether transactions leave its suspect.
func (s *Selector) judgeResponses(probe *Call, now time.Duration) bool {
	if !s.hasSlowResponses(probe.Suspect, now) || probe.Suspect.responses.delay < 2*(now-probe.SentAt) {
		return false
	}
	bypass := responseBypass{node: probe.Suspect, endTime: now + bypassDuration}
	// Unless it is relayed, a forwarded response carries a route, which would add to a shared link's queue.
	if s.relays.find(s.findShardID(probe), now) == nil {
		if bypass.substitute = probe.Node; probe.Node.responses.delay >= s.GetCheckInterval()/8 {
			return false
		}
	}
	s.responseBypass = bypass
	return true
}

// recordConflictSize suspends the bypass while conflicts return large values, as reads may.
func (s *Selector) recordConflictSize(response *pb.Response, now time.Duration) {
	if response.Outcome == pb.Outcome_OUTCOME_CONFLICT && response.SizeVT() > maxRepeatedBytes {
		s.responseBypass = responseBypass{endTime: now + bypassDuration}
	}
}

func (b responseBypass) excludesNode(call *Call, node *Node, now time.Duration) bool {
	return now < b.endTime && node == b.node && call.Request.Kind() == pb.KindTxn
}

// applyResponseBypass returns the node that takes call instead of chosen, or chosen.
func (s *Selector) applyResponseBypass(call *Call, chosen *Node, now time.Duration) *Node {
	if !s.responseBypass.excludesNode(call, chosen, now) {
		return chosen
	}
	others := slices.DeleteFunc(s.listCandidates(call.route, call.relayed), func(node *Node) bool { return node == chosen })
	return cmp.Or(findUsable(others, call.GetShardID(), now), chosen)
}

// isBehindSlowResponses reports whether call's attempt predates the bypass of its node, and has little left to send.
func (s *Selector) isBehindSlowResponses(call *Call, now time.Duration) bool {
	unsentBytes := uint64(call.RequestBytes)
	if send := &call.Node.send; send.sampleTime > call.SentAt {
		unsentBytes = min(unsentBytes, send.sample.BacklogBytes)
	}
	return s.responseBypass.excludesNode(call, call.Node, now) && s.responseBypass.endTime > call.SentAt+bypassDuration &&
		unsentBytes <= maxRepeatedBytes
}
