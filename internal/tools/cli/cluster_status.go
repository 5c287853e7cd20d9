package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/enumname"
	"github.com/finchline/splitkv/internal/shard/recovery"
)

// maxListedShards bounds the unavailable shards that a text status names.
const maxListedShards = 20

func newClusterStatusCommand(options *globalOptions) *cobra.Command {
	var check, wait bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, and the shards that do not serve",
		Args:  cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			cluster, err := getClusterStatus(command, admin, wait)
			if err != nil {
				return err
			}
			if err := options.printResult(command, cluster, func(output io.Writer) {
				printCluster(output, cluster, listDegradationCauses(command.Context(), admin, cluster, causeQueryTimeout))
			}); err != nil {
				return err
			}
			if reason := adminclient.DescribeUnavailability(cluster); check && reason != "" {
				return withExitCode(exitUnavailable, errors.New(reason))
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&check, "check", false, "exit with code 4 unless every shard serves")
	command.Flags().BoolVar(&wait, "wait", false,
		"first wait until every shard serves and has all its voters, each current, so that a node can be stopped")
	return command
}

func getClusterStatus(
	command *cobra.Command, admin *adminclient.Client, waitsForHealth bool,
) (cluster *pb.GetClusterResponse, err error) {
	request := &pb.GetClusterRequest{CheckShards: true}
	if !waitsForHealth {
		return admin.GetCluster(command.Context(), request)
	}
	progress := newProgressPrinter(command)
	defer progress.clear()
	start, checker := time.Now(), voterChecker{admin: admin}
	err = adminclient.Poll(command.Context(), func() (bool, error) {
		elapsed := time.Since(start)
		if cluster, err = admin.GetCluster(command.Context(), request); err != nil {
			return false, err
		}
		reason := adminclient.DescribeUnavailability(cluster)
		if reason == "" && cluster.DegradedShardCount > 0 {
			reason = fmt.Sprintf("shards with a voter that is missing, down or catching up: %d", cluster.DegradedShardCount)
			for _, cause := range listDegradationCauses(command.Context(), admin, cluster, causeQueryTimeout) {
				reason += "; " + cause
			}
		}
		if reason == "" && float64(cluster.ShardStatusAgeSeconds) > elapsed.Seconds() {
			reason = "some shards' reports may predate this command"
		}
		if reason == "" {
			if err := checker.checkOwnReports(command.Context(), cluster, start.Add(elapsed)); err != nil {
				reason = describeError(err)
			}
		}
		if reason != "" {
			progress.print(reason)
		}
		return reason == "", nil
	})
	return cluster, err
}

// A status asks at most maxCauseQueries nodes why shards are degraded, within causeQueryTimeout in total.
const (
	maxCauseQueries   = 3
	causeQueryTimeout = time.Second
)

// listDegradationCauses describes one unavailable replica of each live node that has reported any, and that answers within timeout.
func listDegradationCauses(ctx context.Context, admin *adminclient.Client, cluster *pb.GetClusterResponse, timeout time.Duration) (causes []string) {
	if cluster.DegradedShardCount == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *pb.NodeStatus) bool {
		return !node.Live || len(node.Load.GetUnavailableReplicaShardIds()) == 0
	})
	for _, node := range nodes[:min(len(nodes), maxCauseQueries)] {
		// The status is valid without a cause.
		_ = connectToNode(ctx, admin, node.Node, func(_, _ *adminclient.Client, description *pb.GetNodeResponse) error {
			if replicas := description.UnavailableReplicas; len(replicas) > 0 {
				reason, _ := recovery.CutAdvice(replicas[0].UnavailableReason) // A shard that serves needs no confirm-disk.
				causes = append(causes, fmt.Sprintf("shard %d on node %d: %s", replicas[0].Route.GetShard().GetId(), node.Node.Id, reason))
			}
			return nil
		})
	}
	return causes
}

// failureDetectionDelay exceeds the time for which a leader, or the directory, counts a silent node as live.
const failureDetectionDelay = 7 * time.Second

