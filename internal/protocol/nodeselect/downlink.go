package nodeselect

import (
	"cmp"
	"time"
)

// On a saturated link that all nodes share, a connection is silent for seconds while TCP awaits a
// retransmission. A timeout would repeat its attempts over the same link, through a node whose responses
// are larger by a route. Silence does not distinguish that from an outage, but what precedes it does:
// the batches of several nodes arrive late, none arrives on time, and TCP's round trip rises.

// downlinkState describes the batches of all connections since timelyAt, when one last arrived on time.
type downlinkState struct {
	minRoundTrip, timelyAt time.Duration
	// lateNode sent the first late batch.
	lateNode *Node
	// saturatedAt is the last late batch, or zero until one has come from another node than lateNode.
	saturatedAt time.Duration
	// maxSocketRoundTrip excludes this process's delay in reading, which also makes the batches of all nodes late.
	maxSocketRoundTrip time.Duration
}

// recordDownlinkSample follows the update of node.responses. sentAt is zero if the round trip is unknown.
func (s *Selector) recordDownlinkSample(node *Node, sentAt, receivedAt time.Duration) {
	downlink, maxDelay := &s.downlink, s.GetCheckInterval()/2
	isLate := node.responses.delay >= maxDelay
	// The delay of a connection that began behind the queue excludes that queue.
	isTimely := !isLate && (downlink.lateNode == nil || node.responses.firstSampleTime <= downlink.timelyAt)
	if roundTrip := receivedAt - sentAt; sentAt != 0 {
		// Clock drift can raise the delay to a whole round trip, so a minimal round trip overrides it.
		downlink.minRoundTrip = min(cmp.Or(downlink.minRoundTrip, roundTrip), roundTrip)
		isTimely = isTimely || roundTrip < downlink.minRoundTrip+maxDelay
	}
	switch {
	case isTimely:
		*downlink = downlinkState{minRoundTrip: downlink.minRoundTrip, timelyAt: receivedAt}
	case !isLate:
	case downlink.lateNode == nil:
		downlink.lateNode = node
	case downlink.lateNode != node || downlink.saturatedAt != 0:
		downlink.saturatedAt = receivedAt
	}
}

// RecordSocketRoundTrip takes TCP's round trip on a connection that has a late attempt, or zero if it is unknown.
func (s *Selector) RecordSocketRoundTrip(roundTrip time.Duration) {
	s.downlink.maxSocketRoundTrip = max(s.downlink.maxSocketRoundTrip, roundTrip)
}

// ExtendTimeout raises the timeout of call's attempt or connection while a link that the nodes share is saturated.
// The node may have failed too, so the result is finite. Relayed responses carry no route, and relays keep their timeouts.
func (s *Selector) ExtendTimeout(call *Call, timeout, now time.Duration) time.Duration {
	downlink, extendedTimeout := &s.downlink, s.options.AttemptTimeout<<maxSilenceDoublings
	if call.relayed != nil || downlink.saturatedAt == 0 || now-downlink.saturatedAt >= extendedTimeout ||
		downlink.maxSocketRoundTrip < downlink.minRoundTrip+s.GetCheckInterval()/4 {
		return timeout
	}
	return max(timeout, extendedTimeout)
}
