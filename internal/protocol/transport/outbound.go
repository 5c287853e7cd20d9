package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const (
	// A large network can take seconds to set up the path to a new peer, and messages
	// wait meanwhile. Later dials are short, so that TCP's backoff does not outlast a partition.
	firstDialTimeout = 15 * time.Second
	redialTimeout    = 3 * time.Second
	// A restarted peer usually dials first, which cuts the delay short.
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// All lanes together dial peers that are down at most redialsPerSecond times a second.
	redialsPerSecond = 30
	// A lane that is down stops once nothing was sent to it for redialIdleTimeout.
	redialIdleTimeout = 5 * time.Second

	// Each request or response in a frame of the request lane delays the next
	// frame by spacingPerCall, up to maxSpacing, unless minUnspacedBytes are queued.
	// That has no effect below 1/spacingPerCall calls a second, because unused time
	// is kept for bursts, up to maxSpacingCredit. Even a short sleep takes a millisecond.
	spacingPerCall   = 200 * time.Microsecond
	maxSpacingCredit = 4 * time.Millisecond
	maxSpacing       = time.Millisecond
	minUnspacedBytes = 256 << 10
)

// run connects and sends until the lane is idle or the transport closes.
func (l *lane) run() {
	t := l.transport
	defer t.tasks.Done()
	select {
	case <-t.started:
	case <-t.ctx.Done():
		l.markDown()
		return
	}
	logger := t.options.Logger.With("peer", l.peer.id, "lane", laneNames[l.kind])
	delay, timeout, lastRefusal, hasWarned := minRedialDelay, firstDialTimeout, "", false
	for {
		start := time.Now()
		err := l.connect(timeout)
		dialDuration := time.Since(start)
		if err == nil {
			if lastRefusal != "" || hasWarned {
				logger.Info("peer is reachable again")
			}
			delay, lastRefusal, hasWarned = minRedialDelay, "", false
			if err = l.sendUntilClosed(); err == nil && l.stopIfEmpty() {
				return
			}
		}
		if err == nil {
			continue
		}
		wasUp := l.markDown()
		if t.ctx.Err() != nil {
			return
		}
		// A refusal needs an operator, so it is logged even if the lane was down.
		if _, refused := status.FromError(err); refused && err.Error() != lastRefusal {
			lastRefusal = err.Error()
			logger.Warn("peer refused the connection", "error", err)
		} else if wasUp && !refused && !hasWarned && l.getIdleDuration() < redialIdleTimeout+dialDuration {
			hasWarned = true
			logger.Warn("peer is unreachable", "error", err)
		}
		if wasUp {
			t.counters[l.kind].failures.Add(1)
			l.reportFailure()
		}
		// A dial that timed out has waited enough.
		if l.sleep(delay/2 + rand.N(delay/2) - dialDuration) {
			l.sleep(t.redials.Reserve().Delay())
		}
		delay, timeout = min(2*delay, maxRedialDelay), redialTimeout
		if l.getIdleDuration() > redialIdleTimeout && l.stopIfEmpty() {
			return
		}
	}
}

// reportFailure starts no election for the loss of another lane: overload can break
// one, and a node that shares a shard with a failed one loses its control lane too.
func (l *lane) reportFailure() {
	switch l.kind {
	case controlLane:
		l.transport.handler.NotifyPeerDown(l.peer.id)
	case requestLane:
		l.transport.handler.NotifyRequestsLost(l.peer.id)
	}
}

// sleep returns false if a sign of the peer's life or the transport's end cut it short.
func (l *lane) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-l.wakeup:
	case <-l.transport.ctx.Done():
	}
	return false
}

// connect returns once the lane has had a connection, which the peer may have dialed.
// The lane's own dial then goes on: the peer may have accepted it, and would take its end for a failure.
func (l *lane) connect(timeout time.Duration) error {
	t := l.transport
	if l.getConnection() != nil {
		return nil
	}
	if !t.addTask() {
		return t.ctx.Err()
	}
	result := make(chan error, 1)
	go func() {
		defer t.tasks.Done()
		c, err := l.dial(timeout)
		if err == nil {
			l.addConnection(c)
			defer l.serveConnection(c)
		}
		result <- err
	}()
	for l.getConnection() == nil {
		select {
		case err := <-result:
			return err
		case <-l.wakeup:
		}
	}
	return nil
}

func (l *lane) dial(timeout time.Duration) (*connection, error) {
	t := l.transport
	address := t.addresses.GetAddress(l.peer.id)
	if address == "" {
		return nil, errors.New("address is unknown")
	}
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	conn, err := rpc.DialFrames(ctx, address, t.options.Credentials.ClientTLS(), rpc.ProtocolPeer, &peerpb.Hello{
		ClusterId:   t.clusterID,
		FromNodeId:  uint64(t.nodeID),
		FromAddress: t.options.Address,
		ToNodeId:    uint64(l.peer.id),
		Lane:        laneNames[l.kind],
	})
	if err != nil {
		return nil, err
	}
	if err := t.checkPeerRelease(l.peer.id, address, conn.ReachedRelease, conn.ReachedMaxVersion); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	t.options.Credentials.WatchConnection(conn.Conn)
	c := t.newConnection(conn, l.peer)
	c.isDialed = true
	return c, nil
}

// sendUntilClosed returns nil once the lane's connections have closed without a
// loss, and otherwise the reason why the one in use broke.
func (l *lane) sendUntilClosed() error {
	t := l.transport
	l.markConnected()
	idleTicker := time.NewTicker(t.timing.idleTimeout)
	defer idleTicker.Stop()
	batch := &peerpb.MessageBatch{}
	for c := l.getConnection(); c != nil; c = l.getConnection() {
		if l.sendFrame(c, batch) {
			continue
		}
		select {
		case <-l.wakeup:
		case <-c.done:
			// No other connection is dialed before this, so none can overtake.
			if l.removeConnection(c); c.err != nil {
				return c.err
			}
		case <-idleTicker.C:
			if c.isDialed && l.getIdleDuration() >= t.timing.idleTimeout {
				c.finish()
			}
		}
	}
	return nil
}

// sendFrame reports whether it has written any of the queued messages.
func (l *lane) sendFrame(c *connection, batch *peerpb.MessageBatch) bool {
	t := l.transport
	if delay := l.nextFrameTime - t.getElapsed(); delay > 0 {
		switch queueBytes := l.getQueueBytes(); {
		case queueBytes == 0:
			return false
		case queueBytes < minUnspacedBytes:
			time.Sleep(delay)
		}
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.isFinished.Load() {
		return false
	}
	size := l.takeFrame(batch)
	if len(batch.Messages) == 0 {
		return false
	}
	callCount := 0
	for _, message := range batch.Messages {
		callCount += len(message.Forward.GetRequests()) + len(message.ForwardReply.GetResponses())
	}
	now := t.getElapsed()
	l.nextFrameTime = min(max(l.nextFrameTime, now-maxSpacingCredit)+time.Duration(callCount)*spacingPerCall, now+maxSpacing)
	t.counters[l.kind].sentMessages.Add(uint64(len(batch.Messages)))
	t.counters[l.kind].sentBytes.Add(uint64(size))
	return c.writeLocked(batch)
}
