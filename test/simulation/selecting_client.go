package simulation

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

const (
	connectionPollInterval = 10 * time.Millisecond
	// A dial takes handshakeDuration, or fails after unansweredDialDuration if the machine has no power.
	handshakeDuration      = 4 * maxLinkDelay
	unansweredDialDuration = 2 * time.Second
)

// connectionSet gives a Client the Go client's choice of nodes, over modelled connections.
type connectionSet struct {
	*nodeselect.Selector
	client *Client
	// peers has the process at the other end of each connection.
	peers    map[*nodeselect.Node]*incarnation
	inFlight []*call
	// sendSamples counts the requests that Client.GetRequestDelay delays.
	sendSamples map[*nodeselect.Node]*nodeselect.SendSample
	// dialTime is when the next dials are due.
	dialTime time.Duration
}

// NewSelectingClient returns a client that keeps routes and connections, and follows
// relay advice. It starts with connections to two of the founders.
func (c *Cluster) NewSelectingClient() *Client {
	client := c.NewClient()
	var endpoints []string
	for _, m := range c.Machines {
		endpoints = append(endpoints, m.Name)
	}
	s := &connectionSet{
		client: client, peers: map[*nodeselect.Node]*incarnation{}, dialTime: nodeselect.Never,
		sendSamples: map[*nodeselect.Node]*nodeselect.SendSample{},
		Selector: nodeselect.New(nodeselect.Options{
			Endpoints: endpoints, AttemptTimeout: firstAttemptTimeout, Budget: &client.budget, Seed: client.id,
		}),
	}
	for _, index := range c.Rand().Perm(len(endpoints))[:min(2, len(endpoints))] {
		s.finishDial(s.AddNode(endpoints[index]))
	}
	client.connections = s
	return client
}

func (s *connectionSet) findMachine(node *nodeselect.Node) *Machine {
	machines := s.client.cluster.Machines
	return machines[slices.IndexFunc(machines, func(m *Machine) bool { return m.Name == node.Address })]
}

// scheduleDials must follow each call of the Selector that can plan one.
func (s *connectionSet) scheduleDials() {
	c := s.client.cluster
	if s.GetNextDialTime() >= s.dialTime {
		return
	}
	s.dialTime = s.GetNextDialTime()
	c.After(max(0, s.dialTime-c.Elapsed()), func() {
		s.dialTime = nodeselect.Never
		for _, node := range s.TakeDials(c.Elapsed()) {
			s.client.DialCount++
			duration := handshakeDuration
			if s.findMachine(node).isPowerOff {
				duration = unansweredDialDuration
			}
			c.After(duration, func() { s.finishDial(node) })
		}
		s.scheduleDials()
	})
}

func (s *connectionSet) finishDial(node *nodeselect.Node) {
	if m, now := s.findMachine(node), s.client.cluster.Elapsed(); m.IsRunning() {
		s.peers[node], s.sendSamples[node] = m.running, &nodeselect.SendSample{IsLinkLimited: true}
		s.MarkReady(node, m.ID, now)
	} else {
		s.MarkFailed(node, now)
	}
	s.scheduleDials()
}

// dropIfBroken notices a dead process at once, and a machine without power after an attempt's timeout.
func (s *connectionSet) dropIfBroken(node *nodeselect.Node, silence time.Duration) bool {
	if peer := s.peers[node]; !peer.isDead || peer.machine.isPowerOff && silence < firstAttemptTimeout {
		return false
	}
	for _, k := range slices.Clone(s.inFlight) {
		if k.selection.Node == node {
			k.endAttempt(retry.NewLostResponse("connection lost"))
		}
	}
	s.MarkFailed(node, s.client.cluster.Elapsed())
	return true
}

func (s *connectionSet) sendAttempt(k *call) {
	defer s.scheduleDials()
	c := s.client.cluster
	node := s.Choose(&k.selection, c.Elapsed())
	if !node.IsReady() || s.dropIfBroken(node, 0) {
		c.After(connectionPollInterval, k.sendAttempt)
		if query := s.TakeRouteQuery(c.Elapsed()); query != nil {
			s.client.startCall(nodeselect.Call{Request: query}, nodeselect.RouteQueryTimeout,
				func(*pb.Response) { s.EndRouteQuery(c.Elapsed()) })
		}
		return
	}
	s.BeginAttempt(&k.selection, node, c.Elapsed())
	k.request.RemainingMs = admission.ToRemainingMs(k.deadline - c.Elapsed())
	if s.inFlight = append(s.inFlight, k); k.request.IsRelayed() {
		c.RelayedAttemptCount++
	}
	k.transmit(s.peers[node].machine, func(response *pb.Response, isCurrent bool) {
		var current *nodeselect.Call
		if isCurrent {
			current = &k.selection
		}
		needsRecheck := s.RecordResponse(node, current, response, c.Elapsed())
		if isCurrent {
			k.endAttempt(response)
		}
		for _, other := range slices.Clone(s.inFlight) {
			if needsRecheck && slices.Contains(s.inFlight, other) {
				s.applyAction(other, s.RecheckAttempt(&other.selection, c.Elapsed()))
			}
		}
	})
	s.scheduleCheck(k, k.attemptNumber)
}

// countBacklog leaves byteCount bytes unacknowledged by node for delay.
func (s *connectionSet) countBacklog(node *nodeselect.Node, byteCount uint64, delay time.Duration) {
	sample := s.sendSamples[node]
	sample.BacklogBytes += byteCount
	s.client.cluster.After(delay, func() {
		sample.BacklogBytes -= byteCount
		sample.AcknowledgedBytes += byteCount
	})
}

func (s *connectionSet) scheduleCheck(k *call, attemptNumber int) {
	c := s.client.cluster
	c.After(s.GetCheckInterval(), func() {
		if k.attemptNumber == attemptNumber && !s.dropIfBroken(k.selection.Node, c.Elapsed()-k.selection.SentAt) {
			s.scheduleCheck(k, attemptNumber)
			if node := k.selection.Node; s.NeedsSendSample(node, c.Elapsed()) {
				s.RecordSendSample(node, *s.sendSamples[node], c.Elapsed())
			}
			s.applyAction(k, s.CheckAttempt(&k.selection, k.state.GetAttemptTimeout(firstAttemptTimeout), c.Elapsed()))
		}
	})
}

func (s *connectionSet) applyAction(k *call, action nodeselect.Action) {
	switch action {
	case nodeselect.Abandon:
		k.endAttempt(retry.NewLostResponse("no response"))
	case nodeselect.Probe:
		probe, timeout := s.NewProbe(&k.selection)
		s.client.startCall(probe, timeout, func(*pb.Response) {})
	case nodeselect.ProbeLink:
		probe, timeout := s.NewLinkProbe(&k.selection)
		s.client.startCall(probe, timeout, func(*pb.Response) {})
	}
}
