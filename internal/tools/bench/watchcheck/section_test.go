package watchcheck

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

var acknowledgementTime = time.Unix(1000, 0)

func newEvent(kind client.EventKind, key string, version uint64) client.Event {
	return client.Event{Kind: kind, Record: client.Record{Key: key, Version: version, Value: []byte{byte(version)}, ExpiresAt: acknowledgementTime}}
}

var history = []client.Event{
	newEvent(client.EventExisting, "cart", 1),
	newEvent(client.EventPut, "seat", 2),
	newEvent(client.EventExpire, "seat", 2),
	newEvent(client.EventPut, "seat", 3),
	newEvent(client.EventDelete, "seat", 0),
	newEvent(client.EventPut, "seat", 4),
	newEvent(client.EventExpire, "seat", 4),
}

// checkEvents gives one watcher history before the acknowledgements, and another events 200 µs after them.
func checkEvents(events []client.Event, finalSeats ...ScannedRecord) (map[checker.Kind]int64, Statistics) {
	report, statistics := &checker.Report{}, NewStatistics()
	section := NewSection(2, report)
	section.ApplyEvents(0, history, acknowledgementTime)
	writes := History{FinalScan: append(finalSeats, ScannedRecord{Key: []byte("cart"), Version: 1, Value: []byte{1}})}
	for version := uint64(2); version <= 4; version++ {
		writes.AddAcknowledgement("seat", Acknowledgement{Version: version, UnixMicros: acknowledgementTime.UnixMicro(), IsMeasured: true, WasAbsent: true})
	}
	section.ApplyEvents(1, events, acknowledgementTime.Add(200*time.Microsecond))
	section.RecordHistory(writes)
	section.CheckCompleteness(&statistics)
	counts, _ := report.Summarize()
	return counts, statistics
}

func TestCompleteHistoryHasNoViolation(t *testing.T) {
	counts, statistics := checkEvents(history)
	require.Empty(t, counts)
	require.EqualValues(t, 12, statistics.EventCount)
	require.Zero(t, statistics.PutLags.ValueAtPercentile(50))
	require.EqualValues(t, 200, statistics.PutLags.ValueAtPercentile(99))

	counts, _ = checkEvents(history, ScannedRecord{Key: []byte("seat"), Version: 4, Value: []byte{4}})
	require.Empty(t, counts, "a record may expire after the final scan")
}

func TestEachDroppedEventIsDetected(t *testing.T) {
	for index := range history {
		counts, _ := checkEvents(slices.Delete(slices.Clone(history), index, index+1))
		require.Positive(t, counts[checker.WatchGap], "event %d", index)
	}
}

func TestRepeatedAndReorderedEventsAreDetected(t *testing.T) {
	for index, event := range history {
		if event.Kind != client.EventDelete { // An absent key may be deleted.
			counts, _ := checkEvents(slices.Insert(slices.Clone(history), index, event))
			require.Positive(t, counts[checker.WatchOrder], "repeated event %d", index)
		}
		if index >= 2 {
			events := slices.Clone(history)
			slices.Reverse(events[index-1 : index+1])
			counts, _ := checkEvents(events)
			require.NotEmpty(t, counts, "early event %d", index)
		}
	}
}
