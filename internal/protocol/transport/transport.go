// Package transport carries one-way messages between node processes.
//
// Raft must not wait behind a snapshot or a burst of forwarded requests, nor a
// ping behind Raft's entries. So each peer has four lanes, each with its own
// bounded queue and TCP connection. A lane connects on its first message and
// disconnects when idle, so only nodes that exchange messages hold connections.
// Both ends send on the same connection, so replies carry TCP's acknowledgements.
// Whatever is queued when the lane's writer becomes free goes out as one frame.
//
// Delivery is at most once: a forwarded write without a WriteID would apply
// twice if it were sent again. When a connection breaks, the lane discards its
// queue and reports the peer down, and the layers above decide what to repeat.
package transport

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/rounds"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
)

// Handler consumes what the transport receives. Its methods must not block.
type Handler interface {
	// Receive takes ownership of messages, whose byte fields alias one buffer.
	// It must not retain a message with a snapshot chunk.
	Receive(from ids.NodeID, messages []*peerpb.Message)
	// NotifyPeerConnected precedes the messages of each connection, in both directions.
	NotifyPeerConnected(peer ids.NodeID, isControlLane bool)
	// NotifyPeerDown says that the peer may have failed, and that any messages to or from it may have been lost.
	NotifyPeerDown(ids.NodeID)
	// NotifyRequestsLost says that forwards to the peer, or their replies, may have been lost.
	NotifyRequestsLost(ids.NodeID)
	// NotifyPeerUnsupported says that the peer was refused for its release. That holds until it connects.
	NotifyPeerUnsupported(ids.NodeID, *rpc.UnsupportedReleaseError)
	// GetRequiredVersion returns the lowest cluster version that a peer's release must know.
	GetRequiredVersion(peer ids.NodeID) ids.ClusterVersion
}

// AddressBook maps nodes to their advertised addresses.
type AddressBook interface {
	// GetAddress returns "" for an unknown node. Send calls it.
	GetAddress(ids.NodeID) string
	LearnAddress(ids.NodeID, string)
}

// Options configures a Transport.
type Options struct {
	Logger *slog.Logger
	// Credentials is nil for plaintext.
	Credentials *security.NodeCredentials
	// Cork, if set, lets the messages of all shards that are at work share a frame.
	Cork *rounds.Cork
	// Address is where peers reach this node.
	Address string
	// Responses is the memory for the unsent forwards and replies of all peers.
	Responses *budget.Pool
	// PaceAllocation, if set, follows each frame of forwarded responses. It may block their connection.
	PaceAllocation func(byteCount int)
}

// timing holds the intervals of a Transport, which tests shorten.
type timing struct {
	// Any frame acknowledges the messages that its sender has received. Without
	// one, a frame follows after acknowledgementDelay, and the other end gives
	// up after acknowledgementTimeout. Both are checked each checkInterval.
	checkInterval, acknowledgementDelay, acknowledgementTimeout time.Duration
	// idleTimeout is the least time without a Send after which a lane stops.
	idleTimeout time.Duration
}

// Transport is a node's network. Its methods are safe for concurrent use.
type Transport struct {
	options   Options
	timing    timing
	startTime time.Time

	// started is closed once the four fields below are set.
	started   chan struct{}
	clusterID string
	nodeID    ids.NodeID
	handler   Handler
	addresses AddressBook

	peers                           sync.Map // ids.NodeID to *peer
	connections                     sync.Map // a set of *connection
	redials                         *rate.Limiter
	inboundBlocked, outboundBlocked atomic.Bool
	counters                        [laneCount]laneCounters

	ctx    context.Context
	cancel context.CancelFunc
	// taskMutex orders additions to tasks before Close waits for them.
	taskMutex sync.Mutex
	tasks     sync.WaitGroup
}

