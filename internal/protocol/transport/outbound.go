package transport

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const (
	dialTimeout = 3 * time.Second
	// A restarted peer usually dials first, which cuts the delay short.
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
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
	idleTicker := time.NewTicker(t.timing.idleTimeout)
	defer idleTicker.Stop()
	delay, lastRefusal := minRedialDelay, ""
	for {
		dialStart := time.Now()
		conn, err := l.dial()
		dialDuration := time.Since(dialStart)
		if err == nil {
			if lastRefusal != "" || delay > minRedialDelay {
				logger.Info("peer is reachable again")
			}
			delay, lastRefusal = minRedialDelay, ""
			t.options.Credentials.WatchConnection(conn.Conn)
			err = l.sendUntilIdle(conn, idleTicker.C)
		}
		if err != nil {
			wasUp := l.markDown()
			if t.ctx.Err() != nil {
				return
			}
			// A refusal needs an operator, so it is logged even if the lane was down.
			if _, refused := status.FromError(err); refused && err.Error() != lastRefusal {
				lastRefusal = err.Error()
				logger.Warn("peer refused the connection", "error", err)
			} else if wasUp && !refused {
				logger.Warn("peer is unreachable", "error", err)
			}
			if wasUp {
				t.counters[l.kind].failures.Add(1)
				t.handler.NotifyPeerDown(l.peer.id)
			}
			select {
			case <-time.After(delay/2 + rand.N(delay/2) - dialDuration): // A dial that timed out has waited enough.
			case <-l.wakeup:
			case <-t.ctx.Done():
			}
			delay = min(2*delay, maxRedialDelay)
			if !l.isIdleAt(idleTicker.C) {
				continue
			}
		}
		if l.stopIfEmpty() {
			return
		}
	}
}

// isIdleAt runs the idle check if it is due.
func (l *lane) isIdleAt(idleTicks <-chan time.Time) bool {
	select {
	case <-idleTicks:
		return l.checkIdle()
	default:
		return false
	}
}

func (l *lane) dial() (*rpc.Conn, error) {
	t := l.transport
	address := t.addresses.GetAddress(l.peer.id)
	if address == "" {
		return nil, errors.New("address is unknown")
	}
	ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
	defer cancel()
	return rpc.DialFrames(ctx, address, t.options.Credentials.ClientTLS(), rpc.ProtocolPeer, &peerpb.Hello{
		ClusterId:   t.clusterID,
		FromNodeId:  uint64(t.nodeID),
		FromAddress: t.options.Address,
		ToNodeId:    uint64(l.peer.id),
	})
}

// sendUntilIdle owns conn. It returns nil only if the peer has read every
// frame, and otherwise the reason why the connection broke.
func (l *lane) sendUntilIdle(conn *rpc.Conn, idleTicks <-chan time.Time) error {
	t := l.transport
	counters := &t.counters[l.kind]
	l.markConnected()
	counters.connections.Add(1)
	defer counters.connections.Add(-1)

	// Closing conn is what interrupts a blocked write.
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() { cancel(receiveHeartbeats(conn, t.timing.heartbeatTimeout)) }()

	batch, segments := &peerpb.MessageBatch{}, segmentReader{conn: conn, counters: &l.peer.segments}
	for {
		for size := l.takeFrame(batch); len(batch.Messages) > 0; size = l.takeFrame(batch) {
			if err := conn.Send(batch); err != nil {
				cancel(err)
				return context.Cause(ctx)
			}
			counters.sentMessages.Add(uint64(len(batch.Messages)))
			counters.sentBytes.Add(uint64(size))
			segments.countFrame()
		}
		select {
		case <-l.wakeup:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-idleTicks:
			if l.checkIdle() {
				return closeIdle(ctx, conn)
			}
		}
	}
}

// closeIdle sends the empty batch that tells the peer that nothing was lost,
// and waits for the peer to close, so that the next connection cannot overtake.
func closeIdle(ctx context.Context, conn *rpc.Conn) error {
	if err := conn.Send(&peerpb.MessageBatch{}); err != nil {
		return err
	}
	<-ctx.Done()
	if cause := context.Cause(ctx); !errors.Is(cause, io.EOF) {
		return cause
	}
	return nil
}

func receiveHeartbeats(conn *rpc.Conn, timeout time.Duration) error {
	for {
		if err := conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
		if err := conn.Receive(&peerpb.MessageBatch{}); err != nil {
			return err
		}
	}
}
