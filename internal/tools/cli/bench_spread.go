package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/bench/spread"
)

func newBenchSpreadCommand(options *globalOptions) *cobra.Command {
	const maxRate = 1e8
	load := spread.Options{Seed: uint64(rand.Uint32())}
	command := &cobra.Command{
		Use:   "spread",
		Short: "Write evenly to every shard from a new client, and check every answer",
		Long: `Offer conditional writes to all shards in an open loop, from one client that starts
with no route and no connection, and check every answer and the final state. The
rows have a TTL of --duration plus an hour. Exits with 9 on a violation.`,
		Args: cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			if isValid := load.Rate >= 1 && load.Rate <= maxRate && load.Duration > 0; !isValid {
				return newUsageError("--rate is %v and --duration is %v; expected 1 to %.0f writes/s and a positive duration",
					load.Rate, load.Duration, maxRate)
			}
			if isValid := load.SurgeRate >= 1 && load.SurgeRate <= maxRate && load.SurgeTime >= 0 && load.SurgeDuration > 0; !isValid && load.SurgeRate != 0 {
				return newUsageError("--surge-rate is %v, --surge-at is %v and --surge-duration is %v; expected 1 to %.0f writes/s, no negative time and a positive duration",
					load.SurgeRate, load.SurgeTime, load.SurgeDuration, maxRate)
			}
			ctx := command.Context()
			listing, err := pb.NewKVClient(admin).GetRoutes(ctx, &pb.GetRoutesRequest{})
			if err != nil {
				return err
			}
			load.Timeout = options.commandTimeout
			return options.withClient(ctx, client.Config{}, func(store *client.Client) error {
				result, err := spread.Run(ctx, store, listing.Routes, load)
				if result == nil {
					return err
				}
				err = errors.Join(err, options.printResult(command, result, func(output io.Writer) { printSpreadResult(output, result) }))
				if result.ViolationCount > 0 {
					return withExitCode(exitViolation, fmt.Errorf("the checker found %d violations", result.ViolationCount))
				}
				return err
			})
		}),
	}
	command.Flags().Float64Var(&load.Rate, "rate", 2000, "writes a second over all shards")
	command.Flags().DurationVar(&load.Duration, "duration", 30*time.Second, "how long to offer load")
	command.Flags().Float64Var(&load.SurgeRate, "surge-rate", 0, "writes a second during a surge (default: no surge)")
	command.Flags().DurationVar(&load.SurgeTime, "surge-at", 10*time.Second, "when the surge begins")
	command.Flags().DurationVar(&load.SurgeDuration, "surge-duration", 10*time.Second, "how long the surge lasts")
	return command
}

func printSpreadResult(output io.Writer, result *spread.Result) {
	printInterval := func(label any, interval spread.Interval) {
		printRow(output, label, interval.AppliedCount, interval.FailedCount, interval.UnknownCount,
			fmt.Sprintf("%.1f", interval.P50Ms), fmt.Sprintf("%.1f", interval.P99Ms))
	}
	printRow(output, "SECOND", "APPLIED", "FAILED", "UNKNOWN", "P50 MS", "P99 MS")
	for index, second := range result.Seconds {
		printInterval(index+1, second)
	}
	printInterval("all", result.Interval)
	fmt.Fprintf(output, "\nChecked %d keys in %d shards. Violations: %d.\n",
		result.CheckedKeyCount, result.ShardCount, result.ViolationCount)
	for _, violation := range result.Violations {
		fmt.Fprintln(output, violation)
	}
	for _, reason := range slices.Sorted(maps.Keys(result.Failures)) {
		fmt.Fprintf(output, "%d requests ended with %s: %s\n", result.Failures[reason].Count, reason, result.Failures[reason].Example)
	}
}
