package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// parallelNodeCount nodes are asked at once.
const parallelNodeCount = 32

// StartArchive makes the cluster archive to config.Location, which must be new, empty or an archive of
// this cluster, and which every live node must share. If the archive runs there, it changes the settings.
func StartArchive(ctx context.Context, admin *adminclient.Client, config *pb.ArchiveConfig) error {
	cluster, err := admin.GetCluster(ctx, &pb.GetClusterRequest{})
	if err != nil {
		return err
	}
	store, err := objectstore.Open(config.Location)
	if err != nil {
		return err
	}
	config.Location = store.String()
	if err := config.CheckChange(cluster.Archive, ids.DecodeClusterVersion(cluster.ClusterVersion)); err != nil {
		return err
	}
	target, err := openTarget(config.Location)
	if err != nil {
		return err
	}
	defer target.close()
	isNew, err := prepareArchive(ctx, target, &ClusterSource{Admin: admin}, cluster)
	if err == nil && isNew && cluster.Archive.IsRunning() { // The shards' positions describe files that are gone.
		_, err = admin.SetArchive(ctx, &pb.SetArchiveRequest{})
	}
	if err == nil && isNew {
		err = archive.Create(ctx, target, cluster.ClusterId, ids.DecodeClusterVersion(cluster.ClusterVersion))
	}
	if err != nil {
		return err
	}
	_, err = admin.SetArchive(ctx, &pb.SetArchiveRequest{Archive: config})
	return err
}

// prepareArchive checks that the cluster can archive to target, and reports whether that holds no archive yet.
func prepareArchive(ctx context.Context, target *target, nodes Nodes, cluster *pb.GetClusterResponse) (isNew bool, _ error) {
	existing, err := archive.Open(ctx, target)
	if isNew = errors.Is(err, fs.ErrNotExist); isNew {
		err = target.checkEmpty(ctx)
	} else if err == nil && existing.ClusterID != cluster.ClusterId {
		err = fmt.Errorf("%s holds the archive of cluster %s, not of cluster %s: %w", target, existing.ClusterID, cluster.ClusterId, fs.ErrExist)
	}
	// A change of settings writes nothing, because a shorter retention is what frees a full volume.
	if err != nil || !isNew && cluster.Archive.IsRunning() {
		return isNew, err
	}
	if err := target.writeToken(ctx); err != nil {
		return isNew, err
	}
	return isNew, visitLiveNodes(cluster, func(node *pb.Node) error {
		if err := target.probeNode(ctx, nodes, ids.NodeID(node.Id)); err != nil {
			return status.Errorf(status.Code(err), "every node must share %s with this command, as the same user, but node %d at %s does not: %s",
				target, node.Id, node.Address, status.Convert(err).Message())
		}
		return nil
	})
}

// StopArchive first gives a working archive the time to reach the present. It returns the latest time known to be restorable, or nil.
func StopArchive(ctx context.Context, admin *adminclient.Client) (through *time.Time, err error) {
	const catchUpTimeout = 10 * time.Second
	calledAt := time.Now()
	err = adminclient.Poll(ctx, func() (bool, error) {
		current, err := GetArchiveStatus(ctx, admin)
		through = current.RestorableThrough
		return !current.IsRunning || through != nil && through.After(calledAt) || time.Since(calledAt) > catchUpTimeout, err
	})
	if err == nil {
		_, err = admin.SetArchive(ctx, &pb.SetArchiveRequest{})
	}
	return through, err
}

func visitLiveNodes(cluster *pb.GetClusterResponse, visit func(*pb.Node) error) error {
	var group errgroup.Group
	group.SetLimit(parallelNodeCount)
	for _, node := range cluster.Nodes {
		if node.Live || node.LivenessUnknown {
			group.Go(func() error { return visit(node.Node) })
		}
	}
	return group.Wait()
}

