// Package driver offers a sale's requests to a store in an open loop, and
// records what happens to them.
//
// Requests arrive as a Poisson process, whether or not earlier ones were
// answered, and latency counts from the scheduled arrival. So a stalled store,
// or a late driver, is charged for every request that it delayed, not only for
// the few that were in flight.
package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const (
	// A lane sleeps within these bounds. The lower one trades up to that much
	// reported latency for fewer wake-ups.
	minSleep, maxSleep = 200 * time.Microsecond, 5 * time.Millisecond
	// maxBurst is the most requests that a lane sends before it checks responses.
	maxBurst = 256
	// lostResponseTimeout is how long past its timeout a request may stay unanswered.
	lostResponseTimeout = 30 * time.Second

	burstFactor                = 2.5
	burstPeriod, burstDuration = 5 * time.Second, 500 * time.Millisecond
)

// Client sends requests to a store.
type Client interface {
	// Submit returns at once, and calls done once, within about timeout. It must not use request after that.
	Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response))
}

// Generator makes requests and checks their responses. Times count from the start of the run.
type Generator interface {
	BeginOperation(start time.Duration) *workload.Operation
	EndOperation(operation *workload.Operation, response *pb.Response, end time.Duration)
	// ReleaseOperation lets the Generator reuse an ended operation.
	ReleaseOperation(operation *workload.Operation)
}

// ListGenerators returns the Options.Generators of sales.
func ListGenerators(sales []*workload.Sale) (generators []Generator) {
	for _, sale := range sales {
		for _, generator := range sale.Generators {
			generators = append(generators, generator)
		}
	}
	return generators
}

// Options describe a run. Rates are requests per second on each sale.
type Options struct {
	// Generators holds workload.GeneratorCount for each sale.
	Generators []Generator
	Clients    []Client
	// BaseRate applies before SurgeTime and SurgeRate from then on.
	BaseRate, SurgeRate float64
	SurgeTime           time.Duration
	// SurgeEnd, if set, is when BaseRate applies again.
	SurgeEnd time.Duration
	// HasBursts multiplies SurgeRate by burstFactor at the end of each burstPeriod.
	HasBursts bool
	// CallerCount, if set, closes the loop of the surge: that many requests are always in flight.
	CallerCount int
	Timeout     time.Duration
	// MaxInFlight bounds the driver's memory. Further arrivals wait, and fail
	// unsent once they have waited for Timeout.
	MaxInFlight int
	Seed        uint64
	// GetTime returns the time since the run began.
	GetTime  func() time.Duration
	Recorder *Recorder
}

func (o *Options) hasSurgeEnded(now time.Duration) bool { return o.SurgeEnd != 0 && now >= o.SurgeEnd }

func (o *Options) getSurgeRate(now time.Duration) float64 {
	if o.HasBursts && (now-o.SurgeTime)%burstPeriod >= burstPeriod-burstDuration {
		return burstFactor * o.SurgeRate
	}
	return o.SurgeRate
}

// Run offers load until stop is closed or ctx ends. It returns once every
// request has been checked and recorded, or at once if ctx ends.
func Run(ctx context.Context, options Options, stop <-chan struct{}) error {
	laneCount := len(options.Generators)
	var group errgroup.Group
	for index := range laneCount {
		saleIndex := index / workload.GeneratorCount
		l := &lane{
			options:     &options,
			generator:   options.Generators[index],
			firstRegion: saleIndex * workload.RegionCount,
			source:      *rand.NewPCG(^options.Seed, uint64(index)),
			maxInFlight: max(1, options.MaxInFlight/laneCount),
			callerCount: (options.CallerCount + index) / laneCount,
		}
		l.random = rand.New(&l.source)
		for client := index % len(options.Clients); client < len(options.Clients); client += laneCount {
			l.clients = append(l.clients, options.Clients[client])
		}
		group.Go(func() error { return l.run(ctx, stop) })
	}
	return group.Wait()
}

// lane drives one generator. Clients only queue responses for it, so the
// generator and its checker stay on one goroutine.
type lane struct {
	options     *Options
	generator   Generator
	clients     []Client
	firstRegion int
	source      rand.PCG // by value, as in a Generator
	random      *rand.Rand
	maxInFlight int
	callerCount int

	nextArrival   time.Duration
	inFlightCount int
	samples       []sample
	spare         []completion

	mutex     sync.Mutex
	completed []completion
}

