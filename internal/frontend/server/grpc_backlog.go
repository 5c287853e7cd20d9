package server

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/tap"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// gRPC starts a goroutine for each call that it reads, and a refusal by the shard costs
// most of what serving the call does. So a saturated node reads only once it has finished its earlier
// calls. Their backlog then forms in the sockets, and its late part is refused before it gets goroutines.

const (
	// maxEarlyRefusalTimeout bounds the memory of refused calls: gRPC keeps the timer of each until its deadline.
	maxEarlyRefusalTimeout = defaultUnaryTimeout
	// A node that keeps up may still read minLateWait late, behind one goroutine that Go has yet to preempt.
	minLateWait = 20 * time.Millisecond
	// A node that holds over busyCallsPerCore calls for each core yields up to maxExtraYields times more for each read.
	busyCallsPerCore, maxExtraYields = 512, 16
)

var kvMethodPrefix = "/" + pb.KV_ServiceDesc.ServiceName + "/"

// readPacer gives the unary calls that a node holds priority over new ones. It is safe for concurrent use.
type readPacer struct {
	yielder, refusalYielder env.Yielder
	callCount               atomic.Int64
	// busyCallCount is constant.
	busyCallCount int64
}

// waitForTurn does nothing if p is nil. Calls that wait for credit are not runnable, so after one
// yield a saturated node would read faster than it serves. A stalled shard leaves the cores idle, and delays no read.
func (p *readPacer) waitForTurn(isRefusing bool) {
	if p == nil {
		return
	}
	if isRefusing { // Refusals are cheap, and each turn that they waited for would make more of their callers time out.
		p.refusalYielder.Yield()
		return
	}
	p.yielder.Yield()
	for count := 0; count < maxExtraYields && p.callCount.Load() > p.busyCallCount; count++ {
		p.yielder.YieldAfter(0)
	}
}

// socketBacklog measures how long a gRPC connection's bytes wait to be read. It belongs to the connection's reader.
type socketBacklog struct {
	countUnreadBytes func() int
	// pacer is nil until the first call of the KV service, so an operator's connection never waits.
	pacer *readPacer
	// The last bytes read, and markedBytes more, had arrived by markTime.
	markTime    time.Time
	markedBytes int
	// drainTime is the last mark that followed an empty socket.
	drainTime time.Time
	isEmpty   bool
	// isRefusing says that the last call was late, as the rest of markedBytes therefore are.
	isRefusing bool
	// overloadedTimeout is the longest timeout that is refused until the socket is empty.
	overloadedTimeout time.Duration
}

// watchSocket counts the bytes below TLS, as the kernel does.
func (b *socketBacklog) watchSocket(socket *eventloop.Socket) {
	b.countUnreadBytes, b.markTime, b.isEmpty = socket.CountUnreadBytes, time.Now(), true
	b.drainTime = b.markTime
	socket.CheckRead = func(byteCount int) error { b.recordRead(byteCount); return nil }
}

// recordRead precedes the processing of byteCount bytes, and waits while the node has other work for every core.
func (b *socketBacklog) recordRead(byteCount int) {
	if b.markedBytes -= byteCount; b.markedBytes < 0 {
		b.markTime, b.markedBytes = time.Now(), b.countUnreadBytes()
		if b.isEmpty {
			b.drainTime, b.overloadedTimeout = b.markTime, 0
		}
		b.isEmpty, b.isRefusing = b.markedBytes == 0, b.isRefusing && b.overloadedTimeout != 0
	}
	b.pacer.waitForTurn(b.isRefusing)
}

// isLate reports whether a call with timeout, in the last bytes read, must be refused.
func (b *socketBacklog) isLate(timeout time.Duration) bool {
	// The true wait in the socket is up to twice as long. A full socket hides a much
	// longer one in the client, so a backlog that has outlasted the timeout is refused whole.
	wait := time.Since(b.markTime)
	if wait > timeout/32 && b.markTime.Sub(b.drainTime) > timeout {
		b.overloadedTimeout = max(b.overloadedTimeout, 2*timeout)
	}
	b.isRefusing = wait > max(timeout/8, minLateWait) || timeout <= b.overloadedTimeout
	return b.isRefusing
}

// refuseLateCall is a tap.ServerInHandle.
func (s *Server) refuseLateCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	if !strings.HasPrefix(call.FullMethodName, kvMethodPrefix) {
		return ctx, nil
	}
	backlog := &getCaller(ctx).backlog
	backlog.pacer = &s.grpcReads
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || call.FullMethodName == pb.KV_Stream_FullMethodName {
		return ctx, nil
	}
	if timeout := time.Until(deadline); timeout <= maxEarlyRefusalTimeout && backlog.isLate(timeout) {
		s.counters.requestDurations.Observe(0, 1)
		return ctx, rpc.ErrCallNotExecuted
	}
	return ctx, nil
}
