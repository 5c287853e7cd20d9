// Package spread offers conditional writes evenly to every shard of a cluster,
// and checks every answer. Such a load fills no batch, so it measures what one
// write costs by itself.
package spread

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/bench/driver"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const (
	maxInFlight = 1 << 19
	// checkTimeout bounds the final reads. No row expires before it ends.
	checkTimeout = time.Hour
	// Each generator reads maxConcurrentReads shards at once, checkBatchSize keys at a time.
	maxConcurrentReads  = 16
	minReadTimeout      = 10 * time.Second
	checkBatchSize      = 512
	maxListedViolations = 20
)

// Options describes a run.
type Options struct {
	// Rate is the number of writes a second over all shards.
	Rate              float64
	Duration, Timeout time.Duration
	// SurgeRate, if set, replaces Rate for SurgeDuration from SurgeTime.
	SurgeRate                float64
	SurgeTime, SurgeDuration time.Duration
	// Seed also names the run's keys, so concurrent runs need different ones.
	Seed uint64
}

// Interval describes the writes of a run, or of one of its seconds.
type Interval struct {
	AppliedCount int64   `json:"applied_count"`
	FailedCount  int64   `json:"failed_count"`
	UnknownCount int64   `json:"unknown_count"`
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
}

// Result is the outcome of a run.
type Result struct {
	Seed       uint64 `json:"seed"`
	ShardCount int    `json:"shard_count"`
	Interval
	Seconds         []Interval                `json:"seconds"`
	Failures        map[string]driver.Failure `json:"failures"`
	CheckedKeyCount int                       `json:"checked_key_count"`
	ViolationCount  int                       `json:"violation_count"`
	Violations      []string                  `json:"violations"`
}

// Store is the part of a client.Client that a run uses.
type Store interface {
	driver.Client
	BatchGet(ctx context.Context, keys ...string) ([]client.Record, error)
}

// listPrefixes returns a prefix near the start of each of routes that is in no partition of
// the user's. A shard that consists of one partition has none.
func listPrefixes(routes []*pb.Route, seed uint64) (prefixes []string) {
	for _, route := range routes {
		start := route.Shard.Start
		if bytes.HasSuffix(start, []byte{keys.PartitionSeparator}) {
			start = keys.PrefixEnd(start)
		}
		if route.Shard.Range().Contains(start) {
			prefixes = append(prefixes, fmt.Sprintf("%s\x00spread/%x/", start, seed))
		}
	}
	return prefixes
}

// Run writes under the prefixes of listPrefixes, and then reads every key that it wrote.
// If only those reads fail, it returns a Result with the error.
func Run(ctx context.Context, store Store, routes []*pb.Route, options Options) (*Result, error) {
	prefixes := listPrefixes(routes, options.Seed)
	start, stop := time.Now(), make(chan struct{})
	load := driver.Options{
		BaseRate: options.Rate, SurgeRate: cmp.Or(options.SurgeRate, options.Rate),
		SurgeTime: options.SurgeTime, SurgeEnd: options.SurgeTime + options.SurgeDuration,
		Clients: []driver.Client{store}, Timeout: options.Timeout, MaxInFlight: maxInFlight,
		Seed: options.Seed, GetTime: func() time.Duration { return time.Since(start) },
		Recorder: driver.NewRecorder(options.Timeout),
	}
	generators := make([]*generator, workload.GeneratorCount)
	for index := range generators {
		generators[index] = newGenerator(index, prefixes, options.Duration+checkTimeout, options.Seed)
		load.Generators = append(load.Generators, generators[index])
	}
	ctx, cancel := context.WithTimeout(ctx, options.Duration+checkTimeout)
	defer cancel()
	time.AfterFunc(options.Duration, func() { close(stop) })
	if err := driver.Run(ctx, load, stop); err != nil {
		return nil, err
	}
	var group errgroup.Group
	for _, g := range generators {
		group.Go(func() error { return checkFinalState(ctx, store, g, max(options.Timeout, minReadTimeout)) })
	}
	readErr := group.Wait()

	result := &Result{
		Seed: options.Seed, ShardCount: len(prefixes), Failures: load.Recorder.ListFailures(),
		Interval: newInterval(load.Recorder.Summarize(0, time.Since(start)+time.Second)),
	}
	for second := time.Duration(0); second < options.Duration; second += time.Second {
		result.Seconds = append(result.Seconds, newInterval(load.Recorder.Summarize(second, second+time.Second)))
	}
	for _, g := range generators {
		result.CheckedKeyCount += g.checkedKeyCount
		result.Violations = append(result.Violations, g.violations...)
	}
	result.ViolationCount = len(result.Violations)
	result.Violations = result.Violations[:min(result.ViolationCount, maxListedViolations)]
	return result, readErr
}

// checkFinalState goes on after a failed read, so that an unavailable shard leaves only its own keys unchecked.
func checkFinalState(ctx context.Context, store Store, g *generator, readTimeout time.Duration) error {
	byShard := make([][]*register, len(g.prefixes))
	for _, r := range g.registers {
		byShard[r.shardIndex] = append(byShard[r.shardIndex], r)
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for _, registers := range byShard {
		group.Go(func() error {
			for batch := range slices.Chunk(registers, checkBatchSize) {
				records, err := readRegisters(ctx, store, batch, readTimeout)
				if err != nil {
					return fmt.Errorf("read the final state: %w", err)
				}
				mutex.Lock()
				for index, r := range batch {
					g.checkFinalRecord(r, records[index])
				}
				mutex.Unlock()
			}
			return nil
		})
	}
	return group.Wait()
}

func readRegisters(ctx context.Context, store Store, registers []*register, timeout time.Duration) ([]client.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	keys := make([]string, len(registers))
	for index, r := range registers {
		keys[index] = r.key
	}
	return store.BatchGet(ctx, keys...)
}

func newInterval(summary driver.Summary) Interval {
	return Interval{
		AppliedCount: summary.AppliedCount, FailedCount: summary.FailedCount, UnknownCount: summary.UnknownCount,
		P50Ms: summary.P50.Seconds() * 1000, P99Ms: summary.P99.Seconds() * 1000,
	}
}
