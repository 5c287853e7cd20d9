package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

func newShardCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "shard", Short: "List, split, merge, move, verify and recover shards"}
	command.AddCommand(
		newShardListCommand(options),
		newShardSplitCommand(options),
		newShardPrepareCommand(options),
		newShardMergeCommand(options),
		newShardMoveCommand(options),
		newTransferLeaderCommand(options),
		newShardVerifyCommand(options),
		newShardRecoverCommand(options),
	)
	return command
}

// withShard adapts a command whose one argument is a shard ID to cobra's RunE.
func (o *globalOptions) withShard(
	run func(*cobra.Command, *adminclient.Client, uint64) error,
) func(*cobra.Command, []string) error {
	return o.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
		shardID, err := parseID("SHARD_ID", arguments[0])
		if err != nil {
			return err
		}
		return run(command, admin, shardID)
	})
}

func newShardListCommand(options *globalOptions) *cobra.Command {
	var (
		selector     *rangeFlags
		owned, order string
		limit        uint
	)
	command := &cobra.Command{
		Use:     "list [SHARD_ID]",
		Short:   "List shards with their load",
		Example: "  splitkv shard list --sort writes --limit 5\n  splitkv shard list --owner-of 'seat/e42/sec101#r7s12'",
		Args:    cobra.MaximumNArgs(1),
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
			span, err := selector.parseRange()
			if err != nil {
				return err
			}
			if err := selector.encoding.decodeInPlace(&owned); err != nil {
				return err
			}
			hasRange, hasOwner := len(span.Start)+len(span.End) > 0, command.Flags().Changed("owner-of")
			if hasRange && hasOwner || len(arguments) > 0 && (hasRange || hasOwner) {
				return newUsageError("give only one of SHARD_ID, --owner-of and a range")
			}
			if hasOwner {
				span = keys.Range{Start: []byte(owned), End: keys.Successor([]byte(owned))}
			}
			getRank, ok := shardOrders[order]
			if !ok {
				return newUsageError("--sort is %q; expected key, writes, reads or size", order)
			}
			request := &pb.ListShardsRequest{Start: span.Start, End: span.End}
			if len(arguments) > 0 {
				if request.ShardId, err = parseID("SHARD_ID", arguments[0]); err != nil {
					return err
				}
			}
			listing, err := admin.ListShards(command.Context(), request)
			if err != nil {
				return err
			}
			slices.SortStableFunc(listing.Shards, func(a, b *pb.ShardStatus) int {
				return cmp.Compare(getRank(b.Load), getRank(a.Load))
			})
			if limit > 0 && limit < uint(len(listing.Shards)) {
				if order != "key" && slices.ContainsFunc(listing.Shards[limit:], hasUnknownRates) {
					fmt.Fprintln(command.ErrOrStderr(), "--limit omits shards whose load is unknown, and may be higher.")
				}
				listing.Shards = listing.Shards[:limit]
			}
			return options.printResult(command, listing, func(output io.Writer) {
				if printShardTable(output, listing.Shards...); len(arguments) > 0 && len(listing.Shards) == 1 {
					printHotSpots(output, listing.Shards[0].Load)
				}
			})
		}),
	}
	selector = addRangeFlags(command)
	command.Flags().StringVar(&owned, "owner-of", "", "select the shard that owns this key")
	command.Flags().StringVar(&order, "sort", "key", "order: key, or descending writes, reads or size")
	command.Flags().UintVar(&limit, "limit", 0, "most shards to show (default: all)")
	completeFlag(command, "sort", "key", "writes", "reads", "size")
	return command
}

// shardOrders maps each value of --sort to a rank. Equal ranks stay in key order.
var shardOrders = map[string]func(*pb.ShardLoad) float64{
	"key":    func(*pb.ShardLoad) float64 { return 0 },
	"writes": (*pb.ShardLoad).GetWritesPerSecond,
	"reads":  (*pb.ShardLoad).GetReadsPerSecond,
	"size":   func(load *pb.ShardLoad) float64 { return float64(load.GetDiskBytes()) },
}

func printShardTable(output io.Writer, shards ...*pb.ShardStatus) {
	printRow(output, "SHARD", "RANGE", "LEADER", "NODES", "WRITES/S", "READS/S", "SIZE", "HOTTEST PARTITION", "STATE")
	for _, status := range shards {
		shard, load := status.GetRoute().GetShard(), status.Load
		keyRange, hottest := shard.Range().String(), "-"
		if shard.ShardID() == ids.SystemShard {
			keyRange = "system"
		}
		if hot := load.GetHotPartitions(); len(hot) > 0 {
			hottest = quoteKey(hot[0].Partition) + " " + formatPercent(hot[0].Share)
		}
		var leader, writeRate, readRate any = status.GetRoute().GetLeaderNodeId(), int64(load.GetWritesPerSecond()), int64(load.GetReadsPerSecond())
		size := humanize.IBytes(load.GetDiskBytes())
		if hasUnknownRates(status) {
			writeRate, readRate = unknownValue, unknownValue
		}
		if status.UnavailableReason != "" {
			leader, size, hottest = unknownValue, unknownValue, unknownValue
		}
		printRow(output, shard.GetId(), keyRange, leader, formatReplicas(shard), writeRate, readRate, size, hottest, adminclient.DescribeShardState(status))
	}
}

const unknownValue = "unknown"

func hasUnknownRates(status *pb.ShardStatus) bool {
	return status.UnavailableReason != "" || status.Load.GetUnmeasured()
}

func formatReplicas(shard *pb.Shard) string {
	var texts []string
	for _, replica := range shard.GetReplicas() {
		text := fmt.Sprint(replica.NodeId)
		if replica.Role != pb.Replica_ROLE_VOTER {
			text += "(" + enumname.Format(replica.Role) + ")"
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ",")
}

// getShard returns the status of the first shard that request selects.
func getShard(ctx context.Context, admin *adminclient.Client, request *pb.ListShardsRequest) (*pb.ShardStatus, error) {
	listing, err := admin.ListShards(ctx, request)
	if err != nil {
		return nil, err
	}
	return listing.Shards[0], nil
}
