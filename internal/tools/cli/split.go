package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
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
			return options.printResult(command, listing, func(output io.Writer) {
				printRow(output, "SPLIT", "STATE", "PARENT", "CHILDREN", "KEY", "CUT", "ORIGIN", "BEGAN", "TOOK", "ABORT REASON")
				for _, split := range listing.Splits {
					origin := "manual"
					if split.Automatic {
						origin = "automatic"
					}
					printRow(output, split.Id, formatEnum(split.State), split.ParentId,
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
		return withExitCode(exitSplitAborted, fmt.Errorf("split %d aborted: %s", split.Id, split.AbortReason))
	}
	return checkVerifications(response.Verifications)
}

// describeSplitProgress returns one line about a split, from its leader's view.
func describeSplitProgress(response *pb.GetSplitResponse) string {
	split := response.Split
	prefix := fmt.Sprintf("split %d: ", split.Id)
	switch {
	case split.State == pb.Split_STATE_COMPLETED && !response.ChildrenServing:
		return prefix + "cut over; waiting for the children's leaders"
	case split.State == pb.Split_STATE_COMPLETED && split.Verify:
		return prefix + "children serve; comparing them with the parent"
	case split.State != pb.Split_STATE_RUNNING || len(response.Progress) == 0:
		return prefix + formatEnum(split.State)
	}
	readyCount := 0
	for _, progress := range response.Progress {
		if progress.Phase == pb.SplitPhase_SPLIT_PHASE_READY {
			readyCount++
		}
	}
	leader := response.Progress[0]
	if leader.WaitingFor != "" {
		prefix += "waiting for " + leader.WaitingFor + "; "
	}
	if leader.SecondsUntilCap != nil && *leader.SecondsUntilCap < leader.GetSecondsLeft() {
		prefix += "the buffer's cap will abort it in " + formatSeconds(leader.SecondsUntilCap) + "; "
	}
	return prefix + fmt.Sprintf("%s, backlog %s, replay %s against arrival %s, %d of %d replicas ready, time left %s",
		formatPhase(leader), humanize.IBytes(leader.BacklogBytes), formatByteRate(leader.ReplayBytesPerSecond),
		formatByteRate(leader.ArrivalBytesPerSecond), readyCount, max(len(split.NodeIds), len(response.Progress)),
		formatSeconds(leader.SecondsLeft))
}

func printSplit(command *cobra.Command, options *globalOptions, response *pb.GetSplitResponse) error {
	return options.printResult(command, response, func(output io.Writer) {
		split := response.Split
		fmt.Fprintf(output, "Split %d of shard %d at %s (%s cut) ",
			split.Id, split.ParentId, describeSplitKeys(split), formatCut(split.Cut))
		switch split.State {
		case pb.Split_STATE_COMPLETED:
			fmt.Fprintf(output, "completed in %s: shards %s\n", formatSplitDuration(split), describeChildIDs(split, " and "))
		case pb.Split_STATE_ABORTED:
			fmt.Fprintf(output, "aborted: %s\n", split.AbortReason)
		default:
			fmt.Fprintln(output, "is running")
		}
		if len(response.Progress) > 0 {
			printRow(output, "NODE", "PHASE", "BACKLOG", "REPLAY", "ARRIVAL", "BUFFER MEMORY",
				"BUFFER DISK", "TIME LEFT", "TIME TO CAP", "WAITING FOR", "ERROR")
		}
		for _, progress := range response.Progress {
			printRow(output, progress.NodeId, formatPhase(progress), humanize.IBytes(progress.BacklogBytes),
				formatByteRate(progress.ReplayBytesPerSecond), formatByteRate(progress.ArrivalBytesPerSecond),
				humanize.IBytes(progress.BufferMemoryBytes), humanize.IBytes(progress.BufferDiskBytes),
				formatSeconds(progress.SecondsLeft), formatSeconds(progress.SecondsUntilCap), cmp.Or(progress.WaitingFor, "-"), progress.Error)
		}
		printVerifications(output, response.Verifications)
	})
}

func describeSplitKeys(split *pb.Split) string {
	splitKeys := split.ListKeys()
	if len(splitKeys) == 1 {
		return quoteKey(splitKeys[0])
	}
	return fmt.Sprintf("%d keys from %s to %s", len(splitKeys), quoteKey(splitKeys[0]), quoteKey(splitKeys[len(splitKeys)-1]))
}

// describeChildIDs joins two IDs with separator. More are consecutive, and show as a range.
func describeChildIDs(split *pb.Split, separator string) string {
	childIDs := split.ListChildIDs()
	if len(childIDs) > 2 {
		separator = " to "
	}
	return fmt.Sprintf("%d%s%d", childIDs[0], separator, childIDs[len(childIDs)-1])
}

func formatPhase(progress *pb.SplitProgress) string {
	if progress.Phase == pb.SplitPhase_SPLIT_PHASE_CUT && progress.CutTotalBytes > 0 {
		return fmt.Sprintf("cut %d%%", min(100, progress.CutBytes*100/progress.CutTotalBytes))
	}
	return strings.TrimPrefix(formatEnum(progress.Phase), "phase ")
}

// maxEstimate is far below the longest time.Duration.
const maxEstimate = 1000 * time.Hour

func formatSeconds(estimate *float64) string {
	switch {
	case estimate == nil:
		return "unknown"
	case *estimate > maxEstimate.Seconds():
		return fmt.Sprintf("over %.0fh", maxEstimate.Hours())
	}
	return time.Duration(*estimate * float64(time.Second)).Round(100 * time.Millisecond).String()
}

func formatSplitDuration(split *pb.Split) string {
	if split.EndTimeMicros == 0 {
		return "-"
	}
	return ids.Timestamp(split.EndTimeMicros).Sub(ids.Timestamp(split.BeginTimeMicros)).Round(time.Millisecond).String()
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

func formatCut(cut pb.Cut) string {
	if cut == pb.Cut_CUT_COPY {
		return "copy"
	}
	return "link"
}
