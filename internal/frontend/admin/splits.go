package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

const (
	// directoryTimeout is how long to wait for the directory before asking shard leaders instead.
	directoryTimeout = 2 * time.Second
	maxCachedSplits  = 256
)

// splitCache remembers recently seen splits, so that following one needs no directory.
type splitCache struct {
	mu     sync.Mutex
	splits []*pb.Split // oldest first
}

func (c *splitCache) get(id uint64) *pb.Split {
	c.mu.Lock()
	defer c.mu.Unlock()
	return findSplit(c.splits, id)
}

// put keeps split, unless the same split is known to have ended.
func (c *splitCache) put(split *pb.Split) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if hasEnded(findSplit(c.splits, split.Id)) {
		return
	}
	c.splits = slices.DeleteFunc(c.splits, func(other *pb.Split) bool { return other.Id == split.Id })
	c.splits = append(c.splits[max(0, len(c.splits)-maxCachedSplits+1):], split.CloneVT())
}

func findSplit(splits []*pb.Split, id uint64) *pb.Split {
	for _, split := range splits {
		if split.Id == id {
			return split
		}
	}
	return nil
}

func hasEnded(split *pb.Split) bool {
	return split.GetState() == pb.Split_STATE_COMPLETED || split.GetState() == pb.Split_STATE_ABORTED
}

// SplitShard implements pb.AdminServer.
func (s *Service) SplitShard(ctx context.Context, request *pb.SplitShardRequest) (*pb.SplitShardResponse, error) {
	request.SetKeys(request.ListKeys())
	result, err := s.execute(ctx, &peerpb.Command{ShardId: request.ShardId, Action: &peerpb.Command_Split{Split: request}})
	// A leader waits for the system shard for as long as this node waits for the leader. A dry run does not ask it.
	if started := s.node.Load(); started != nil && started.Directory().HasLostLeader() {
		const cause = "the answering node does not reach the system shard, without which no split begins"
		if status.Code(err) == codes.Unavailable {
			return nil, status.Errorf(codes.Unavailable, "%s; %s", cause, status.Convert(err).Message())
		} else if err == nil && request.DryRun {
			return nil, status.Error(codes.Unavailable, cause)
		}
	}
	if err != nil {
		return nil, err
	}
	if !request.DryRun {
		s.splits.put(result.Split.Split)
	}
	return result.Split, nil
}

// ListSplits implements pb.AdminServer. While the system shard is down, it
// lists what the leaders remember, which is the last split of each shard.
func (s *Service) ListSplits(ctx context.Context, _ *pb.ListSplitsRequest) (*pb.ListSplitsResponse, error) {
	directoryCtx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	splits, err := awaitNode(directoryCtx, s, func(n *node.Node, done func([]*pb.Split, error)) {
		n.Directory().ListSplits(done)
	})
	if err != nil {
		if splits, err = s.listLeaderSplits(ctx); err == nil && len(splits) == 0 {
			err = status.Error(codes.Unavailable, "the system shard does not answer, and no shard's leader knows a split")
		}
	}
	// The directory hears of a change a moment after this node may have.
	splits = slices.Clone(splits)
	for index, split := range splits {
		if cached := s.splits.get(split.Id); hasEnded(cached) {
			splits[index] = cached
		}
	}
	return &pb.ListSplitsResponse{Splits: splits}, err
}

func (s *Service) listLeaderSplits(ctx context.Context) ([]*pb.Split, error) {
	shards, err := s.listRange(ctx, keys.Range{})
	var splits []*pb.Split
	for _, shard := range shards {
		if shard.Split != nil {
			splits = append(splits, shard.Split)
		}
	}
	slices.SortFunc(splits, func(a, b *pb.Split) int { return cmp.Compare(b.Id, a.Id) })
	return slices.CompactFunc(splits, func(a, b *pb.Split) bool { return a.Id == b.Id }), err
}

// findRecord returns the directory's record of a split or, while the system shard is down, a leader's.
func (s *Service) findRecord(ctx context.Context, id uint64) (*pb.Split, error) {
	directoryCtx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	split, err := awaitNode(directoryCtx, s, func(n *node.Node, done func(*pb.Split, error)) {
		n.Directory().GetSplit(ids.SplitID(id), done)
	})
	if err == nil || status.Code(err) == codes.NotFound {
		return split, err
	}
	splits, err := s.listLeaderSplits(ctx)
	if split = findSplit(splits, id); split == nil && err == nil {
		err = status.Errorf(codes.Unavailable, "the system shard does not answer, and no shard's leader knows split %d", id)
	}
	return split, err
}

// GetSplit implements pb.AdminServer.
func (s *Service) GetSplit(ctx context.Context, request *pb.GetSplitRequest) (*pb.GetSplitResponse, error) {
	split := s.splits.get(request.SplitId)
	if split == nil {
		var err error
		if split, err = s.findRecord(ctx, request.SplitId); err != nil {
			return nil, err
		}
	}
	response, err := s.inspectSplit(ctx, split)
	if err != nil {
		return nil, err
	}
	split = response.Split
	s.splits.put(split)
	if split.Verify && split.State == pb.Split_STATE_COMPLETED {
		// A silent replica must not use up the deadline of a caller that polls.
		if deadline, ok := ctx.Deadline(); ok {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
			defer cancel()
		}
		age := s.node.Load().ClusterTime().Sub(ids.Timestamp(split.EndTimeMicros))
		response.Verifications = s.collectVerifications(ctx, split.Id, split.NodeIds, age)
	}
	return response, nil
}

