// Package peerpb holds the messages that nodes exchange.
package peerpb

import "time"

// FrameProgressInterval is the least time before a frame's first FrameProgress, and between two.
const FrameProgressInterval = 100 * time.Millisecond

// FrameProgress describes an incomplete frame of FrameBytes, of which ReceivedBytes have arrived in the last Duration.
type FrameProgress struct {
	FrameBytes, ReceivedBytes int
	Duration                  time.Duration
}

// BypassesEntries reports whether the message may use the ping lane.
func (x *Message) BypassesEntries() bool { return x.Ping != nil || x.IsBacklogged }
