package bench

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/bench/driver"
	"github.com/finchline/splitkv/internal/tools/bench/watchcheck"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const (
	maxWatcherCount = 100_000
	// watcherConnectionCount clients carry the watches, apart from those of the sale.
	watcherConnectionCount = 16
	// maxExpiryDelay is how long after the end of its TTL an expiry may be logged.
	maxExpiryDelay = time.Second
)

// WatchSource is a Connection that supports Options.WatcherCount.
type WatchSource interface {
	Watch(ctx context.Context, start, end string, options client.WatchOptions) iter.Seq2[client.Changes, error]
}

// WatchResult describes the events of all watchers.
type WatchResult struct {
	WatcherCount   int     `json:"watcher_count"`
	EventCount     int64   `json:"event_count"`
	LagP50Ms       float64 `json:"lag_p50_ms"`
	LagP99Ms       float64 `json:"lag_p99_ms"`
	ExpiryCount    int64   `json:"expiry_count"`
	ExpiryLagP99Ms float64 `json:"expiry_lag_p99_ms"`
}

// watcherGroup is the watchers of the first sale.
type watcherGroup struct {
	run *run
	// sections is in key order.
	sections []watchedSection
	// completeBeforeMicros has each watcher's progress, which is zero until it is established.
	completeBeforeMicros []atomic.Int64
	firstError           atomic.Pointer[error]
	stop                 func()
}

type watchedSection struct {
	keys.Range
	*watchcheck.Section
}

// startWatchers returns once every watcher has its section's existing records. The caller must call stop.
func (r *run) startWatchers(ctx context.Context) (*watcherGroup, error) {
	watcherCount := r.options.WatcherCount
	connections, err := openPool(ctx, r.target.ConnectBulk, min(watcherCount, watcherConnectionCount))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	g := &watcherGroup{run: r, completeBeforeMicros: make([]atomic.Int64, watcherCount)}
	g.stop = func() { cancel(); tasks.Wait(); connections.closeAll() }
	stores, ranges := connections.listOpened(), r.onSales.sales[0].SelectSections(watcherCount)
	if watcherCount == 1 {
		all := r.onSales.sales[0].SelectSections(maxWatcherCount)
		ranges[0].End = all[len(all)-1].End
	}
	for index, keyRange := range ranges {
		sectionWatcherCount := (watcherCount - index + len(ranges) - 1) / len(ranges)
		g.sections = append(g.sections, watchedSection{keyRange, watchcheck.NewSection(sectionWatcherCount, &r.onSales.report)})
	}
	for index := range watcherCount {
		tasks.Go(func() { g.runWatcher(ctx, stores[index%len(stores)].(WatchSource), index) })
	}
	if err := g.waitUntilComplete(ctx, time.UnixMicro(1)); err != nil {
		g.stop()
		return nil, err
	}
	return g, nil
}

func (g *watcherGroup) runWatcher(ctx context.Context, store WatchSource, index int) {
	section := g.sections[index%len(g.sections)]
	for changes, err := range store.Watch(ctx, string(section.Start), string(section.End), client.WatchOptions{IncludeExisting: true}) {
		if err != nil {
			g.firstError.CompareAndSwap(nil, new(fmt.Errorf("watch %v: %w", section.Range, err)))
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
		deadline := time.Now().Add(bulkTimeout)
		err := adminclient.Poll(ctx, func() (bool, error) {
			if err := g.firstError.Load(); err != nil {
				return false, *err
			} else if time.Now().After(deadline) {
				return false, fmt.Errorf("the watcher of %v has not caught up within %v", g.sections[index%len(g.sections)].Range, bulkTimeout)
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

// checkFinalState adds the watchers' violations to the sale's report, after the last write. It returns nil without watchers.
func (g *watcherGroup) checkFinalState(ctx context.Context, execute workload.Execute) (*WatchResult, error) {
	if len(g.sections) == 0 {
		return nil, nil
	}
	for _, section := range g.sections {
		records, err := workload.ScanRecords(ctx, execute, section.Range)
		if err != nil {
			return nil, fmt.Errorf("final scan of %v: %w", section.Range, err)
		}
		section.RecordFinalScan(records)
	}
	if err := g.waitUntilComplete(ctx, time.Now().Add(maxExpiryDelay)); err != nil {
		return nil, err
	}
	total := watchcheck.NewStatistics()
	for _, section := range g.sections {
		section.CheckCompleteness(&total)
	}
	convertLag := func(micros int64) float64 { return toMilliseconds(time.Duration(micros) * time.Microsecond) }
	return &WatchResult{
		WatcherCount: len(g.completeBeforeMicros), EventCount: total.EventCount,
		LagP50Ms: convertLag(total.PutLags.ValueAtPercentile(50)), LagP99Ms: convertLag(total.PutLags.ValueAtPercentile(99)),
		ExpiryCount: total.ExpiryLags.TotalCount(), ExpiryLagP99Ms: convertLag(total.ExpiryLags.ValueAtPercentile(99)),
	}, nil
}

// observeWrites wraps clients, in place, so that the sections learn of their acknowledged writes.
func (g *watcherGroup) observeWrites(clients []driver.Client) []driver.Client {
	if len(g.sections) > 0 {
		for index, inner := range clients {
			clients[index] = observedClient{inner, g}
		}
	}
	return clients
}

// findSection returns nil if key is not watched.
func (g *watcherGroup) findSection(key []byte) *watchcheck.Section {
	index := sort.Search(len(g.sections), func(index int) bool { return bytes.Compare(key, g.sections[index].End) < 0 })
	if index == len(g.sections) || !g.sections[index].Contains(key) {
		return nil
	}
	return g.sections[index].Section
}

type observedClient struct {
	inner driver.Client
	group *watcherGroup
}

func (c observedClient) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	type watchedPut struct {
		section   *watchcheck.Section
		key       string
		wasAbsent bool
	}
	var puts []watchedPut
	for _, mutation := range request.Txn.GetMutations() {
		// An increment in a transaction across partitions may get a higher version than the response's.
		hasResponseVersion := mutation.Kind == pb.Mutation_KIND_PUT || mutation.Kind == pb.Mutation_KIND_INCREMENT && len(request.Txn.Mutations) == 1
		if section := c.group.findSection(mutation.Key); section != nil && hasResponseVersion {
			puts = append(puts, watchedPut{section, string(mutation.Key), slices.ContainsFunc(request.Txn.Conditions, func(condition *pb.Condition) bool {
				return condition.Kind == pb.Condition_KIND_ABSENT && bytes.Equal(condition.Key, mutation.Key)
			})})
		}
	}
	c.inner.Submit(request, timeout, func(response *pb.Response) {
		if r, now := c.group.run, time.Now(); response.Outcome == pb.Outcome_OUTCOME_APPLIED && response.Version != 0 {
			elapsed := now.Sub(r.start)
			isInSurge := elapsed >= r.options.SurgeAt && (r.options.SurgeEnd == 0 || elapsed < r.options.SurgeEnd)
			for _, put := range puts {
				put.section.RecordAcknowledgement(put.key, response.Version,
					watchcheck.Acknowledgement{UnixMicros: now.UnixMicro(), IsMeasured: isInSurge, WasAbsent: put.wasAbsent})
			}
		}
		done(response)
	})
}
