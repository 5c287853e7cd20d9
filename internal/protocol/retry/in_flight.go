package retry

import (
	"maps"
	"math/bits"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
)

const (
	// A flow may have in flight what was answered in about the last inFlightWindow,
	// or minInFlightBytes. Each attempt counts attemptOverheadBytes beside its size.
	inFlightWindow       = time.Second
	minInFlightBytes     = 512 << 10
	attemptOverheadBytes = 512

	// A refusal lowers the limit by its size, and servedPerRefusal served attempts
	// raise it as much. That is their ratio in a lasting overload.
	servedPerRefusal = 16
	// Refusals return faster than answers, so one short stall could close the limit.
	// It falls by at most a quarter in each reductionInterval.
	reductionInterval = admission.RetryDelayMs * time.Millisecond
	// A node must receive a large write to refuse it, and one such attempt in flight from each of many clients is still too much.
	// So its refusal pauses a flow whose limit is small: for the advised delay, then twice as long each time, up to maxPause.
	maxPause = 2 * time.Second
)

// MinLargeAttemptBytes is the size from which a refusal costs a node more in receiving than in deciding.
// It is below the size of the class of large writes, because many clients' smaller ones can saturate a node too.
const MinLargeAttemptBytes = 4 << 10

// Flow is the requests that a shard admits or refuses together.
type Flow struct {
	Shard                        ids.ShardID
	IsWrite, IsCostly, IsInDoubt bool
	TimeoutClass                 uint8
	// OtherShards is a digest of a transaction's other shards, for any of which it may wait. It is zero if there are none.
	OtherShards uint64
}

// GetTimeoutClass is equal for timeouts within a factor of four. A node refuses short timeouts first.
func GetTimeoutClass(timeout time.Duration) uint8 { return uint8(bits.Len64(uint64(timeout)) / 2) }

// InFlightLimit keeps a client's backlog for one Flow in the client. Merely receiving and
// refusing requests takes a machine's CPU and network, and an open-loop client could otherwise
// leave none for serving them. A request that waits here is also never in doubt, and
// goes to whichever node leads when its turn comes.
//
// Once the shard refuses attempts, the limit follows what the shard accepts. Each answer
// then releases the next attempt, so the shard stays busy, and the client refuses the excess.
type InFlightLimit struct {
	// Backlog describes the requests that wait for room.
	Backlog admission.Backlog

	// chargedBytes counts the same attempts as a ConnectionWindow does.
	inFlightBytes, chargedBytes int
	// offeredBytes and answeredBytes decay with inFlightWindow, as of updateTime.
	offeredBytes, answeredBytes float64
	updateTime                  time.Duration

	// acceptedBytes is the limit until overloadEnd. It stays above floorBytes until floorEnd.
	acceptedBytes, floorBytes int
	overloadEnd, floorEnd     time.Duration
	// pause is the last one of this overload, or zero. It lasts until pauseEnd. After a pause, acceptedBytes
	// outlasts overloadEnd and doubles in each round trip, because the flow's whole backlog would be refused again.
	pause, pauseEnd time.Duration
	// isInDoubt is that of the Flow. Its pauses do not grow, because only an answer can end its writes.
	isInDoubt bool
	// hasLongTimeout says that the timeouts of the Flow outlast several pauses.
	hasLongTimeout bool
}

// HasRoom reports whether another attempt may be sent.
func (l *InFlightLimit) HasRoom(now time.Duration) bool {
	if now < l.pauseEnd || l.isLimited(now) && l.inFlightBytes > l.acceptedBytes {
		return false
	}
	if l.inFlightBytes < minInFlightBytes {
		return true
	}
	l.decay(now)
	return float64(l.inFlightBytes-minInFlightBytes) < l.answeredBytes
}

func (l *InFlightLimit) isLimited(now time.Duration) bool { return now < l.overloadEnd || l.pause > 0 }

// CountRequest records a new request of byteCount bytes, whether or not it finds room.
func (l *InFlightLimit) CountRequest(byteCount int, now time.Duration) {
	l.decay(now)
	l.offeredBytes += float64(byteCount + attemptOverheadBytes)
}

