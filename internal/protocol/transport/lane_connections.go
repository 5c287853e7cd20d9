package transport

import "slices"

// getConnection returns the connection in use, or nil.
func (l *lane) getConnection() *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) == 0 {
		return nil
	}
	return l.connections[len(l.connections)-1]
}

// addConnection makes the lane use c: an older connection may belong to a process that has lost power.
// If both ends have dialed, the one with the higher ID closes its own connection.
func (l *lane) addConnection(c *connection) {
	l.transport.handler.NotifyPeerConnected(l.peer.id, l.kind == controlLane)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = append(slices.DeleteFunc(l.connections, (*connection).isClosed), c)
	for _, other := range l.connections {
		isSuperseded := other != c && other.isDialed == c.isDialed
		if isSuperseded || other.isDialed && l.transport.nodeID > l.peer.id &&
			slices.ContainsFunc(l.connections, func(accepted *connection) bool { return !accepted.isDialed && !accepted.isFinished.Load() }) {
			go other.finish()
		}
	}
	l.startLocked()
	l.wake()
}

// serveConnection returns once c has ended. The lane's goroutine handles the end of the connection in use.
func (l *lane) serveConnection(c *connection) {
	count := &l.transport.counters[l.kind].connections
	count.Add(1)
	defer count.Add(-1)
	if c.receive(); c != l.getConnection() {
		l.removeConnection(c)
		// The peer is up, but nothing else would end the forwards that were on c.
		if c.err != nil && l.kind == requestLane && l.transport.ctx.Err() == nil {
			l.reportFailure()
		}
	}
}

func (l *lane) removeConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = slices.DeleteFunc(l.connections, func(other *connection) bool { return other == c })
}
