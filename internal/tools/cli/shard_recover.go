package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

// minRecoveryTimeout allows for survivors that replay long logs.
const minRecoveryTimeout = 10 * time.Minute

func newShardRecoverCommand(options *globalOptions) *cobra.Command {
	var (
		request   pb.RecoverShardsRequest
		lostNodes []string
	)
	command := &cobra.Command{
		Use:   "recover {SHARD_ID... | --all} {--dry-run | --accept-data-loss --lost-nodes IDS}",
		Short: "Rebuild shards that have permanently lost their majority",
		Long: `Rebuild shards that have permanently lost their majority.

Each is replaced by a new shard with the records of its most advanced surviving
replica, which may lack acknowledged writes. A lost system shard is always included.

First power the lost nodes off, and list the others in --endpoints. The command
retires the nodes in --lost-nodes: their data directories can never run again.
It refuses while any other node is silent. If it is interrupted, repeat it.`,
		PreRunE: func(_ *cobra.Command, arguments []string) (err error) {
			switch {
			case request.All == (len(arguments) > 0):
				return errors.New("pass either shard IDs or --all")
			case !request.DryRun && !request.AcceptDataLoss:
				return errors.New("a recovery can lose acknowledged writes; pass --dry-run to see which, or --accept-data-loss to proceed")
			}
			if request.ShardIds, err = parseIDs("SHARD_ID", arguments); err == nil {
				request.LostNodeIds, err = parseIDs("--lost-nodes", lostNodes)
			}
			return err
		},
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), max(minRecoveryTimeout, options.commandTimeout))
			defer cancel()
			report, err := recoverShards(ctx, admin, &request)
			if report == nil {
				return err
			}
			isDone := !request.DryRun && err == nil
			return errors.Join(err, options.printResult(command, report, func(output io.Writer) { printRecovery(output, report, isDone) }))
		}),
	}
	flags := command.Flags()
	flags.BoolVar(&request.All, "all", false, "recover every shard that has lost its majority")
	flags.BoolVar(&request.DryRun, "dry-run", false, "only show the lost nodes, the survivors and what may be lost")
	flags.BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "accept the loss of the writes that no survivor has")
	flags.StringSliceVar(&lostNodes, "lost-nodes", nil, "IDs of the nodes to retire; --accept-data-loss needs all that do not answer")
	flags.BoolVar(&request.AllowEmpty, "allow-empty", false, "recreate a shard of which no replica survives, without any record")
	return command
}

func parseIDs(name string, texts []string) (parsed []uint64, _ error) {
	for _, text := range texts {
		id, err := parseID(name, text)
		if err != nil {
			return nil, err
		}
		parsed = append(parsed, id)
	}
	return parsed, nil
}

// recoverShards returns the report of a dry run if the recovery itself fails,
// because a repetition does not report on the shards that have been replaced.
func recoverShards(ctx context.Context, admin *adminclient.Client, request *pb.RecoverShardsRequest) (*pb.RecoverShardsResponse, error) {
	var err error
	if request.LiveNodeAddresses, err = admin.ListLiveMembers(ctx); err != nil {
		return nil, err
	}
	dryRun := request.CloneVT()
	dryRun.DryRun, dryRun.CallerTimeMicros = true, time.Now().UnixMicro()
	planned, err := admin.RecoverShards(ctx, dryRun)
	if err == nil {
		err = shardrecovery.CheckSilentNodes(request, planned.LostNodeIds)
	}
	if err != nil || request.DryRun {
		return planned, err
	}
	request.CallerTimeMicros = time.Now().UnixMicro()
	report, err := admin.RecoverShards(ctx, request)
	switch {
	case err == nil:
		return report, nil
	case adminclient.IsTransient(err):
		err = withExitCode(exitUnknownOutcome, fmt.Errorf("the recovery may be unfinished; repeat it: %w", err))
	}
	return planned, err
}

func printRecovery(output io.Writer, report *pb.RecoverShardsResponse, isDone bool) {
	if len(report.Shards) > 0 {
		printRecoveredShards(output, report.Shards)
		printUncommittedWrites(output, report.Shards)
		printUncertainTransactions(output, report)
		if report.Shards[0].Shard.ShardID() == ids.SystemShard {
			printRecoveredSettings(output, report)
		}
		fmt.Fprintln(output)
	}
	switch {
	case len(report.Shards) == 0:
		fmt.Fprintln(output, "No selected shard lacks a majority, so there is nothing to recover.")
	case !isDone:
		fmt.Fprintf(output, "Shards to recover: %d. Nodes to retire permanently: %s.\n", len(report.Shards), formatIDs(report.LostNodeIds))
		if len(report.LostNodeIds) > 0 {
			fmt.Fprintf(output, "If each of them is powered off and will never return, pass --accept-data-loss --lost-nodes %s.\n", formatIDs(report.LostNodeIds))
		}
	default:
		fmt.Fprintf(output, "Recovered shards: %d. Newly retired nodes: %s.\n", len(report.Shards), formatIDs(report.LostNodeIds))
		fmt.Fprintln(output, "Each new shard has one replica until it is repaired. Replace the lost nodes, and follow that with 'splitkv shard list'.")
		if report.AutomationFrozen {
			fmt.Fprintln(output, "Automation is frozen, so the repair waits for 'splitkv cluster unfreeze'.")
		}
	}
	if len(report.OtherLostShardIds) > 0 {
		fmt.Fprintf(output, "Other shards without a majority, which --all includes: %s.\n", formatIDs(report.OtherLostShardIds))
	}
}

