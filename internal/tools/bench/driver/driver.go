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
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const (
	// A worker sleeps within these bounds. The lower one trades up to that much
	// reported latency for fewer wake-ups.
	minSleep, maxSleep = 200 * time.Microsecond, 5 * time.Millisecond
	// maxBurst is the most requests that a lane sends before its worker checks responses.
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
	workerCount := min(laneCount, runtime.GOMAXPROCS(0))
	var group errgroup.Group
	for workerIndex := range workerCount {
		w := &worker{options: &options}
		for index := workerIndex; index < laneCount; index += workerCount {
			w.addLane(index)
		}
		group.Go(func() error { return w.run(ctx, stop) })
	}
	return group.Wait()
}