// New returns a transport that queues messages until Start.
func New(options Options) *Transport {
	t := &Transport{
		options: options,
		timing: timing{
			checkInterval: time.Second, acknowledgementDelay: 2 * time.Second, acknowledgementTimeout: 10 * time.Second,
			idleTimeout: time.Minute,
		},
		redials:   rate.NewLimiter(redialsPerSecond, redialsPerSecond),
		startTime: time.Now(),
		started:   make(chan struct{}),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Start gives the transport its identity, and lets it dial and accept.
func (t *Transport) Start(clusterID string, nodeID ids.NodeID, handler Handler, addresses AddressBook) {
	t.clusterID, t.nodeID, t.handler, t.addresses = clusterID, nodeID, handler, addresses
	close(t.started)
	if t.addTask() {
		go t.checkConnections()
	}
}

func (t *Transport) getElapsed() time.Duration { return time.Since(t.startTime) }

func (t *Transport) isStarted() bool {
	select {
	case <-t.started:
		return true
	default:
		return false
	}
}

// Send queues message, which must not change afterwards, and never blocks.
// False means that the message certainly was not sent: the peer's address is
// unknown, the peer is down, or the lane is full.
func (t *Transport) Send(to ids.NodeID, message *peerpb.Message) bool {
	if t.outboundBlocked.Load() {
		return true
	}
	size := message.SizeVT()
	l := t.getPeer(to).chooseLane(message, size)
	queued := l.enqueue(message, size)
	if !queued {
		t.counters[l.kind].droppedMessages.Add(1)
	}
	return queued
}

// Contact dials a peer once, unless its control lane runs, so that the handshake gives it this node's address.
// It never blocks. A failure is not reported, and takes nothing from the budget of redials.
func (t *Transport) Contact(to ids.NodeID) {
	l := &t.getPeer(to).lanes[controlLane]
	if !t.isStarted() || t.outboundBlocked.Load() || l.getState() != stateStopped || !t.addTask() {
		return
	}
	go func() {
		defer t.tasks.Done()
		if c, err := l.dial(redialTimeout); err == nil {
			l.addConnection(c)
			l.serveConnection(c)
		}
	}()
}

// GetQueuedBytes returns the size of the control lane's queue to a peer.
func (t *Transport) GetQueuedBytes(to ids.NodeID) int {
	return t.getPeer(to).lanes[controlLane].getQueueBytes()
}

func (t *Transport) getPeer(id ids.NodeID) *peer {
	found, ok := t.peers.Load(id)
	if !ok {
		found, _ = t.peers.LoadOrStore(id, newPeer(t, id))
	}
	return found.(*peer)
}

var errPartitioned = errors.New("an injected partition dropped messages")

// SetBlocked silently drops messages in either direction, to inject a partition.
// TCP never continues after a gap, and only a broken connection tells a node that a
// forward or its reply is lost. So the end of a partition breaks the request lanes.
func (t *Transport) SetBlocked(inbound, outbound bool) {
	wasInbound, wasOutbound := t.inboundBlocked.Swap(inbound), t.outboundBlocked.Swap(outbound)
	if hasEnded := wasInbound && !inbound || wasOutbound && !outbound; !hasEnded || !t.isStarted() {
		return
	}
	for _, found := range t.peers.Range {
		l := &found.(*peer).lanes[requestLane]
		if c := l.getConnection(); c != nil {
			c.close(errPartitioned)
		} else {
			l.reportFailure()
		}
	}
}

// addTask makes Close wait for a call of tasks.Done. It fails after Close.
func (t *Transport) addTask() bool {
	t.taskMutex.Lock()
	defer t.taskMutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.tasks.Add(1)
	return true
}

// Close ends every connection. The handler is not called after Close returns.
func (t *Transport) Close() {
	t.taskMutex.Lock()
	t.cancel()
	t.taskMutex.Unlock()
	t.tasks.Wait()
}

type laneCounters struct {
	sentMessages, sentBytes, droppedMessages, failures atomic.Uint64
	connections                                        atomic.Int64
}

// LaneStats sums one kind of lane over all peers.
type LaneStats struct {
	Lane                              string
	SentMessageCount, SentBytes       uint64
	DroppedMessageCount, FailureCount uint64
	ConnectionCount                   int64
}

// Stats returns the counters of each kind of lane.
func (t *Transport) Stats() []LaneStats {
	stats := make([]LaneStats, laneCount)
	for kind := range stats {
		counters := &t.counters[kind]
		stats[kind] = LaneStats{
			Lane:                laneNames[kind],
			SentMessageCount:    counters.sentMessages.Load(),
			SentBytes:           counters.sentBytes.Load(),
			DroppedMessageCount: counters.droppedMessages.Load(),
			FailureCount:        counters.failures.Load(),
			ConnectionCount:     counters.connections.Load(),
		}
	}
	return stats
}
