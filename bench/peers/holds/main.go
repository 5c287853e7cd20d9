// Command holds compares splitkv with Dragonboat and Valkey on seat holds: a
// put-if-absent with a TTL, durable on two of three servers. It finds each
// store's highest open-loop rate within a p99 limit, on a new cluster for each
// trial, and checks every answer. Run it on Linux, from bench/peers:
//
//	go run ./holds --stores splitkv,dragonboat,valkey --cores-per-node 8
package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/finchline/splitkv/bench/peers/internal/servers"
	"github.com/finchline/splitkv/internal/platform/heap"
)

const (
	// A search moves by searchFactor until it has a rate that passed and one that
	// failed, and bisects until they are within searchPrecision.
	searchFactor    = 1.25
	searchPrecision = 1.06
	minRate         = 1000
)

// startFunc starts a store's servers in group for a trial of holdCount holds, and returns how to connect to them.
type startFunc func(ctx context.Context, o *options, group *servers.Group, holdCount int) (connectFunc, error)

// connectFunc opens one client, which reports its answers to t.
type connectFunc func(ctx context.Context, t *trial) (connection, error)

type connection interface {
	// submitHold never blocks.
	submitHold(holdID)
	Close()
}

var stores = map[string]startFunc{"splitkv": startSplitKV, "dragonboat": startDragonboat, "valkey": startValkey}

type options struct {
	storeNames                                 []string
	firstRates                                 map[string]int
	coresPerNode, connectionCount, repeatCount int
	dragonboatDepth                            int
	duration, latencyLimit                     time.Duration
	isSingleTrial                              bool
	splitkvBinary, valkeyBinary, profilePath   string
	serverCores                                [][]int
}

func main() {
	heap.UseHugePages()
	run := compareStores
	if len(os.Args) > 1 && os.Args[1] == dragonboatCommand {
		run = runDragonboatServer
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func parseOptions() (o *options, err error) {
	o = &options{}
	pflag.StringSliceVar(&o.storeNames, "stores", []string{"splitkv", "dragonboat"}, "any of splitkv, dragonboat and valkey")
	pflag.StringToIntVar(&o.firstRates, "rates", map[string]int{"splitkv": 800_000, "dragonboat": 800_000, "valkey": 100_000},
		"requests per second of each store's first trial")
	pflag.IntVar(&o.coresPerNode, "cores-per-node", 4, "cores of each server; the driver gets the rest")
	pflag.IntVar(&o.connectionCount, "connections", 64, "client connections")
	pflag.IntVar(&o.repeatCount, "repeats", 3, "searches of each store, in alternation")
	pflag.DurationVar(&o.duration, "duration", 5*time.Second, "measured length of each trial, in whole seconds")
	pflag.DurationVar(&o.latencyLimit, "p99-limit", 25*time.Millisecond, "limit on a trial's p99")
	pflag.BoolVar(&o.isSingleTrial, "single-trial", false, "run only the first trial of each search")
	pflag.StringVar(&o.splitkvBinary, "splitkv", "splitkv", "the splitkv program")
	pflag.StringVar(&o.valkeyBinary, "valkey", "valkey-server", "the Valkey program")
	pflag.IntVar(&o.dragonboatDepth, "dragonboat-depth", 1, "unanswered batches on each connection to Dragonboat")
	pflag.StringVar(&o.profilePath, "cpu-profile", "", "file for a CPU profile of the driver")
	pflag.Parse()
	for _, name := range o.storeNames {
		if stores[name] == nil || o.firstRates[name] < minRate {
			return nil, fmt.Errorf("store %q is unknown, or --rates gives it less than %d", name, minRate)
		}
	}
	if min(o.coresPerNode, o.connectionCount, o.repeatCount) < 1 {
		return nil, errors.New("--cores-per-node, --connections and --repeats must be positive")
	}
	if o.duration <= 0 || o.duration%time.Second != 0 || o.duration > holdTTL/2 {
		return nil, fmt.Errorf("--duration is %v; expected whole seconds up to %v", o.duration, holdTTL/2)
	}
	if o.dragonboatDepth < 1 || o.dragonboatDepth > maxDragonboatDepth {
		return nil, fmt.Errorf("--dragonboat-depth is %d; expected 1 to %d", o.dragonboatDepth, maxDragonboatDepth)
	}
	o.serverCores, err = servers.DivideCores(o.coresPerNode)
	return o, err
}

func compareStores(ctx context.Context) error {
	o, err := parseOptions()
	if err != nil {
		return err
	}
	if o.profilePath != "" {
		profile, err := os.Create(o.profilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	capacities := map[string][]int{}
	for range o.repeatCount {
		for _, name := range o.storeNames {
			capacity, err := findCapacity(ctx, o, name)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			capacities[name] = append(capacities[name], capacity)
		}
	}
	for _, name := range o.storeNames {
		fmt.Printf("%s: %v holds applied per second at p99 <= %v; median %d\n",
			name, capacities[name], o.latencyLimit, slices.Sorted(slices.Values(capacities[name]))[o.repeatCount/2])
	}
	return nil
}

// findCapacity returns the applied holds per second of the best trial that passed. No trial is repeated.
func findCapacity(ctx context.Context, o *options, name string) (capacity int, err error) {
	var passedRate, failedRate float64
	for rate := float64(o.firstRates[name]); rate >= minRate; {
		result, err := runTrial(ctx, o, stores[name], int(rate))
		if err != nil {
			return 0, err
		}
		fmt.Fprintln(os.Stderr, name, result)
		if result.failedCount == 0 && result.p99 <= o.latencyLimit {
			passedRate, capacity = rate, result.appliedRate
		} else {
			failedRate = rate
		}
		switch {
		case o.isSingleTrial || failedRate > 0 && failedRate <= passedRate*searchPrecision:
			return capacity, nil
		case failedRate == 0:
			rate *= searchFactor
		case passedRate == 0:
			rate /= searchFactor
		default:
			rate = math.Sqrt(passedRate * failedRate)
		}
	}
	return 0, nil
}
