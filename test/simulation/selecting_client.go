package simulation

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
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

// clientConnection has the process at the other end.
type clientConnection struct{ *incarnation }

// connectionSet gives a Client the Go client's choice of nodes, over modelled connections.
type connectionSet struct {
	*nodeselect.Selector
	client   *Client
	peers    map[*nodeselect.Node]*clientConnection
	inFlight []*call
	// wakeTime is when the next dials or checks are due.
	wakeTime time.Duration
}

// NewSelectingClient returns a client that keeps routes and connections, and has
// home gateways. It starts with connections to two of the founders.
func (c *Cluster) NewSelectingClient() *Client {
	client := c.NewClient()
	var endpoints []string
	for _, m := range c.Machines {
		endpoints = append(endpoints, m.Name)
	}
	s := &connectionSet{
		client: client, peers: map[*nodeselect.Node]*clientConnection{}, wakeTime: nodeselect.Never,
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

// scheduleWake must follow each call of the Selector.
func (s *connectionSet) scheduleWake() {
	c, wakeTime := s.client.cluster, min(s.GetNextDialTime(), s.GetNextCheckTime())
	if wakeTime >= s.wakeTime {
		return
	}
	s.wakeTime = wakeTime
	c.After(max(0, wakeTime-c.Elapsed()), func() {
		if s.wakeTime != wakeTime {
			return
		}
		s.wakeTime = nodeselect.Never
		for _, node := range s.TakeDueChecks(c.Elapsed()) {
			s.checkPath(node)
		}
		for _, node := range s.TakeDials(c.Elapsed()) {
			s.client.DialCount++
			duration := handshakeDuration
			if s.findMachine(node).isPowerOff {
				duration = unansweredDialDuration
			}
			c.After(duration, func() { s.finishDial(node) })
		}
		s.scheduleWake()
	})
}

func (s *connectionSet) finishDial(node *nodeselect.Node) {
	if m, now := s.findMachine(node), s.client.cluster.Elapsed(); m.IsRunning() {
		s.peers[node] = &clientConnection{m.running}
		s.MarkReady(node, nodeselect.Greeting{NodeID: m.ID, Release: ids.CurrentRelease, Gateways: m.Node().FanIn().RankGateways(s.client.id, "")}, now)
		s.recordAdvice(node)
	} else {
		s.MarkFailed(node, now)
	}
	s.scheduleWake()
}

func (s *connectionSet) recordAdvice(node *nodeselect.Node) {
	advice := s.peers[node].node.FanIn().GetAdvice()
	s.RecordAdvice(node, advice.MinDirectRate, advice.LeaderRate, s.client.cluster.Elapsed())
}

// dropIfReset notices a dead process, unless its machine has no power.
func (s *connectionSet) dropIfReset(node *nodeselect.Node) bool {
	isReset := s.peers[node].isDead && !s.peers[node].machine.isPowerOff
	if isReset {
		s.dropConnection(node)
	}
	return isReset
}

func (s *connectionSet) dropConnection(node *nodeselect.Node) {
	s.abandonAttempts(node, func(*call) bool { return true })
	delete(s.peers, node)
	s.MarkFailed(node, s.client.cluster.Elapsed())
}

func (s *connectionSet) abandonAttempts(node *nodeselect.Node, matches func(*call) bool) {
	for _, k := range slices.Clone(s.inFlight) {
		if k.selection.Node == node && matches(k) {
			k.endAttempt(retry.NewLostResponse("no response"))
		}
	}
}

func (s *connectionSet) sendAttempt(k *call) {
	defer s.scheduleWake()
	c := s.client.cluster
	node := s.Choose(&k.selection, c.Elapsed())
	if !node.IsReady() || s.dropIfReset(node) {
		c.After(connectionPollInterval, k.sendAttempt)
		if query := s.TakeRouteQuery(c.Elapsed()); query != nil {
			s.client.startCall(nodeselect.Call{Request: query}, nodeselect.RouteQueryTimeout, func(*pb.Response) { s.EndRouteQuery(c.Elapsed()) })
		}
		return
	}
	k.selection.RequestBytes = k.request.SizeVT()
	s.BeginAttempt(&k.selection, node, c.Elapsed())
	k.request.RemainingMs = admission.ToRemainingMs(k.deadline - c.Elapsed())
	connection := s.peers[node]
	if s.inFlight = append(s.inFlight, k); k.request.IsRelayed() {
		c.RelayedAttemptCount++
	}
	k.transmit(connection.machine, func(response *pb.Response, isCurrent bool) {
		if !isCurrent {
			s.receiveResponse(node, connection, nil, response)
		} else if s.receiveResponse(node, connection, &k.selection, response) {
			k.endAttempt(response)
		}
	})
	s.scheduleAttemptCheck(k, k.attemptNumber)
}

func (s *connectionSet) scheduleAttemptCheck(k *call, attemptNumber int) {
	c := s.client.cluster
	checkTime := s.GetAttemptCheckTime(&k.selection, c.Elapsed())
	if checkTime == nodeselect.Never {
		return
	}
	c.After(checkTime-c.Elapsed(), func() {
		if k.attemptNumber != attemptNumber {
			return
		}
		if action := s.CheckAttempt(&k.selection, c.Elapsed()); action.MustRepeat {
			k.endAttempt(retry.NewLostResponse("no response"))
		} else {
			s.sendQuery(action.QueryTarget, action.Query)
			s.scheduleAttemptCheck(k, attemptNumber)
			s.scheduleWake()
		}
	})
}

// sendQuery does nothing if node is nil.
func (s *connectionSet) sendQuery(node *nodeselect.Node, query *pb.Request) {
	if connection := s.peers[node]; connection != nil {
		s.client.exchange(connection.machine, query, func(response *pb.Response) { s.receiveResponse(node, connection, nil, response) })
	}
}

// receiveResponse reports whether response has arrived. The loss of one breaks its connection.
func (s *connectionSet) receiveResponse(node *nodeselect.Node, connection *clientConnection, current *nodeselect.Call, response *pb.Response) bool {
	defer s.scheduleWake()
	if s.peers[node] != connection {
		return false
	}
	if response == nil {
		s.dropConnection(node)
		return false
	}
	s.recordAdvice(node)
	s.RecordResponse(node, current, response, s.client.cluster.Elapsed())
	return true
}

func (s *connectionSet) checkPath(node *nodeselect.Node) {
	if s.dropIfReset(node) {
		return
	}
	now := s.client.cluster.Elapsed()
	action := s.CheckPath(node, nodeselect.PathSample{}, now)
	s.sendQuery(action.PingTarget, nodeselect.NewPing())
	if action.MustClose {
		s.dropConnection(node)
	} else if action.MayRepeat {
		s.abandonAttempts(node, func(k *call) bool { return s.ClaimRepeat(&k.selection, now) })
	}
}
