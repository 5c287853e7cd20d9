package eventloop

import "time"

// SendState is the kernel's view of a socket's outgoing direction.
type SendState struct {
	// AcknowledgedBytes counts what the other end has acknowledged, and WrittenBytes what the kernel has accepted.
	AcknowledgedBytes, WrittenBytes uint64
	// SegmentCount counts the segments with data, which include RetransmissionCount. Both wrap.
	SegmentCount, RetransmissionCount uint32
	// OutOfOrderBytes is an upper bound on the bytes that are acknowledged only selectively.
	OutOfOrderBytes uint64
	// WindowLimitedTime is the total time for which the other end's receive window has delayed sending.
	WindowLimitedTime time.Duration
	// RoundTripTime is a moving average, which includes the other end's delay of acknowledgements.
	RoundTripTime, RoundTripDeviation, MinRoundTripTime time.Duration
}
