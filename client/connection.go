package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/retry"
	"github.com/finchline/splitkv/internal/rpc"
)

const (
	// dialTimeout allows for a node that thousands of clients dial together.
	dialTimeout = 10 * time.Second
	// maxBatchBytes ends a batch; a larger request travels alone.
	maxBatchBytes          = 1 << 20
	maxEncodedRequestBytes = rpc.MaxMessageBytes - 1<<10
	// maxQueuedBatchCount bounds what waits behind a socket that does not drain.
	maxQueuedBatchCount = 16
	// While earlier requests are unanswered, new ones gather for up to
	// maxBatchDelay or eagerBatchBytes. A system call costs both ends more than
	// several requests do; a request on an idle connection never waits.
	maxBatchDelay   = 2 * time.Millisecond
	eagerBatchBytes = 32 << 10
	// requestsField is the number of RequestBatch.requests.
	requestsField = 1
)

// connection is a ready connection to a node. Requests are encoded as they are
// queued, so nothing reads a caller's memory after its call has finished, even
// if that call was canceled before the socket took it.
type connection struct {
	node  *node
	close context.CancelFunc
	wake  chan struct{} // tells the sender to look at queue

	queue [][]byte // encoded RequestBatch messages
	spare []byte   // the buffer of a sent batch
	// queuedCount requests are in queue, and unansweredCount have left it.
	queuedCount, unansweredCount int

	// The connection keeps these itself, because its calls may all have timeouts
	// too short to see them pass. Each instant is zero until it applies.
	unansweredSince time.Duration // the first attempt after the last batch received
	unservedSince   time.Duration // the first attempt after the last success or conflict
	pingedAt        time.Duration // the ping after the last batch received

	nextProbeTimes map[ids.ShardID]time.Duration
}

func (c *connection) isFull() bool { return len(c.queue) >= maxQueuedBatchCount }

func (c *connection) enqueueRequest(request *pb.Request, now time.Duration) {
	c.unansweredSince, c.unservedSince = cmp.Or(c.unansweredSince, now), cmp.Or(c.unservedSince, now)
	size := request.SizeVT()
	// A queued batch that is empty is a ping, and must stay empty.
	if last := len(c.queue) - 1; last < 0 || len(c.queue[last]) == 0 || len(c.queue[last])+size > maxBatchBytes {
		c.beginBatch()
	}
	batch := &c.queue[len(c.queue)-1]
	encoded := protowire.AppendVarint(protowire.AppendTag(*batch, requestsField, protowire.BytesType), uint64(size))
	*batch = slices.Grow(encoded, size)[:len(encoded)+size]
	_, _ = request.MarshalToSizedBufferVT(*batch) // Fills the last size bytes; these messages cannot fail to encode.
	c.queuedCount++
	if len(*batch) >= eagerBatchBytes {
		c.wakeSender()
	}
}

// isGathering reports whether the queue is worth holding back for more requests.
func (c *connection) isGathering() bool {
	return c.unansweredCount > 0 && len(c.queue) == 1 && len(c.queue[0]) < eagerBatchBytes
}

func (c *connection) countResponses(count int) {
	if c.unansweredCount -= count; c.unansweredCount == 0 && len(c.queue) > 0 {
		c.wakeSender()
	}
}

func (c *connection) beginBatch() {
	c.queue, c.spare = append(c.queue, c.spare), nil
	c.wakeSender()
}

func (c *connection) wakeSender() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// checkLiveness pings a node that has answered nothing for interval, and returns
// false once the ping has gone unanswered for another.
func (c *connection) checkLiveness(now, interval time.Duration) bool {
	if c.pingedAt != 0 {
		return now-c.pingedAt < interval
	}
	if c.unansweredSince != 0 && now-c.unansweredSince >= interval {
		c.pingedAt = now
		c.beginBatch()
	}
	return true
}

// startDial implements pool.startDial.
func (c *Client) startDial(n *node, delay time.Duration) func() {
	delayContext, expedite := context.WithTimeout(c.lifetime, delay)
	c.goroutines.Go(func() {
		<-delayContext.Done()
		c.runConnection(n)
	})
	return expedite
}

