package driver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/prefetch"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

// maxFreeSubmissionCount keeps a backlog from lengthening every later garbage collection.
const maxFreeSubmissionCount = 4096

// worker drives several lanes, so that they share its wake-ups. Clients only queue
// responses for it, so each generator and its checker stay on one goroutine.
type worker struct {
	options *Options
	lanes   []*lane

	inFlightCount int
	samples       []sample
	spare         []completion
	free          []*submission

	// The clients' goroutines use the rest.
	_         cpu.CacheLinePad
	mutex     sync.Mutex
	completed []completion
	_         cpu.CacheLinePad
}

// completion is apart from its submission, which so stays in the cache of the worker's core.
type completion struct {
	*submission
	response *pb.Response
	end      time.Duration
}

// submission is one request in flight.
type submission struct {
	lane             *lane
	operation        *workload.Operation
	client           Client
	scheduled, start time.Duration
	// complete is the callback for Client.Submit. It is reused with the submission.
	complete func(*pb.Response)
}

func (w *worker) run(ctx context.Context, stop <-chan struct{}) error {
	const never = time.Duration(1 << 62)
	for stopTime, nextArrival := never, time.Duration(0); nextArrival < stopTime || w.inFlightCount > 0; {
		now := w.options.GetTime()
		if err := ctx.Err(); err != nil {
			return err
		}
		select {
		case <-stop:
			stopTime = min(stopTime, now)
		default:
		}
		if now-stopTime > 2*w.options.Timeout+lostResponseTimeout {
			return fmt.Errorf("%d requests got no response although their timeout of %v has passed",
				w.inFlightCount, w.options.Timeout)
		}
		w.checkResponses()
		isBehind := false
		nextArrival = never
		for _, l := range w.lanes {
			if limit := min(now, stopTime); l.nextArrival < limit {
				isBehind = l.sendArrivals(limit) || isBehind
			}
			nextArrival = min(nextArrival, l.nextArrival)
		}
		if len(w.samples) > 0 {
			w.options.Recorder.addSamples(w.samples)
			w.samples = w.samples[:0]
		}
		if !isBehind {
			time.Sleep(min(max(nextArrival-w.options.GetTime(), minSleep), maxSleep))
		}
	}
	return nil
}

func (w *worker) submitOperation(l *lane, operation *workload.Operation, client Client, scheduled, start time.Duration) {
	l.inFlightCount++
	w.inFlightCount++
	s := w.takeSubmission()
	s.lane, s.operation, s.client, s.scheduled, s.start = l, operation, client, scheduled, start
	client.Submit(&operation.Request, w.options.Timeout, s.complete)
}

func (w *worker) takeSubmission() *submission {
	if last := len(w.free) - 1; last >= 0 {
		s := w.free[last]
		w.free = w.free[:last]
		return s
	}
	s := &submission{}
	s.complete = func(response *pb.Response) {
		end := w.options.GetTime()
		w.mutex.Lock()
		w.completed = append(w.completed, completion{s, response, end})
		w.mutex.Unlock()
	}
	return s
}

// prefetchSubmissions overlaps the cache misses of later submissions with the check of the first.
func prefetchSubmissions(pending []completion) {
	if len(pending) > 6 {
		prefetch.Object(pending[6].submission)
		prefetch.Object(pending[4].operation)
		prefetch.Object(pending[4].response)
		prefetch.Object(pending[2].response.Current)
		pending[2].operation.PrefetchAccesses()
		if conflict := pending[1].response.Current; conflict != nil {
			pending[1].operation.PrefetchFirstKey()
			prefetch.Bytes(conflict.Key)
			prefetch.Bytes(conflict.Value)
		}
	}
}

func (w *worker) checkResponses() {
	w.mutex.Lock()
	completed := w.completed
	w.completed = w.spare
	w.mutex.Unlock()
	for index, s := range completed {
		prefetchSubmissions(completed[index:])
		l := s.lane
		l.generator.EndOperation(s.operation, s.response, s.end)
		w.samples = append(w.samples, sample{
			class:     classifyResponse(s.operation.Request.IsWrite(), s.response.Outcome),
			region:    l.firstRegion + s.operation.Region,
			scheduled: s.scheduled, start: s.start, end: s.end,
			failure: s.response.Failure,
		})
		if next := s.operation.Next; next != nil {
			// Its latency includes that of the request that it follows.
			w.submitOperation(l, next, s.client, s.scheduled, s.start)
		}
		l.generator.ReleaseOperation(s.operation)
		l.inFlightCount--
		if s.operation = nil; len(w.free) < maxFreeSubmissionCount {
			w.free = append(w.free, s.submission)
		}
	}
	w.inFlightCount -= len(completed)
	clear(completed)
	w.spare = completed[:0]
}
