package bootstrap

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// Inits that have each reserved some of the other's founders try again after a random delay.
const maxInitRetryDelay = 500 * time.Millisecond

// Init founds a cluster on request.Addresses, this node and its join
// addresses, or completes the founding that an earlier Init left unfinished.
func (s *Service) Init(ctx context.Context, request *pb.InitClusterRequest) (*pb.InitClusterResponse, error) {
	for {
		response, err := s.tryInit(ctx, request)
		if status.Code(err) != codes.Aborted {
			return response, err
		}
		select {
		case <-time.After(mathrand.N(maxInitRetryDelay)):
		case <-ctx.Done():
			return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
		}
	}
}

func (s *Service) tryInit(ctx context.Context, request *pb.InitClusterRequest) (*pb.InitClusterResponse, error) {
	reservation := &formationpb.Reservation{InitId: rand.Text(), Address: s.options.Self.Address}
	s.runningInits.Store(reservation.InitId, nil)
	defer s.runningInits.Delete(reservation.InitId)
	requested := s.listFounderEndpoints(ctx, request.Addresses)
	all, err := s.describeAll(ctx,
		slices.Concat(requested, []string{s.options.Self.Address}, s.listFounderEndpoints(ctx, s.options.JoinAddresses)), reservation)
	if err != nil {
		return nil, err
	}
	descriptions, err := listDistinctNodes(all)
	if err != nil {
		return nil, err
	}
	founding, err := selectFounding(descriptions, request.SplitKeys, request.ReplicaCount)
	if err != nil {
		return nil, err
	}
	plan, err := decodePlan(founding)
	if err != nil {
		return nil, err
	}
	addresses := listFounderAddresses(founding, plan, descriptions)
	found := &formationpb.BroadcastRequest_Found{Found: founding}
	complete := &formationpb.BroadcastRequest_Complete{Complete: &formationpb.CompleteRequest{ClusterId: founding.ClusterId}}
	arbiter := chooseArbiter(founding, all[len(requested)+1:], all[:len(requested)], all)
	for index, step := range []*formationpb.BroadcastRequest{
		{Addresses: addresses[arbiter : arbiter+1], Step: found},
		{Addresses: addresses, Step: found},
		{Addresses: addresses, Step: complete},
	} {
		s.options.Logger.Info("initializing the cluster", "step", index+1, "node_count", len(step.Addresses))
		if _, err := s.Broadcast(ctx, step); err != nil {
			return nil, err
		}
	}
	// The plan also holds the system shard.
	return &pb.InitClusterResponse{
		ClusterId: founding.ClusterId, Nodes: plan.GetNodes(), ShardCount: uint32(len(plan.GetShards()) - 1),
	}, nil
}

// listFounderEndpoints returns an endpoint for each IP address of a name that lists several nodes.
// The name that one node advertises stays whole, because that node may listen on only some of its IP addresses.
func (s *Service) listFounderEndpoints(ctx context.Context, addresses []string) []string {
	expansions := make([][]string, len(addresses))
	var lookups sync.WaitGroup
	for index, address := range addresses {
		lookups.Go(func() {
			if expansions[index] = rpc.ExpandEndpoints(ctx, address); len(expansions[index]) == 1 {
				return
			}
			advertisers := map[string]bool{}
			for _, description := range describeNodes(ctx, s.options.Dial, expansions[index]) {
				if description.GetNode().GetAddress() == address {
					advertisers[description.Record.GetDiskId()] = true
				}
			}
			if len(advertisers) == 1 {
				expansions[index] = []string{address}
			}
		})
	}
	lookups.Wait()
	return slices.Concat(expansions...)
}

// chooseArbiter returns the index of the founder that stores the plan first: the lowest disk ID
// in the first of groups that has a founder. An Init through another node must ask it too, or
// would miss the plan of one that was interrupted.
func chooseArbiter(founding *formationpb.Founding, groups ...[]*formationpb.Description) int {
	for _, group := range groups {
		var diskIDs []string
		for _, description := range group {
			if diskID := description.Record.GetDiskId(); slices.Contains(founding.DiskIds, diskID) {
				diskIDs = append(diskIDs, diskID)
			}
		}
		if len(diskIDs) > 0 {
			return slices.Index(founding.DiskIds, slices.Min(diskIDs))
		}
	}
	return 0
}

// describeAll reserves the nodes at addresses, and returns one description for each address.
func (s *Service) describeAll(
	ctx context.Context, addresses []string, reservation *formationpb.Reservation,
) ([]*formationpb.Description, error) {
	all, err := s.Broadcast(ctx, &formationpb.BroadcastRequest{
		Addresses: addresses,
		Step:      &formationpb.BroadcastRequest_Describe{Describe: &formationpb.DescribeRequest{Reservation: reservation}},
	})
	if err != nil {
		// That the cluster exists is the better explanation, whoever is down.
		if record := s.record.Load(); record.ClusterId != "" && record.Founding == nil {
			return nil, newAlreadyInitializedError(s.options.Self.Address, record.ClusterId)
		}
		if status.Code(err) == codes.Aborted {
			return nil, err
		}
		return nil, status.Errorf(codes.Unavailable, "every founding node must answer: %s", status.Convert(err).Message())
	}
	for _, description := range all.Descriptions {
		if err := rpc.CheckNodeRelease(description.Node); err != nil {
			return nil, err
		}
	}
	return all.Descriptions, nil
}

