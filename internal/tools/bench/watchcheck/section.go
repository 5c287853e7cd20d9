// Package watchcheck checks the events of watchers against the acknowledged writes and a final scan, and measures their lag.
package watchcheck

import (
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

// Section checks all watchers of one key range. It is safe for concurrent use.
type Section struct {
	report *checker.Report

	mutex sync.Mutex
	// Keys are numbered, so that each watcher's state has no pointers for the garbage collector to follow.
	keys       []string
	keyIndexes map[string]int
	// watcherRows has each watcher's map of the range, by key index, and finalRows that of the final scan.
	watcherRows      [][]row
	finalRows        map[int]row
	acknowledgements map[putID]Acknowledgement
	// putEvents is a list of chunks, so that growing it copies nothing.
	putEvents  [][]putEvent
	statistics Statistics
}

// row is a key's last record. It remains after a deletion or an expiry.
type row struct {
	version              uint64
	checksum             uint32
	isPresent, isExpired bool
}

type putID struct {
	keyIndex int
	version  uint64
}

// putEvent is one watcher's event of a put.
type putEvent struct {
	version           uint64
	unixMicros        int64
	keyIndex          int32
	hasReplacedRecord bool
}

const putEventChunkLength = 256

// Acknowledgement describes an applied write that left a record.
type Acknowledgement struct {
	Version    uint64
	UnixMicros int64
	KeyLength  int32
	// IsMeasured includes the write in Statistics.PutLags.
	IsMeasured bool
	// WasAbsent means that the write's condition required an absent key.
	WasAbsent bool
}

// Statistics describes the events other than existing records.
type Statistics struct {
	EventCount int64
	// The lags are in microseconds, from the acknowledgement and from the end of the TTL. An earlier event counts as zero.
	PutLags, ExpiryLags *hdrhistogram.Histogram
}

// NewStatistics returns empty Statistics.
func NewStatistics() Statistics {
	return Statistics{PutLags: hdrhistogram.New(1, maxLagMicros, 2), ExpiryLags: hdrhistogram.New(1, maxLagMicros, 2)}
}

const maxLagMicros = int64(time.Hour / time.Microsecond)

func recordLag(lags *hdrhistogram.Histogram, micros int64) {
	_ = lags.RecordValue(min(max(micros, 0), maxLagMicros)) // in range
}

// NewSection returns a Section that adds its violations to report.
func NewSection(watcherCount int, report *checker.Report) *Section {
	s := &Section{report: report, keyIndexes: map[string]int{}, finalRows: map[int]row{}, statistics: NewStatistics()}
	s.watcherRows = make([][]row, watcherCount)
	return s
}

func (s *Section) internKey(key string) int {
	index, exists := s.keyIndexes[key]
	if !exists {
		index = len(s.keys)
		s.keyIndexes[key], s.keys = index, append(s.keys, key)
		for watcherIndex, rows := range s.watcherRows {
			s.watcherRows[watcherIndex] = append(rows, row{})
		}
	}
	return index
}

func (s *Section) reportViolation(kind checker.Kind, keyIndex int, format string, arguments ...any) {
	s.report.Add([]byte(s.keys[keyIndex]), &checker.Violation{Kind: kind, Detail: fmt.Sprintf(format, arguments...)})
}

// ApplyEvents updates a watcher's map with events that it received at now.
func (s *Section) ApplyEvents(watcherIndex int, events []client.Event, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, event := range events {
		keyIndex := s.internKey(event.Key)
		rows := s.watcherRows[watcherIndex]
		previous, next := rows[keyIndex], row{version: event.Version, checksum: crc32.ChecksumIEEE(event.Value), isPresent: true}
		isInOrder := true
		switch event.Kind {
		case client.EventExisting:
			isInOrder = previous == row{}
		case client.EventDelete:
			next = row{version: previous.version}
		case client.EventExpire:
			isInOrder = previous == next
			next.isPresent, next.isExpired = false, true
			recordLag(s.statistics.ExpiryLags, now.Sub(event.ExpiresAt).Microseconds())
		default:
			isInOrder = next.version > previous.version
			s.recordPutEvent(putEvent{event.Version, now.UnixMicro(), int32(keyIndex), previous.isPresent})
		}
		if !isInOrder {
			s.reportViolation(checker.WatchOrder, keyIndex, "watcher %d received %v of version %d after %+v", watcherIndex, event.Kind, event.Version, previous)
		}
		if rows[keyIndex] = next; event.Kind != client.EventExisting {
			s.statistics.EventCount++
		}
	}
}

func (s *Section) recordPutEvent(event putEvent) {
	if len(s.putEvents) == 0 || len(s.putEvents[len(s.putEvents)-1]) == putEventChunkLength {
		s.putEvents = append(s.putEvents, make([]putEvent, 0, putEventChunkLength))
	}
	last := &s.putEvents[len(s.putEvents)-1]
	*last = append(*last, event)
}

// RecordHistory stores what CheckCompleteness expects.
func (s *Section) RecordHistory(history History) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.acknowledgements = make(map[putID]Acknowledgement, len(history.Acknowledgements))
	for _, write := range history.Acknowledgements {
		s.acknowledgements[putID{s.internKey(string(history.Keys[:write.KeyLength])), write.Version}] = write
		history.Keys = history.Keys[write.KeyLength:]
	}
	for _, record := range history.FinalScan {
		s.finalRows[s.internKey(string(record.Key))] = row{version: record.Version, checksum: crc32.ChecksumIEEE(record.Value), isPresent: true}
	}
}

// CheckCompleteness reports missing events, and adds the section's statistics to total.
// Every watcher must have received the changes and expiries until the end of the final scan.
func (s *Section) CheckCompleteness(total *Statistics) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	eventCounts := map[putID]int{}
	for id := range s.acknowledgements {
		eventCounts[id] = 0
	}
	for _, chunk := range s.putEvents {
		for _, event := range chunk {
			id := putID{int(event.keyIndex), event.version}
			write := s.acknowledgements[id]
			if eventCounts[id]++; write.IsMeasured {
				recordLag(s.statistics.PutLags, event.unixMicros-write.UnixMicros)
			}
			if write.WasAbsent && event.hasReplacedRecord {
				s.reportViolation(checker.WatchGap, id.keyIndex, "version %d was written to an absent key, but no deletion or expiry preceded its event", id.version)
			}
		}
	}
	for id, eventCount := range eventCounts {
		if eventCount < len(s.watcherRows) {
			s.reportViolation(checker.WatchGap, id.keyIndex, "%d of %d watchers received version %d", eventCount, len(s.watcherRows), id.version)
		}
	}
	for watcherIndex, rows := range s.watcherRows {
		for keyIndex := range s.keys {
			actual, expected := rows[keyIndex], s.finalRows[keyIndex]
			hasExpiredSinceScan := actual.isExpired && actual.version == expected.version
			if actual != expected && (actual.isPresent || expected.isPresent) && !hasExpiredSinceScan {
				s.reportViolation(checker.WatchGap, keyIndex, "watcher %d has %+v, and the final scan %+v", watcherIndex, actual, expected)
			}
		}
	}
	total.EventCount += s.statistics.EventCount
	total.PutLags.Merge(s.statistics.PutLags)
	total.ExpiryLags.Merge(s.statistics.ExpiryLags)
}
