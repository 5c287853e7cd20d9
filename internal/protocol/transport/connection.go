package transport

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

var errUnacknowledged = errors.New("the peer has stopped reading the connection")

// connection carries frames of three kinds: messages, acknowledgements, and the
// empty batch with which an end says that it will write no more.
type connection struct {
	conn      *rpc.Conn
	transport *Transport
	peer      *peer
	isDialed  bool

	// writeMutex orders the frames. None follows the one that sets isFinished.
	writeMutex sync.Mutex
	isFinished atomic.Bool
	segments   segmentReader
	pacing     pacingCheck
	// unacknowledgedSince is when the first message after the last frame received was written, and
	// unansweredSince when the first after the last frame written was received. Zero means none.
	unacknowledgedSince, unansweredSince atomic.Int64
	isAcknowledging                      atomic.Bool

	// done is closed once err is set. It is nil if both ends have read every frame.
	done      chan struct{}
	err       error
	closeOnce sync.Once
}

func (t *Transport) newConnection(conn *rpc.Conn, p *peer) *connection {
	return &connection{
		conn: conn, transport: t, peer: p,
		done: make(chan struct{}), segments: segmentReader{conn: conn, counters: &p.segments},
	}
}

func (c *connection) close(cause error) {
	c.closeOnce.Do(func() {
		c.err = cause
		close(c.done)
		c.conn.Close() // interrupts a blocked read or write
	})
}

func (c *connection) isClosed() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// receive delivers messages until the connection ends, and closes it.
func (c *connection) receive() {
	t := c.transport
	t.connections.Store(c, nil)
	defer t.connections.Delete(c)
	defer context.AfterFunc(t.ctx, func() { c.close(t.ctx.Err()) })()
	defer t.options.Credentials.DrainBeforeExpiry(c.conn.Conn, c.finish)()
	reader := frameReader{conn: c.conn}
	for {
		var batch peerpb.MessageBatch
		if err := reader.readBatch(&batch); err != nil {
			c.close(err)
			return
		}
		c.unacknowledgedSince.Store(0)
		switch {
		case slices.ContainsFunc(batch.Messages, isFromUnsupportedRelease):
			c.close(t.refusePeer(c.peer.id, t.addresses.GetAddress(c.peer.id)))
			return
		case len(batch.Messages) > 0:
			c.unansweredSince.CompareAndSwap(0, int64(t.getElapsed()))
			if !t.inboundBlocked.Load() {
				copySmallEntries(batch.Messages)
				c.peer.lastAppend.recordReceived(batch.Messages)
				isPaced := t.options.PaceAllocation != nil && slices.ContainsFunc(batch.Messages, hasResponses)
				if t.handler.Receive(c.peer.id, batch.Messages); isPaced {
					_, frameBytes := c.conn.GetPartialFrameBytes()
					t.options.PaceAllocation(frameBytes)
				}
			}
		case batch.IsAcknowledgement:
		default:
			c.finish()
			c.close(nil)
			return
		}
	}
}

// hasResponses is true only on the request lane, so Raft and pings never wait for a collection.
func hasResponses(message *peerpb.Message) bool { return len(message.ForwardReply.GetResponses()) > 0 }

// writeLocked closes the connection if the write fails.
func (c *connection) writeLocked(batch *peerpb.MessageBatch) (ok bool) {
	c.unansweredSince.Store(0)
	if len(batch.Messages) > 0 {
		now := c.transport.getElapsed()
		c.unacknowledgedSince.CompareAndSwap(0, int64(now))
		c.pacing.runIfDue(c.conn, now)
	}
	err := c.conn.Send(batch)
	c.segments.isActive.Store(true)
	if err != nil {
		c.close(err)
	}
	return err == nil
}

// finish starts a close that loses no message in either direction.
func (c *connection) finish() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.isFinished.Swap(true) {
		c.unacknowledgedSince.CompareAndSwap(0, int64(c.transport.getElapsed()))
		c.writeLocked(&peerpb.MessageBatch{})
	}
}

// check enforces the acknowledgement timeout, and acknowledges messages that no
// reply has. TCP alone would not notice a proxy or a process that reads nothing.
func (c *connection) check(now time.Duration) {
	timing := c.transport.timing
	isOlder := func(since *atomic.Int64, age time.Duration) bool {
		start := time.Duration(since.Load())
		return start != 0 && now-start > age
	}
	if isOlder(&c.unacknowledgedSince, timing.acknowledgementTimeout) {
		go c.close(errUnacknowledged)
	} else if isOlder(&c.unansweredSince, timing.acknowledgementDelay) && !c.isAcknowledging.Swap(true) {
		go c.acknowledge()
	}
}

func (c *connection) acknowledge() {
	defer c.isAcknowledging.Store(false)
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.isFinished.Load() {
		c.writeLocked(&peerpb.MessageBatch{IsAcknowledgement: true})
	}
}

// checkConnections has one timer for all connections, so that an idle one wakes nothing.
func (t *Transport) checkConnections() {
	defer t.tasks.Done()
	ticker := time.NewTicker(t.timing.checkInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		for c := range t.connections.Range {
			c.(*connection).check(t.getElapsed())
		}
	}
}