// listDistinctNodes returns the first description of each node.
func listDistinctNodes(descriptions []*formationpb.Description) ([]*formationpb.Description, error) {
	var distinct []*formationpb.Description
	for _, description := range descriptions {
		diskID, address := description.Record.GetDiskId(), description.Node.GetAddress()
		index := slices.IndexFunc(distinct, func(other *formationpb.Description) bool {
			return other.Record.GetDiskId() == diskID || other.Node.GetAddress() == address
		})
		switch {
		case index < 0:
			distinct = append(distinct, description)
		case distinct[index].Record.GetDiskId() != diskID:
			return nil, status.Errorf(codes.FailedPrecondition,
				"two nodes advertise the address %s; set --advertise on each", address)
		case distinct[index].Node.GetAddress() != address:
			return nil, status.Errorf(codes.FailedPrecondition,
				"nodes %s and %s have copies of one data directory; empty one of them",
				distinct[index].Node.GetAddress(), address)
		}
	}
	return distinct, nil
}

// selectFounding returns the unfinished founding that a node holds, or a new one if all nodes are empty.
func selectFounding(descriptions []*formationpb.Description, splitKeys [][]byte, replicaCount uint32) (*formationpb.Founding, error) {
	var unfinished *formationpb.Founding
	for _, description := range descriptions {
		if founding := description.Record.GetFounding(); founding != nil {
			unfinished = founding
		}
	}
	founding := &formationpb.Founding{ClusterId: strings.ToLower(rand.Text()[:ids.ClusterIDLength])}
	var nodes []*pb.Node
	var refusal error
	for _, description := range descriptions {
		if clusterID := description.Record.GetClusterId(); clusterID != "" && clusterID != unfinished.GetClusterId() {
			return nil, newAlreadyInitializedError(description.Node.GetAddress(), clusterID)
		}
		clusterID := cmp.Or(unfinished.GetClusterId(), founding.ClusterId)
		if err := checkRequiredCluster(description.Node.GetAddress(), description.RequiredClusterId, clusterID); err != nil {
			refusal = err
		}
		nodes = append(nodes, description.Node)
		founding.DiskIds = append(founding.DiskIds, description.Record.GetDiskId())
	}
	if refusal != nil {
		return nil, refusal
	}
	if unfinished != nil {
		return unfinished, checkSameLayout(unfinished, splitKeys, replicaCount)
	}
	plan, err := directory.NewPlan(nodes, splitKeys, replicaCount)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, status.Convert(err).Message())
	}
	if err := checkCapacity(plan, descriptions); err != nil {
		return nil, err
	}
	founding.Plan, err = plan.MarshalVT()
	return founding, err
}

// checkSameLayout refuses splitKeys or a replicaCount that completing the founding would ignore.
func checkSameLayout(unfinished *formationpb.Founding, splitKeys [][]byte, replicaCount uint32) error {
	plan, err := decodePlan(unfinished)
	if err != nil {
		return err
	}
	if planned := plan.GetReplication().GetDefaultCount(); replicaCount != 0 && int(replicaCount) != planned {
		return status.Errorf(codes.FailedPrecondition, "an unfinished init has %d replicas; repeat it with that number", planned)
	}
	var plannedKeys [][]byte
	for _, shard := range plan.GetShards() {
		if len(shard.Start) > 0 {
			plannedKeys = append(plannedKeys, shard.Start)
		}
	}
	if len(splitKeys) > 0 && !slices.EqualFunc(plannedKeys, splitKeys, bytes.Equal) {
		return status.Errorf(codes.FailedPrecondition,
			"an unfinished init has %d other split keys; repeat it with those, or with none", len(plannedKeys))
	}
	return nil
}

// checkCapacity refuses a plan that a founder would store and then fail to carry out at every start.
func checkCapacity(plan *directory.Plan, descriptions []*formationpb.Description) error {
	replicaCounts := map[uint64]uint64{}
	for _, shard := range plan.GetShards() {
		for _, replica := range shard.Replicas {
			replicaCounts[replica.NodeId]++
		}
	}
	for index, node := range plan.GetNodes() {
		if err := diskio.CheckOpenFileLimit(replicaCounts[node.Id], descriptions[index].MaxOpenFiles); err != nil {
			return status.Errorf(codes.FailedPrecondition, "node %s %v", node.Address, err)
		}
	}
	return nil
}

// listFounderAddresses returns each founder's current address if it was described, else the plan's.
func listFounderAddresses(
	founding *formationpb.Founding, plan *directory.Plan, descriptions []*formationpb.Description,
) []string {
	addresses := make([]string, len(founding.DiskIds))
	for index, node := range plan.GetNodes() {
		addresses[index] = node.Address
	}
	for _, description := range descriptions {
		if index := slices.Index(founding.DiskIds, description.Record.GetDiskId()); index >= 0 {
			addresses[index] = description.Node.GetAddress()
		}
	}
	return addresses
}
