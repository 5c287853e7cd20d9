package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

type laneKind int

const (
	controlLane laneKind = iota
	requestLane
	bulkLane
	pingLane
	laneCount
)

var (
	laneNames = [laneCount]string{"control", "request", "bulk", "ping"}
	// The control lane holds a third of a second of a busy leader's entries.
	maxQueueBytes = [laneCount]int{64 << 20, 32 << 20, 32 << 20, 1 << 20}
)

const (
	// messageOverheadBytes charges each queued message for its structs.
	messageOverheadBytes = 256
	// maxFrameBytes bounds a frame of several messages, so that the receiver
	// works on one frame while the next arrives.
	maxFrameBytes = 1 << 20
	// Pings get their own lane once entries would delay them by maxPingDelay on a link of slowLinkBytesPerSecond.
	slowLinkBytesPerSecond = 256 << 10
	maxPingDelay           = 100 * time.Millisecond
)

func getLaneKind(message *peerpb.Message) laneKind {
	switch {
	case message.Replica != nil || message.Ping != nil || message.Capture != nil || message.Merge != nil || message.Fragment != nil || message.FragmentReply != nil:
		return controlLane
	case message.Forward.GetCommand() != nil || message.ForwardReply.GetResult() != nil:
		return controlLane // A command may be what ends a flood of requests.
	case message.Forward != nil || message.ForwardReply != nil || message.WatchQuery != nil || message.WatchReply != nil:
		return requestLane
	default:
		return bulkLane
	}
}

type laneState int32

const (
	// stateStopped: the lane has no goroutine and an empty queue.
	stateStopped laneState = iota
	// stateConnecting: messages wait for the dial.
	stateConnecting
	stateConnected
	// stateDown: the last connection or dial failed. The queue is empty and
	// refuses messages while the goroutine dials again.
	stateDown
)

type peer struct {
	id       ids.NodeID
	lanes    [laneCount]lane
	segments segmentCounters
	// entriesEnd is when a link of slowLinkBytesPerSecond would have carried the entries sent so far.
	entriesEnd atomic.Int64
	lastAppend lastAppend
}

func newPeer(transport *Transport, id ids.NodeID) *peer {
	p := &peer{id: id}
	for kind := range laneCount {
		p.lanes[kind] = lane{transport: transport, peer: p, kind: kind, lastUse: -redialIdleTimeout, wakeup: make(chan struct{}, 1)}
	}
	p.lanes[requestLane].account = transport.options.Responses.NewAccount()
	return p
}

// chooseLane keeps pings from queueing behind entries, which would widen their
// clock readings. Nodes that exchange few entries need no connection for that. While no
// entry is in flight, a ping shares the frame and the wake-up of the heartbeats.
func (p *peer) chooseLane(message *peerpb.Message, size int) *lane {
	l := &p.lanes[getLaneKind(message)]
	now, entriesEnd := l.transport.getElapsed(), time.Duration(p.entriesEnd.Load())
	switch {
	case len(message.Replica.GetRaft().GetEntries()) > 0:
		p.lastAppend.recordSent(message.Replica)
		entriesEnd = max(entriesEnd, now) + time.Duration(size)*time.Second/slowLinkBytesPerSecond
		p.entriesEnd.Store(int64(min(entriesEnd, now+maxPingDelay+l.transport.timing.idleTimeout)))
	case message.Ping != nil && entriesEnd-now > maxPingDelay && p.lanes[pingLane].keepConnected() && p.lastAppend.isUnacknowledged():
		return &p.lanes[pingLane]
	}
	return l
}

// markAlive makes the lanes that are down dial at once and queue meanwhile. A
// restarted peer's first messages expect answers.
func (p *peer) markAlive() {
	for kind := range p.lanes {
		l := &p.lanes[kind]
		l.mutex.Lock()
		if l.getState() == stateDown {
			l.setState(stateConnecting)
			l.wake()
		}
		l.mutex.Unlock()
	}
}

