package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

func newShardSplitCommand(options *globalOptions) *cobra.Command {
	var (
		request  pb.SplitShardRequest
		key, cut string
		copyRate byteSize
		detach   bool
		encoding *argumentEncoding
	)
	command := &cobra.Command{
		Use:   "split SHARD_ID",
		Short: "Split a shard in two while it serves",
		Long: `Split a shard in two while it serves, and show progress until both children do.

Without --at, the key is the median of recent load, or of size on an idle shard.
Ctrl-C stops the progress display, not the split; "split abort" does that.`,
		Args: cobra.ExactArgs(1),
		RunE: options.withShard(func(command *cobra.Command, admin *adminclient.Client, shardID uint64) (err error) {
			if err := encoding.decodeInPlace(&key); err != nil {
				return err
			}
			request.ShardId, request.Key, request.CopyBytesPerSecond = shardID, []byte(key), uint64(copyRate)
			if request.Cut, err = parseCut(cut, copyRate); err != nil {
				return err
			}
			if key == "" && command.Flags().Changed("at") {
				return newUsageError("--at is empty")
			}
			response, err := admin.SplitShard(command.Context(), &request)
			if err != nil {
				return err
			}
			if !request.DryRun && !detach {
				return followSplit(command, options, admin, response.Split.Id)
			}
			return options.printResult(command, response, func(output io.Writer) {
				printSplitPlan(output, response, request.DryRun)
			})
		}),
	}
	flags := command.Flags()
	flags.StringVar(&key, "at", "", "first key of the right child; must not be inside a partition")
	flags.StringVar(&cut, "cut", "link", "link shares the parent's files; copy rewrites its rows")
	flags.Var(&copyRate, "copy-rate", "bytes per second of a copy cut on each replica")
	flags.BoolVar(&request.DryRun, "dry-run", false, "run the checks and show the key, but change nothing")
	flags.BoolVar(&request.Verify, "verify", false, "compare the children with the parent, row by row, on every replica")
	flags.BoolVar(&detach, "detach", false, "return once the split has begun")
	encoding = addEncodingFlag(command)
	completeFlag(command, "cut", "link", "copy")
	return command
}

func printSplitPlan(output io.Writer, response *pb.SplitShardResponse, isDryRun bool) {
	split := response.Split
	if isDryRun {
		fmt.Fprintf(output, "Shard %d would split at %s (%s cut). Nothing changed.\n",
			split.ParentId, quoteKey(split.Key), formatCut(split.Cut))
	} else {
		fmt.Fprintf(output, "Split %d of shard %d began at %s. Follow it with: splitkv split status %[1]d --wait\n",
			split.Id, split.ParentId, quoteKey(split.Key))
	}
	if share := response.LeftLoadShare; share != nil {
		fmt.Fprintf(output, "Recent load divides %s left, %s right.\n", formatPercent(*share), formatPercent(1-*share))
	}
}
