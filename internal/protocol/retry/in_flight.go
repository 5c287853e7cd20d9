package retry

import (
	"maps"
	"time"

	"github.com/finchline/splitkv/internal/flow/admission"
)

const (
	// A flow may have in flight what was answered in about the last inFlightWindow,
	// or minInFlightBytes. Each attempt counts attemptOverheadBytes beside its size.
	inFlightWindow       = time.Second
	minInFlightBytes     = 512 << 10
	attemptOverheadBytes = 512
)

// InFlightLimit keeps a client's backlog for one Flow in the client. Merely receiving
// requests takes a machine's CPU and network, and an open-loop client could otherwise
// leave none for serving them. A request that waits here is also never in doubt, and
// goes to whichever node leads when its turn comes.
type InFlightLimit struct {
	// Backlog describes the requests that wait for room.
	Backlog admission.Backlog

	inFlightBytes int
	// answeredBytes decays with inFlightWindow, as of updateTime.
	answeredBytes float64
	updateTime    time.Duration
}

// HasRoom reports whether another attempt may be sent.
func (l *InFlightLimit) HasRoom(now time.Duration) bool {
	if l.inFlightBytes < minInFlightBytes {
		return true
	}
	l.decay(now)
	return float64(l.inFlightBytes-minInFlightBytes) < l.answeredBytes
}

// BeginAttempt counts an attempt of byteCount bytes.
func (l *InFlightLimit) BeginAttempt(byteCount int) {
	l.inFlightBytes += byteCount + attemptOverheadBytes
}

// EndAttempt follows BeginAttempt. isAnswered says that a working leader has answered.
func (l *InFlightLimit) EndAttempt(byteCount int, isAnswered bool, now time.Duration) {
	if l.inFlightBytes -= byteCount + attemptOverheadBytes; isAnswered {
		l.decay(now)
		l.answeredBytes += float64(byteCount + attemptOverheadBytes)
	}
}

func (l *InFlightLimit) decay(now time.Duration) {
	if now > l.updateTime {
		l.answeredBytes *= float64(inFlightWindow) / float64(inFlightWindow+now-l.updateTime)
		l.updateTime = now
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
		maps.DeleteFunc(s.limits, func(_ Flow, l *InFlightLimit) bool { return l.inFlightBytes == 0 && now-l.updateTime > inFlightWindow })
		s.keptCount = len(s.limits)
	}
	s.limits[flow] = &InFlightLimit{updateTime: now}
	return s.limits[flow]
}
