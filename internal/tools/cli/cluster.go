package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

func newClusterCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Create and inspect a cluster"}
	command.AddCommand(
		newClusterStartCommand(options),
		newClusterInitCommand(options),
		newClusterStatusCommand(options),
		newClusterEventsCommand(options),
		newSetReplicasCommand(options),
		newAutomationCommand(options, "freeze", "Stop automatic splits and moves", true),
		newAutomationCommand(options, "unfreeze", "Resume automatic splits and moves", false),
	)
	return command
}

func newClusterInitCommand(options *globalOptions) *cobra.Command {
	var layout shardLayout
	var replicaCount uint32
	command := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster on started, empty nodes",
		Long: `Found a cluster on started, empty nodes, and wait until every shard serves.

The founders are the nodes of --endpoints and those in the --join list of the
node that answers. Repeating an interrupted init completes it, with the shards
of the first attempt.`,
		Args: cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			splitKeys, err := layout.getSplitKeys()
			if err != nil {
				return err
			}
			request := &pb.InitClusterRequest{Addresses: options.endpoints, SplitKeys: splitKeys}
			if replicaCount != pb.DefaultReplicaCount || command.Flags().Changed("replicas") {
				if request.ReplicaCount, err = parseReplicaCount(fmt.Sprint(replicaCount)); err != nil {
					return err
				}
			}
			ctx, cancel := context.WithTimeout(command.Context(), localcluster.InitTimeout)
			defer cancel()
			if err := checkReplicaCountIsKnown(ctx, admin, request.ReplicaCount); err != nil {
				return err
			}
			response, err := admin.InitCluster(ctx, request)
			if adminclient.IsTransient(err) {
				return fmt.Errorf("%w; it is safe to run this command again", err)
			} else if err != nil {
				return err
			}
			progress := newProgressPrinter(command)
			err = admin.WaitUntilServing(ctx, progress.print)
			progress.clear()
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output io.Writer) {
				fmt.Fprintf(output, "Initialized cluster %s. Nodes: %d. Shards: %d.\n",
					response.ClusterId, len(response.Nodes), response.ShardCount)
				fmt.Fprintf(output, "  export SPLITKV_CLUSTER_ID=%s\n", response.ClusterId)
			})
		}),
	}
	layout.addFlags(command)
	command.Flags().Uint32Var(&replicaCount, "replicas", pb.DefaultReplicaCount, "number of replicas of each shard: 3 or 5")
	return command
}

// checkReplicaCountIsKnown refuses a node that would ignore replicaCount.
func checkReplicaCountIsKnown(ctx context.Context, admin pb.AdminClient, replicaCount uint32) error {
	if replicaCount <= pb.DefaultReplicaCount {
		return nil
	}
	response, err := admin.GetNode(ctx, &pb.GetNodeRequest{})
	if err == nil && !ids.DecodeClusterVersion(response.Node.GetMaxClusterVersion()).Allows(ids.FeatureFiveReplicas) {
		return withExitCode(exitConflict, fmt.Errorf("--replicas %d needs release v0.5.0 or later, but node %s runs an earlier one",
			replicaCount, response.Node.GetAddress()))
	}
	return err
}

func newAutomationCommand(options *globalOptions, name, summary string, frozen bool) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			if _, err := admin.SetAutomation(command.Context(), &pb.SetAutomationRequest{Frozen: frozen}); err != nil {
				return err
			}
			return options.printResult(command, map[string]bool{"automation_frozen": frozen}, func(output io.Writer) {
				if frozen {
					fmt.Fprintln(output, "Automation is frozen. Commands still split and move shards.")
				} else {
					fmt.Fprintln(output, "Automation is on.")
				}
			})
		}),
	}
}
