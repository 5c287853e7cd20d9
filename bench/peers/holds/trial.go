package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/finchline/splitkv/bench/peers/internal/servers"
	"github.com/finchline/splitkv/internal/platform/cputime"
	"github.com/finchline/splitkv/internal/platform/heap"
)

const (
	// The rate rises linearly during rampDuration, which is not measured.
	rampDuration = 2 * time.Second
	// A hold fails unless it is answered within drainTimeout of the schedule's end.
	drainTimeout    = time.Second
	requestTimeout  = 10 * time.Second
	minSleep        = 200 * time.Microsecond
	gcHeadroomBytes = 1 << 30
)

// trial offers holds at fixed times, and counts latency from those times.
type trial struct {
	rate      int
	startTime time.Time
	checker   holderChecker
	// answerMicros has the time of each hold's answer: negative for a conflict, and zero for none.
	answerMicros []atomic.Int32
	abort        context.CancelCauseFunc
}

func (t *trial) countScheduled(elapsed time.Duration) int {
	if elapsed < rampDuration {
		return int(float64(t.rate) * elapsed.Seconds() * elapsed.Seconds() / (2 * rampDuration.Seconds()))
	}
	return int(float64(t.rate) * (elapsed - rampDuration/2).Seconds())
}

// recordAnswer takes the value with which the hold conflicted, or nil if it applied.
func (t *trial) recordAnswer(id holdID, conflictingValue []byte) {
	if err := t.checker.checkAnswer(id, conflictingValue); err != nil {
		t.abort(err)
	}
	micros := int32(time.Since(t.startTime).Microseconds())
	if conflictingValue != nil {
		micros = -micros
	}
	t.answerMicros[id].Store(micros)
}

// runLane submits every laneCount-th hold from first on.
func (t *trial) runLane(ctx context.Context, first, laneCount int, connections []connection) {
	for id := first; id < len(t.answerMicros) && ctx.Err() == nil; {
		due := min(t.countScheduled(time.Since(t.startTime)), len(t.answerMicros))
		if id >= due {
			time.Sleep(minSleep)
		}
		for ; id < due; id += laneCount {
			connections[rand.IntN(len(connections))].submitHold(holdID(id))
		}
	}
}

func runTrial(ctx context.Context, o *options, start startFunc, rate int) (trialResult, error) {
	group, err := servers.NewGroup(o.serverCores)
	if err != nil {
		return trialResult{}, err
	}
	defer group.Destroy()
	t, endTime := &trial{rate: rate}, rampDuration+o.duration
	ctx, t.abort = context.WithCancelCause(ctx)
	defer t.abort(nil)
	t.answerMicros, t.checker = make([]atomic.Int32, t.countScheduled(endTime)), newHolderChecker(t.countScheduled(endTime))
	connect, err := start(ctx, o, group, len(t.answerMicros))
	if err != nil {
		return trialResult{}, fmt.Errorf("start the servers: %w", errors.Join(err, group.CheckRunning()))
	}
	// Each lane has its own connections.
	lanes := make([][]connection, min(runtime.GOMAXPROCS(0), o.connectionCount))
	for index := range o.connectionCount {
		opened, err := connect(ctx, t)
		if err != nil {
			return trialResult{}, fmt.Errorf("connect: %w", err)
		}
		defer opened.Close()
		lanes[index%len(lanes)] = append(lanes[index%len(lanes)], opened)
	}
	defer heap.Reserve(gcHeadroomBytes)()

	var running sync.WaitGroup
	t.startTime = time.Now()
	sending, cancel := context.WithDeadline(ctx, t.startTime.Add(endTime+drainTimeout))
	defer cancel()
	for index, connections := range lanes {
		running.Go(func() { t.runLane(sending, index, len(lanes), connections) })
	}
	sampleCPU := func(elapsed time.Duration) (serverSeconds, driverSeconds float64) {
		select {
		case <-ctx.Done():
		case <-time.After(elapsed - time.Since(t.startTime)):
		}
		return group.GetCPUSeconds(), cputime.Read().Seconds()
	}
	serverStart, driverStart := sampleCPU(rampDuration)
	serverEnd, driverEnd := sampleCPU(endTime)
	<-sending.Done()
	running.Wait()
	result := t.summarize()
	result.serverCores, result.driverCores = (serverEnd-serverStart)/o.duration.Seconds(), (driverEnd-driverStart)/o.duration.Seconds()
	return result, errors.Join(context.Cause(ctx), group.CheckRunning())
}

type trialResult struct {
	offeredRate, appliedRate, failedCount int
	p50, p99, worstSecondP99              time.Duration
	serverCores, driverCores              float64
}

func (r trialResult) String() string {
	return fmt.Sprintf("%d/s: %d/s applied, %d failed; p50 %.1f, p99 %.1f, worst second %.1f ms; %.1f us a hold; driver %.1f cores",
		r.offeredRate, r.appliedRate, r.failedCount, 1e3*r.p50.Seconds(), 1e3*r.p99.Seconds(), 1e3*r.worstSecondP99.Seconds(),
		1e6*r.serverCores/float64(r.appliedRate), r.driverCores)
}

// summarize counts failures over the whole schedule, and the rest after the ramp.
func (t *trial) summarize() trialResult {
	result, first := trialResult{offeredRate: t.rate}, t.countScheduled(rampDuration)
	latencies := make([]int32, 0, len(t.answerMicros)-first)
	for id := range t.answerMicros {
		micros := t.answerMicros[id].Load()
		if micros == 0 {
			result.failedCount++
			micros = -math.MaxInt32
		}
		if id >= first {
			scheduled := rampDuration + time.Duration(id-first)*time.Second/time.Duration(t.rate)
			latencies = append(latencies, max(micros, -micros)-int32(scheduled.Microseconds()))
			result.appliedRate += int(min(max(micros, 0), 1))
		}
	}
	result.appliedRate /= len(latencies) / t.rate
	total, second := newLatencyHistogram(), newLatencyHistogram()
	for window := range slices.Chunk(latencies, t.rate) {
		second.Reset()
		for _, micros := range window {
			_ = second.RecordValue(int64(max(micros, 0))) // The histogram covers every int32.
		}
		total.Merge(second)
		result.worstSecondP99 = max(result.worstSecondP99, getPercentile(second, 99))
	}
	result.p50, result.p99 = getPercentile(total, 50), getPercentile(total, 99)
	return result
}

func newLatencyHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, math.MaxInt32, 3) }

func getPercentile(histogram *hdrhistogram.Histogram, percentile float64) time.Duration {
	return time.Duration(histogram.ValueAtPercentile(percentile)) * time.Microsecond
}
