package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const (
	joinTimeout      = 5 * time.Second
	joinLogInterval  = 10 * time.Second
	describeTimeout  = time.Second
	maxParallelCalls = 64
)

// FollowJoinAddresses tells the directory which members are at the join addresses:
// at once, and again while it is cut off, until ctx ends. Nodes that have all moved
// could not find each other otherwise.
func (s *Service) FollowJoinAddresses(ctx context.Context, service *directory.Service) {
	var backoff retryBackoff
	for isFirst := true; backoff.wait(ctx); isFirst = false {
		if !isFirst && !service.IsCutOff() {
			backoff.interval = describeTimeout
			continue
		}
		peers, _ := FindPeers(ctx, s.options.Dial, s.record.Load().ClusterId, s.options.JoinAddresses)
		for id, address := range peers {
			service.LearnAddress(id, address)
		}
	}
}

// JoinCluster asks the join addresses in turn until the node is a member, in
// whichever way, or ctx ends. It returns an error only for a refusal that a
// retry cannot change.
func (s *Service) JoinCluster(ctx context.Context) error {
	addresses := s.options.JoinAddresses
	// The token dies with the process. A stored one would let a restored copy
	// of the empty directory claim the ID of a node that has since voted.
	request := &formationpb.JoinRequest{
		Node: s.options.Self, DiskId: s.record.Load().DiskId, Token: rand.Uint64(), ClusterId: s.options.ClusterID,
	}
	nextLog := time.Now().Add(joinLogInterval)
	for backoff := (retryBackoff{}); len(addresses) > 0 && backoff.wait(ctx) && !s.isMember(); {
		isLogged := time.Now().After(nextLog)
		if isLogged {
			nextLog = time.Now().Add(joinLogInterval)
		}
		clusterID, discoveryErr := s.discoverCluster(ctx, &backoff)
		for _, address := range addresses {
			err := discoveryErr
			if err == nil || s.record.Load().Founding != nil {
				err = s.tryJoin(rpc.WithExpectedIdentity(ctx, rpc.Identity{ClusterID: clusterID}), address, request)
			}
			switch code := status.Code(err); {
			case err == nil || ctx.Err() != nil:
				return nil
			case code != codes.Unavailable && code != codes.DeadlineExceeded:
				return fmt.Errorf("join: %w", err)
			case isLogged:
				s.options.Logger.Warn("cannot join yet", "reason", status.Convert(err).Message())
				isLogged = discoveryErr == nil
			}
		}
	}
	return nil
}

// discoverCluster returns the cluster that the join addresses agree on. It returns
// "" if options.ClusterID is set, because a JoinRequest then names that itself.
func (s *Service) discoverCluster(ctx context.Context, backoff *retryBackoff) (string, error) {
	if s.options.ClusterID != "" {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	pin, addresses := rpc.NewClusterPin(""), s.options.JoinAddresses
	retryDelays := make([]time.Duration, len(addresses))
	err := pin.Discover(ctx, addresses, func(ctx context.Context, index int) (rpc.Identity, error) {
		description, err := identifyNode(ctx, s.options.Dial, addresses[index])
		retryDelays[index] = time.Duration(description.GetRetryDelayMs()) * time.Millisecond
		identity := rpc.Identity{ClusterID: description.GetRecord().GetClusterId(), NodeID: ids.NodeID(description.GetNode().GetId())}
		if err == nil && identity.ClusterID == "" {
			err = errors.New("the node belongs to no cluster yet")
		}
		return identity, err
	})
	if err != nil {
		backoff.requestedDelay = slices.Max(retryDelays)
		return "", status.Error(codes.Unavailable, err.Error())
	}
	return pin.GetClusterID(), nil
}

func (s *Service) tryJoin(ctx context.Context, address string, request *formationpb.JoinRequest) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isMember() {
		return nil
	}
	if s.record.Load().Founding != nil {
		return s.initializeFounder()
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	response, err := callNode(ctx, s.options.Dial, address, formationpb.FormationClient.Join, request)
	if err != nil {
		return err
	}
	if response.Founding != nil {
		if err := s.saveCluster(response.Founding.ClusterId, response.Founding); err != nil {
			return err
		}
		return s.initializeFounder()
	}
	if err := s.saveCluster(response.ClusterId, nil); err != nil {
		return err
	}
	return s.options.Member.Initialize(response.ClusterId, ids.NodeID(response.NodeId), nil, response.DirectoryState)
}

// FindPeers returns the members of a cluster that answer at addresses, by ID.
// It fails if there are none while a member of another cluster answers.
func FindPeers(ctx context.Context, dial Dialer, clusterID string, addresses []string) (map[ids.NodeID]string, error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	descriptions := make([]*formationpb.Description, len(addresses))
	// A node that does not answer says nothing about the cluster, so no call fails.
	var calls errgroup.Group
	calls.SetLimit(maxParallelCalls)
	for index, address := range addresses {
		calls.Go(func() error {
			descriptions[index], _ = identifyNode(ctx, dial, address)
			return nil
		})
	}
	_ = calls.Wait()
	peers := map[ids.NodeID]string{}
	var mismatch error
	for index, description := range descriptions {
		switch other := description.GetRecord().GetClusterId(); {
		case description.GetNode().GetId() == 0:
		case other == clusterID:
			peers[ids.NodeID(description.Node.Id)] = description.Node.Address
		default:
			mismatch = fmt.Errorf("--join address %s belongs to cluster %s", addresses[index], other)
		}
	}
	if len(peers) == 0 {
		return nil, mismatch
	}
	return peers, nil
}
