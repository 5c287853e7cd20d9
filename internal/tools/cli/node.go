package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/shard/recovery"
)

func newNodeCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Run, inspect and retire nodes"}
	command.AddCommand(
		newNodeStartCommand(),
		newNodeStatusCommand(options),
		newSlowRequestsCommand(options),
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
		RunE: options.withNode(func(command *cobra.Command, _, reachable *adminclient.Client, node *pb.GetNodeResponse) error {
			removeNeedlessAdvice(command.Context(), reachable, node.UnavailableReplicas)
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
				printTableIndex(output, node.TableIndex)
				printRow(output, "Disk:", fmt.Sprintf("%s free of %s",
					humanize.IBytes(load.GetDiskFreeBytes()), humanize.IBytes(load.GetDiskTotalBytes())))
				printScrub(output, node.Scrub)
				printNodeSignals(output, load)
				printUnavailable(output, node.UnavailableReplicas)
			})
		}),
	}
}

func printTableIndex(output io.Writer, index *pb.TableIndexStatus) {
	if index == nil {
		return
	}
	text := fmt.Sprintf("needs %s, limit %s", humanize.IBytes(index.RequiredBytes), humanize.IBytes(index.LimitBytes))
	if index.MemoryShort {
		text += "; short of memory, so lookups read the rest from files: raise --table-index-size or add memory"
	}
	printRow(output, "Table index:", text)
}

func printScrub(output io.Writer, scrub *pb.ScrubStatus) {
	if scrub == nil {
		return
	}
	text := "no complete pass yet"
	if scrub.PassCount > 0 {
		text = fmt.Sprintf("last pass ended %v ago", time.Duration(scrub.AgeSeconds)*time.Second)
	}
	text += fmt.Sprintf("; since the start, read %s, damaged files: %d", humanize.IBytes(scrub.ReadBytes), scrub.DamagedFileCount)
	if scrub.LogDamaged {
		text += "; the log is being repaired, so do not restart the node"
	}
	printRow(output, "Scrub:", text)
}

// removeNeedlessAdvice replaces the advice to confirm the disk for each of replicas whose keys are known to be served.
func removeNeedlessAdvice(ctx context.Context, admin pb.AdminClient, replicas []*pb.ShardStatus) {
	const queryTimeout, maxConcurrentQueries = time.Second, 64
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueries)
	for _, replica := range replicas {
		cause, hasAdvice := recovery.CutAdvice(replica.UnavailableReason)
		if !hasAdvice {
			continue
		}
		queries.Go(func() error {
			shard := replica.Route.GetShard()
			request := &pb.ListShardsRequest{Start: shard.GetStart(), End: shard.GetEnd()}
			if shard.ShardID() == ids.SystemShard {
				request.ShardId = shard.Id
			}
			listing, err := admin.ListShards(ctx, request)
			if err == nil && !slices.ContainsFunc(listing.Shards, isUnavailable) {
				replica.UnavailableReason = cause + "; its keys are served without this replica"
			}
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
}

func isUnavailable(shard *pb.ShardStatus) bool { return shard.UnavailableReason != "" }

// withNode adapts a command for one node to cobra's RunE. The node is the one
// that the optional NODE_ID argument names, else the first of --endpoints.
func (o *globalOptions) withNode(
	run func(command *cobra.Command, direct, reachable *adminclient.Client, node *pb.GetNodeResponse) error,
) func(*cobra.Command, []string) error {
	return o.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) (err error) {
		target := &pb.Node{Address: o.endpoints[0]}
		if len(arguments) > 0 {
			if target, err = findNode(command.Context(), admin, arguments[0]); err != nil {
				return err
			}
		}
		return connectToNode(command.Context(), admin, target, func(direct, reachable *adminclient.Client, node *pb.GetNodeResponse) error {
			return run(command, direct, reachable, node)
		})
	})
}

// connectToNode calls run with the description of target. direct calls that node.
// reachable does too, or an endpoint if the node's address does not answer.
func connectToNode(
	ctx context.Context, admin *adminclient.Client, target *pb.Node,
	run func(direct, reachable *adminclient.Client, node *pb.GetNodeResponse) error,
) error {
	direct, err := admin.DialNode(target.Address, ids.NodeID(target.Id))
	if err != nil {
		return err
	}
	defer direct.Close()
	node, err := direct.GetNode(ctx, &pb.GetNodeRequest{})
	if adminclient.IsTransient(err) && target.Id != 0 {
		if relayed, err := admin.GetNode(ctx, &pb.GetNodeRequest{NodeId: target.Id}); err == nil {
			return run(direct, admin, relayed)
		}
	}
	if err != nil {
		return err
	}
	return run(direct, direct, node)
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

func newConfirmDiskCommand(options *globalOptions) *cobra.Command {
	var accepted bool
	command := &cobra.Command{
		Use:   "confirm-disk [NODE_ID] --accept-data-loss",
		Short: "Let a node's recovering replicas vote without hearing from every other voter",
		Long: `Let a node's recovering replicas vote without hearing from every other voter.

After a reboot a node cannot tell its own disk from an older copy, so it asks
the other voters what it may have forgotten. If one of them is permanently lost,
the shard waits. Confirm the disk only if it was not restored from a copy:
otherwise acknowledged writes can be lost.

It also ends the wait of a cluster that has restarted without a third of its
nodes. Never confirm a node that 'splitkv shard recover' has retired.`,
		Args: cobra.MaximumNArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if !accepted {
				return errors.New("confirming a disk that was restored from a copy loses acknowledged writes; pass --accept-data-loss to proceed")
			}
			return nil
		},
		RunE: options.withNode(func(command *cobra.Command, direct, _ *adminclient.Client, node *pb.GetNodeResponse) error {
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
