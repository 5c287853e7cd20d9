package server

import (
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// partialResult is the memory of the records that a unary read has gathered so far. Only the end of
// the call frees it, so the call's further reads never wait for room: they run, or the call is refused.
type partialResult struct {
	caller      *connection
	memoryBytes atomic.Int64
}

func (p *partialResult) addResponse(response *pb.Response) {
	byteCount := newQueuedResponse(response).memoryBytes
	p.memoryBytes.Add(int64(byteCount))
	p.caller.assembling.Add(byteCount)
}

// isCharged is false for nil, which stands for a call of one read or write.
func (p *partialResult) isCharged() bool { return p != nil && p.memoryBytes.Load() > 0 }

// mayContinue lets one call of a connection pass its fair part of the pool, so that
// concurrent calls do not all refuse each other. The pool's limit still applies to that call.
func (p *partialResult) mayContinue() bool {
	if !p.isCharged() {
		return true
	}
	p.caller.priorityResult.CompareAndSwap(nil, p)
	return p.caller.priorityResult.Load() == p || p.caller.assembling.HasRoom(0)
}

func (p *partialResult) release() {
	p.caller.assembling.Add(-int(p.memoryBytes.Load()))
	p.caller.priorityResult.CompareAndSwap(p, nil)
}
