package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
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
		for _, description := range describeNodes(ctx, s.options.Dial, expandAddresses(ctx, s.options.JoinAddresses...)) {
			if id := ids.NodeID(description.GetNode().GetId()); id != 0 && description.Record.GetClusterId() == s.record.Load().ClusterId {
				service.LearnJoinAddress(id, description.Node.Address)
			}
		}
	}
}

// JoinCluster asks the join addresses in turn until the node is a member, in
// whichever way, or ctx ends. It returns an error only for a refusal that a
// retry cannot change.
func (s *Service) JoinCluster(ctx context.Context) error {
	// Each process has its own token. Reusing one would let a restored copy
	// of the empty directory claim the ID of a node that has since voted.
	request := &formationpb.JoinRequest{
		Node: s.options.Self, DiskId: s.record.Load().DiskId, Token: rand.Uint64(), ClusterId: s.options.ClusterID,
	}
	nextLog := time.Now().Add(joinLogInterval)
	for backoff := (retryBackoff{}); len(s.options.JoinAddresses) > 0 && backoff.wait(ctx) && !s.isMember(); {
		isLogged := time.Now().After(nextLog)
		if isLogged {
			nextLog = time.Now().Add(joinLogInterval)
		}
		addresses := expandAddresses(ctx, s.options.JoinAddresses...)
		clusterID, discoveryErr := s.discoverCluster(ctx, addresses, &backoff)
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
func (s *Service) discoverCluster(ctx context.Context, addresses []string, backoff *retryBackoff) (string, error) {
	if s.options.ClusterID != "" {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	pin := rpc.NewClusterPin("")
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
	if request.UnusedTokens == nil {
		tokens := append(slices.Clip(s.record.Load().UnusedTokens), request.Token)
		if err := s.setUnusedTokens(tokens); err != nil {
			return err
		}
		request.UnusedTokens = tokens
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	description, err := identifyNode(ctx, s.options.Dial, address)
	if err := cmp.Or(err, rpc.CheckNodeRelease(description.GetNode())); err != nil {
		return err
	}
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
	if err := s.options.Member.Initialize(response.ClusterId, ids.NodeID(response.NodeId), nil, response.DirectoryState); err != nil {
		return err
	}
	return s.setUnusedTokens(nil)
}

// expandAddresses returns an endpoint for each IP address of addresses. A name may list
// thousands of nodes, so a random maxParallelCalls of them stand for all.
func expandAddresses(ctx context.Context, addresses ...string) []string {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	endpoints := rpc.ExpandEndpoints(ctx, addresses...)
	if len(endpoints) > max(len(addresses), maxParallelCalls) {
		rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
		return endpoints[:maxParallelCalls]
	}
	return endpoints
}

// describeNodes returns nil for each address that does not answer.
func describeNodes(ctx context.Context, dial Dialer, addresses []string) []*formationpb.Description {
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
	return descriptions
}

// CheckJoinAddresses fails if a member of another cluster than that of options.DataDirectory
// answers at a join address, unless one of its own may be at another. A silent address
// counts as such if the directory last ran with it: after a power loss, no member listens yet.
// The node itself, which will listen at listenAddress, does not count.
func CheckJoinAddresses(ctx context.Context, options Options, listenAddress string) error {
	record, err := readRecord(options.DataDirectory)
	if err != nil {
		return err
	}
	var mismatch error
	var silentAddresses []string
	var addresses, endpoints []string
	for _, address := range options.JoinAddresses {
		for _, endpoint := range expandAddresses(ctx, address) {
			addresses, endpoints = append(addresses, address), append(endpoints, endpoint)
		}
	}
	for index, description := range describeNodes(ctx, options.Dial, endpoints) {
		switch address, other := addresses[index], description.GetRecord().GetClusterId(); {
		case description == nil && address != options.Self.Address && slices.Contains(record.GetJoinAddresses(), address):
			silentAddresses = append(silentAddresses, address)
		case description.GetNode().GetId() == 0:
		case other == record.GetClusterId():
			return nil
		default:
			mismatch = fmt.Errorf("--join address %s belongs to cluster %s", address, other)
		}
	}
	if mismatch == nil {
		return nil
	}
	ownEndpoints := slices.Concat(resolveEndpoints(ctx, options.Self.Address), resolveEndpoints(ctx, listenAddress))
	for _, address := range silentAddresses {
		if !slices.ContainsFunc(resolveEndpoints(ctx, address), func(endpoint string) bool { return slices.Contains(ownEndpoints, endpoint) }) {
			return nil
		}
	}
	return mismatch
}

// resolveEndpoints returns each IP:port that address names, or none if the lookup fails.
// A wildcard host names the IP addresses of all local interfaces.
func resolveEndpoints(ctx context.Context, address string) (endpoints []string) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil
	}
	var ips []net.IP
	if host == "" || net.ParseIP(host).IsUnspecified() {
		interfaceAddresses, _ := net.InterfaceAddrs()
		for _, interfaceAddress := range interfaceAddresses {
			if network, ok := interfaceAddress.(*net.IPNet); ok {
				ips = append(ips, network.IP)
			}
		}
	} else {
		ctx, cancel := context.WithTimeout(ctx, describeTimeout)
		defer cancel()
		ips, _ = net.DefaultResolver.LookupIP(ctx, "ip", host)
	}
	for _, ip := range ips {
		endpoints = append(endpoints, net.JoinHostPort(ip.String(), port))
	}
	return endpoints
}
