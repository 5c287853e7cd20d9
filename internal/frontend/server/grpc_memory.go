package server

import (
	"context"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// gRPC buffers every response that a client does not read, for thousands of
// calls on each connection. This file charges those to the budget.
const (
	// Smaller responses are bounded by the number of calls.
	minChargedBytes = 2 << 10
	// progressBytes of any messages count as one complete message against a stall.
	progressBytes = 64 << 10
	// unaryCallBytes covers the goroutine and the state of one call.
	unaryCallBytes = 8 << 10
	// defaultUnaryTimeout stands for the missing deadline of a call.
	defaultUnaryTimeout = 10 * time.Second
	roomPollInterval    = 10 * time.Millisecond
)

// Read records progress, because HTTP/2 interleaves messages: over a slow link, all of them complete late.
func (c *authenticatedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.receiving.recordTransfer(&c.unreportedReadBytes, count)
	return count, err
}

// Write records progress for the same reason as Read.
func (c *authenticatedConn) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.unsent.recordTransfer(&c.unreportedWrittenBytes, count)
	return count, err
}

// recordTransfer adds byteCount to unreportedBytes, and records progress once they reach progressBytes.
func (a *clientAccount) recordTransfer(unreportedBytes *int, byteCount int) {
	if *unreportedBytes += byteCount; *unreportedBytes >= progressBytes {
		*unreportedBytes = 0
		a.recordProgress()
	}
}

func (c *authenticatedConn) Close() error {
	if c.release(); c.cancelDrain != nil {
		c.cancelDrain()
	}
	return c.Conn.Close()
}

// chargeUntilSent returns what gRPC must send in place of message. It may wait for the memory of the encoding.
func (c *authenticatedConn) chargeUntilSent(ctx context.Context, message rpc.Message) rpc.Message {
	size := message.SizeVT()
	if size < minChargedBytes {
		return message
	}
	c.unsent.Add(size)
	return &rpc.TrackedMessage{Message: message, Buffer: c.set.budget.AllocateBuffer(size), Context: ctx, OnReleased: func() {
		c.unsent.Add(-size)
		c.unsent.recordProgress()
	}}
}

// unaryCall is the Responder of one request.
type unaryCall struct {
	ctx     context.Context
	caller  *connection
	partial *partialResult
	// responses has room for the response, so that Respond never blocks.
	responses chan queuedResponse
}

// executeUnary returns nil if ctx ends first. partial is nil for a call of one request.
func executeUnary(ctx context.Context, node Node, request *pb.Request, partial *partialResult) *pb.Response {
	if !partial.mayContinue() {
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.FullFailure}
	}
	call := &unaryCall{ctx, getCaller(ctx).connection, partial, make(chan queuedResponse, 1)}
	byteCount := request.SizeVT() + estimateDecodedBytes(request) + unaryCallBytes
	request.RemainingMs = admission.ToRemainingMs(defaultUnaryTimeout)
	if deadline, ok := ctx.Deadline(); ok {
		request.RemainingMs = admission.ToRemainingMs(time.Until(deadline))
	}
	node.Execute([]*pb.Request{request}, call)
	select {
	case <-ctx.Done():
		// The call's own charge ends now, but the node still holds the request.
		call.caller.executing.Add(byteCount)
		go func() {
			call.caller.unsent.Add(-(<-call.responses).memoryBytes)
			call.caller.executing.Add(-byteCount)
		}()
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
	c.caller.unsent.Add(queued.memoryBytes)
	c.responses <- queued
}

// HasRoom is false for a caller that has gone, so its read never runs. A call's first read
// also waits for the partial results of others, which never wait themselves.
func (c *unaryCall) HasRoom(_ uint64, byteCount int) bool {
	return c.ctx.Err() == nil && (c.partial.isCharged() || c.caller.unsent.HasRoom(byteCount) && c.caller.assembling.HasRoom(0))
}
