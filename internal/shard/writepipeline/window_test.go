package writepipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fillLink keeps w full for a minute, and returns the throughput and the last commit's duration.
func fillLink(w *replicationWindow, bytesPerSecond int, roundTrip time.Duration) (rate int, duration time.Duration) {
	type entry struct {
		byteCount, usedBytes     int
		proposalTime, commitTime time.Duration
	}
	var inFlight []entry
	var now, linkEnd time.Duration
	totalBytes := 0
	for now < time.Minute || len(inFlight) > 0 {
		for now < time.Minute && w.getFreeBytes() > 0 {
			byteCount := min(max(w.getFreeBytes(), minWindowBytes), maxEntryBytes)
			w.usedBytes += byteCount
			linkEnd = max(linkEnd, now) + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)
			inFlight = append(inFlight, entry{byteCount, w.usedBytes, now, linkEnd + roundTrip})
		}
		first := inFlight[0]
		inFlight, now, duration = inFlight[1:], first.commitTime, first.commitTime-first.proposalTime
		w.recordCommit(first.byteCount, first.usedBytes, duration)
		totalBytes += first.byteCount
	}
	return totalBytes / 60, duration
}

func TestWindowFillsTheLinkWithoutALongQueue(t *testing.T) {
	const bytesPerSecond = 10 << 20
	var window replicationWindow
	for _, roundTrip := range []time.Duration{time.Millisecond, 400 * time.Millisecond} {
		rate, duration := fillLink(&window, bytesPerSecond, roundTrip)
		require.InEpsilon(t, bytesPerSecond, rate, 0.1, roundTrip)
		require.Less(t, duration, 2*max(minTargetDuration, commitMultiple*roundTrip), roundTrip)
	}
}
