package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/enumname"
	"github.com/finchline/splitkv/internal/tools/backup"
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
			var archived archiveWait
			if state == pb.Node_STATE_REMOVED && node.State != state || state == pb.Node_STATE_DRAINING && !detach {
				if err := drainNode(command, admin, node.Id, &archived); err != nil {
					return err
				}
			}
			response, err := admin.SetNodeState(command.Context(), &pb.SetNodeStateRequest{NodeId: node.Id, State: state, LogsArchived: archived.isDone})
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

// archiveWait finds out from the leaders that the archive needs no log of an empty node, which only a node with access to the store can see itself.
type archiveWait struct {
	// start is a time of the cluster at which the node had no replica.
	start  time.Time
	isDone bool
}

func (w *archiveWait) observeStatus(status *backup.ArchiveStatus, nodeID uint64) {
	through := status.RestorableThrough
	if through != nil && w.start.IsZero() {
		w.start = through.Add(time.Duration(*status.LagSeconds * float64(time.Second)))
	}
	w.isDone = through != nil && through.After(w.start) && !status.AwaitsEntries && !status.MayFillGap(nodeID)
}

// drainNode marks a node as draining and waits until no shard has it as a member.
func drainNode(command *cobra.Command, admin *adminclient.Client, nodeID uint64, archived *archiveWait) error {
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
		var shards []*pb.ShardStatus
		for _, request := range []*pb.ListShardsRequest{{}, {ShardId: uint64(ids.SystemShard)}} {
			listing, err := admin.ListShards(ctx, request)
			if err != nil {
				return false, err
			}
			shards = append(shards, listing.Shards...)
		}
		if node.Load.GetReplicaCount() > 0 {
			*archived = archiveWait{}
		} else if node.Load.GetUnarchivedLogCount() > 0 {
			status, err := backup.GetArchiveStatus(ctx, admin)
			if err != nil {
				return false, err
			} else if archived.observeStatus(status, nodeID); archived.isDone {
				node.Load.UnarchivedLogCount = 0
			}
		}
		reason := describeDrainWait(cluster, node, shards)
		if reason != "" {
			progress.print(fmt.Sprintf("node %d: %s", nodeID, reason))
		}
		return reason == "", nil
	})
	if ctx.Err() != nil || adminclient.IsTransient(err) {
		return fmt.Errorf("stopped following the drain, which continues until `splitkv node undrain %d`: %w",
			nodeID, cmp.Or(err, ctx.Err()))
	}
	return err
}

// describeDrainWait returns why node is not known to be empty, or "".
func describeDrainWait(cluster *pb.GetClusterResponse, node *pb.NodeStatus, shards []*pb.ShardStatus) string {
	remaining := slices.DeleteFunc(slices.Clone(shards), func(shard *pb.ShardStatus) bool {
		return shard.Route.Shard.FindReplicaOnNode(ids.NodeID(node.Node.Id)) == nil
	})
	switch unavailableIndex := slices.IndexFunc(shards, isUnavailable); {
	case cluster.SystemLeaderNodeId == 0:
		return "the system shard has no leader"
	case len(remaining) > 0:
		return fmt.Sprintf("replicas left: %d; %s%s", len(remaining), describeMove(remaining[0]),
			describeMoveObstacle(cluster, node, remaining[0].Route.Shard))
	case node.Load.GetReplicaCount() > 0:
		return fmt.Sprintf("replicas that it still stores, by its last report: %d; each is deleted once its shard's leader confirms that it has left",
			node.Load.ReplicaCount)
	case node.Load.GetUnarchivedLogCount() > 0:
		return fmt.Sprintf("logs that the archive still lacks: %d; `splitkv archive status` says why, and `splitkv archive stop` gives them up",
			node.Load.UnarchivedLogCount)
	case !node.Live && unavailableIndex >= 0:
		// The last known members of a shard without a leader may predate a move to the node.
		return fmt.Sprintf("it is not live and shard %d does not serve, so whether it holds a replica of that shard is unknown",
			shards[unavailableIndex].Route.Shard.Id)
	}
	return ""
}

// describeMoveObstacle returns a clause that says which nodes keep shard's replica on source, or "".
func describeMoveObstacle(cluster *pb.GetClusterResponse, source *pb.NodeStatus, shard *pb.Shard) string {
	hasTarget, deadTarget := shard.IsMoving(), ""
	for _, other := range cluster.Nodes {
		if shard.FindReplicaOnNode(ids.NodeID(other.Node.Id)) == nil {
			hasTarget = hasTarget || (other.Live || other.LivenessUnknown) && other.Node.State == pb.Node_STATE_ACTIVE && !other.Load.GetUnreachable()
			if !other.Live && !other.LivenessUnknown && other.Node.State == pb.Node_STATE_ACTIVE {
				deadTarget = fmt.Sprintf("; node %d is not live", other.Node.Id)
			}
		} else if !other.Live && !other.LivenessUnknown && other.Node.Id != source.Node.Id {
			return fmt.Sprintf("; its member on node %d is not live", other.Node.Id)
		}
	}
	if !hasTarget {
		return "; no live, active and reachable node can take the replica, so start or add one" + deadTarget
	}
	return ""
}
