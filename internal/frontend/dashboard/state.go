package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

const (
	maxHotPartitions = 8
	maxEndedSplits   = 6
	// maxKeyRunes truncates a key for display.
	maxKeyRunes = 120
)

// state is the document that static/dashboard.js renders.
type state struct {
	ClusterID        string         `json:"clusterID"`
	AutomationFrozen bool           `json:"automationFrozen"`
	SystemLeader     uint64         `json:"systemLeader"`
	Nodes            []node         `json:"nodes"`
	Shards           []shard        `json:"shards"`
	HotPartitions    []hotPartition `json:"hotPartitions"`
	RunningSplits    []split        `json:"runningSplits"`
	EndedSplits      []split        `json:"endedSplits"`

	SplitHistoryUnknown bool `json:"splitHistoryUnknown,omitempty"`
}

type node struct {
	ID                uint64  `json:"id"`
	Address           string  `json:"address"`
	Zone              string  `json:"zone"`
	State             string  `json:"state"`
	CPU               float64 `json:"cpu"`
	DiskFreeBytes     uint64  `json:"diskFreeBytes"`
	ReplicaCount      uint32  `json:"replicaCount"`
	LeaderCount       uint32  `json:"leaderCount"`
	SaturatedResource string  `json:"saturatedResource,omitempty"`
}

type shard struct {
	ID                uint64  `json:"id"`
	Range             string  `json:"range"`
	Leader            uint64  `json:"leader"`
	WriteRate         float64 `json:"writeRate"`
	ReadRate          float64 `json:"readRate"`
	DiskBytes         uint64  `json:"diskBytes"`
	Splitting         bool    `json:"splitting,omitempty"`
	Unmeasured        bool    `json:"unmeasured,omitempty"`
	Degraded          bool    `json:"degraded,omitempty"`
	Unavailable       string  `json:"unavailable,omitempty"`
	SaturatedResource string  `json:"saturatedResource,omitempty"`
}

type hotPartition struct {
	Partition   string  `json:"partition"`
	ShardID     uint64  `json:"shardID"`
	Share       float64 `json:"share"`
	RequestRate float64 `json:"requestRate"`
}

type split struct {
	ID            uint64        `json:"id"`
	ParentID      uint64        `json:"parentID"`
	RightParentID uint64        `json:"rightParentID,omitempty"`
	ChildIDs      []ids.ShardID `json:"childIDs"`
	Key           string        `json:"key"`
	Cut           string        `json:"cut"`
	State         string        `json:"state"`
	AbortReason   string        `json:"abortReason"`
	Seconds       float64       `json:"seconds"`
	Replicas      []progress    `json:"replicas"`
}

type progress struct {
	NodeID        uint64   `json:"nodeID"`
	Phase         string   `json:"phase"`
	CutBytes      uint64   `json:"cutBytes"`
	CutTotalBytes uint64   `json:"cutTotalBytes"`
	BacklogBytes  uint64   `json:"backlogBytes"`
	ArrivalRate   uint64   `json:"arrivalRate"`
	ReplayRate    uint64   `json:"replayRate"`
	SecondsLeft   *float64 `json:"secondsLeft"`
	Error         string   `json:"error"`
}

func loadState(ctx context.Context, source Source) (*state, error) {
	var (
		group   errgroup.Group
		cluster *pb.GetClusterResponse
		shards  *pb.ListShardsResponse
		splits  *pb.ListSplitsResponse
	)
	group.Go(func() (err error) { cluster, err = source.GetCluster(ctx, &pb.GetClusterRequest{}); return err })
	group.Go(func() (err error) { shards, err = source.ListShards(ctx, &pb.ListShardsRequest{}); return err })
	// The history is unknown while the system shard is down, and the rest is still of use.
	var historyErr error
	group.Go(func() error { splits, historyErr = source.ListSplits(ctx, &pb.ListSplitsRequest{}); return nil })
	if err := group.Wait(); err != nil {
		return nil, err
	}

	s := &state{
		ClusterID: cluster.ClusterId, AutomationFrozen: cluster.AutomationFrozen,
		SystemLeader: cluster.SystemLeaderNodeId, SplitHistoryUnknown: historyErr != nil,
	}
	for _, status := range cluster.Nodes {
		if status.Node.State != pb.Node_STATE_REMOVED {
			s.Nodes = append(s.Nodes, newNode(status))
		}
	}
	for _, status := range shards.Shards {
		s.addShard(status)
	}
	slices.SortStableFunc(s.HotPartitions, func(a, b hotPartition) int { return cmp.Compare(b.RequestRate, a.RequestRate) })
	s.HotPartitions = s.HotPartitions[:min(len(s.HotPartitions), maxHotPartitions)]
	for _, record := range splits.GetSplits() {
		if record.EndTimeMicros != 0 && len(s.EndedSplits) < maxEndedSplits {
			s.EndedSplits = append(s.EndedSplits, newSplit(record, nil))
		}
	}
	return s, nil
}

