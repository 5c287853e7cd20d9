package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/retry"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

var getFrameLoops = sync.OnceValue(func() *eventloop.Group {
	return eventloop.NewGroup(max(1, runtime.GOMAXPROCS(0)/2), func(int) {})
})

// frameConnection is a minimal client of the frame protocol, for a driver whose cores
// thousands of Go clients would saturate. It has one socket to one node, which forwards
// what it does not lead. Each request is a frame of its own, and is never retried.
type frameConnection struct {
	socket *rpc.Conn
	// responses belongs to the receiver.
	responses rpc.ResponseDecoder

	mutex   sync.Mutex
	batch   pb.RequestBatch
	writeID pb.WriteID
	// pending ascends by sequence, which is also the request's ID.
	pending []pendingFrame
	stats   client.Stats
	// watchdog starts with the first request.
	watchdog *time.Timer
	isClosed bool
}

type pendingFrame struct {
	sequence uint64
	deadline time.Time
	done     func(*pb.Response)
}

func dialFrames(ctx context.Context, address string, tlsConfig *tls.Config, clusterID string) (Connection, error) {
	socket, err := rpc.DialKV(ctx, address, tlsConfig, clusterID)
	if err != nil {
		return nil, err
	}
	c := &frameConnection{socket: socket, writeID: pb.WriteID{ClientHigh: rand.Uint64(), ClientLow: rand.Uint64()}}
	c.stats.DialCount = 1
	if err := getFrameLoops().Adopt(socket.Socket, c.receiveResponses); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return c, nil
}

func (c *frameConnection) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		done(retry.NewLostResponse("the connection has ended"))
		return
	}
	now, id := time.Now(), &c.writeID
	id.Sequence++
	c.pending = append(c.pending, pendingFrame{id.Sequence, now.Add(timeout), done})
	if request.Id, request.RemainingMs = id.Sequence, admission.ToRemainingMs(timeout); request.Txn != nil {
		id.Watermark, id.SentMicros, id.DeadlineMicros = c.pending[0].sequence, now.UnixMicro(), now.Add(timeout).UnixMicro()
		request.Txn.WriteId = id
		c.stats.WriteCount++
		c.stats.WriteAttemptCount++
	}
	if c.watchdog == nil {
		c.watchdog = time.AfterFunc(time.Second, c.closeIfOverdue)
	}
	if c.batch.Requests = append(c.batch.Requests[:0], request); c.socket.Send(&c.batch) != nil {
		c.Close()
	}
}

func (c *frameConnection) closeIfOverdue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) > 0 && time.Now().After(c.pending[0].deadline) {
		c.Close()
	} else if !c.isClosed {
		c.watchdog.Reset(time.Second/2 + rand.N(time.Second))
	}
}

func (c *frameConnection) receiveResponses(int) (isDone bool) {
	var err error
	for c.responses.Responses = c.responses.Responses[:0]; err == nil; {
		err = c.socket.Receive(&c.responses)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, response := range c.responses.Responses {
		if index := slices.IndexFunc(c.pending, func(p pendingFrame) bool { return p.sequence == response.Id }); index >= 0 {
			c.pending[index].done(response)
			c.pending = slices.Delete(c.pending, index, index+1)
		}
	}
	if c.isClosed = !errors.Is(err, eventloop.ErrWouldBlock); c.isClosed {
		for _, lost := range c.pending {
			lost.done(retry.NewLostResponse(err.Error()))
		}
		c.pending = nil
	}
	return c.isClosed
}

func (c *frameConnection) Stats() client.Stats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stats
}

// Close makes the receiver end every pending request as unknown.
func (c *frameConnection) Close() { c.socket.Socket.Close() }
