package driver

import (
	"maps"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// slotDuration is the resolution of counts. Percentiles have whole seconds.
const slotDuration = 100 * time.Millisecond

type class uint8

const (
	classApplied class = iota
	classConflict
	classRead
	classRefused
	classUnknown
	classFailedRead
	classUnsent
	classCount
)

func classifyResponse(isWrite bool, outcome pb.Outcome) class {
	switch {
	case !isWrite && outcome == pb.Outcome_OUTCOME_APPLIED:
		return classRead
	case !isWrite:
		return classFailedRead
	case outcome == pb.Outcome_OUTCOME_APPLIED:
		return classApplied
	case outcome == pb.Outcome_OUTCOME_CONFLICT:
		return classConflict
	case outcome == pb.Outcome_OUTCOME_REJECTED:
		return classRefused
	default:
		return classUnknown
	}
}

type sample struct {
	class                 class
	region                int
	scheduled, start, end time.Duration
	failure               *pb.Failure
}

type slot struct {
	// Of the requests scheduled in the slot; slow ones failed or exceeded the latency limit.
	scheduledCount, slowCount int64
	// Of the requests and the pauses that ended in the slot.
	endedCounts   [classCount]int64
	maxWritePause time.Duration
}

// Failure counts the requests that failed for one reason.
type Failure struct {
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

// Recorder aggregates the requests of a run, in about 30 KB for each second.
// It is safe for concurrent use.
type Recorder struct {
	latencyLimit time.Duration

	mutex   sync.Mutex
	slots   []slot
	regions []region
	// latencies has a histogram for each second of scheduled time.
	latencies                    []*hdrhistogram.Histogram
	refusalLatencies, sendDelays *hdrhistogram.Histogram
	// recentLatencies holds the requests that have ended since the last TakeRecentP99.
	recentLatencies *hdrhistogram.Histogram
	failures        map[string]Failure
}

// NewRecorder returns a recorder whose FindRecoveryTime uses latencyLimit.
func NewRecorder(latencyLimit time.Duration) *Recorder {
	return &Recorder{
		latencyLimit: latencyLimit, refusalLatencies: newHistogram(), sendDelays: newHistogram(),
		recentLatencies: newHistogram(), failures: map[string]Failure{},
	}
}

// TakeRecentP99 covers the requests that have ended since its last call, and is zero if none has.
// The p99 of a second's own requests is not known until the slowest of them have ended.
func (r *Recorder) TakeRecentP99() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.recentLatencies.Reset()
	return getPercentile(r.recentLatencies, 99)
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }

func recordDuration(histogram *hdrhistogram.Histogram, duration time.Duration) {
	_ = histogram.RecordValue(min(duration, time.Hour).Microseconds()) // in range
}

func getPercentile(histogram *hdrhistogram.Histogram, percentile float64) time.Duration {
	return time.Duration(histogram.ValueAtPercentile(percentile)) * time.Microsecond
}

func getOrGrow[T any](items *[]T, index int) *T {
	if missing := index + 1 - len(*items); missing > 0 {
		*items = append(*items, make([]T, missing)...)
	}
	return &(*items)[index]
}

func (r *Recorder) addSamples(samples []sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range samples {
		s := &samples[index]
		latency := s.end - s.scheduled
		histogram := getOrGrow(&r.latencies, int(s.scheduled/time.Second))
		if *histogram == nil {
			*histogram = newHistogram()
		}
		recordDuration(*histogram, latency)
		recordDuration(r.recentLatencies, latency)
		recordDuration(r.sendDelays, s.start-s.scheduled)

		scheduled := getOrGrow(&r.slots, int(s.scheduled/slotDuration))
		scheduled.scheduledCount++
		if s.class >= classRefused || latency > r.latencyLimit {
			scheduled.slowCount++
		}
		getOrGrow(&r.slots, int(s.end/slotDuration)).endedCounts[s.class]++
		if s.class == classApplied || s.class == classRefused || s.class == classUnknown {
			pause := getOrGrow(&r.regions, s.region).addWrite(s)
			ended := getOrGrow(&r.slots, int(pause.end/slotDuration))
			ended.maxWritePause = max(ended.maxWritePause, pause.getDuration())
		}
		if s.class >= classRefused {
			r.addFailure(s)
		}
	}
}

func (r *Recorder) addFailure(s *sample) {
	reason, example := s.failure.GetReason().String(), s.failure.GetMessage()
	switch s.class {
	case classUnsent:
		reason, example = "UNSENT", "the driver could not send the request within its timeout"
	case classRefused:
		recordDuration(r.refusalLatencies, s.end-s.start)
	default:
	}
	r.failures[reason] = Failure{Count: r.failures[reason].Count + 1, Example: example}
}

// Summary describes an interval. Counts are of the requests that ended in it,
// and latencies of those scheduled in the seconds that it overlaps.
type Summary struct {
	AppliedCount, ConflictCount, ReadCount int64
	// FailedCount is of refused writes, failed reads and unsent requests.
	FailedCount, UnknownCount int64
	P50, P99, P999, Max       time.Duration
	WorstSecondP99            time.Duration
	MaxWritePause             time.Duration
}

// Summarize describes the interval [from, to).
func (r *Recorder) Summarize(from, to time.Duration) Summary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var summary Summary
	for index := int(from / slotDuration); index < min(len(r.slots), int(to/slotDuration)); index++ {
		counts := &r.slots[index].endedCounts
		summary.AppliedCount += counts[classApplied]
		summary.ConflictCount += counts[classConflict]
		summary.ReadCount += counts[classRead]
		summary.FailedCount += counts[classRefused] + counts[classFailedRead] + counts[classUnsent]
		summary.UnknownCount += counts[classUnknown]
		summary.MaxWritePause = max(summary.MaxWritePause, r.slots[index].maxWritePause)
	}
	merged := newHistogram()
	for second := int(from / time.Second); second < len(r.latencies) && time.Duration(second)*time.Second < to; second++ {
		if histogram := r.latencies[second]; histogram != nil {
			merged.Merge(histogram)
			summary.WorstSecondP99 = max(summary.WorstSecondP99, getPercentile(histogram, 99))
		}
	}
	summary.P50, summary.P99 = getPercentile(merged, 50), getPercentile(merged, 99)
	summary.P999, summary.Max = getPercentile(merged, 99.9), getPercentile(merged, 100)
	return summary
}