// lane is the queue of one kind of messages to a peer, and the connections that carry that kind.
type lane struct {
	transport *Transport
	peer      *peer
	kind      laneKind
	wakeup    chan struct{}
	// nextFrameTime belongs to the lane's goroutine.
	nextFrameTime time.Duration

	mutex sync.Mutex
	// state changes under mutex. Sibling lanes read it without.
	state      atomic.Int32
	queue      []queuedMessage
	queueBytes int
	// account is charged for the queue of the request lane, and is nil in the others.
	account *budget.Account
	// lastUse is the time of the last Send.
	lastUse time.Duration
	// connections has the one in use last. It has more only after both ends have dialed.
	connections []*connection
}

type queuedMessage struct {
	message *peerpb.Message
	size    int
}

func (l *lane) getState() laneState      { return laneState(l.state.Load()) }
func (l *lane) setState(state laneState) { l.state.Store(int32(state)) }

func (l *lane) wake() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

func (l *lane) enqueue(message *peerpb.Message, size int) bool {
	t := l.transport
	if size+messageOverheadBytes > rpc.MaxMessageBytes {
		t.options.Logger.Error("peer message exceeds the frame limit", "bytes", size, "lane", laneNames[l.kind])
		return false
	}
	if l.getState() == stateStopped && t.isStarted() && t.addresses.GetAddress(l.peer.id) == "" {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.useLocked() || !l.hasRoomLocked(size+messageOverheadBytes) {
		return false
	}
	l.queue = append(l.queue, queuedMessage{message, size})
	l.addQueueBytesLocked(size + messageOverheadBytes)
	if len(l.queue) == 1 {
		t.options.Cork.DeferFlush(l.wake)
	}
	return true
}

func (l *lane) hasRoomLocked(byteCount int) bool {
	return l.queueBytes+byteCount <= maxQueueBytes[l.kind] && (l.account == nil || l.account.HasRoom(0))
}

func (l *lane) addQueueBytesLocked(byteCount int) {
	if l.queueBytes += byteCount; l.account != nil {
		l.account.Add(byteCount)
	}
}

// useLocked marks the lane as used, starts it if it is stopped, and reports whether it accepts messages.
func (l *lane) useLocked() bool {
	l.lastUse = l.transport.getElapsed()
	return l.startLocked()
}

func (l *lane) startLocked() bool {
	if l.getState() == stateStopped {
		// A refusal is certain, whereas a message lost in a failed dial leaves
		// its sender in doubt. The control lane usually knows of a failure first.
		isDown := len(l.connections) == 0 && l.peer.lanes[controlLane].getState() == stateDown
		if isDown || !l.transport.addTask() {
			return false
		}
		l.setState(stateConnecting)
		go l.run()
	}
	return l.getState() != stateDown
}

// keepConnected starts the lane without a message, and reports whether it has connected.
func (l *lane) keepConnected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.useLocked() && l.getState() == stateConnected
}

// takeFrame moves the oldest messages into batch, and returns their size.
func (l *lane) takeFrame(batch *peerpb.MessageBatch) (size int) {
	clear(batch.Messages)
	batch.Messages = batch.Messages[:0]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, queued := range l.queue {
		if len(batch.Messages) > 0 && (size+queued.size > maxFrameBytes || isRetained(queued.message) != isRetained(batch.Messages[0])) {
			break
		}
		batch.Messages = append(batch.Messages, queued.message)
		size += queued.size
	}
	count := len(batch.Messages)
	l.addQueueBytesLocked(-size - count*messageOverheadBytes)
	clear(l.queue[:count])
	if count == len(l.queue) {
		l.queue = l.queue[:0]
	} else {
		l.queue = l.queue[count:]
	}
	return size
}

// markDown discards the queue, and reports whether the lane accepted messages until now.
func (l *lane) markDown() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.getState()
	l.setState(stateDown)
	l.transport.counters[l.kind].droppedMessages.Add(uint64(len(l.queue)))
	l.queue = nil
	l.addQueueBytesLocked(-l.queueBytes)
	return previous != stateDown
}

func (l *lane) markConnected() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setState(stateConnected)
}

func (l *lane) getIdleDuration() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.transport.getElapsed() - l.lastUse
}

func (l *lane) getQueueBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queueBytes
}

// stopIfEmpty reports whether the goroutine must exit. If not, it must connect again.
func (l *lane) stopIfEmpty() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue)+len(l.connections) > 0 {
		l.setState(stateConnecting)
		return false
	}
	l.setState(stateStopped)
	l.queue = nil
	return true
}
