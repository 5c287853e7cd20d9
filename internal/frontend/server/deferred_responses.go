package server

import (
	"time"
)

// The responses to one batch come from several shards at different times, and a write to the socket for each would
// undo what the client's gathering saves. So a batch can allow its responses to wait for each other.

const (
	// maxResponseDelay bounds RequestBatch.response_delay_micros.
	maxResponseDelay = 100 * time.Millisecond
	// Delays end at multiples of responseDelayStep, so that sockets share the loop's wake-ups.
	responseDelayStep = 10 * time.Millisecond
	// Responses of maxDeferredBytes fill a packet.
	maxDeferredBytes = 1400
)

// responseDeferral holds a frameStream's queued responses until the client's next batch arrives, the
// delay of its last one has passed, or window.deferResponses finds nothing to gain.
type responseDeferral struct {
	delay time.Duration
	// endTime is zero unless responses are deferred.
	endTime time.Time
	timer   *time.Timer
}

// checkDeferral reports whether the queued responses wait for more. The socket is woken when that ends.
func (f *frameStream) checkDeferral() (isDeferred bool) {
	d := &f.deferral
	if d.delay == 0 && d.endTime.IsZero() {
		return false
	}
	now := time.Now()
	if !f.window.deferResponses(d.endTime.IsZero() || now.Before(d.endTime)) {
		d.endTime = time.Time{}
		return false
	}
	if d.endTime.IsZero() {
		wait := d.delay - time.Duration(now.UnixNano())%responseDelayStep
		if d.endTime = now.Add(wait); d.timer == nil {
			d.timer = time.AfterFunc(wait, f.frames.Socket.Wake)
		} else {
			d.timer.Reset(wait)
		}
	}
	return true
}

// recordBatch follows the admission of a batch. Deferred responses then leave, and carry that batch's TCP acknowledgement.
func (f *frameStream) recordBatch() {
	d := &f.deferral
	d.delay = min(time.Duration(f.requests.otherFields.ResponseDelayMicros)*time.Microsecond, maxResponseDelay)
	if !d.endTime.IsZero() {
		d.timer.Stop()
		d.endTime = time.Now()
		f.frames.Socket.Wake()
	}
}

// deferResponses reports whether isAllowed holds, and the queued responses can expect others in their packet.
// The writer is then woken once they cannot.
func (w *window) deferResponses(isAllowed bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isDeferred = isAllowed && w.canDeferLocked()
	return w.isDeferred
}

func (w *window) canDeferLocked() bool {
	return len(w.queue) > 0 && w.executingCount > 0 && w.queuedBytes < maxDeferredBytes && !w.clockRequested && w.cause == nil
}
