package simulation

import "time"

const (
	// A link has at most windowSegments in flight. Further messages, and those
	// sent within frameInterval of each other, share a segment.
	windowSegments = 10
	frameInterval  = 200 * time.Microsecond
	// A machine drops a segment that would wait longer than maxSegmentDelay. TCP
	// sends it again after minRetransmissionDelay, which doubles.
	maxSegmentDelay        = 200 * time.Millisecond
	minRetransmissionDelay = 200*time.Millisecond + 2*maxSegmentDelay
	handshakeSegments      = 6
	pathLifetime           = 30 * time.Second
)

// PacketCost limits the packets of each machine, as clouds do.
type PacketCost struct {
	// PacketsPerSecond is how many TCP segments a machine can send and receive in all.
	PacketsPerSecond int
	// ConnectionDelay holds the first segment to a peer after pathLifetime without any.
	ConnectionDelay time.Duration
}

// segment is one packet on the wire. It holds any number of messages.
type segment struct {
	packets    []*Packet
	hasArrived bool
}

// stream is one direction of a TCP connection.
type stream struct {
	// inFlight is in order, and next has not left yet.
	inFlight []*segment
	next     *segment
	// The path is set up from pathStart to pathEnd.
	pathStart, pathEnd time.Duration
}

// segmentQueues models PacketCost.
type segmentQueues struct {
	PacketCost
	network   *Network
	streams   map[[2]*Machine]*stream
	queueEnds map[*Machine]time.Duration
}

// SetPacketCost applies cost to the messages that no earlier Filter takes, until the returned one is released.
func (n *Network) SetPacketCost(cost PacketCost) *Filter {
	q := &segmentQueues{cost, n, map[[2]*Machine]*stream{}, map[*Machine]time.Duration{}}
	return n.Drop(func(packet *Packet) bool {
		if !n.getLink(packet.From, packet.To).isBlocked {
			q.send(packet)
		}
		return true
	})
}

func (q *segmentQueues) send(packet *Packet) {
	c, key := q.network.cluster, [2]*Machine{packet.From, packet.To}
	if q.streams[key] == nil {
		q.streams[key] = &stream{}
	}
	s := q.streams[key]
	if c.Elapsed() >= s.pathEnd {
		s.pathStart = c.Elapsed() + q.ConnectionDelay
		for index := range 2 * handshakeSegments {
			q.enqueue(key[index%2])
		}
	}
	if s.pathEnd = c.Elapsed() + pathLifetime; s.next == nil {
		s.next = &segment{}
		c.After(max(frameInterval, s.pathStart-c.Elapsed()), func() { q.startNext(s) })
	}
	s.next.packets = append(s.next.packets, packet)
}

func (q *segmentQueues) startNext(s *stream) {
	if next := s.next; next != nil && len(s.inFlight) < windowSegments {
		s.inFlight, s.next = append(s.inFlight, next), nil
		q.transmit(s, next, minRetransmissionDelay)
	}
}

// enqueue returns how long m takes to handle one more segment, or false if it drops it.
func (q *segmentQueues) enqueue(m *Machine) (delay time.Duration, ok bool) {
	now := q.network.cluster.Elapsed()
	if delay = max(q.queueEnds[m]-now, 0) + time.Second/time.Duration(q.PacketsPerSecond); delay > maxSegmentDelay {
		return 0, false
	}
	q.queueEnds[m] = now + delay
	return delay, true
}

func (q *segmentQueues) transmit(s *stream, sent *segment, retransmissionDelay time.Duration) {
	c := q.network.cluster
	pass := func(m *Machine, next func()) {
		if delay, ok := q.enqueue(m); ok {
			c.After(delay, next)
		} else {
			c.After(retransmissionDelay, func() { q.transmit(s, sent, 2*retransmissionDelay) })
		}
	}
	pass(sent.packets[0].From, func() {
		pass(sent.packets[0].To, func() {
			for sent.hasArrived = true; len(s.inFlight) > 0 && s.inFlight[0].hasArrived; s.inFlight = s.inFlight[1:] {
				for _, packet := range s.inFlight[0].packets {
					q.network.Deliver(packet)
				}
			}
			q.startNext(s)
		})
	})
}
