// Command peers compares splitkv with etcd on one machine, under the same
// workload, driver and checker, on the same cores and with fsync on. It finds
// each store's highest rate within the same p99 limit; splitkv must also split
// its shard during each trial. Run it on Linux, from its own directory:
//
//	go run . --cores-per-node 8
//
// It is a module of its own, so that no other store is a dependency of splitkv.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/bench/peers/internal/servers"
	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

type comparison struct {
	options               bench.Options
	etcdRate, splitkvRate float64
	repeatCount           int
	jsonPath              string
}

// round is one search for each store.
type round struct {
	Etcd    *bench.Capacity `json:"etcd"`
	SplitKV *bench.Capacity `json:"splitkv"`
}

type eventPrinter struct{}

func (eventPrinter) ObserveEvent(message string)                      { fmt.Fprintln(os.Stderr, message) }
func (eventPrinter) ObserveSecond(bench.Second, *pb.GetSplitResponse) {}

func main() {
	c := comparison{options: bench.NewOptions()}
	c.options.Observer, c.options.Local.NodeCount = eventPrinter{}, servers.Count
	pflag.IntVar(&c.options.Local.CoresPerNode, "cores-per-node", 4, "cores of each server; the driver gets the rest")
	pflag.StringVar(&c.options.Mix, "mix", "single-key", "a mix without TTLs and increments, which etcd lacks")
	pflag.IntVar(&c.options.ConnectionCount, "connections", c.options.ConnectionCount, "client connections")
	pflag.Int64Var(&c.options.ShardBytes, "preload-bytes", c.options.ShardBytes, "keys and values preloaded for each trial")
	pflag.DurationVar(&c.options.Duration, "duration", 10*time.Second, "length of each trial")
	pflag.DurationVar(&c.options.SurgeAt, "surge-at", 0, "start of the trial's rate (default a tenth of --duration)")
	pflag.DurationVar(&c.options.SplitAt, "split-at", 0, "when splitkv splits (default two fifths of --duration)")
	pflag.Uint32Var(&c.options.InitialPartCount, "initial-parts", 1, "shards into which splitkv is split halfway to --surge-at")
	pflag.DurationVar(&c.options.LatencyLimit, "p99-limit", c.options.LatencyLimit, "limit on every second's p99")
	pflag.BoolVar(&c.options.AllowSlowSeconds, "allow-slow-seconds", false,
		"limit only each trial's overall p99, which ignores etcd's periodic stalls")
	pflag.Float64Var(&c.etcdRate, "etcd-rate", 12_000, "first rate tried on etcd")
	pflag.Float64Var(&c.splitkvRate, "splitkv-rate", 120_000, "first rate tried on splitkv")
	pflag.IntVar(&c.options.WatcherCount, "watchers", 0, "run this many watchers at the first rates, without a search, and print each result as JSON")
	pflag.IntVar(&c.repeatCount, "repeats", 3, "searches of each store, in alternation")
	pflag.StringVar(&c.jsonPath, "json", "", "file for every trial and each best run")
	watchedAddresses := pflag.StringSlice("watch-etcd", nil, "run the watchers of a trial, which starts this process")
	pflag.Lookup("watch-etcd").Hidden = true
	pflag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if len(*watchedAddresses) > 0 {
		err = serveEtcdWatchers(ctx, *watchedAddresses)
	} else {
		err = c.compareStores(ctx)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func (c *comparison) compareStores(ctx context.Context) error {
	mix, err := workload.FindMix(c.options.Mix)
	switch {
	case err != nil:
		return err
	case !mix.IsPortable():
		return fmt.Errorf("mix %s uses TTLs or increments, which etcd's transactions lack", mix.Name)
	case c.repeatCount < 1 || c.options.Local.CoresPerNode < 1:
		return errors.New("--repeats and --cores-per-node must be positive")
	}
	directory, err := os.MkdirTemp("", "splitkv-peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	etcd, err := newEtcdLauncher(filepath.Join(directory, "etcd"), c.options.Local.CoresPerNode)
	if err != nil {
		return err
	}
	c.options.Local.Binary = filepath.Join(directory, "splitkv")
	err = errors.Join(buildBinary(ctx, ".", "go.etcd.io/etcd/server/v3", etcd.binary),
		buildBinary(ctx, "../..", "./cmd/splitkv", c.options.Local.Binary))
	if err != nil {
		return err
	}
	if c.options.WatcherCount > 0 {
		return c.compareWatches(ctx, etcd)
	}
	rounds := make([]round, c.repeatCount)
	for index := range rounds {
		if rounds[index].Etcd, err = c.findCapacity(ctx, "etcd", c.etcdRate, etcd.runTrial); err != nil {
			return err
		}
		if rounds[index].SplitKV, err = c.findCapacity(ctx, "splitkv", c.splitkvRate, bench.Run); err != nil {
			return err
		}
	}
	if err := c.printRounds(rounds); err != nil || c.jsonPath == "" {
		return err
	}
	encoded, err := json.Marshal(rounds)
	if err != nil {
		return err
	}
	return os.WriteFile(c.jsonPath, encoded, 0o644)
}

func (c *comparison) compareWatches(ctx context.Context, etcd *etcdLauncher) error {
	for trial := range 2 * c.repeatCount {
		options, store, runTrial := c.options, "etcd", etcd.runTrial
		if options.Rate = c.etcdRate; trial%2 == 1 {
			options.Rate, store, runTrial = c.splitkvRate, "splitkv", bench.Run
		}
		result, err := runTrial(ctx, options)
		if err != nil {
			return fmt.Errorf("%s: %w", store, err)
		}
		if err := json.NewEncoder(os.Stdout).Encode(map[string]*bench.Result{store: result}); err != nil {
			return err
		}
	}
	return nil
}

func buildBinary(ctx context.Context, moduleDirectory, mainPackage, path string) error {
	if output, err := exec.CommandContext(ctx, "go", "build", "-C", moduleDirectory, "-o", path,
		mainPackage).CombinedOutput(); err != nil {
		return fmt.Errorf("build %s (run this command in bench/peers): %w: %s", mainPackage, err, output)
	}
	return nil
}

func (c *comparison) findCapacity(
	ctx context.Context, store string, rate float64,
	runTrial func(context.Context, bench.Options) (*bench.Result, error),
) (*bench.Capacity, error) {
	options := c.options
	options.Rate = rate
	options.Observer.ObserveEvent("== " + store)
	capacity, err := bench.FindCapacity(ctx, options, runTrial)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", store, err)
	}
	if capacity.ViolationCount > 0 {
		return nil, fmt.Errorf("%s: %d violations: %+v", store, capacity.ViolationCount, capacity.Violations)
	}
	return capacity, nil
}

func (c *comparison) printRounds(rounds []round) error {
	window := "every second's"
	if c.options.AllowSlowSeconds {
		window = "overall"
	}
	fmt.Printf("%s mix, %d cores a server, %d connections, %s p99 within %v\n",
		c.options.Mix, c.options.Local.CoresPerNode, c.options.ConnectionCount, window, c.options.LatencyLimit)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROUND\tSTORE\tPER SECOND\tP99 MS\tWORST SECOND MS\tCPU US/WRITE")
	var etcdRates, splitkvRates []float64
	for index, round := range rounds {
		printRow := func(store string, c *bench.Capacity) {
			fmt.Fprintf(table, "%d\t%s\t%.0f\t%.1f\t%.1f\t%.1f\n",
				index+1, store, c.PerSecond, c.P99Ms, c.WorstSecondP99Ms, c.ServerCPUUsPerWrite)
		}
		printRow("etcd", round.Etcd)
		printRow("splitkv", round.SplitKV)
		etcdRates, splitkvRates = append(etcdRates, round.Etcd.PerSecond), append(splitkvRates, round.SplitKV.PerSecond)
	}
	slices.Sort(etcdRates)
	slices.Sort(splitkvRates)
	fmt.Fprintf(table, "splitkv / etcd: %s (medians), %s (splitkv's worst against etcd's best)\n",
		formatRatio(splitkvRates[len(rounds)/2], etcdRates[len(rounds)/2]), formatRatio(splitkvRates[0], slices.Max(etcdRates)))
	return table.Flush()
}

func formatRatio(splitkvRate, etcdRate float64) string {
	if etcdRate == 0 {
		return "undefined, as etcd held no rate"
	}
	return fmt.Sprintf("%.1fx", splitkvRate/etcdRate)
}
