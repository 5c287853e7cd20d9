package server

import (
	"context"
	"time"

	"google.golang.org/grpc"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// gRPC buffers every message that a client sends, and every response that it does not
// read, for thousands of calls on each connection. This file charges those to the budget.
const (
	// Smaller reads are mostly HTTP/2's own frames, and smaller responses are bounded by the number of calls.
	minChargedBytes = 2 << 10
	// messageOverheadBytes is more than the frames and headers of one message.
	messageOverheadBytes = 512
	// unaryCallBytes covers the goroutine and the state of one call.
	unaryCallBytes = 8 << 10
	// defaultUnaryTimeout stands for the missing deadline of a call.
	defaultUnaryTimeout = 10 * time.Second
	roomPollInterval    = 10 * time.Millisecond
)

// Read waits while the connection's incomplete messages have no room.
func (c *authenticatedConn) Read(buffer []byte) (int, error) {
	c.waitForRoom(0)
	count, err := c.Conn.Read(buffer)
	if count >= minChargedBytes {
		c.receiving.Add(count)
	}
	return count, err
}

func (c *authenticatedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

func (c *connection) waitForRoom(byteCount int) {
	for !c.receiving.HasRoom(byteCount) && !c.isClosed.Load() {
		time.Sleep(roomPollInterval)
	}
}

// countMessage releases what Read has charged for a message.
func (c *authenticatedConn) countMessage(size int) {
	c.recordRequest(time.Now())
	c.releaseMutex.Lock()
	defer c.releaseMutex.Unlock()
	c.receiving.Add(-min(size+size/256+messageOverheadBytes, c.receiving.GetUsedBytes()))
}

// chargeUntilSent returns what gRPC must send in place of message.
func (c *authenticatedConn) chargeUntilSent(message rpc.Message) rpc.Message {
	size := message.SizeVT()
	if size < minChargedBytes {
		return message
	}
	c.unsent.Add(size)
	return &rpc.TrackedMessage{Message: message, OnReleased: func() {
		c.unsent.Add(-size)
		c.unsent.recordProgress()
	}}
}

func chargeUnaryCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	caller := getCaller(ctx)
	if message, ok := request.(rpc.Message); ok {
		caller.countMessage(message.SizeVT())
	}
	response, err := handle(ctx, request)
	if message, ok := response.(rpc.Message); ok && err == nil {
		return caller.chargeUntilSent(message), nil
	}
	return response, err
}

// unaryCall is the Responder of one request.
type unaryCall struct {
	ctx       context.Context
	caller    *connection
	byteCount int
	// responses has room for the response, so that Respond never blocks.
	responses chan queuedResponse
}

// executeUnary returns nil if ctx ends first.
func executeUnary(ctx context.Context, node Node, request *pb.Request) *pb.Response {
	byteCount := request.SizeVT() + estimateDecodedBytes(request) + unaryCallBytes
	call := &unaryCall{ctx, getCaller(ctx).connection, byteCount, make(chan queuedResponse, 1)}
	if !call.caller.executing.HasRoom(call.byteCount - unaryCallBytes) {
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.FullFailure}
	}
	call.caller.executing.Add(call.byteCount)
	request.RemainingMs = admission.ToRemainingMs(defaultUnaryTimeout)
	if deadline, ok := ctx.Deadline(); ok {
		request.RemainingMs = admission.ToRemainingMs(time.Until(deadline))
	}
	node.Execute([]*pb.Request{request}, call)
	select {
	case <-ctx.Done():
		go func() { call.caller.unsent.Add(-(<-call.responses).memoryBytes) }()
		return nil
	case queued := <-call.responses:
		call.caller.unsent.Add(-queued.memoryBytes)
		return queued.response
	}
}

func (c *unaryCall) Respond(response *pb.Response) {
	queued := newQueuedResponse(response)
	if !queued.isSmall() && !c.caller.unsent.CanKeep(queued.memoryBytes) {
		queued = newOverflowResponse(response)
	}
	c.caller.executing.Add(-c.byteCount)
	c.caller.unsent.Add(queued.memoryBytes)
	c.responses <- queued
}

// HasRoom is false for a caller that has gone, so its read never runs.
func (c *unaryCall) HasRoom(_ uint64, byteCount int) bool {
	return c.ctx.Err() == nil && c.caller.unsent.HasRoom(byteCount)
}