type completion struct {
	operation             *workload.Operation
	response              *pb.Response
	client                Client
	scheduled, start, end time.Duration
}

func (l *lane) run(ctx context.Context, stop <-chan struct{}) error {
	const never = time.Duration(1 << 62)
	stopTime := never
	for l.scheduleArrival(); l.nextArrival < stopTime || l.inFlightCount > 0; {
		now := l.options.GetTime()
		if err := ctx.Err(); err != nil {
			return err
		}
		select {
		case <-stop:
			stopTime = min(stopTime, now)
		default:
		}
		if now-stopTime > 2*l.options.Timeout+lostResponseTimeout {
			return fmt.Errorf("%d requests got no response although their timeout of %v has passed",
				l.inFlightCount, l.options.Timeout)
		}
		isBehind := l.sendArrivals(min(now, stopTime))
		l.checkResponses()
		if !isBehind {
			time.Sleep(min(max(l.nextArrival-l.options.GetTime(), minSleep), maxSleep))
		}
	}
	return nil
}

func (l *lane) scheduleArrival() {
	drawGap := func(rate float64) time.Duration {
		return time.Duration(l.random.ExpFloat64() * workload.GeneratorCount / rate * float64(time.Second))
	}
	if l.options.hasSurgeEnded(l.nextArrival) {
		l.nextArrival += drawGap(l.options.BaseRate)
	} else if l.nextArrival >= l.options.SurgeTime {
		l.nextArrival += drawGap(l.options.getSurgeRate(l.nextArrival))
	} else if l.nextArrival += drawGap(l.options.BaseRate); l.nextArrival > l.options.SurgeTime {
		l.nextArrival = l.options.SurgeTime + drawGap(l.options.SurgeRate)
	}
}

// sendArrivals sends requests scheduled before limit, and reports whether more can be sent at once.
func (l *lane) sendArrivals(limit time.Duration) (isBehind bool) {
	for range maxBurst {
		if l.nextArrival >= limit {
			return false
		}
		scheduled, start := l.nextArrival, l.options.GetTime()
		switch {
		case l.options.CallerCount > 0 && scheduled >= l.options.SurgeTime && !l.options.hasSurgeEnded(scheduled):
			for l.inFlightCount < l.callerCount {
				l.sendRequest(start, start)
			}
			l.nextArrival = limit
			return false
		case start-scheduled > l.options.Timeout:
			l.samples = append(l.samples, sample{class: classUnsent, scheduled: scheduled, start: start, end: start})
		case l.inFlightCount >= l.maxInFlight:
			return false
		default:
			l.sendRequest(scheduled, start)
		}
		l.scheduleArrival()
	}
	return true
}

func (l *lane) sendRequest(scheduled, start time.Duration) {
	l.submitOperation(l.generator.BeginOperation(start), l.clients[l.random.IntN(len(l.clients))], scheduled, start)
}

func (l *lane) submitOperation(operation *workload.Operation, client Client, scheduled, start time.Duration) {
	l.inFlightCount++
	client.Submit(&operation.Request, l.options.Timeout, func(response *pb.Response) {
		end := l.options.GetTime()
		l.mutex.Lock()
		l.completed = append(l.completed, completion{operation, response, client, scheduled, start, end})
		l.mutex.Unlock()
	})
}

func (l *lane) checkResponses() {
	l.mutex.Lock()
	completed := l.completed
	l.completed = l.spare
	l.mutex.Unlock()
	for _, c := range completed {
		l.generator.EndOperation(c.operation, c.response, c.end)
		l.samples = append(l.samples, sample{
			class:     classifyResponse(c.operation.Request.IsWrite(), c.response.Outcome),
			region:    l.firstRegion + c.operation.Region,
			scheduled: c.scheduled, start: c.start, end: c.end,
			failure: c.response.Failure,
		})
		if next := c.operation.Next; next != nil {
			// Its latency includes that of the request that it follows.
			l.submitOperation(next, c.client, c.scheduled, c.start)
		}
		l.generator.ReleaseOperation(c.operation)
	}
	l.inFlightCount -= len(completed)
	clear(completed)
	l.spare = completed[:0]
	if len(l.samples) > 0 {
		l.options.Recorder.addSamples(l.samples)
		l.samples = l.samples[:0]
	}
}