// inspectSplit brings a possibly stale record up to date. The parent's leader
// knows a split until it completes, and each child's until that child begins one.
func (s *Service) inspectSplit(ctx context.Context, split *pb.Split) (*pb.GetSplitResponse, error) {
	response, canBegin := &pb.GetSplitResponse{Split: split}, true
	if !hasEnded(split) {
		parent, err := s.getStatus(ctx, ids.ShardID(split.ParentId))
		if err != nil && status.Code(err) != codes.NotFound {
			return nil, err
		}
		// A leader answers only once it has applied the entries of all earlier terms.
		canBegin = split.AllocationTerm == 0 || parent.GetRoute().GetTerm() <= split.AllocationTerm
		if parent.GetSplit().GetId() == split.Id {
			response.Split, response.Progress = parent.Split, parent.SplitProgress
			if parent.Split.State == pb.Split_STATE_RUNNING {
				return response, nil
			}
			response.Progress = nil
		}
	}
	if response.Split.State == pb.Split_STATE_ABORTED {
		return response, nil
	}
	response.ChildrenServing = true
	routes := s.node.Load().Routes()
	// A child of a superseded parent that has no route of its own has split in turn.
	childIDs := slices.DeleteFunc(split.ListChildIDs(), func(childID ids.ShardID) bool {
		return routes.Get(ids.ShardID(split.ParentId)) == nil && routes.Get(childID) == nil
	})
	// The queries are concurrent, so that the timeouts of children without a leader do not add up.
	children := make([]*pb.ShardStatus, len(childIDs))
	var queries sync.WaitGroup
	for index, childID := range childIDs {
		queries.Go(func() { children[index], _ = s.getStatus(ctx, childID) })
	}
	queries.Wait()
	for _, child := range children {
		if child.GetSplit().GetId() == split.Id {
			response.Split = child.Split
		}
		response.ChildrenServing = response.ChildrenServing && child != nil && child.UnavailableReason == ""
	}
	if !hasEnded(response.Split) {
		// No leader knows the split: it has not begun, or later splits have replaced it.
		recorded, err := s.findRecord(ctx, split.Id)
		if err != nil {
			return nil, err
		}
		if response.Split = recorded; recorded.State == pb.Split_STATE_UNSPECIFIED && !canBegin {
			response.Split = directory.MarkAbandoned(recorded)
		}
	}
	response.ChildrenServing = response.ChildrenServing && response.Split.State == pb.Split_STATE_COMPLETED
	return response, nil
}

// AbortSplit implements pb.AdminServer. Aborting an aborted split succeeds.
func (s *Service) AbortSplit(ctx context.Context, request *pb.AbortSplitRequest) (*pb.GetSplitResponse, error) {
	query := &pb.GetSplitRequest{SplitId: request.SplitId}
	response, err := s.GetSplit(ctx, query)
	if err != nil {
		return nil, err
	}
	var abortErr error
	if split := response.Split; !hasEnded(split) {
		// The log decides between this abort and a commit, so the record is authoritative.
		_, abortErr = s.execute(ctx, &peerpb.Command{
			ShardId: split.ParentId, Action: &peerpb.Command_AbortSplitId{AbortSplitId: split.Id},
		})
		if response, err = s.GetSplit(ctx, query); err != nil {
			return nil, err
		}
	}
	switch split := response.Split; split.State {
	case pb.Split_STATE_ABORTED:
		return response, nil
	case pb.Split_STATE_COMPLETED:
		return nil, status.Errorf(codes.FailedPrecondition,
			"%s %d has completed, into shards %v, and cannot be aborted", split.GetNoun(), split.Id, split.ListChildIDs())
	default:
		return nil, cmp.Or(abortErr, status.Errorf(codes.Unavailable, "the abort of split %d has not taken effect yet", split.Id))
	}
}

// SetCopyRate implements pb.AdminServer.
func (s *Service) SetCopyRate(ctx context.Context, request *pb.SetCopyRateRequest) (*pb.GetSplitResponse, error) {
	query := &pb.GetSplitRequest{SplitId: request.SplitId}
	response, err := s.GetSplit(ctx, query)
	if err != nil {
		return nil, err
	}
	if err := reshard.CheckCopyRate(response.Split, request, s.node.Load().GetClusterVersion()); err != nil {
		return nil, err
	}
	command := &peerpb.Command{ShardId: response.Split.ParentId, Action: &peerpb.Command_SetCopyRate{SetCopyRate: request}}
	if _, err := s.execute(ctx, command); err != nil {
		return nil, err
	}
	return s.GetSplit(ctx, query)
}
