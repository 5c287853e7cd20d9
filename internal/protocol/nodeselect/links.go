package nodeselect

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// Bytes that a node's kernel has room for, and has not acknowledged, wait for the link
// and not for the node. That alone is no reason to leave, because every node may be behind
// the same link. So the client pads a probe to what the link carries in one check interval.
// If another node serves it in half of that time, its path is at least twice as fast. A burst can
// take more than its share of a link that has other flows, so a larger probe must confirm that.

const (
	// A probe below minLinkProbeBytes could pass in the gaps of a shared link.
	minLinkProbeBytes  = 8 << 10
	maxLinkProbeBytes  = 1 << 20
	confirmationFactor = 4
	// Once a link has slowed by slowdownFactor, a path with its earlier rate passes both probes.
	slowdownFactor = 2 * confirmationFactor
	// A link gets maxLinkProbeCount probes in each bypassDuration, and their confirmations. The first may meet an election.
	maxLinkProbeCount = 2
)

// SendSample describes the outgoing direction of a connection.
type SendSample struct {
	// AcknowledgedBytes is cumulative. BacklogBytes follow them, in the kernel or in the process.
	AcknowledgedBytes, BacklogBytes uint64
	// OutOfOrderBytes of the backlog have arrived behind a lost segment.
	OutOfOrderBytes uint64
	// IsLinkLimited is false if the backlog waits for the node to read.
	IsLinkLimited bool
	// HasUnreadBytes says that responses were waiting for this process at the same time.
	HasUnreadBytes bool
}

func (s SendSample) getDeliveredBytes() float64 {
	return float64(s.AcknowledgedBytes + s.OutOfOrderBytes)
}

// sendState is derived from a connection's last two samples.
type sendState struct {
	sample     SendSample
	sampleTime time.Duration
	// isCongested says that some bytes have waited for the link during the whole interval.
	isCongested bool
	// peakBytes is the most that the link has carried in one check interval since isCongested was set, or it slowed.
	peakBytes uint64
	// recentBytes is a moving average over those intervals, and lastBytes the last of them.
	recentBytes, lastBytes uint64
	// isConfirming lasts from a first probe's success until NewLinkProbe, or the end of the backlog.
	isConfirming bool
}

// linkState outlasts a node's connections, because a new one would use the same link.
type linkState struct {
	bypassedUntil time.Duration
	probeCount    int
	probeTime     time.Duration
}

// NeedsSendSample reports whether RecordSendSample is due for a node that has a late attempt.
func (s *Selector) NeedsSendSample(node *Node, now time.Duration) bool {
	return now-node.send.sampleTime >= s.GetCheckInterval()
}

// RecordSendSample reports whether some of the previous sample's backlog remains,
// and how many bytes have been acknowledged per check interval since that sample.
func (s *Selector) RecordSendSample(node *Node, sample SendSample, now time.Duration) (hasWaited bool, intervalBytes uint64) {
	previous := node.send
	node.send = sendState{sample: sample, sampleTime: now}
	if sample.BacklogBytes == 0 || sample.AcknowledgedBytes >= previous.sample.AcknowledgedBytes+previous.sample.BacklogBytes {
		return false, 0
	}
	intervalCount := float64(now-previous.sampleTime) / float64(s.GetCheckInterval())
	intervalBytes = uint64(max(sample.getDeliveredBytes()-previous.sample.getDeliveredBytes(), 0) / intervalCount)
	node.send.isCongested, node.send.peakBytes = sample.IsLinkLimited, max(previous.peakBytes, intervalBytes)
	node.send.isConfirming = previous.isConfirming
	if node.send.recentBytes = intervalBytes; previous.peakBytes > 0 {
		node.send.recentBytes = (previous.recentBytes + intervalBytes) / 2
	}
	node.send.lastBytes = intervalBytes
	// Earlier probes, and their size, say nothing about a link that has since slowed.
	// An interval below minLinkProbeBytes may be a retransmission timeout, and not a lower rate.
	slowBytes := max(previous.lastBytes, intervalBytes)
	if min(previous.lastBytes, intervalBytes) >= minLinkProbeBytes && slowBytes*slowdownFactor <= previous.peakBytes {
		node.send.peakBytes, node.link.probeCount = slowBytes, min(node.link.probeCount, maxLinkProbeCount-1)
	}
	return true, intervalBytes
}

