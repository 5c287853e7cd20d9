package simulation

import (
	"regexp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/fragments"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// unorderedTableName matches the part of an error about a damaged MANIFEST that Pebble takes from the iteration of a map.
var unorderedTableName = regexp.MustCompile(`file deleted L\d\.\d+`)

const (
	minLinkDelay = 100 * time.Microsecond
	maxLinkDelay = time.Millisecond
	// maxReorderDelay exceeds an election timeout, so messages outlive their term.
	maxReorderDelay = 2 * time.Second
)

// Packet is a message in flight. Filters must not modify it.
type Packet struct {
	From, To *Machine
	Message  *peerpb.Message

	fromID, toID ids.NodeID
	data         []byte
}

// Filter intercepts the packets that match, until Release.
type Filter struct {
	// Packets lists every packet intercepted so far.
	Packets []*Packet

	network *Network
	match   func(*Packet) bool
	isHold  bool
}

// Release removes the filter. The packets of a Hold are delivered in order.
func (f *Filter) Release() {
	f.network.filters = slices.DeleteFunc(f.network.filters, func(other *Filter) bool { return other == f })
	if f.isHold {
		f.isHold = false
		for _, packet := range f.Packets {
			f.network.Deliver(packet)
		}
	}
}

// Network connects the machines. With zero rates, each link is lossless and ordered.
type Network struct {
	// The probabilities that a packet is lost, is sent twice, and is overtaken.
	LossRate, DuplicationRate, ReorderRate float64

	cluster *Cluster
	links   map[[2]*Machine]*link
	filters []*Filter

	durability durabilityChecker
}

// Congestion slows one direction of a link. The zero value does not.
type Congestion struct {
	Delay time.Duration
	// BytesPerSecond limits the throughput, unless it is zero. The excess queues.
	BytesPerSecond int
	// QueuesPings puts pings in the same queue, as a router's buffer does.
	// Otherwise they have a connection of their own, and only Delay applies.
	QueuesPings bool
}

type link struct {
	isBlocked  bool
	congestion Congestion
	segments   segmentCounts
	// queueEnd is when the last queued byte leaves the sender.
	queueEnd    time.Duration
	lastArrival time.Duration
	inbox       []*Packet // arrived, and not yet read by the receiver
	reader      *incarnation
	// sentFragments assembles appends for the checkers, before any loss.
	sentFragments fragments.Receiver
}

func (n *Network) getLink(from, to *Machine) *link {
	key := [2]*Machine{from, to}
	if n.links[key] == nil {
		n.links[key] = &link{}
	}
	return n.links[key]
}

// Drop discards the packets that match.
func (n *Network) Drop(match func(*Packet) bool) *Filter { return n.addFilter(match, false) }

// Hold delays the packets that match.
func (n *Network) Hold(match func(*Packet) bool) *Filter { return n.addFilter(match, true) }

func (n *Network) addFilter(match func(*Packet) bool, isHold bool) *Filter {
	filter := &Filter{network: n, match: match, isHold: isHold}
	n.filters = append(n.filters, filter)
	return filter
}

// Block silently discards what from sends to to, until Heal.
func (n *Network) Block(from, to *Machine) { n.getLink(from, to).isBlocked = true }

// Isolate blocks both directions between m and every other machine. Clients still reach m.
func (n *Network) Isolate(m *Machine) {
	for _, other := range n.cluster.Machines {
		n.Block(m, other)
		n.Block(other, m)
	}
}

// Congest slows what from sends to to, until Heal.
func (n *Network) Congest(from, to *Machine, congestion Congestion) {
	n.getLink(from, to).congestion = congestion
}

// Heal ends every Block and Congest. Filters and rates stay.
func (n *Network) Heal() {
	for _, l := range n.links {
		l.isBlocked, l.congestion = false, Congestion{}
	}
}

// send returns false only if the message is certainly not sent.
func (n *Network) send(from *incarnation, to ids.NodeID, message *peerpb.Message) bool {
	c := n.cluster
	target := c.FindMachine(to)
	if from.isDead || target == nil || !target.IsRunning() && !target.isPowerOff ||
		from.node.Directory().GetAddress(to) == "" {
		return false
	}
	data, err := message.MarshalVT()
	c.requireNoError(err, "encode message")
	switch {
	case message.Snapshot.GetChunk() != nil: // Pebble's manifest holds real times
	case unorderedTableName.Match(data): // ReplaceAll would copy every message.
		c.Trace(unorderedTableName.ReplaceAll(data, nil))
	default:
		c.Trace(data)
	}
	packet := &Packet{From: from.machine, To: target, fromID: from.machine.ID, toID: to, data: data}
	packet.Message = n.decodePacket(packet)
	c.monitor.observeMessage(from, packet.Message.Replica)
	n.durability.checkPacket(packet)
	if message.Fragment != nil {
		if whole, _ := n.getLink(packet.From, target).sentFragments.AddFragment(packet.fromID, message.Fragment, 0); whole != nil {
			c.monitor.observeMessage(from, whole.Replica)
			n.durability.checkPacket(&Packet{From: packet.From, To: target, Message: whole, fromID: packet.fromID, toID: to})
		}
	}

	for _, filter := range n.filters {
		if filter.match(packet) {
			filter.Packets = append(filter.Packets, packet)
			return true
		}
	}
	if n.getLink(packet.From, target).isBlocked || c.drawChance(n.LossRate) {
		return true
	}
	if message.Forward == nil && message.ForwardReply == nil && c.drawChance(n.DuplicationRate) {
		n.deliverLate(packet)
	}
	if c.drawChance(n.ReorderRate) {
		n.deliverLate(packet)
	} else {
		n.Deliver(packet)
	}
	return true
}

func (n *Network) decodePacket(packet *Packet) *peerpb.Message {
	message := &peerpb.Message{}
	n.cluster.requireNoError(message.UnmarshalVT(packet.data), "decode message")
	return message
}

func (n *Network) deliverLate(packet *Packet) {
	limit := maxReorderDelay >> n.cluster.Rand().IntN(10)
	n.cluster.After(n.cluster.DrawDuration(0, limit), func() { n.Deliver(packet) })
}

// Deliver sends packet past all filters and blocks, after the link's earlier packets.
func (n *Network) Deliver(packet *Packet) {
	c, l := n.cluster, n.getLink(packet.From, packet.To)
	c.After(l.scheduleArrival(packet, c.Elapsed()+l.transmit(packet.From)+c.DrawDuration(minLinkDelay, maxLinkDelay))-c.Elapsed(), func() {
		receiver := packet.To.running
		if !packet.To.IsRunning() || packet.To.ID != packet.toID {
			return
		}
		if l.reader != receiver {
			l.reader, l.inbox = receiver, nil
		}
		if l.inbox = append(l.inbox, packet); len(l.inbox) == 1 {
			receiver.post(func() { n.readInbox(l) })
		}
	})
}

// scheduleArrival returns when packet arrives, given its arrival on an idle, uncongested link.
func (l *link) scheduleArrival(packet *Packet, arrival time.Duration) time.Duration {
	if rate := l.congestion.BytesPerSecond; rate > 0 {
		if packet.Message.Ping != nil && !l.congestion.QueuesPings {
			return arrival + l.congestion.Delay
		}
		l.queueEnd = max(l.queueEnd, arrival) + time.Duration(len(packet.data))*time.Second/time.Duration(rate)
		arrival = l.queueEnd
	}
	l.lastArrival = max(l.lastArrival, arrival+l.congestion.Delay)
	return l.lastArrival
}

// Contact implements node.Network. Any packet stands for a handshake.
func (i *incarnation) Contact(to ids.NodeID) {
	i.machine.cluster.Network.send(i, to, &peerpb.Message{})
}

// GetQueuedBytes implements node.Network.
func (i *incarnation) GetQueuedBytes(to ids.NodeID) int {
	c := i.machine.cluster
	l := c.Network.getLink(i.machine, c.FindMachine(to))
	return int(max(l.queueEnd-c.Elapsed(), 0).Seconds() * float64(l.congestion.BytesPerSecond))
}

func (n *Network) readInbox(l *link) {
	packets, receiver := l.inbox, l.reader.node
	l.inbox = nil
	for _, packet := range packets {
		receiver.Directory().LearnAddress(packet.fromID, packet.From.Name)
		receiver.Receive(packet.fromID, []*peerpb.Message{n.decodePacket(packet)})
	}
}

// breakConnections tells the peers that m's operating system has closed its sockets.
func (n *Network) breakConnections(m *Machine) {
	id := m.ID
	for _, other := range n.cluster.Machines {
		if peer := other.running; other.IsRunning() && id != 0 && !n.getLink(m, other).isBlocked {
			n.cluster.After(maxLinkDelay, func() { peer.post(func() { peer.node.NotifyPeerDown(id) }) })
		}
	}
}
