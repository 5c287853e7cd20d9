package transport

import (
	"time"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// progressReporter tells the Handler of one frame's progress, at most once each peerpb.FrameProgressInterval.
type progressReporter struct {
	connection *connection
	// startTime and startBytes are as of the frame's first read.
	startTime, reportTime time.Duration
	startBytes            int
}

func (r *progressReporter) observePartialFrame(receivedBytes, frameBytes int) {
	t := r.connection.transport
	switch now := t.getElapsed(); {
	case r.startTime == 0:
		r.startTime, r.reportTime, r.startBytes = now, now, receivedBytes
	case now-r.reportTime >= peerpb.FrameProgressInterval && !t.inboundBlocked.Load():
		r.reportTime = now
		t.handler.NotifyFrameProgress(r.connection.peer.id, peerpb.FrameProgress{
			FrameBytes: frameBytes, ReceivedBytes: receivedBytes - r.startBytes, Duration: now - r.startTime,
		})
	}
}
