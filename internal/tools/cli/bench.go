package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/platform/heap"
	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/internal/tools/bench/watchcheck"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

func newBenchCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "bench", Short: "Measure a cluster under a checked workload"}
	command.AddCommand(newBenchOnSaleCommand(options), newBenchSpreadCommand(options), newBenchWatchersCommand(options))
	return command
}

func newBenchWatchersCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "watchers", Short: "Run the watchers of `bench onsale`, which starts this command", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			tlsConfig, err := options.loadTLS()
			if err != nil {
				return err
			}
			return watchcheck.Serve(command.Context(), command.InOrStdin(), command.OutOrStdout(), bench.PinProcess, func() (watchcheck.Source, error) {
				return client.New(command.Context(), client.Config{Endpoints: options.endpoints, TLS: tlsConfig, ClusterID: options.clusterID})
			})
		},
	}
}

// onSaleFlags are the flags of `bench onsale`. Results of different versions
// are compared by command line, so a flag never changes its name or meaning.
type onSaleFlags struct {
	bench.Options
	cut          string
	findCapacity bool
	plotPath     string
}

func newBenchOnSaleCommand(options *globalOptions) *cobra.Command {
	flags := &onSaleFlags{Options: bench.NewOptions()}
	command := &cobra.Command{
		Use:   "onsale",
		Short: "Serve a ticket on-sale, split its shard under load, and check every answer",
		Long: `Preload a shard, offer it a base rate and then a surge in an open loop, split it
under that load, and check every answer and the final state. The load continues
past --duration until the split has ended. Exits with 9 on a violation.`,
		Example: `  splitkv bench onsale --local-nodes 3 --rate 60000 --connections 64 --shard-size 2GiB
  splitkv bench onsale --local-nodes 3 --faults kill-leader,pause --plot faults.svg
  splitkv bench onsale --endpoints 127.0.0.1:7400 --mix failed-holds --output json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runOnSale(command, options) },
	}
	command.Flags().SortFlags = false
	flags.addLoadFlags(command.Flags())
	flags.addSplitFlags(command.Flags())
	flags.addLocalFlags(command.Flags())
	command.MarkFlagsMutuallyExclusive("find-capacity", "start-at")
	completeFlag(command, "mix", workload.ListMixNames()...)
	completeFlag(command, "faults", bench.ListFaultNames()...)
	completeFlag(command, "cut", "link", "copy")
	completeFlag(command, "interface", bench.ListInterfaceNames()...)
	return command
}

func (f *onSaleFlags) addLoadFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&f.Rate, "rate", f.Rate, "writes per second offered to each on-sale during the surge")
	flags.Float64Var(&f.BaseRate, "base-rate", f.BaseRate, "writes per second before the surge")
	flags.IntVar(&f.ConnectionCount, "connections", f.ConnectionCount,
		"independent clients, each with its own connections and routes")
	flags.Var((*byteSize)(&f.ShardBytes), "shard-size", "keys and values preloaded for each on-sale")
	flags.DurationVar(&f.Duration, "duration", f.Duration, "length of the load, base rate included")
	flags.DurationVar(&f.SurgeAt, "surge-at", 0, "start of the surge (default a tenth of --duration, at most 5s)")
	flags.DurationVar(&f.SurgeEnd, "surge-end", 0, "when the base rate applies again (default the end of the run)")
	flags.IntVar(&f.CallerCount, "callers", 0, "callers that each send a request as soon as their last one ends, in place of --rate")
	flags.IntVar(&f.ScannerCount, "scanners", 0, "callers that each scan 1,500 rows as soon as their last scan ends")
	flags.Float64Var(&f.ScanRate, "scan-rate", 0, "scans of 1,500 rows per second during the surge")
	flags.DurationVar(&f.ScanTimeout, "scan-timeout", f.ScanTimeout, "timeout of those scans")
	flags.IntVar(&f.WatcherCount, "watchers", 0, "watchers of one section each, or 1 of the whole sale; their events are checked and timed")
	flags.StringVar(&f.Mix, "mix", f.Mix, "traffic: "+strings.Join(workload.ListMixNames(), ", "))
	flags.Uint64Var(&f.Seed, "seed", 0, "selects keys, values and arrivals (default random)")
	flags.StringVar(&f.KeyPrefix, "key-prefix", "", "start of every key; must be unused (default made from the seed)")
	flags.IntVar(&f.SaleCount, "onsales", f.SaleCount, "simultaneous on-sales, each on a shard of its own")
	flags.Float64Var(&f.NeighborRate, "neighbor-rate", 0, "writes per second on a quiet shard that is measured apart")
	flags.IntVar(&f.Background.ShardCount, "background-shards", 0, "other shards that carry a steady load, which is measured apart")
	flags.Float64Var(&f.Background.Rate, "background-rate", f.Background.Rate, "writes per second on each background shard")
	flags.Var((*byteSize)(&f.Background.ShardBytes), "background-shard-size", "keys and values preloaded for each background shard")
	flags.StringVar(&f.Interface, "interface", f.Interface,
		"stream (the Go client); or, without routes or retries, unary (plain gRPC) or frames (a lean client)")
	flags.BoolVar(&f.NaiveClients, "naive-clients", false, "retry at once, to provoke a retry storm")
	flags.DurationVar(&f.ReconnectAt, "reconnect-at", 0, "when every client is replaced by a new one at once")
	flags.DurationVar(&f.RequestTimeout, "request-timeout", f.RequestTimeout,
		"timeout of a request, retries included; shorten it to measure overload")
	flags.IntVar(&f.MaxInFlight, "max-in-flight", f.MaxInFlight, "most unanswered requests, which bounds the driver's memory")
	flags.TimeVar(&f.StartTime, "start-at", time.Time{}, []string{time.RFC3339},
		"RFC 3339 time at which the load starts, to align several drivers")
	flags.DurationVar(&f.LatencyLimit, "p99-limit", f.LatencyLimit, "latency limit for capacity, relief and recovery")
	flags.BoolVar(&f.findCapacity, "find-capacity", false, "search from --rate for the highest rate that is held")
	flags.StringVar(&f.plotPath, "plot", "", "SVG file for a plot of throughput and latency")
	flags.StringVar(&f.ProfileDirectory, "cpu-profile-dir", "", "directory for CPU profiles of the driver and local nodes")
}

func (f *onSaleFlags) addSplitFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&f.SplitAt, "split-at", 0, "when to split (default two fifths of --duration)")
	flags.BoolVar(&f.NoSplit, "no-split", false, "request no split; automatic ones may still happen")
	flags.Uint32Var(&f.InitialPartCount, "initial-parts", 1, "shards into which the first on-sale is split halfway to --surge-at")
	flags.Uint32Var(&f.PartCount, "parts", 0, "number of children of each split (default 2)")
	flags.StringVar(&f.cut, "cut", "link", "how the split cuts its snapshot: link or copy")
	flags.Var((*byteSize)(&f.CopyBytesPerSecond), "copy-rate", "bytes per second of a copy cut (default the node's)")
	flags.BoolVar(&f.Verify, "verify", false, "also compare parent and children on every replica")
	flags.DurationVar(&f.SplitTimeout, "split-timeout", f.SplitTimeout, "longest wait for a split to end")
	flags.IntVar(&f.MoveCount, "moves", 0, "replicas of each child that then move to spare nodes")
	flags.StringSliceVar(&f.Faults, "faults", nil,
		"faults, each inside a split of its own unless --no-split: "+strings.Join(bench.ListFaultNames(), ", "))
	flags.DurationVar(&f.FaultDelay, "fault-delay", 0, "time from a split's begin to its fault")
	flags.DurationVar(&f.FaultDuration, "fault-duration", f.FaultDuration, "time from a fault to its repair")
}

func (f *onSaleFlags) addLocalFlags(flags *pflag.FlagSet) {
	local := &f.Local
	flags.IntVar(&local.NodeCount, "local-nodes", 0,
		"start this many nodes instead of using --endpoints; those beyond 3 are spare")
	flags.IntVar(&local.CoresPerNode, "cores-per-node", 0, "pin each local node to this many cores, and the driver to the rest")
	flags.IntVar(&local.ShardCount, "shards", 0, "add idle shards until the local cluster has this many")
	flags.BoolVar(&local.TLS, "tls", false, "use mutual TLS in the local cluster")
	flags.Var((*byteSize)(&local.DiskBytesPerSecond), "disk-throttle", "bytes per second of each local node's disk")
	flags.UintVar(&local.PacketsPerSecond, "packet-rate", 0, "packets per second that each local node can send")
	flags.BoolVar(&local.SharePreload, "share-preload", false,
		"write the preload once, as files that all local replicas hard-link")
	flags.BoolVar(&local.FreezeAutomation, "freeze-automation", false, "turn off automatic splits and moves in the local cluster")
	flags.StringArrayVar(&local.NodeArguments, "node-arg", nil,
		"argument for every local node, such as --node-arg=--cache-size=1GiB")
	flags.StringVar(&local.ParentDirectory, "data-dir", "",
		"where the local cluster's directory is created (default the temporary directory)")
	flags.BoolVar(&local.KeepData, "keep-data", false, "keep the local cluster's data and logs")
}

func (f *onSaleFlags) runOnSale(command *cobra.Command, options *globalOptions) (err error) {
	heap.UseHugePages()
	diskio.GrowFileTable()
	if f.Cut, err = parseCut(f.cut, byteSize(f.CopyBytesPerSecond)); err != nil {
		return err
	}
	if err := f.Validate(); err != nil {
		return withExitCode(exitUsage, err)
	}
	if f.TLS, err = options.loadTLS(); err != nil {
		return err
	}
	f.Endpoints, f.ClusterID, f.Observer = options.endpoints, options.clusterID, &benchPrinter{output: command.ErrOrStderr()}
	f.TLSFiles = bench.TLSFiles{CA: options.caFile, Cert: options.certFile, Key: options.keyFile}
	var result *bench.Result
	if f.findCapacity {
		capacity, searchErr := bench.FindCapacity(command.Context(), f.Options, bench.Run)
		if searchErr != nil {
			return searchErr
		}
		result = capacity.Result
		err = options.printResult(command, capacity, func(output io.Writer) { printCapacity(output, capacity) })
	} else if result, err = bench.Run(command.Context(), f.Options); err == nil {
		err = options.printResult(command, result, func(output io.Writer) { printBenchResult(output, result) })
	}
	if err == nil && f.plotPath != "" {
		err = os.WriteFile(f.plotPath, result.PlotSVG(), 0o644)
	}
	if result != nil && result.ViolationCount > 0 {
		return newViolationError(result)
	}
	if err == nil && f.Verify {
		if err := result.CheckVerified(); err != nil {
			return withExitCode(exitUnavailable, err)
		}
	}
	return err
}

func newViolationError(result *bench.Result) error {
	return withExitCode(exitViolation, fmt.Errorf("the checker found %d violations with seed %d",
		result.ViolationCount, result.Seed))
}
