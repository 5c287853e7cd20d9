package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

const (
	maxHotPartitions = 8
	maxEndedSplits   = 100
	// maxKeyRunes truncates a key for display.
	maxKeyRunes = 120
)

// state is the document that static/tables.js renders. A nil pointer is an unknown value.
type state struct {
	ClusterID        string         `json:"clusterID"`
	NodeID           uint64         `json:"nodeID"`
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
	ID      uint64    `json:"id"`
	Address string    `json:"address"`
	Zone    string    `json:"zone"`
	State   string    `json:"state"`
	Load    *nodeLoad `json:"load"`
}

type nodeLoad struct {
	CPU           float64  `json:"cpu"`
	DiskFreeBytes uint64   `json:"diskFreeBytes"`
	ReplicaCount  uint32   `json:"replicaCount"`
	LeaderCount   uint32   `json:"leaderCount"`
	Problems      []string `json:"problems,omitempty"`
}

type shard struct {
	ID          uint64   `json:"id"`
	Start       string   `json:"start"`
	End         string   `json:"end"`
	StartBase64 []byte   `json:"startBase64,omitempty"`
	EndBase64   []byte   `json:"endBase64,omitempty"`
	Leader      uint64   `json:"leader"`
	State       string   `json:"state"`
	WriteRate   *float64 `json:"writeRate"`
	ReadRate    *float64 `json:"readRate"`
	DiskBytes   *uint64  `json:"diskBytes"`
	Splitting   bool     `json:"splitting,omitempty"`
	Degraded    bool     `json:"degraded,omitempty"`
	Saturated   bool     `json:"saturated,omitempty"`
	Unavailable bool     `json:"unavailable,omitempty"`
}

type hotPartition struct {
	Partition   string   `json:"partition"`
	ShardID     uint64   `json:"shardID"`
	Share       float64  `json:"share"`
	RequestRate *float64 `json:"requestRate"`
	// rank is RequestRate, or infinite if that is unknown.
	rank float64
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
	Unavailable   string        `json:"unavailable,omitempty"`
	Seconds       *float64      `json:"seconds"`
	Replicas      []progress    `json:"replicas"`
}

type progress struct {
	NodeID          uint64   `json:"nodeID"`
	Phase           string   `json:"phase"`
	CutBytes        uint64   `json:"cutBytes"`
	CutTotalBytes   uint64   `json:"cutTotalBytes"`
	BacklogBytes    uint64   `json:"backlogBytes"`
	ArrivalRate     uint64   `json:"arrivalRate"`
	ReplayRate      uint64   `json:"replayRate"`
	SecondsLeft     *float64 `json:"secondsLeft"`
	SecondsUntilCap *float64 `json:"secondsUntilCap"`
	WaitingFor      string   `json:"waitingFor"`
	Error           string   `json:"error"`
}

func loadState(ctx context.Context, source Source) (*state, error) {
	var (
		group   errgroup.Group
		self    *pb.GetNodeResponse
		cluster *pb.GetClusterResponse
		shards  *pb.ListShardsResponse
		splits  *pb.ListSplitsResponse
	)
	group.Go(func() (err error) { self, err = source.GetNode(ctx, &pb.GetNodeRequest{}); return err })
	group.Go(func() (err error) { cluster, err = source.GetCluster(ctx, &pb.GetClusterRequest{}); return err })
	group.Go(func() (err error) { shards, err = source.ListShards(ctx, &pb.ListShardsRequest{}); return err })
	// The history is partial or unknown while the system shard is down, and the rest is still of use.
	var historyErr error
	group.Go(func() error { splits, historyErr = source.ListSplits(ctx, &pb.ListSplitsRequest{}); return nil })
	if err := group.Wait(); err != nil {
		return nil, err
	}

	s := &state{
		ClusterID: cluster.ClusterId, NodeID: self.Node.GetId(), AutomationFrozen: cluster.AutomationFrozen,
		SystemLeader: cluster.SystemLeaderNodeId, SplitHistoryUnknown: historyErr != nil || cluster.SystemLeaderNodeId == 0,
	}
	for _, status := range cluster.Nodes {
		if status.Node.State != pb.Node_STATE_REMOVED {
			s.Nodes = append(s.Nodes, newNode(status))
		}
	}
	runningByParent := map[uint64]*pb.Split{}
	var ended []*pb.Split
	for _, record := range splits.GetSplits() {
		if record.State == pb.Split_STATE_RUNNING {
			runningByParent[record.ParentId] = record
		} else if record.EndTimeMicros != 0 {
			ended = append(ended, record)
		}
	}
	for _, status := range shards.Shards {
		s.addShard(status, runningByParent)
	}
	slices.SortStableFunc(s.HotPartitions, func(a, b hotPartition) int { return cmp.Compare(b.rank, a.rank) })
	s.HotPartitions = s.HotPartitions[:min(len(s.HotPartitions), maxHotPartitions)]
	slices.SortStableFunc(ended, func(a, b *pb.Split) int { return cmp.Compare(b.EndTimeMicros, a.EndTimeMicros) })
	for _, record := range ended[:min(len(ended), maxEndedSplits)] {
		s.EndedSplits = append(s.EndedSplits, newSplit(record, nil))
	}
	return s, nil
}