type voterChecker struct {
	admin *adminclient.Client
	// silenceStarts maps the ID of each node that does not answer to the time.Time of its first failure.
	silenceStarts sync.Map
}

// checkOwnReports asks each live node whether its voters can vote. A leader takes a silent follower for current until it
// suspects the node. cluster was requested at statusTime.
func (c *voterChecker) checkOwnReports(ctx context.Context, cluster *pb.GetClusterResponse, statusTime time.Time) error {
	const maxConcurrentQueries = 64
	checkReplicas := func(nodeID uint64, unavailableReplicas []*pb.ShardStatus) error {
		for _, replica := range unavailableReplicas {
			shard, err := getShard(ctx, c.admin, &pb.ListShardsRequest{ShardId: replica.Route.GetShard().GetId()})
			if err != nil && status.Code(err) != codes.NotFound {
				return err
			}
			if err == nil && shard.Route.Shard.FindReplicaOnNode(ids.NodeID(nodeID)).IsVoter() {
				return fmt.Errorf("the voter of shard %d on node %d: %s", shard.Route.Shard.Id, nodeID, replica.UnavailableReason)
			}
		}
		return nil
	}
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueries)
	for _, node := range cluster.Nodes {
		if !node.Live {
			continue
		}
		queries.Go(func() (err error) {
			connectErr := connectToNode(ctx, c.admin, node.Node, func(_, _ *adminclient.Client, description *pb.GetNodeResponse) error {
				err = checkReplicas(description.Node.Id, description.UnavailableReplicas)
				return nil
			})
			if connectErr == nil {
				c.silenceStarts.Delete(node.Node.Id)
				return err
			}
			// Neither this command nor its endpoint may reach the node. A later status tells it from a node that has hung.
			silenceStart, _ := c.silenceStarts.LoadOrStore(node.Node.Id, time.Now())
			if statusTime.Sub(silenceStart.(time.Time)).Seconds()-float64(cluster.ShardStatusAgeSeconds) < failureDetectionDelay.Seconds() {
				return fmt.Errorf("node %d does not answer: %s", node.Node.Id, describeError(connectErr))
			}
			// The node is still live, so its last report to the directory arrived after silenceStart.
			var reported []*pb.ShardStatus
			for _, shardID := range node.Load.GetUnavailableReplicaShardIds() {
				reported = append(reported, &pb.ShardStatus{
					Route: &pb.Route{Shard: &pb.Shard{Id: shardID}}, UnavailableReason: "the node reports it as unavailable",
				})
			}
			return checkReplicas(node.Node.Id, reported)
		})
	}
	return queries.Wait()
}