func printRecoveredShards(output io.Writer, shards []*pb.ShardRecovery) {
	printRow(output, "SHARD", "NEW ID", "RANGE", "SURVIVOR", "MAY BE LOST")
	for _, lost := range shards {
		newID, keyRange, survivor, loss := "-", lost.Shard.Range().String(), "none", "every record"
		if lost.NewShardId != 0 {
			newID = fmt.Sprint(lost.NewShardId)
		}
		if len(lost.Survivors) > 0 {
			chosen := lost.Survivors[0]
			if survivor = fmt.Sprintf("node %d at index %d", chosen.NodeId, chosen.LastIndex); chosen.ShardId != lost.Shard.Id {
				survivor += fmt.Sprintf(" of shard %d", chosen.ShardId)
			}
			if loss = "any write"; chosen.LogTimeMicros != 0 {
				loss = "writes after " + formatMicros(chosen.LogTimeMicros)
			}
		}
		if len(lost.DamagedNodeIds) > 0 {
			survivor += fmt.Sprintf(" (damaged on nodes %v)", lost.DamagedNodeIds)
		}
		if lost.Shard.ShardID() == ids.SystemShard {
			keyRange, loss = "system", "changes of settings, events, and the history of splits"
		}
		printRow(output, lost.Shard.Id, newID, keyRange, survivor, loss)
	}
}

func printUncommittedWrites(output io.Writer, shards []*pb.ShardRecovery) {
	for _, lost := range shards {
		if len(lost.UncommittedRanges) > 0 {
			fmt.Fprintf(output, "\nShard %d gets writes that may never have committed, and may have ended as a conflict or as rejected: %s.\n",
				lost.Shard.Id, formatKeyRanges(lost.UncommittedRanges))
		}
	}
}

func printRecoveredSettings(output io.Writer, report *pb.RecoverShardsResponse) {
	archive, automation, replicas := cmp.Or(report.Archive.GetLocation(), "none"), "on", fmt.Sprint(pb.DefaultReplicaCount)
	if report.AutomationFrozen {
		automation = "frozen"
	}
	if report.Replication == nil { // The coordinator is of v0.5.0.
		archive, replicas = "not reported", "not reported"
	} else if report.Replication.GetAllHaveFive() {
		replicas = fmt.Sprint(pb.MaxReplicaCount)
	} else if prefixes := report.Replication.GetPrefixes(); len(prefixes) > 0 {
		replicas += fmt.Sprintf(", and %d for %q", pb.MaxReplicaCount, prefixes)
	}
	fmt.Fprintf(output, "\nThe settings become the last that a live node has seen; repeat any later change. Archive: %s. Automation: %s. Replicas: %s.\n",
		archive, automation, replicas)
}

func formatKeyRanges(ranges []*pb.KeyRange) string {
	const maxListedCount = 50
	var texts []string
	for _, listed := range ranges[:min(len(ranges), maxListedCount)] {
		if bytes.Equal(listed.End, keys.Successor(listed.Start)) {
			texts = append(texts, quoteKey(listed.Start))
		} else {
			texts = append(texts, listed.Range().String())
		}
	}
	if len(ranges) > maxListedCount {
		texts = append(texts, fmt.Sprintf("and %d more, which --output json lists", len(ranges)-maxListedCount))
	}
	return strings.Join(texts, ", ")
}

func printUncertainTransactions(output io.Writer, report *pb.RecoverShardsResponse) {
	unfinished := report.Transactions
	if last := len(unfinished) - 1; last >= 0 && unfinished[last].Id == "" {
		fmt.Fprintf(output, "\nFinished transactions may have lost a part. Their other parts are within: %s.\n", formatKeyRanges(unfinished[last].SurvivingRanges))
		unfinished = unfinished[:last]
	}
	if report.OmittedTransactionCount > 0 {
		fmt.Fprintf(output, "\nThe report has no space for up to %d unfinished transactions, which began at or after %s.\n",
			report.OmittedTransactionCount, formatMicros(report.OmittedSinceMicros))
	}
	if len(unfinished) > 0 {
		fmt.Fprintf(output, "\nTransactions that may be applied only in part: %d.\n", len(unfinished))
		printRow(output, "BEGAN", "HOME", "OUTCOME", "AFFECTED WRITES")
	}
	for _, transaction := range unfinished {
		var writes []string
		for _, key := range transaction.UnconfirmedKeys {
			writes = append(writes, quoteKey(key))
		}
		for _, write := range transaction.DiscardedWrites {
			writes = append(writes, enumname.Format(write.Kind)+" "+quoteKey(write.Key))
		}
		outcome, effect := "unknown", "discarded: "
		if transaction.Committed {
			outcome, effect = "committed", "may be lost in the partitions of: "
		}
		printRow(output, formatMicros(transaction.StartTimeMicros), quoteKey(transaction.Home), outcome, effect+strings.Join(writes, ", "))
	}
}

func formatMicros(micros int64) string {
	return ids.Timestamp(micros).Time().UTC().Format("2006-01-02T15:04:05.000Z")
}

func formatIDs(list []uint64) string {
	return cmp.Or(strings.ReplaceAll(strings.Trim(fmt.Sprint(list), "[]"), " ", ","), "none")
}