// CheckLink replaces CheckAttempt for an attempt behind a large frame that will arrive in time.
func (s *Selector) CheckLink(call *Call, now time.Duration) Action {
	if s.isCheapToRepeat(call, now) && s.claimLinkFailover(call, now) {
		return Abandon
	}
	return s.claimLinkProbe(call, now)
}

// isCheapToRepeat limits the progress that a transfer loses if a probe has passed on a shared link.
func (s *Selector) isCheapToRepeat(call *Call, now time.Duration) bool {
	return now-call.SentAt < 2*s.options.AttemptTimeout
}

// isWaitingForLink reports whether a backlog that drains within the timeout for a busy leader explains call's
// wait, and a probe has found no faster path. A repeat would likely cross the same link, and prolong that backlog.
func (s *Selector) isWaitingForLink(call *Call, now time.Duration) bool {
	send, timeout := &call.Node.send, LiveTimeoutFactor*s.options.AttemptTimeout
	return call.relayed == nil && send.isCongested && call.Node.link.probeCount > 0 && now-call.SentAt < 2*timeout &&
		send.recentBytes >= minLinkProbeBytes && send.sample.BacklogBytes <= send.recentBytes*uint64(timeout/s.GetCheckInterval())
}

// claimLinkFailover spends the budget, because the attempt may have crossed the link, or may yet.
func (s *Selector) claimLinkFailover(call *Call, now time.Duration) bool {
	end := call.Node.link.bypassedUntil
	return (end > max(now, call.SentAt+bypassDuration) || s.isBehindSlowResponses(call, now)) && s.chargeFailover(call)
}

func (s *Selector) claimLinkProbe(call *Call, now time.Duration) Action {
	send, link := &call.Node.send, &call.Node.link
	if now-link.probeTime >= bypassDuration {
		link.probeCount = 0
	}
	if !send.isCongested || send.peakBytes > maxLinkProbeBytes || now < link.bypassedUntil {
		return Wait
	}
	if send.isConfirming && s.chargeProbe(call) {
		return ProbeLink
	}
	if link.probeCount == maxLinkProbeCount || now-link.probeTime < s.getProbeTimeout() || !s.chargeProbe(call) {
		return Wait
	}
	link.probeCount, link.probeTime = link.probeCount+1, now
	return ProbeLink
}

// NewLinkProbe returns the probe for a call on a congested link, and its timeout.
// Its padding consists of keys, so it also crosses the link from a forwarder to the leader.
func (s *Selector) NewLinkProbe(stalled *Call) (Call, time.Duration) {
	send := &stalled.Node.send
	byteCount := max(send.peakBytes, minLinkProbeBytes)
	if send.isConfirming {
		byteCount *= confirmationFactor
	}
	byteCount = min(byteCount, send.sample.BacklogBytes, maxLinkProbeBytes)
	// The zeros make a key that is next to the stalled one, and is unlikely to have a value.
	key := make([]byte, pb.MaxKeyBytes)
	copy(key[:len(key)-8], stalled.Request.FirstKey())
	probe, timeout := s.NewProbe(stalled)
	if keyCount := int(byteCount / pb.MaxKeyBytes); keyCount > 0 {
		probe.Request.Get.Keys = slices.Repeat([][]byte{key}, keyCount)
	}
	probe.isLinkProbe, probe.relayStallStart = true, 0
	probe.isConfirmation, send.isConfirming = send.isConfirming, false
	return probe, timeout
}

// judgeLink follows a probe that was served, and reports whether it has overtaken the link to its suspect.
func (s *Selector) judgeLink(probe *Call, now time.Duration) bool {
	if !probe.isLinkProbe || !s.isPrompt(probe, now) || now < probe.Node.link.bypassedUntil {
		return false
	}
	if probe.isConfirmation {
		probe.Suspect.link.bypassedUntil = now + bypassDuration
	} else {
		probe.Suspect.send.isConfirming = true
	}
	return true
}

func (s *Selector) getProbeTimeout() time.Duration {
	return s.options.AttemptTimeout - s.GetCheckInterval()
}

// chargeProbe reports whether stalled may have a probe, and spends the budget for that.
func (s *Selector) chargeProbe(stalled *Call) bool {
	return stalled.Suspect == nil && stalled.Request.GetRoutes == nil && s.options.Budget.Withdraw(retry.CauseProbe)
}