// IsDraining reports whether the shard serves requests faster than they arrive. The shard
// cannot know that, because the client keeps its queue full until the backlog has gone.
func (l *InFlightLimit) IsDraining() bool { return l.answeredBytes > l.offeredBytes }

// BeginAttempt counts an attempt of byteCount bytes.
func (l *InFlightLimit) BeginAttempt(byteCount int) {
	l.inFlightBytes += byteCount + attemptOverheadBytes
	l.chargedBytes += GetChargeBytes(byteCount)
}

// EndAttempt follows BeginAttempt. response is nil unless a node has answered.
func (l *InFlightLimit) EndAttempt(byteCount int, response *pb.Response, now time.Duration) {
	l.chargedBytes -= GetChargeBytes(byteCount)
	byteCount += attemptOverheadBytes
	l.inFlightBytes -= byteCount
	switch {
	case response == nil:
	case response.Failure == nil:
		l.decay(now)
		l.answeredBytes += float64(byteCount)
		l.raiseLimit(byteCount, now)
	case response.Failure.IsShardOverload():
		l.recordRefusal(byteCount, response.Failure.RetryDelay(), now)
	}
}

func (l *InFlightLimit) raiseLimit(servedBytes int, now time.Duration) {
	if now < l.overloadEnd {
		l.acceptedBytes += servedBytes / servedPerRefusal
	} else if l.acceptedBytes += servedBytes; float64(l.acceptedBytes-minInFlightBytes) >= l.answeredBytes || now >= l.overloadEnd+maxPause {
		l.pause = 0
	}
}

func (l *InFlightLimit) recordRefusal(byteCount int, advisedDelay, now time.Duration) {
	if now >= l.overloadEnd {
		l.acceptedBytes = l.inFlightBytes + byteCount
	}
	if now >= l.overloadEnd+maxPause {
		l.pause = 0
	}
	if now >= l.floorEnd {
		l.floorBytes, l.floorEnd = l.acceptedBytes/4*3, now+reductionInterval
	}
	l.acceptedBytes = max(l.acceptedBytes-byteCount, l.floorBytes)
	if l.mayPause(byteCount) && l.acceptedBytes < max(byteCount, minInFlightBytes) && now >= l.pauseEnd {
		if l.pause = min(max(2*l.pause, advisedDelay), maxPause); l.isInDoubt {
			l.pause = min(advisedDelay, maxPause)
		}
		l.pauseEnd = now + l.pause
	}
	l.overloadEnd = max(now, l.pauseEnd) + inFlightWindow
}

// mayPause spares the smaller writes that have a short timeout. Those would expire in a pause, and leave their shard idle.
func (l *InFlightLimit) mayPause(byteCount int) bool {
	return byteCount >= admission.MinLargeWriteBytes || byteCount >= MinLargeAttemptBytes && l.hasLongTimeout
}

func (l *InFlightLimit) decay(now time.Duration) {
	if now > l.updateTime {
		retained := float64(inFlightWindow) / float64(inFlightWindow+now-l.updateTime)
		l.offeredBytes, l.answeredBytes, l.updateTime = l.offeredBytes*retained, l.answeredBytes*retained, now
	}
}

// InFlightLimits holds the limits of a client's flows. The zero value is empty.
type InFlightLimits struct {
	limits map[Flow]*InFlightLimit
	// keptCount is the number of limits after the last removal of idle ones.
	keptCount int
}

// Get returns the limit of flow. Unless an attempt begins on it, it is valid only until the next call.
func (s *InFlightLimits) Get(flow Flow, now time.Duration) *InFlightLimit {
	if limit := s.limits[flow]; limit != nil {
		return limit
	}
	if s.limits == nil {
		s.limits = map[Flow]*InFlightLimit{}
	} else if len(s.limits) > 2*s.keptCount {
		maps.DeleteFunc(s.limits, func(_ Flow, l *InFlightLimit) bool {
			return l.inFlightBytes == 0 && now-l.updateTime > inFlightWindow && now >= l.overloadEnd
		})
		s.keptCount = len(s.limits)
	}
	s.limits[flow] = &InFlightLimit{updateTime: now, isInDoubt: flow.IsInDoubt, hasLongTimeout: flow.TimeoutClass >= GetTimeoutClass(5*maxPause)}
	return s.limits[flow]
}
