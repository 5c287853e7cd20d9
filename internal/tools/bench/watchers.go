package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/bench/driver"
	"github.com/finchline/splitkv/internal/tools/bench/watchcheck"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const maxWatcherCount = 100_000

// watcherGroup is the watchers of the first sale. The zero value has none.
type watcherGroup struct {
	run     *run
	process *watchcheck.Process
	// sections is in key order.
	sections []*watchedSection
}

type watchedSection struct {
	keys.Range
	mutex   sync.Mutex
	history watchcheck.History
}

// startWatchers returns once every watcher has its section's existing records. The caller must call stopProcess.
func (r *run) startWatchers(ctx context.Context) (_ *watcherGroup, err error) {
	g, sale := &watcherGroup{run: r}, r.onSales.sales[0]
	config := watchcheck.Config{WatcherCount: r.options.WatcherCount, HeadroomBytes: r.getHeadroomBytes()}
	switch config.Sections = sale.SelectSections(config.WatcherCount); config.WatcherCount {
	case 0:
		return g, nil
	case 1:
		all := sale.SelectSections(maxWatcherCount)
		config.Sections[0].End = all[len(all)-1].End
	}
	for _, keyRange := range config.Sections {
		g.sections = append(g.sections, &watchedSection{Range: keyRange})
	}
	if cores := r.target.DriverCores; len(cores) > 1 {
		config.Cores = cores[len(cores)/2:]
		if err := PinProcess(cores[:len(cores)/2]); err != nil {
			return nil, err
		}
	}
	if directory := r.options.ProfileDirectory; directory != "" {
		config.ProfilePath = filepath.Join(directory, "watchers.pprof")
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return nil, err
		}
	}
	g.process, err = watchcheck.StartProcess(ctx, r.target.WatcherCommand, config)
	return g, err
}

func (g *watcherGroup) stopProcess() {
	if g.process != nil {
		g.process.Close()
	}
}

// checkFinalState adds the watchers' violations to the sale's report, after the last write. It returns nil without watchers.
func (g *watcherGroup) checkFinalState(ctx context.Context, execute workload.Execute) (*watchcheck.Result, error) {
	if len(g.sections) == 0 {
		return nil, nil
	}
	for _, section := range g.sections {
		records, err := workload.ScanRecords(ctx, execute, section.Range)
		if err != nil {
			return nil, fmt.Errorf("final scan of %v: %w", section.Range, err)
		}
		section.mutex.Lock()
		history := section.history
		section.mutex.Unlock()
		for _, record := range records {
			history.FinalScan = append(history.FinalScan, watchcheck.ScannedRecord{Key: record.Key, Value: record.Value, Version: record.Version})
		}
		if err := g.process.SendHistory(history); err != nil {
			return nil, err
		}
	}
	return g.process.ReceiveResult(&g.run.onSales.report)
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
func (g *watcherGroup) findSection(key []byte) *watchedSection {
	index := sort.Search(len(g.sections), func(index int) bool { return bytes.Compare(key, g.sections[index].End) < 0 })
	if index == len(g.sections) || !g.sections[index].Contains(key) {
		return nil
	}
	return g.sections[index]
}

func (s *watchedSection) recordAcknowledgement(key string, acknowledgement watchcheck.Acknowledgement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history.AddAcknowledgement(key, acknowledgement)
}

type observedClient struct {
	inner driver.Client
	group *watcherGroup
}

func (c observedClient) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	type watchedPut struct {
		section   *watchedSection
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
				put.section.recordAcknowledgement(put.key,
					watchcheck.Acknowledgement{Version: response.Version, UnixMicros: now.UnixMicro(), IsMeasured: isInSurge, WasAbsent: put.wasAbsent})
			}
		}
		done(response)
	})
}
