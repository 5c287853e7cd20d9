package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

func newNodeStateCommand(options *globalOptions, name, summary string, state pb.Node_State) *cobra.Command {
	var detach bool
	command := &cobra.Command{
		Use:   name + " NODE_ID",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
			node, err := findNode(command.Context(), admin, arguments[0])
			if err != nil {
				return err
			}
			if state == pb.Node_STATE_REMOVED && node.State != state || state == pb.Node_STATE_DRAINING && !detach {
				if err := drainNode(command, admin, node.Id); err != nil {
					return err
				}
			}
			response, err := admin.SetNodeState(command.Context(), &pb.SetNodeStateRequest{NodeId: node.Id, State: state})
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output io.Writer) {
				if state == pb.Node_STATE_DRAINING && !detach {
					fmt.Fprintf(output, "Node %d is drained and holds no replica.\n", node.Id)
				} else {
					fmt.Fprintf(output, "Node %d is %s.\n", node.Id, enumname.Format(state))
				}
			})
		}),
	}
	if state == pb.Node_STATE_DRAINING {
		command.Flags().BoolVar(&detach, "detach", false, "return once the drain has begun")
	}
	return command
}

// drainNode marks a node as draining and waits until no shard has it as a member.
func drainNode(command *cobra.Command, admin *adminclient.Client, nodeID uint64) error {
	ctx := command.Context()
	if _, err := admin.SetNodeState(ctx, &pb.SetNodeStateRequest{NodeId: nodeID, State: pb.Node_STATE_DRAINING}); err != nil {
		return err
	}
	progress := newProgressPrinter(command)
	defer progress.clear()
	err := adminclient.Poll(ctx, func() (bool, error) {
		// The directory must agree with the leaders, because it decides whether the node can be removed.
		cluster, err := admin.GetCluster(ctx, &pb.GetClusterRequest{})
		if err != nil {
			return false, err
		}
		node, err := cluster.FindNode(ids.NodeID(nodeID))
		if err != nil {
			return false, err
		}
		if node.Node.State == pb.Node_STATE_ACTIVE && cluster.SystemLeaderNodeId != 0 {
			return false, withExitCode(exitConflict, errors.New("the node was undrained"))
		}
		var remaining []*pb.ShardStatus
		for _, request := range []*pb.ListShardsRequest{{}, {ShardId: uint64(ids.SystemShard)}} {
			listing, err := admin.ListShards(ctx, request)
			if err != nil {
				return false, err
			}
			for _, status := range listing.Shards {
				if status.Route.Shard.FindReplicaOnNode(ids.NodeID(nodeID)) != nil {
					remaining = append(remaining, status)
				}
			}
		}
		if len(remaining) > 0 {
			progress.print(fmt.Sprintf("node %d: replicas left: %d; %s", nodeID, len(remaining), describeMove(remaining[0])))
		}
		return len(remaining) == 0 && node.Load.GetReplicaCount() == 0, nil
	})
	if ctx.Err() != nil || adminclient.IsTransient(err) {
		return fmt.Errorf("stopped following the drain, which continues until `splitkv node undrain %d`: %w",
			nodeID, cmp.Or(err, ctx.Err()))
	}
	return err
}
