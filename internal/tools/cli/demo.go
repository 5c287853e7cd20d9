package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench"
)

// newDemoOptions returns an on-sale that two cores can serve. Its copy cut is
// paced so that the split lasts long enough to watch.
func newDemoOptions() bench.Options {
	options := bench.NewOptions()
	options.Local.NodeCount = 3
	options.Local.FreezeAutomation = true
	options.ShardBytes, options.ConnectionCount = 24<<20, 8
	options.Mix, options.BaseRate, options.Rate = "checkout", 200, 2000
	options.SurgeAt, options.SplitAt, options.Duration = time.Second, 3*time.Second, 8*time.Second
	options.Cut, options.CopyBytesPerSecond, options.Verify = pb.Cut_CUT_COPY, 12<<20, true
	return options
}

func newDemoCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run a ticket on-sale on three local nodes and split its shard live",
		Long: `Start three node processes in a temporary directory, run a short on-sale, split
the hot shard while it takes writes, check every answer and row, and remove
everything again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			demo := newDemoOptions()
			demo.Observer = &benchPrinter{output: command.ErrOrStderr()}
			demo.Observer.ObserveEvent("A concert goes on sale, and its shard is split while buyers check out.\n")
			result, err := bench.Run(command.Context(), demo)
			if err != nil {
				return err
			}
			err = options.printResult(command, result, func(output io.Writer) {
				fmt.Fprintln(output)
				printBenchTraffic(output, result)
				printBenchVerdict(output, result)
			})
			switch {
			case result.ViolationCount > 0:
				return newViolationError(result)
			case result.SplitState != bench.SplitCompleted:
				return withExitCode(exitSplitAborted, fmt.Errorf("the split did not complete: %s", result.SplitState))
			}
			return err
		},
	}
}
