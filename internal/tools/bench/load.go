package bench

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/internal/platform/heap"
	"github.com/finchline/splitkv/internal/tools/bench/driver"
)

const (
	// The driver allocates about garbageBytesPerWrite, and collects after maxHeadroomBytes at the latest.
	garbageBytesPerWrite = 2 << 10
	maxHeadroomBytes     = 2 << 30
)

// offerLoad runs the load for Duration, and beyond it until splits and faults have ended.
func (r *run) offerLoad(ctx context.Context, result *Result) error {
	defer heap.Reserve(r.getHeadroomBytes())()
	if !r.options.StartTime.IsZero() {
		wait := time.Until(r.options.StartTime)
		if wait < 0 {
			return fmt.Errorf("the driver was ready %v after --start-at", -wait.Round(time.Millisecond))
		}
		if err := sleepFor(ctx, wait); err != nil {
			return err
		}
	}
	r.options.reportEvent("Offering %s writes/s, then %s from %v, over %d connections",
		humanize.Commaf(r.options.BaseRate), humanize.Commaf(r.options.Rate), r.options.SurgeAt, r.options.ConnectionCount)
	r.start = time.Now()
	stop := make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	for index, t := range r.traffic {
		group.Go(func() error {
			return driver.Run(ctx, driver.Options{
				Generators: driver.ListGenerators(t.sales), Clients: r.watchers.observeWrites(t.connections.listClients()), Recorder: t.recorder,
				BaseRate: t.mix.GetRequestRate(t.baseRate), SurgeRate: t.mix.GetRequestRate(t.rate), SurgeTime: r.options.SurgeAt,
				SurgeEnd: r.options.SurgeEnd, CallerCount: t.callerCount, HasBursts: t.mix.HasBursts,
				Timeout: r.options.RequestTimeout, MaxInFlight: r.options.MaxInFlight,
				Seed: r.options.Seed + uint64(index), GetTime: r.getTime,
			}, stop)
		})
	}
	group.Go(func() error { return r.runScanners(ctx, stop) })
	group.Go(func() error { return r.sampleEachSecond(ctx, stop) })
	if r.options.ProfileDirectory != "" {
		group.Go(func() error { return r.profileSurge(ctx) })
	}
	group.Go(func() error {
		defer close(stop)
		if err := r.runEvents(ctx, result); err != nil {
			return err
		}
		r.stopTime = max(r.options.Duration, r.getTime().Truncate(time.Second)+time.Second)
		return sleepFor(ctx, r.stopTime-r.getTime())
	})
	return group.Wait()
}

// runEvents runs the splits, faults and reconnection, each at its time.
func (r *run) runEvents(ctx context.Context, result *Result) error {
	if r.options.InitialPartCount > 1 {
		if err := r.splitBeforeSurge(ctx, r.onSales.sales[0]); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	if !r.options.NoSplit {
		faults := r.options.Faults
		for _, sale := range r.onSales.sales {
			saleFaults := faults
			group.Go(func() error { return r.runSplits(ctx, sale, saleFaults) })
			faults = nil
		}
	} else if len(r.options.Faults) > 0 {
		group.Go(func() error { return r.runFaults(ctx, r.onSales.sales[0]) })
	}
	if r.options.ReconnectAt > 0 {
		group.Go(func() error {
			if err := sleepFor(ctx, r.options.ReconnectAt-r.getTime()); err != nil {
				return err
			}
			r.options.reportEvent("Reconnecting %d clients at once", r.options.ConnectionCount)
			err := r.onSales.connections.reconnectAll(ctx, r.options.ConnectionCount)
			result.ReconnectSeconds = toSeconds(r.getTime() - r.options.ReconnectAt)
			return err
		})
	}
	return group.Wait()
}

// getHeadroomBytes returns how much garbage may accumulate in the driver. Each
// collection and each page fault there adds to the measured latency.
func (r *run) getHeadroomBytes() uint64 {
	expectedBytes := (r.options.Rate*float64(r.options.SaleCount) + r.options.Background.getTotalRate()) *
		r.options.Duration.Seconds() * garbageBytesPerWrite
	return uint64(min(expectedBytes, maxHeadroomBytes, float64(runtime.GOMAXPROCS(0))*maxHeadroomBytes/8))
}
