package directory

import (
	"math/bits"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

// call runs done exactly once, on the queue. Its error is a gRPC status.
func (s *Service) call(call *directorypb.Call, timeout time.Duration, done func(*directorypb.Answer, error)) {
	s.queue.Post(func() {
		if s.caller.add(call, timeout, done); s.isClosed.Load() {
			s.caller.failAll()
		} else {
			s.caller.send(call)
		}
	})
}

// caller repeats each call until the leader answers it or its deadline passes.
type caller struct {
	service *Service
	lastID  uint64
	pending sortedMap[uint64, pendingCall]
}

type pendingCall struct {
	call      *directorypb.Call
	deadline  time.Duration
	tickCount int
	done      func(*directorypb.Answer, error)
}

// add gives call its ID, and waits for its answer.
func (c *caller) add(call *directorypb.Call, timeout time.Duration, done func(*directorypb.Answer, error)) {
	if needsCompleteView(call) {
		timeout += liveTimeout // A new leader waits that long for a silent node.
	}
	c.lastID++
	call.Id = c.lastID
	*c.pending.getOrCreate(call.Id) = pendingCall{call: call, deadline: c.service.getElapsed() + timeout, done: done}
}

// send repeats no command, because placement decides again instead.
func (c *caller) send(call *directorypb.Call) {
	if call.GetCommand() == nil {
		c.service.routeMessage(&directorypb.Message{Call: call})
	}
}

func (c *caller) resendAll() {
	for _, pending := range c.pending.values {
		c.send(pending.call)
	}
}

func (c *caller) tick() {
	now := c.service.getElapsed()
	c.pending.retain(func(_ uint64, pending *pendingCall) bool {
		if now >= pending.deadline {
			shard := "system shard"
			if pending.call.GetCommand() != nil {
				shard = "shard"
			}
			pending.done(nil, status.Errorf(codes.Unavailable, "the %s's leader did not answer; the request may still take effect", shard))
			return false
		}
		// The gaps double, because a leader that is only slow answers every repeat. One that lacks a complete view drops them.
		if pending.tickCount++; bits.OnesCount(uint(pending.tickCount)) == 1 || needsCompleteView(pending.call) {
			c.send(pending.call)
		}
		return true
	})
}

func (c *caller) failAll() {
	c.pending.retain(func(_ uint64, pending *pendingCall) bool {
		pending.done(nil, status.Error(codes.Unavailable, "the node is stopping"))
		return false
	})
}

func (c *caller) handleAnswer(answer *directorypb.Answer) {
	if pending := c.pending.get(answer.Id); pending != nil {
		c.pending.delete(answer.Id)
		pending.done(answer, status.Error(codes.Code(answer.Code), answer.Message))
	}
}
