package admin

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

const (
	// Leaders are asked in batches, two at a time, so that a listing does not
	// fill the queues that forwarded writes use. Shards without a leader delay
	// the next batch by at most statusBatchTimeout.
	statusBatchSize    = 512
	statusBatchTimeout = 100 * time.Millisecond
	// statusTimeout is how long the last answers may take.
	statusTimeout = 3 * time.Second
	// routeTimeout is how long a listing waits for the children of a shard that has split.
	routeTimeout      = 2 * time.Second
	routePollInterval = 20 * time.Millisecond
)

// statusNode is the part of a node.Node that a statusReader uses.
type statusNode interface {
	Routes() *routing.Table
	WithAddresses(*pb.Route) *pb.Route
	ListUnavailable() []*pb.ShardStatus
	ExecuteCommand(command *peerpb.Command, done func(*peerpb.CommandResult))
}

// statusDirectory is the part of a directory.Service that a statusReader uses.
type statusDirectory interface {
	GetCluster(done func(*pb.GetClusterResponse, error))
	ReadShardReports(shardIDs []uint64, isBrief bool, done func([]*pb.ShardStatus, error))
}

// statusReader gathers the statuses of shards through the started node at address.
type statusReader struct {
	node      statusNode
	directory statusDirectory
	address   string
}

func newStatusCommand(shardID ids.ShardID) *peerpb.Command {
	return &peerpb.Command{ShardId: uint64(shardID), Action: &peerpb.Command_GetStatus{GetStatus: &peerpb.GetStatus{}}}
}

// getStatus asks a shard's leader.
func (r statusReader) getStatus(ctx context.Context, shardID ids.ShardID) (*pb.ShardStatus, error) {
	result, err := executeCommand(ctx, r.node, newStatusCommand(shardID))
	if err != nil {
		return nil, err
	}
	return completeStatus(r.node, result.Status), nil
}

func completeStatus(n statusNode, shard *pb.ShardStatus) *pb.ShardStatus {
	shard = shard.CloneVT()
	shard.Route, shard.Degraded = n.WithAddresses(shard.Route), shard.Degraded || shard.HasLaggingVoter()
	return shard
}

// listRange returns the status of each shard that overlaps span. If isBrief is set,
// a status may say only whether the shard serves and is degraded.
func (r statusReader) listRange(ctx context.Context, span keys.Range, isBrief bool) ([]*pb.ShardStatus, error) {
	if len(span.End) > 0 && bytes.Compare(span.Start, span.End) >= 0 {
		return nil, status.Errorf(codes.InvalidArgument, "start %.100q is not before end %.100q", span.Start, span.End)
	}
	results := map[ids.ShardID]*peerpb.CommandResult{}
	hasSplit := func(route *pb.Route) bool { return codes.Code(results[route.Shard.ShardID()].Code) == codes.NotFound }
	var routes []*pb.Route
	for deadline := time.Now().Add(routeTimeout); ; time.Sleep(routePollInterval) {
		routes = r.node.Routes().List(span)
		unasked := slices.DeleteFunc(slices.Clone(routes), func(route *pb.Route) bool {
			return results[route.Shard.ShardID()] != nil
		})
		r.collectStatuses(ctx, unasked, isBrief, results)
		if isCovered(span, routes) && !slices.ContainsFunc(routes, hasSplit) || time.Now().After(deadline) {
			break
		}
	}
	if !isCovered(span, routes) {
		return nil, status.Errorf(codes.Unavailable, "node %s has not yet learned the routes of %v", r.address, span)
	}
	localReasons := listLocalReasons(r.node)
	shards := make([]*pb.ShardStatus, len(routes))
	for index, route := range routes {
		if result := results[route.Shard.ShardID()]; result.Code == uint32(codes.OK) {
			shards[index] = completeStatus(r.node, result.Status)
		} else {
			shards[index] = describeUnavailable(r.node, route, result.Message, localReasons)
		}
	}
	return shards, nil
}

// queryLeaders adds a result for each of routes to results.
func queryLeaders(ctx context.Context, n statusNode, routes []*pb.Route, results map[ids.ShardID]*peerpb.CommandResult) {
	type answer struct {
		shardID ids.ShardID
		result  *peerpb.CommandResult
	}
	answers := make(chan answer, len(routes))
	pendingCount := 0
	collect := func(maxPendingCount int, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		for ; pendingCount > maxPendingCount; pendingCount-- {
			select {
			case answer := <-answers:
				results[answer.shardID] = answer.result
			case <-ctx.Done():
				return
			}
		}
	}
	noAnswer := &peerpb.CommandResult{Code: uint32(codes.Unavailable), Message: "no leader answered"}
	for batch := range slices.Chunk(routes, statusBatchSize) {
		collect(statusBatchSize, statusBatchTimeout)
		for _, route := range batch {
			shardID := route.Shard.ShardID()
			results[shardID] = noAnswer
			pendingCount++
			n.ExecuteCommand(newStatusCommand(shardID), func(result *peerpb.CommandResult) { answers <- answer{shardID, result} })
		}
	}
	collect(0, statusTimeout)
}

// isCovered reports whether routes, in key order, leave no key of span without an owner.
func isCovered(span keys.Range, routes []*pb.Route) bool {
	next := span.Start
	for _, route := range routes {
		switch shard := route.Shard; {
		case bytes.Compare(shard.Start, next) > 0:
			return false
		case len(shard.End) == 0:
			return true
		case bytes.Compare(shard.End, next) > 0:
			next = shard.End
		}
	}
	return len(span.End) > 0 && bytes.Compare(next, span.End) >= 0
}

func listLocalReasons(n statusNode) map[ids.ShardID]string {
	reasons := map[ids.ShardID]string{}
	for _, replica := range n.ListUnavailable() {
		reasons[replica.GetRoute().GetShard().ShardID()] = replica.UnavailableReason
	}
	return reasons
}

// describeUnavailable replaces a leader's answer. A local replica may know the cause.
func describeUnavailable(n statusNode, route *pb.Route, reason string, localReasons map[ids.ShardID]string) *pb.ShardStatus {
	if local := localReasons[route.Shard.ShardID()]; local != "" {
		reason += "; replica on the answering node: " + local
	}
	return &pb.ShardStatus{Route: n.WithAddresses(route), UnavailableReason: reason}
}
