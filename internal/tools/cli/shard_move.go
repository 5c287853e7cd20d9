package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

func newShardMoveCommand(options *globalOptions) *cobra.Command {
	var (
		request pb.MoveShardRequest
		detach  bool
	)
	command := &cobra.Command{
		Use:   "move SHARD_ID {--from NODE_ID --to NODE_ID | --cancel}",
		Short: "Move one replica of a shard to another node",
		Args:  cobra.ExactArgs(1),
		RunE: options.withShard(func(command *cobra.Command, admin *adminclient.Client, shardID uint64) error {
			request.ShardId = shardID
			status, err := admin.MoveShard(command.Context(), &request)
			if err == nil && !detach && !request.Cancel {
				status, err = waitForMove(command, admin, &request)
			}
			if err != nil {
				return err
			}
			return options.printResult(command, status, func(output io.Writer) { printShardTable(output, status) })
		}),
	}
	command.Flags().Uint64Var(&request.FromNodeId, "from", 0, "node that gives up its replica")
	command.Flags().Uint64Var(&request.ToNodeId, "to", 0, "node that receives it")
	command.Flags().BoolVar(&detach, "detach", false, "return once the move has begun")
	command.Flags().BoolVar(&request.AllowSharedFailureDomain, "allow-shared-failure-domain", false,
		"move even if one machine or zone then holds more of the voters, so that losing it can lose writes")
	command.Flags().BoolVar(&request.Cancel, "cancel", false, "give up the shard's running move")
	command.MarkFlagsRequiredTogether("from", "to")
	command.MarkFlagsOneRequired("from", "cancel")
	command.MarkFlagsMutuallyExclusive("from", "cancel")
	return command
}

// pollUntilMoved returns once the shard serves and has no move.
func pollUntilMoved(ctx context.Context, admin *adminclient.Client, shardID uint64, report func(string)) (status *pb.ShardStatus, err error) {
	err = adminclient.Poll(ctx, func() (bool, error) {
		if status, err = getShard(ctx, admin, &pb.ListShardsRequest{ShardId: shardID}); err != nil {
			return false, err
		}
		report(describeMove(status))
		return status.UnavailableReason == "" && !status.Moving, nil
	})
	if err != nil {
		return nil, fmt.Errorf("stopped following the move of shard %d: %w", shardID, err)
	}
	return status, nil
}

func waitForMove(
	command *cobra.Command, admin *adminclient.Client, move *pb.MoveShardRequest,
) (status *pb.ShardStatus, err error) {
	progress := newProgressPrinter(command)
	defer progress.clear()
	if status, err = pollUntilMoved(command.Context(), admin, move.ShardId, progress.print); err != nil {
		return nil, err
	}
	shard := status.Route.Shard
	if shard.FindReplicaOnNode(ids.NodeID(move.FromNodeId)) != nil ||
		!shard.FindReplicaOnNode(ids.NodeID(move.ToNodeId)).IsVoter() {
		return nil, fmt.Errorf("the move was given up (%s); shard %d is on nodes %s",
			cmp.Or(status.MoveFailureReason, "the leader has changed since"), shard.Id, formatReplicas(shard))
	}
	return status, nil
}

func describeMove(status *pb.ShardStatus) string {
	shard := status.GetRoute().GetShard()
	line := fmt.Sprintf("shard %d: %s, nodes %s", shard.GetId(), adminclient.DescribeShardState(status), formatReplicas(shard))
	for _, replica := range status.Replicas {
		switch {
		case shard.FindReplicaOnNode(ids.NodeID(replica.NodeId)).IsVoter():
		case replica.SnapshotTotalBytes > 0 && replica.SnapshotBytes == replica.SnapshotTotalBytes:
			line += fmt.Sprintf(", node %d syncs and opens its snapshot of %s", replica.NodeId, humanize.IBytes(replica.SnapshotBytes))
		case replica.SnapshotTotalBytes > 0:
			line += fmt.Sprintf(", snapshot %s of about %s",
				humanize.IBytes(replica.SnapshotBytes), humanize.IBytes(replica.SnapshotTotalBytes))
		case replica.MatchIndex > 0:
			line += fmt.Sprintf(", log index %d of %d", replica.MatchIndex, max(replica.MatchIndex, status.AppliedIndex))
		default:
			line += fmt.Sprintf(", waiting for node %d to accept a snapshot", replica.NodeId)
		}
	}
	return line
}

func newTransferLeaderCommand(options *globalOptions) *cobra.Command {
	var nodeID uint64
	command := &cobra.Command{
		Use:   "transfer-leader SHARD_ID --to NODE_ID",
		Short: "Make another replica the leader of a shard",
		Args:  cobra.ExactArgs(1),
		RunE: options.withShard(func(command *cobra.Command, admin *adminclient.Client, shardID uint64) error {
			status, err := admin.TransferLeader(command.Context(), &pb.TransferLeaderRequest{ShardId: shardID, NodeId: nodeID})
			if err != nil {
				return err
			}
			return options.printResult(command, status, func(output io.Writer) { printShardTable(output, status) })
		}),
	}
	command.Flags().Uint64Var(&nodeID, "to", 0, "node that becomes the leader")
	requireFlags(command, "to")
	return command
}
