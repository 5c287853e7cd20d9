package watchcheck

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/platform/heap"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

const (
	// sourceCount clients carry the watches.
	sourceCount = 16
	// maxExpiryDelay is how long after the end of its TTL an expiry may be logged.
	maxExpiryDelay = time.Second
	catchUpTimeout = time.Minute
)

// Source is a client of the store under test.
type Source interface {
	Watch(ctx context.Context, start, end string, options client.WatchOptions) iter.Seq2[client.Changes, error]
}

// watcherGroup is the state of the watchers' process.
type watcherGroup struct {
	Config
	report   checker.Report
	sections []*Section
	// completeBeforeMicros has each watcher's progress, which is zero until it is established.
	completeBeforeMicros []atomic.Int64
	firstError           atomic.Pointer[error]
}

// Serve is the other end of a Process. The process must exit when it returns.
func Serve(ctx context.Context, input io.Reader, output io.Writer, pinProcess func(cores []int) error, connect func() (Source, error)) error {
	decoder, encoder, g := gob.NewDecoder(input), gob.NewEncoder(output), &watcherGroup{}
	if err := decoder.Decode(&g.Config); err != nil {
		return fmt.Errorf("read the watchers' configuration: %w", err)
	}
	if len(g.Cores) > 0 {
		if err := pinProcess(g.Cores); err != nil {
			return err
		}
	}
	heap.UseHugePages()
	watchContext, stopWatchers := context.WithCancel(ctx)
	defer stopWatchers()
	if err := g.startWatchers(watchContext, connect); err != nil {
		return err
	}
	defer heap.Reserve(g.HeadroomBytes)()
	if g.ProfilePath != "" {
		file, err := os.Create(g.ProfilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
	}
	if err := encoder.Encode(true); err != nil {
		return err
	}
	for _, section := range g.sections {
		var history History
		if err := decoder.Decode(&history); err != nil {
			return err
		}
		pprof.StopCPUProfile()
		section.RecordHistory(history)
	}
	if err := g.waitUntilComplete(ctx, time.Now().Add(maxExpiryDelay)); err != nil {
		return err
	}
	stopWatchers() // The check would delay their events.
	return encoder.Encode(g.checkSections())
}

func (g *watcherGroup) startWatchers(ctx context.Context, connect func() (Source, error)) (err error) {
	sources := make([]Source, min(g.WatcherCount, sourceCount))
	for index := range sources {
		if sources[index], err = connect(); err != nil {
			return err
		}
	}
	for index := range g.Sections {
		g.sections = append(g.sections, NewSection((g.WatcherCount-index+len(g.Sections)-1)/len(g.Sections), &g.report))
	}
	g.completeBeforeMicros = make([]atomic.Int64, g.WatcherCount)
	for index := range g.WatcherCount {
		// As behind a load balancer, the watchers of one section do not share a client.
		go g.runWatcher(ctx, sources[rand.N(len(sources))], index)
	}
	return g.waitUntilComplete(ctx, time.UnixMicro(1))
}

func (g *watcherGroup) runWatcher(ctx context.Context, source Source, index int) {
	watched, section := g.Sections[index%len(g.sections)], g.sections[index%len(g.sections)]
	for changes, err := range source.Watch(ctx, string(watched.Start), string(watched.End), client.WatchOptions{IncludeExisting: true}) {
		if err != nil {
			g.firstError.CompareAndSwap(nil, new(fmt.Errorf("watch %v: %w", watched, err)))
			return
		}
		if section.ApplyEvents(index/len(g.sections), changes.Events, time.Now()); changes.Established {
			g.completeBeforeMicros[index].Store(max(changes.CompleteBefore.UnixMicro(), 1))
		}
	}
}

// waitUntilComplete returns once every watcher is established, and has the changes that were logged before logTime.
func (g *watcherGroup) waitUntilComplete(ctx context.Context, logTime time.Time) error {
	for index := range g.completeBeforeMicros {
		deadline := time.Now().Add(catchUpTimeout)
		err := adminclient.Poll(ctx, func() (bool, error) {
			if err := g.firstError.Load(); err != nil {
				return false, *err
			} else if time.Now().After(deadline) {
				return false, fmt.Errorf("the watcher of %v has not caught up within %v", g.Sections[index%len(g.sections)], catchUpTimeout)
			}
			// The second comparison covers a cluster whose clock is ahead.
			return g.completeBeforeMicros[index].Load() >= logTime.UnixMicro() && time.Now().After(logTime), nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *watcherGroup) checkSections() (checked outcome) {
	total := NewStatistics()
	for _, section := range g.sections {
		section.CheckCompleteness(&total)
	}
	convertLag := func(micros int64) float64 { return float64(micros) / 1000 }
	puts, expiries := total.PutLags, total.ExpiryLags
	checked.Result = Result{
		WatcherCount: g.WatcherCount, EventCount: total.EventCount,
		LagP50Ms: convertLag(puts.ValueAtPercentile(50)), LagP99Ms: convertLag(puts.ValueAtPercentile(99)), LagP999Ms: convertLag(puts.ValueAtPercentile(99.9)),
		ExpiryCount: expiries.TotalCount(), ExpiryLagP99Ms: convertLag(expiries.ValueAtPercentile(99)), ExpiryLagMaxMs: convertLag(expiries.Max()),
	}
	checked.ViolationCounts, checked.Violations = g.report.Summarize()
	return checked
}