func printCluster(output io.Writer, cluster *pb.GetClusterResponse, degradationCauses []string) {
	systemState, automation := fmt.Sprintf("led by node %d", cluster.SystemLeaderNodeId), "on"
	if cluster.SystemLeaderNodeId == 0 {
		systemState = "unavailable; the nodes below are from a cache"
	}
	if cluster.AutomationFrozen {
		automation = "frozen"
	}
	printRow(output, "Cluster:", cluster.ClusterId)
	printRow(output, "Shards:", formatShardCounts(cluster))
	if cluster.Replication != nil {
		printRow(output, "Replicas:", formatReplication(cluster.Replication))
	}
	printRow(output, "Degraded:", fmt.Sprintf("%d with a voter that is missing, down or catching up", cluster.DegradedShardCount))
	for _, cause := range degradationCauses {
		printRow(output, "Replica:", cause)
	}
	if cluster.ShardStatusAgeSeconds > 0 {
		printRow(output, "Reports:", fmt.Sprintf("at most %.1f s old", cluster.ShardStatusAgeSeconds))
	}
	printRow(output, "System shard:", systemState)
	printRow(output, "Automation:", automation)
	if cluster.PinnedShardCount > 0 {
		printRow(output, "Pinned:", fmt.Sprintf("%d shards stay where an operator put them for up to %v, even if other nodes are emptier",
			cluster.PinnedShardCount, time.Duration(cluster.PinRemainingSeconds+1)*time.Second))
	}
	version := fmt.Sprint(ids.DecodeClusterVersion(cluster.ClusterVersion))
	if reason := describeBlockedUpgrade(cluster); reason != "" {
		version += "; not raised, because " + reason
	}
	printRow(output, "Version:", version)
	fmt.Fprintln(output)
	printRow(output, "NODE", "ADDRESS", "MACHINE", "ZONE", "STATE", "LIVE", "REPLICAS", "LEADERS", "CPU", "DISK FREE", "SATURATED")
	for _, status := range cluster.Nodes {
		node, load := status.Node, status.Load
		cells := []any{node.Id, node.Address, node.Machine, cmp.Or(node.Zone, "-"), enumname.Format(node.State)}
		switch {
		case cluster.SystemLeaderNodeId == 0 || status.LivenessUnknown:
			cells = append(cells, "unknown", "-", "-", "-", "-", "-")
		case !status.Live:
			cells = append(cells, "no", load.GetReplicaCount(), load.GetLeaderCount(), "-", "-", "-")
		default:
			cells = append(cells, "yes", load.GetReplicaCount(), load.GetLeaderCount(),
				formatPercent(load.GetCpuUtilization()), humanize.IBytes(load.GetDiskFreeBytes()), adminclient.FormatResource(load.GetSaturatedResource()))
		}
		printRow(output, cells...)
	}
	printUnhealthyNodes(output, cluster.Nodes)
	printUnavailable(output, cluster.UnavailableShards)
}

// describeBlockedUpgrade adds the reason that a leader of the system shard omits, if its own release is the old one.
func describeBlockedUpgrade(cluster *pb.GetClusterResponse) string {
	var oldest, newest *pb.Node
	for _, status := range cluster.Nodes {
		if node := status.Node; node.State != pb.Node_STATE_REMOVED {
			if oldest == nil || node.MaxClusterVersion < oldest.MaxClusterVersion {
				oldest = node
			}
			if node.MaxClusterVersion > newest.GetMaxClusterVersion() {
				newest = node
			}
		}
	}
	if cluster.UpgradeBlockedReason != "" || oldest.GetMaxClusterVersion() == newest.GetMaxClusterVersion() {
		return cluster.UpgradeBlockedReason
	}
	return fmt.Sprintf("node %d last ran a release that lacks version %d", oldest.GetId(), newest.GetMaxClusterVersion())
}

func formatShardCounts(cluster *pb.GetClusterResponse) string {
	unknownCount := 0
	for _, shard := range cluster.UnavailableShards {
		if adminclient.IsStateUnknown(shard) {
			unknownCount++
		}
	}
	text := fmt.Sprintf("%d, of which %d do not serve", cluster.ShardCount, len(cluster.UnavailableShards)-unknownCount)
	if unknownCount > 0 {
		text += fmt.Sprintf(" and %d are unknown", unknownCount)
	}
	return text
}

func printUnhealthyNodes(output io.Writer, nodes []*pb.NodeStatus) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(status *pb.NodeStatus) bool { return !status.Live || status.Load.GetUnhealthyReason() == "" })
	if len(nodes) > 0 {
		printRow(output, "\nNODE", "WHY IT TAKES NO LEADERSHIP")
	}
	for _, status := range nodes {
		printRow(output, status.Node.GetId(), status.Load.UnhealthyReason)
	}
}

func printUnavailable(output io.Writer, shards []*pb.ShardStatus) {
	if len(shards) == 0 {
		return
	}
	printRow(output, "\nSHARD", "WHY IT DOES NOT SERVE")
	for _, shard := range shards[:min(len(shards), maxListedShards)] {
		printRow(output, shard.GetRoute().GetShard().GetId(), shard.UnavailableReason)
	}
	if len(shards) > maxListedShards {
		fmt.Fprintf(output, "and %d more; --output json lists all\n", len(shards)-maxListedShards)
	}
}