// ArchiveStatus is what the shards' leaders report of the archive.
type ArchiveStatus struct {
	IsRunning           bool   `json:"running"`
	Location            string `json:"location"`
	RetentionSeconds    uint32 `json:"retention_seconds"`
	BaseIntervalSeconds uint32 `json:"base_interval_seconds"`
	// RestorableThrough and LagSeconds are nil unless every key has a base, and a leader that has answered.
	RestorableThrough    *time.Time `json:"restorable_through"`
	LagSeconds           *float64   `json:"lag_seconds"`
	ShardCount           int        `json:"shard_count"`
	RestorableShardCount int        `json:"restorable_shard_count"`
	Errors               []string   `json:"errors"`
	// AwaitsEntries means that a leader expects another node to upload entries that it lacks.
	AwaitsEntries bool `json:"-"`
	// Gaps are the entries that the leaders no longer expect. RetainedSpans has a key for each node that has answered.
	Gaps          []*pb.ArchivePosition_Span            `json:"-"`
	RetainedSpans map[uint64][]*pb.ArchivePosition_Span `json:"-"`
}

// MayFillGap reports whether a node without replicas may store entries of one of Gaps.
func (s *ArchiveStatus) MayFillGap(nodeID uint64) bool {
	spans, hasAnswered := s.RetainedSpans[nodeID]
	return slices.ContainsFunc(s.Gaps, func(gap *pb.ArchivePosition_Span) bool {
		return !hasAnswered || slices.ContainsFunc(spans, gap.Overlaps)
	})
}

// GetArchiveStatus asks every live node.
func GetArchiveStatus(ctx context.Context, admin *adminclient.Client) (*ArchiveStatus, error) {
	cluster, err := admin.GetCluster(ctx, &pb.GetClusterRequest{})
	config, result := cluster.GetArchive(), &ArchiveStatus{ShardCount: int(cluster.GetShardCount()), Errors: []string{}}
	if err != nil || !config.IsRunning() {
		return result, err
	}
	result.IsRunning, result.Location, result.RetentionSeconds, result.BaseIntervalSeconds = true, config.Location, config.RetentionSeconds, config.BaseIntervalSeconds
	result.RetainedSpans = map[uint64][]*pb.ArchivePosition_Span{}
	var mutex sync.Mutex
	var restorable keys.RangeSet
	earliest, since, lagSeconds := int64(math.MaxInt64), int64(0), 0.0
	_ = visitLiveNodes(cluster, func(node *pb.Node) error { // A silent node is part of the status.
		response, err := admin.GetNode(ctx, &pb.GetNodeRequest{NodeId: node.Id})
		mutex.Lock()
		defer mutex.Unlock()
		if message := cmp.Or(status.Convert(err).Message(), response.GetArchive().GetError()); message != "" {
			result.Errors = append(result.Errors, fmt.Sprintf("node %d: %s", node.Id, message))
		}
		if response.GetArchive() != nil {
			result.RetainedSpans[node.Id] = response.Archive.RetainedSpans
		}
		for _, shard := range response.GetArchive().GetShards() {
			result.Gaps = append(result.Gaps, shard.Position.GetGaps()...)
			result.AwaitsEntries = result.AwaitsEntries || len(shard.Position.GetMissingSpans()) > 0
			if micros := shard.Position.GetRestorableTimeMicros(); micros != 0 && shard.Position.ArchiveId == config.Id {
				restorable, earliest = restorable.Add(keys.Range{Start: shard.Start, End: shard.End}), min(earliest, micros)
				since = max(since, shard.Position.RestorableSinceMicros)
				result.RestorableShardCount, lagSeconds = min(result.RestorableShardCount+1, result.ShardCount), max(lagSeconds, response.Archive.LagSeconds)
			}
		}
		return nil
	})
	if slices.Sort(result.Errors); len(restorable.ListGaps(keys.Range{})) == 0 && earliest > since {
		result.RestorableThrough, result.LagSeconds = new(time.UnixMicro(earliest-1).UTC()), &lagSeconds
	}
	return result, ctx.Err()
}