// runConnection dials n, then receives from it until the connection ends.
func (c *Client) runConnection(n *node) {
	c.mutex.Lock()
	n.expediteDial = nil
	c.stats.DialCount++
	c.unlock()

	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	connection := &connection{node: n, close: cancel, wake: make(chan struct{}, 1)}
	socket, greeting, err := c.openSocket(ctx, n.address)
	if err != nil {
		c.mutex.Lock()
		defer c.unlock()
		c.lastDialError = err
		c.pool.markFailed(n, readClock())
		return
	}
	c.addConnection(connection, greeting)
	c.goroutines.Go(func() { c.sendBatches(ctx, connection, socket) })

	var batch pb.ResponseBatch
	for err = socket.Receive(&batch); err == nil; err = socket.Receive(&batch) {
		c.handleResponses(connection, &batch)
		clear(batch.Responses)
		batch = pb.ResponseBatch{Responses: batch.Responses[:0]}
	}
	c.mutex.Lock()
	defer c.unlock()
	c.dropConnection(connection, err, readClock())
}

// openSocket connects and reads the node's first batch, which holds the
// cluster's time. The socket closes when ctx ends.
func (c *Client) openSocket(ctx context.Context, address string) (*rpc.Conn, *pb.ResponseBatch, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := rpc.DialKV(dialContext, address, c.config.TLS)
	if err != nil {
		return nil, nil, err
	}
	closeSocket := func() { socket.Close() }
	context.AfterFunc(ctx, closeSocket)
	defer context.AfterFunc(dialContext, closeSocket)()
	greeting := &pb.ResponseBatch{}
	if err := socket.Receive(greeting); err != nil {
		return nil, nil, fmt.Errorf("read first batch from %s: %w", address, err)
	}
	return socket, greeting, nil
}

func (c *Client) sendBatches(ctx context.Context, connection *connection, socket *rpc.Conn) {
	var batches [][]byte
	var spare []byte
	var message pb.RequestBatch
	var sentAt time.Duration
	timer := time.NewTimer(maxBatchDelay)
	defer timer.Stop()
	for {
		select {
		case <-connection.wake:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		now := readClock()
		c.mutex.Lock()
		if delay := sentAt + maxBatchDelay - now; delay > 0 && connection.isGathering() {
			c.unlock()
			timer.Reset(delay)
			continue
		}
		timer.Stop()
		connection.unansweredCount += connection.queuedCount
		connection.queuedCount, sentAt = 0, now
		batches, connection.queue = connection.queue, batches[:0]
		if spare != nil {
			connection.spare, spare = spare, nil
		}
		c.unlock()
		for _, batch := range batches {
			// Unknown fields are encoded verbatim.
			message.ProtoReflect().SetUnknown(batch)
			if socket.Send(&message) != nil {
				connection.close() // The receiver then fails and cleans up.
				return
			}
			spare = batch[:0]
		}
		clear(batches)
	}
}

func (c *Client) addConnection(connection *connection, greeting *pb.ResponseBatch) {
	c.mutex.Lock()
	defer c.unlock()
	now := readClock()
	c.recordContact(connection, greeting, now)
	c.lastDialError = nil
	c.pool.markReady(connection.node, connection)
	c.signalConnected()
	for _, call := range c.schedule.listCalls() {
		if call.needsConnection {
			c.advanceCall(call, now)
		}
	}
}

func (c *Client) recordContact(connection *connection, batch *pb.ResponseBatch, now time.Duration) {
	connection.unansweredSince, connection.pingedAt = 0, 0
	c.wallEpoch = readWallEpoch()
	if batch.ClusterTimeMicros != 0 {
		c.clusterEpoch = ids.Timestamp(batch.ClusterTimeMicros).Add(-now)
	}
}

// dropConnection closes connection and retries its attempts, all now in doubt.
func (c *Client) dropConnection(connection *connection, cause error, now time.Duration) {
	if connection.node.connection != connection {
		return
	}
	connection.close()
	lost := retry.NewLostResponse(fmt.Sprintf("connection to %s lost: %v", connection.node.address, cause))
	for _, call := range c.inFlight {
		if call.connection == connection {
			c.endAttempt(call, lost, now)
		}
	}
	c.pool.markFailed(connection.node, now)
}
