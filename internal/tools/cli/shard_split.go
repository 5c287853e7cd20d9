package cli

import (
	"context"
	"io"
	"slices"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

func newShardSplitCommand(options *globalOptions) *cobra.Command {
	var (
		request  pb.SplitShardRequest
		keyTexts []string
		cut      string
		copyRate byteSize
		detach   bool
		encoding *argumentEncoding
	)
	command := &cobra.Command{
		Use:   "split SHARD_ID",
		Short: "Split a shard while it serves",
		Long: `Split a shard while it serves, and show progress until its children do. One split
makes up to 64 children, with one cut and one pause.

Without --at, the keys divide recent load evenly, or the size of an idle shard.
Ctrl-C stops the progress display, not the split; "split abort" does that.`,
		Example: `  splitkv shard split 7 --parts 16
  splitkv shard split 7 --at seat/e42/ --at seat/e43/`,
		Args: cobra.ExactArgs(1),
		RunE: options.withShard(func(command *cobra.Command, admin *adminclient.Client, shardID uint64) (err error) {
			request.ShardId, request.CopyBytesPerSecond = shardID, uint64(copyRate)
			if request.Cut, err = parseCut(cut, copyRate); err != nil {
				return err
			}
			if command.Flags().Changed("parts") && (request.PartCount < 2 || request.PartCount > pb.MaxSplitChildren) {
				return newUsageError("--parts is %d; expected 2 to %d", request.PartCount, pb.MaxSplitChildren)
			}
			if err := setSplitKeys(&request, keyTexts, encoding); err != nil {
				return err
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
	flags.StringArrayVar(&keyTexts, "at", nil, "first key of a child, not inside a partition; repeat it for more children")
	flags.Uint32Var(&request.PartCount, "parts", 0, "number of children, from 2 (the default) to 64; fewer if the partitions allow no more")
	command.MarkFlagsMutuallyExclusive("at", "parts")
	flags.StringVar(&cut, "cut", "link", "link shares the parent's files; copy rewrites its rows")
	flags.Var(&copyRate, "copy-rate", "bytes per second of a copy cut on each replica")
	flags.BoolVar(&request.DryRun, "dry-run", false, "run the checks and show the keys and the expected duration, but change nothing")
	flags.BoolVar(&request.Verify, "verify", false, "compare the children with the parent, row by row, on every replica")
	flags.BoolVar(&detach, "detach", false, "return once the split has begun")
	encoding = addEncodingFlag(command)
	completeFlag(command, "cut", "link", "copy")
	return command
}

func setSplitKeys(request *pb.SplitShardRequest, texts []string, encoding *argumentEncoding) error {
	if err := encoding.decodeList(texts); err != nil {
		return err
	}
	if slices.Contains(texts, "") {
		return newUsageError("--at is empty")
	}
	splitKeys, err := parseSplitKeys(texts)
	request.SetKeys(splitKeys)
	return err
}

func getClusterVersion(ctx context.Context, admin *adminclient.Client) (ids.ClusterVersion, error) {
	cluster, err := admin.GetCluster(ctx, &pb.GetClusterRequest{})
	return ids.DecodeClusterVersion(cluster.GetClusterVersion()), err
}

// parseCut reads --cut, and checks --copy-rate against it.
func parseCut(name string, copyRate byteSize) (pb.Cut, error) {
	switch {
	case name == "copy":
		return pb.Cut_CUT_COPY, nil
	case name != "link":
		return 0, newUsageError("--cut is %q; expected link or copy", name)
	case copyRate > 0:
		return 0, newUsageError("--copy-rate needs --cut copy")
	}
	return pb.Cut_CUT_LINK, nil
}
