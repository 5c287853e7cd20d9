package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

func newSplitCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "split", Short: "Inspect, pace and abort splits"}
	command.AddCommand(newSplitStatusCommand(options), newSplitAbortCommand(options), newSplitListCommand(options),
		newSplitUpdateCommand(options))
	return command
}

func newSplitStatusCommand(options *globalOptions) *cobra.Command {
	var wait bool
	command := &cobra.Command{
		Use:   "status [SPLIT_ID]",
		Short: "Show a split's progress on each replica (default: the newest split)",
		Args:  cobra.MaximumNArgs(1),
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
			splitID, err := selectSplit(command.Context(), admin, arguments)
			if err != nil {
				return err
			}
			if wait {
				return followSplit(command, options, admin, splitID)
			}
			response, err := admin.GetSplit(command.Context(), &pb.GetSplitRequest{SplitId: splitID})
			if err != nil {
				return err
			}
			return printSplit(command, options, response)
		}),
	}
	command.Flags().BoolVar(&wait, "wait", false, "follow the split to its end, and exit as the shard split command does")
	return command
}

func selectSplit(ctx context.Context, admin *adminclient.Client, arguments []string) (uint64, error) {
	if len(arguments) > 0 {
		return parseID("SPLIT_ID", arguments[0])
	}
	listing, err := admin.ListSplits(ctx, &pb.ListSplitsRequest{})
	if err != nil {
		return 0, err
	}
	if len(listing.Splits) == 0 {
		return 0, withExitCode(exitNotFound, errors.New("the cluster has recorded no split"))
	}
	return listing.Splits[0].Id, nil
}

func newSplitAbortCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "abort SPLIT_ID",
		Short: "Abort a split that has not cut over; the parent keeps serving",
		Args:  cobra.ExactArgs(1),
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
			splitID, err := parseID("SPLIT_ID", arguments[0])
			if err != nil {
				return err
			}
			response, err := admin.AbortSplit(command.Context(), &pb.AbortSplitRequest{SplitId: splitID})
			if err != nil {
				return err
			}
			return printSplit(command, options, response)
		}),
	}
}

func newSplitUpdateCommand(options *globalOptions) *cobra.Command {
	var copyRate byteSize
	command := &cobra.Command{
		Use:   "update SPLIT_ID --copy-rate RATE",
		Short: "Change the pace of a running copy cut",
		Args:  cobra.ExactArgs(1),
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
			splitID, err := parseID("SPLIT_ID", arguments[0])
			if err != nil {
				return err
			}
			response, err := admin.SetCopyRate(command.Context(), &pb.SetCopyRateRequest{SplitId: splitID, CopyBytesPerSecond: uint64(copyRate)})
			if err != nil {
				return err
			}
			return printSplit(command, options, response)
		}),
	}
	command.Flags().Var(&copyRate, "copy-rate", "bytes per second of the copy on each replica")
	command.MarkFlagsOneRequired("copy-rate")
	return command
}

func newSplitListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List recent splits, newest first",
		Args:  cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			listing, err := admin.ListSplits(command.Context(), &pb.ListSplitsRequest{})
			if err != nil {
				return err
			}
			if cluster, err := admin.GetCluster(command.Context(), &pb.GetClusterRequest{}); err != nil || cluster.SystemLeaderNodeId == 0 {
				fmt.Fprintln(command.ErrOrStderr(), "The system shard does not answer, so only the splits that the shards' leaders know may be listed.")
			}
			return options.printResult(command, listing, func(output io.Writer) {
				printRow(output, "SPLIT", "STATE", "PARENT", "CHILDREN", "KEY", "CUT", "ORIGIN", "BEGAN", "TOOK", "ABORT REASON")
				for _, split := range listing.Splits {
					origin := "manual"
					if split.Automatic {
						origin = "automatic"
					}
					printRow(output, split.Id, enumname.Format(split.State), describeParentIDs(split, ","),
						describeChildIDs(split, ","), describeSplitKeys(split),
						formatCut(split.Cut), origin, ids.Timestamp(split.BeginTimeMicros).Time().Format(time.RFC3339),
						formatSplitDuration(split), split.AbortReason)
				}
			})
		}),
	}
}

// followSplit shows a split's progress until it ends, and prints the result.
func followSplit(command *cobra.Command, options *globalOptions, admin *adminclient.Client, splitID uint64) error {
	response, err := waitForSplit(command, admin, splitID)
	if err != nil {
		return err
	}
	if err := printSplit(command, options, response); err != nil {
		return err
	}
	return checkSplitOutcome(response)
}

func waitForSplit(command *cobra.Command, admin *adminclient.Client, splitID uint64) (*pb.GetSplitResponse, error) {
	progress := newProgressPrinter(command)
	defer progress.clear()
	response, err := admin.WaitForSplit(command.Context(), splitID, func(response *pb.GetSplitResponse) {
		progress.print(describeSplitProgress(response))
	})
	if err != nil {
		return nil, fmt.Errorf("stopped following split %d, which continues; see `splitkv split status %[1]d`: %w", splitID, err)
	}
	return response, nil
}

func checkSplitOutcome(response *pb.GetSplitResponse) error {
	if split := response.Split; split.State == pb.Split_STATE_ABORTED {
		return withExitCode(exitSplitAborted, fmt.Errorf("%s %d aborted: %s", split.GetNoun(), split.Id, split.AbortReason))
	}
	return checkVerifications(response.Verifications)
}
