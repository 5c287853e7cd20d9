package rpc

import (
	"context"
	"net"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// maxQueuedFrameCount bounds the queue of LimitFrameRate. Beyond it, Send blocks.
const maxQueuedFrameCount = 1 << 18

type queuedFrame struct {
	connection net.Conn
	data       []byte
}

var frameQueue atomic.Pointer[chan queuedFrame]

// LimitFrameRate models a machine that can send only so many packets. From then on,
// the frames of all the process's connections leave through one queue, at framesPerSecond.
// It is for benchmarks and tests: one connection that is not read stops them all.
func LimitFrameRate(framesPerSecond int) {
	queue := make(chan queuedFrame, maxQueuedFrameCount)
	frameQueue.Store(&queue)
	go func() {
		// The burst makes up for the 2 ms by which a sleep can be late.
		limiter := rate.NewLimiter(rate.Limit(framesPerSecond), 1+framesPerSecond/500)
		for frame := range queue {
			_ = limiter.Wait(context.Background()) // Fails only when its context ends.
			if _, err := frame.connection.Write(frame.data); err != nil {
				frame.connection.Close()
			}
		}
	}()
}