// FindRecoveryTime returns how long after from the p99 of every 100 ms was back
// within the latency limit, with failures counted as slow, and stayed there for
// stableDuration. It reports false if that did not happen by to.
func (r *Recorder) FindRecoveryTime(from, to, stableDuration time.Duration) (time.Duration, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recovered := from
	for index := int(from / slotDuration); index < min(len(r.slots), int(to/slotDuration)); index++ {
		slotEnd := time.Duration(index+1) * slotDuration
		if s := &r.slots[index]; s.slowCount*100 > s.scheduledCount {
			recovered = slotEnd
		} else if slotEnd-recovered >= stableDuration {
			return recovered - from, true
		}
	}
	return 0, false
}

// FindReliefTime returns the time after from at which a lasting recovery began:
// p99 is within the limit in the first slot, in each second of stableDuration,
// as a capacity requires, and over all requests from then until to.
func (r *Recorder) FindReliefTime(from, to, stableDuration time.Duration) (time.Duration, bool) {
	for start := from; start+stableDuration <= to; start += slotDuration {
		hasRecovered := r.isWithinLimit(start, start+slotDuration)
		for second := start; hasRecovered && second < start+stableDuration; second += time.Second {
			hasRecovered = r.isWithinLimit(second, second+time.Second)
		}
		if hasRecovered && r.isWithinLimit(start, to) {
			return start - from, true
		}
	}
	return 0, false
}

func (r *Recorder) isWithinLimit(from, to time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var slowCount, scheduledCount int64
	for _, s := range r.slots[min(len(r.slots), int(from/slotDuration)):min(len(r.slots), int(to/slotDuration))] {
		slowCount, scheduledCount = slowCount+s.slowCount, scheduledCount+s.scheduledCount
	}
	return slowCount*100 <= scheduledCount
}

// GetRefusalP99 returns the p99 of the time from sending a write to its refusal.
func (r *Recorder) GetRefusalP99() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return getPercentile(r.refusalLatencies, 99)
}

// GetSendDelayP99 returns the p99 of the part of latency spent in the driver.
func (r *Recorder) GetSendDelayP99() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return getPercentile(r.sendDelays, 99)
}

// ListFailures returns the failed requests by reason.
func (r *Recorder) ListFailures() map[string]Failure {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.failures)
}
