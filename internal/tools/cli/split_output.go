package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

// describeSplitProgress returns one line about a split, from its leader's view.
func describeSplitProgress(response *pb.GetSplitResponse) string {
	split := response.Split
	prefix := fmt.Sprintf("%s %d: ", split.GetNoun(), split.Id)
	switch {
	case split.State == pb.Split_STATE_UNSPECIFIED:
		return prefix + "has not begun"
	case split.State == pb.Split_STATE_COMPLETED && !response.ChildrenServing:
		return prefix + "cut over; waiting for the children's leaders"
	case split.State == pb.Split_STATE_COMPLETED && split.Verify:
		return prefix + "children serve; comparing them with the parent"
	case split.State != pb.Split_STATE_RUNNING || len(response.Progress) == 0:
		return prefix + enumname.Format(split.State)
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
		if split.IsMerge() {
			fmt.Fprintf(output, "Merge %d of shards %s ", split.Id, describeParentIDs(split, " and "))
		} else if fmt.Fprintf(output, "Split %d of shard %d ", split.Id, split.ParentId); len(split.Key) > 0 {
			fmt.Fprintf(output, "at %s (%s cut) ", describeSplitKeys(split), formatCut(split.Cut))
		}
		switch split.State {
		case pb.Split_STATE_UNSPECIFIED:
			fmt.Fprintln(output, "has not begun")
		case pb.Split_STATE_COMPLETED:
			fmt.Fprintf(output, "completed in %s: %s %s\n", formatSplitDuration(split),
				english.PluralWord(len(split.ListChildIDs()), "shard", ""), describeChildIDs(split, " and "))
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

func describeParentIDs(split *pb.Split, separator string) string {
	if split.IsMerge() {
		return fmt.Sprintf("%d%s%d", split.ParentId, separator, split.Parents[1].Id)
	}
	return strconv.FormatUint(split.ParentId, 10)
}

func describeSplitKeys(split *pb.Split) string {
	splitKeys := split.ListKeys()
	if len(splitKeys) <= 1 {
		return quoteKey(split.Key)
	}
	return fmt.Sprintf("%d keys from %s to %s", len(splitKeys), quoteKey(splitKeys[0]), quoteKey(splitKeys[len(splitKeys)-1]))
}

// describeChildIDs joins two IDs with separator. More are consecutive, and show as a range.
func describeChildIDs(split *pb.Split, separator string) string {
	childIDs := split.ListChildIDs()
	if len(childIDs) == 1 {
		return fmt.Sprint(childIDs[0])
	} else if len(childIDs) > 2 {
		separator = " to "
	}
	return fmt.Sprintf("%d%s%d", childIDs[0], separator, childIDs[len(childIDs)-1])
}

func formatPhase(progress *pb.SplitProgress) string {
	if progress.Phase == pb.SplitPhase_SPLIT_PHASE_CUT && progress.CutTotalBytes > 0 {
		return fmt.Sprintf("cut %d%%", min(100, progress.CutBytes*100/progress.CutTotalBytes))
	}
	return enumname.Format(progress.Phase)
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
	return max(0, ids.Timestamp(split.EndTimeMicros).Sub(ids.Timestamp(split.BeginTimeMicros))).Round(time.Millisecond).String()
}

func formatCut(cut pb.Cut) string { return enumname.Format(cmp.Or(cut, pb.Cut_CUT_LINK)) }

func printSplitPlan(output io.Writer, response *pb.SplitShardResponse, isDryRun bool) {
	split := response.Split
	if isDryRun {
		fmt.Fprintf(output, "Shard %d would split at %s (%s cut). Nothing changed.\n",
			split.ParentId, describeSplitKeys(split), formatCut(split.Cut))
	} else {
		fmt.Fprintf(output, "Split %d of shard %d began at %s. Follow it with: splitkv split status %[1]d --wait\n",
			split.Id, split.ParentId, describeSplitKeys(split))
	}
	if response.EstimatedSeconds > 0 {
		fmt.Fprintf(output, "It should take about %s.\n", formatSeconds(&response.EstimatedSeconds))
	}
	if len(split.Children) > 2 {
		printRow(output, "CHILD START", "RECENT LOAD")
		for index, child := range split.Children {
			share := "-"
			if index < len(response.LoadShares) {
				share = formatPercent(response.LoadShares[index])
			}
			printRow(output, quoteKey(child.Start), share)
		}
	} else if share := response.LeftLoadShare; share != nil {
		fmt.Fprintf(output, "Recent load divides %s left, %s right.\n", formatPercent(*share), formatPercent(1-*share))
	}
}
