package client

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// addInitialConnection is addConnection for one of Config.Endpoints.
func (d *dispatcher) addInitialConnection(address string, socket *greetedSocket) error {
	d.mutex.Lock()
	node := d.selector.AddNode(address)
	d.unlock()
	return d.addConnection(node, socket)
}

func (d *dispatcher) startDials(now time.Duration) {
	for _, node := range d.selector.TakeDials(now) {
		d.goroutines.Add(1)
		d.effects.addTask(func() { go d.connectNode(node) })
	}
}

func (d *dispatcher) connectNode(node *nodeselect.Node) {
	defer d.goroutines.Done()
	socket, err := d.dialer.openSocket(d.lifetime, node.Address)
	if err == nil {
		err = d.addConnection(node, socket)
	}
	if err != nil {
		d.mutex.Lock()
		defer d.unlock()
		now := readClock()
		if d.lastDialError = err; !d.selector.IsConnected() {
			d.refusals.recordFailure(node.Address, err, now)
		}
		d.selector.MarkFailed(node, now)
		d.waiting.pollAfterChange(node, now)
	}
}

func (d *dispatcher) closeSurplusConnection(now time.Duration) {
	if node := d.selector.FindSurplus(now); node != nil && d.connections[node.Index].attempts.getCount() == 0 {
		d.closeConnection(d.connections[node.Index], net.ErrClosed)
		d.selector.MarkClosed(node, now)
	}
}

// addConnection takes ownership of socket, and uses it if it has reached the client's cluster.
func (d *dispatcher) addConnection(node *nodeselect.Node, socket *greetedSocket) error {
	ctx, cancel := d.dialer.newConnectionContext(d.lifetime, socket.Conn)
	context.AfterFunc(ctx, func() {
		// No call awaits these bytes, which would take a slow link's bandwidth from the next connection.
		if state := socket.Socket.GetSendState(); state.WrittenBytes > state.AcknowledgedBytes+minTransferBytes {
			_ = socket.Socket.Abort() // Fails only on a closed socket.
		}
		socket.Close()
	})
	added := &connection{sender: sender{socket: socket.Conn, close: cancel, isBlocking: &d.blocking.isBlocking, hybridTime: hybridTimeCarrier{highest: &d.hybridTime}}}
	added.sender.recoveryEpoch.routes, added.sender.downlink.shared = d.selector.Routes, &d.downlink
	err := d.dialer.pin.Admit(socket.Reached)
	if err == nil {
		err = d.startReceiving(added)
	}
	if err == nil {
		err = d.markReady(added, node, socket)
	}
	if err != nil {
		cancel()
		return fmt.Errorf("%s: %w", node.Address, err)
	}
	return nil
}

// markReady lets calls use added, unless its receiver has already reported an error.
func (d *dispatcher) markReady(added *connection, node *nodeselect.Node, socket *greetedSocket) error {
	d.mutex.Lock()
	defer d.unlock()
	if added.failure != nil {
		return added.failure
	}
	now := readClock()
	added.node, d.lastDialError, d.refusals = node, nil, dialRefusals{}
	d.clock.recordTime(readBatchTime(socket.greeting, now), true)
	d.connections = append(d.connections, make([]*connection, max(0, node.Index+1-len(d.connections)))...)
	d.connections[node.Index] = added
	for _, address := range socket.MemberAddresses {
		d.selector.AddNode(address)
	}
	d.selector.MarkReady(node, nodeselect.Greeting{NodeID: socket.Reached.NodeID, Release: socket.ReachedRelease, Gateways: socket.Gateways}, now)
	d.selector.RecordAdvice(node, socket.greeting.MinDirectRate, socket.greeting.LeaderRate, now)
	d.waiting.pollAfterChange(node, now)
	d.closeSurplusConnection(now)
	return nil
}
