package eventloop

import "time"

// Pacer spaces the rounds in which a loop reads its sockets. Events gather meanwhile, and wake no thread.
type Pacer interface {
	// ScheduleRound returns the start of the next round, or zero if an event starts it.
	// Unless probeTime is zero, RecordProbe may follow.
	ScheduleRound(now time.Time) (start, probeTime time.Time)
	// RecordProbe takes the bytes of a round that arrived before its probeTime, and after.
	RecordProbe(earlyBytes, lateBytes int)
}
