package driver

import (
	"math/rand/v2"
	"time"

	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

// lane is the arrival process of one generator.
type lane struct {
	nextArrival   time.Duration
	inFlightCount int

	options     *Options
	worker      *worker
	generator   Generator
	clients     []Client
	firstRegion int
	source      rand.PCG // by value, as in a Generator
	random      *rand.Rand
	maxInFlight int
	callerCount int
}

func (w *worker) addLane(index int) {
	options, laneCount := w.options, len(w.options.Generators)
	l := &lane{
		options:     options,
		worker:      w,
		generator:   options.Generators[index],
		firstRegion: index / workload.GeneratorCount * workload.RegionCount,
		source:      *rand.NewPCG(^options.Seed, uint64(index)),
		maxInFlight: max(1, options.MaxInFlight/laneCount),
		callerCount: (options.CallerCount + index) / laneCount,
	}
	l.random = rand.New(&l.source)
	for client := index % len(options.Clients); client < len(options.Clients); client += laneCount {
		l.clients = append(l.clients, options.Clients[client])
	}
	l.scheduleArrival()
	w.lanes = append(w.lanes, l)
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
			l.worker.samples = append(l.worker.samples, sample{class: classUnsent, scheduled: scheduled, start: start, end: start})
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
	l.worker.submitOperation(l, l.generator.BeginOperation(start), l.clients[l.random.IntN(len(l.clients))], scheduled, start)
}