func newNode(status *pb.NodeStatus) node {
	n := node{ID: status.Node.Id, Address: status.Node.Address, Zone: status.Node.Zone, State: enumname.Format(status.Node.State)}
	if status.LivenessUnknown {
		n.State = "unknown"
	} else if !status.Live {
		n.State = "down"
	} else if load := status.Load; load != nil {
		n.Load = &nodeLoad{CPU: load.CpuUtilization, DiskFreeBytes: load.DiskFreeBytes, ReplicaCount: load.ReplicaCount, LeaderCount: load.LeaderCount}
		if load.SaturatedResource != pb.Resource_RESOURCE_UNSPECIFIED {
			n.Load.Problems = append(n.Load.Problems, "saturates the "+adminclient.FormatResource(load.SaturatedResource))
		}
		if load.UnhealthyReason != "" {
			n.Load.Problems = append(n.Load.Problems, "takes no leadership: "+load.UnhealthyReason)
		}
	}
	return n
}

// addShard takes a running split from the shard's leader, whose view is the freshest, or else from recordedSplits.
func (s *state) addShard(status *pb.ShardStatus, recordedSplits map[uint64]*pb.Split) {
	descriptor, load := status.Route.GetShard(), status.Load
	end := "max"
	if len(descriptor.GetEnd()) > 0 {
		end = quoteKey(descriptor.End)
	}
	added := shard{
		ID: descriptor.GetId(), Start: quoteKey(descriptor.GetStart()), End: end, StartBase64: descriptor.GetStart(), EndBase64: descriptor.GetEnd(),
		Leader: status.Route.GetLeaderNodeId(), State: adminclient.DescribeShardState(status), Unavailable: status.UnavailableReason != "",
		Degraded: status.Degraded, Saturated: load.GetSaturatedResource() != pb.Resource_RESOURCE_UNSPECIFIED,
	}
	if !added.Unavailable {
		added.DiskBytes = new(load.GetDiskBytes())
	}
	if !added.Unavailable && !load.GetUnmeasured() {
		added.WriteRate, added.ReadRate = new(load.GetWritesPerSecond()), new(load.GetReadsPerSecond())
	}
	record := status.Split
	if added.Unavailable {
		record = cmp.Or(recordedSplits[added.ID], record)
	}
	added.Splitting = record.GetState() == pb.Split_STATE_RUNNING
	s.Shards = append(s.Shards, added)
	if added.Splitting && !record.HasRightParent(descriptor.ShardID()) {
		running := newSplit(record, status.SplitProgress)
		running.Unavailable = status.UnavailableReason
		s.RunningSplits = append(s.RunningSplits, running)
	}
	for _, hot := range load.GetHotPartitions() {
		partition := hotPartition{Partition: quoteKey(hot.Partition), ShardID: added.ID, Share: hot.Share, rank: math.Inf(1)}
		if added.WriteRate != nil {
			partition.rank = hot.Share * (load.WritesPerSecond + load.ReadsPerSecond)
			partition.RequestRate = new(partition.rank)
		}
		s.HotPartitions = append(s.HotPartitions, partition)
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
	if record.BeginTimeMicros != 0 && record.EndTimeMicros != 0 {
		s.Seconds = new(float64(max(0, record.EndTimeMicros-record.BeginTimeMicros)) / 1e6)
	}
	for _, replica := range replicas {
		s.Replicas = append(s.Replicas, progress{
			NodeID: replica.NodeId, Phase: enumname.Format(replica.Phase),
			CutBytes: replica.CutBytes, CutTotalBytes: replica.CutTotalBytes, BacklogBytes: replica.BacklogBytes,
			ArrivalRate: replica.ArrivalBytesPerSecond, ReplayRate: replica.ReplayBytesPerSecond,
			SecondsLeft: replica.SecondsLeft, SecondsUntilCap: replica.SecondsUntilCap, WaitingFor: replica.WaitingFor, Error: replica.Error,
		})
	}
	return s
}

// quoteKey escapes what is not printable, as the command line does. A checksum tells truncated keys apart.
func quoteKey(key []byte) string {
	quoted := fmt.Sprintf("%.*q", maxKeyRunes, key)
	if utf8.RuneCount(key) > maxKeyRunes {
		quoted += fmt.Sprintf("… (CRC %08x)", crc32.ChecksumIEEE(key))
	}
	return quoted
}
