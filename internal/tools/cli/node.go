package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

func newNodeCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Run, inspect and retire nodes"}
	command.AddCommand(
		newNodeStartCommand(),
		newNodeStatusCommand(options),
		newNodeStateCommand(options, "drain", "Move every replica off a node", pb.Node_STATE_DRAINING),
		newNodeStateCommand(options, "undrain", "Let a drained node hold replicas again", pb.Node_STATE_ACTIVE),
		newNodeStateCommand(options, "remove", "Drain a node, live or dead, and retire its ID permanently",
			pb.Node_STATE_REMOVED),
		newConfirmDiskCommand(options),
	)
	return command
}

func newNodeStatusCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "status [NODE_ID]",
		Short: "Show one node (default: the first of --endpoints) and its replicas that cannot serve",
		Args:  cobra.MaximumNArgs(1),
		RunE: options.withNode(func(command *cobra.Command, _ *adminclient.Client, node *pb.GetNodeResponse) error {
			return options.printResult(command, node, func(output io.Writer) {
				load := node.Load
				printRow(output, "Cluster:", cmp.Or(node.ClusterId, "none; waiting for `splitkv cluster init` or for --join"))
				printRow(output, "Node:", node.Node.Id)
				printRow(output, "Address:", node.Node.Address)
				printRow(output, "HTTP:", cmp.Or(node.HttpAddress, "off"))
				printRow(output, "Machine:", node.Node.Machine)
				printRow(output, "Zone:", cmp.Or(node.Node.Zone, "-"))
				printRow(output, "Version:", node.Version)
				printRow(output, "Replicas:", fmt.Sprintf("%d, leading %d", load.GetReplicaCount(), load.GetLeaderCount()))
				printRow(output, "CPU:", formatPercent(load.GetCpuUtilization()))
				printRow(output, "Memory:",
					fmt.Sprintf("%s, peak %s", humanize.IBytes(node.RssBytes), humanize.IBytes(node.PeakRssBytes)))
				printRow(output, "Disk:", fmt.Sprintf("%s free of %s",
					humanize.IBytes(load.GetDiskFreeBytes()), humanize.IBytes(load.GetDiskTotalBytes())))
				printNodeSignals(output, load)
				printUnavailable(output, node.UnavailableReplicas)
			})
		}),
	}
}

// withNode adapts a command for one node to cobra's RunE. The node is the one
// that the optional NODE_ID argument names, else the first of --endpoints.
func (o *globalOptions) withNode(
	run func(*cobra.Command, *adminclient.Client, *pb.GetNodeResponse) error,
) func(*cobra.Command, []string) error {
	return o.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) (err error) {
		target := &pb.Node{Address: o.endpoints[0]}
		if len(arguments) > 0 {
			if target, err = findNode(command.Context(), admin, arguments[0]); err != nil {
				return err
			}
		}
		direct, err := admin.DialNode(target.Address, ids.NodeID(target.Id))
		if err != nil {
			return err
		}
		defer direct.Close()
		node, err := direct.GetNode(command.Context(), &pb.GetNodeRequest{})
		if err != nil {
			return err
		}
		return run(command, direct, node)
	})
}

func findNode(ctx context.Context, admin *adminclient.Client, argument string) (*pb.Node, error) {
	nodeID, err := parseID("NODE_ID", argument)
	if err != nil {
		return nil, err
	}
	cluster, err := admin.GetCluster(ctx, &pb.GetClusterRequest{})
	if err != nil {
		return nil, err
	}
	node, err := cluster.FindNode(ids.NodeID(nodeID))
	return node.GetNode(), err
}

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
					fmt.Fprintf(output, "Node %d is %s.\n", node.Id, formatEnum(state))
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

func newConfirmDiskCommand(options *globalOptions) *cobra.Command {
	var accepted bool
	command := &cobra.Command{
		Use:   "confirm-disk [NODE_ID] --accept-data-loss",
		Short: "Let a node's recovering replicas vote without hearing from every other voter",
		Long: `Let a node's recovering replicas vote without hearing from every other voter.

After a reboot a node cannot tell its own disk from an older copy, so it asks
the other voters what it may have forgotten. If one of them is permanently lost,
the shard waits. Confirm the disk only if it was not restored from a copy:
otherwise acknowledged writes can be lost.`,
		Args: cobra.MaximumNArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if !accepted {
				return errors.New("confirming a disk that was restored from a copy loses acknowledged writes; pass --accept-data-loss to proceed")
			}
			return nil
		},
		RunE: options.withNode(func(command *cobra.Command, direct *adminclient.Client, node *pb.GetNodeResponse) error {
			response, err := direct.ConfirmDisk(command.Context(), &pb.ConfirmDiskRequest{})
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output io.Writer) {
				fmt.Fprintf(output, "Confirmed the disk of node %d. Replicas that were recovering: %d.\n",
					node.Node.Id, response.ReplicaCount)
			})
		}),
	}
	command.Flags().BoolVar(&accepted, "accept-data-loss", false, "accept that writes are lost if the disk is an old copy")
	return command
}