func newNode(status *pb.NodeStatus) node {
	n := node{
		ID: status.Node.Id, Address: status.Node.Address, Zone: status.Node.Zone, State: enumname.Format(status.Node.State),
		CPU: status.Load.GetCpuUtilization(), DiskFreeBytes: status.Load.GetDiskFreeBytes(),
		ReplicaCount: status.Load.GetReplicaCount(), LeaderCount: status.Load.GetLeaderCount(),
		SaturatedResource: formatResource(status.Load.GetSaturatedResource()),
	}
	if status.LivenessUnknown {
		n.State = "unknown"
	} else if !status.Live {
		n.State = "down"
	}
	return n
}

// addShard takes a running split from the shard's leader, whose view is the freshest.
func (s *state) addShard(status *pb.ShardStatus) {
	descriptor, load := status.Route.GetShard(), status.Load
	end := "max"
	if len(descriptor.GetEnd()) > 0 {
		end = quoteKey(descriptor.End)
	}
	added := shard{
		ID: descriptor.GetId(), Range: fmt.Sprintf("[%s, %s)", quoteKey(descriptor.GetStart()), end),
		Leader:    status.Route.GetLeaderNodeId(),
		WriteRate: load.GetWritesPerSecond(), ReadRate: load.GetReadsPerSecond(), DiskBytes: load.GetDiskBytes(),
		Splitting: status.Split.GetState() == pb.Split_STATE_RUNNING, Unavailable: status.UnavailableReason,
		SaturatedResource: formatResource(load.GetSaturatedResource()), Degraded: status.Degraded, Unmeasured: load.GetUnmeasured(),
	}
	s.Shards = append(s.Shards, added)
	if added.Splitting && !status.Split.HasRightParent(descriptor.ShardID()) {
		s.RunningSplits = append(s.RunningSplits, newSplit(status.Split, status.SplitProgress))
	}
	for _, hot := range load.GetHotPartitions() {
		s.HotPartitions = append(s.HotPartitions, hotPartition{
			Partition: quoteKey(hot.Partition), ShardID: added.ID, Share: hot.Share,
			RequestRate: hot.Share * (added.WriteRate + added.ReadRate),
		})
	}
}

func newSplit(record *pb.Split, replicas []*pb.SplitProgress) split {
	s := split{
		ID: record.Id, ParentID: record.ParentId, ChildIDs: record.ListChildIDs(), Key: quoteKey(record.Key),
		Cut: enumname.Format(cmp.Or(record.Cut, pb.Cut_CUT_LINK)), State: enumname.Format(record.State),
		AbortReason: record.AbortReason,
	}
	if record.IsMerge() {
		s.RightParentID = record.Parents[1].Id
	}
	if record.BeginTimeMicros != 0 {
		s.Seconds = float64(max(0, record.EndTimeMicros-record.BeginTimeMicros)) / 1e6
	}
	for _, replica := range replicas {
		s.Replicas = append(s.Replicas, progress{
			NodeID: replica.NodeId, Phase: enumname.Format(replica.Phase),
			CutBytes: replica.CutBytes, CutTotalBytes: replica.CutTotalBytes, BacklogBytes: replica.BacklogBytes,
			ArrivalRate: replica.ArrivalBytesPerSecond, ReplayRate: replica.ReplayBytesPerSecond,
			SecondsLeft: replica.SecondsLeft, Error: replica.Error,
		})
	}
	return s
}

// quoteKey escapes what is not printable, as the command line does.
func quoteKey(key []byte) string {
	quoted := fmt.Sprintf("%.*q", maxKeyRunes, key)
	if utf8.RuneCount(key) > maxKeyRunes {
		quoted += "…"
	}
	return quoted
}

func formatResource(resource pb.Resource) string {
	if resource == pb.Resource_RESOURCE_UNSPECIFIED {
		return ""
	}
	return enumname.Format(resource)
}
