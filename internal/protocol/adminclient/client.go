// Package adminclient calls the Admin service through whichever of several
// nodes answers, and follows the operations that outlast one call.
package adminclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// Options configures a Client.
type Options struct {
	Endpoints []string
	// ClusterID, if set, is the only cluster to call. The default is the one that the endpoints agree on.
	ClusterID string
	// TLS is nil for plaintext.
	TLS *tls.Config
	// DialTimeout bounds the wait for each endpoint; the default is 2 s.
	DialTimeout time.Duration
	// CallTimeout bounds a unary call whose context has no deadline; the default is 10 s.
	CallTimeout time.Duration
}

// Client is an AdminClient that keeps to one endpoint until a call finds it
// unavailable, and to one cluster for ever. It never repeats a call that it has
// sent, because a repeated command may mean something else. It is safe for
// concurrent use.
type Client struct {
	pb.AdminClient
	options   Options
	endpoints []*endpoint
	current   atomic.Int64
	pin       *rpc.ClusterPin
	// origin is the Client whose endpoints decide the cluster.
	origin *Client
	// nodeID, if set, is the only node to call.
	nodeID ids.NodeID
}

type endpoint struct {
	*grpc.ClientConn
	// isIdentified is false whenever the channel may have connected anew, and while its node is in no cluster.
	isIdentified atomic.Bool
}

// New looks up the endpoints, and returns a Client that connects on first use.
func New(options Options) (*Client, error) {
	options.DialTimeout = cmp.Or(options.DialTimeout, 2*time.Second)
	options.CallTimeout = cmp.Or(options.CallTimeout, 10*time.Second)
	ctx, cancel := context.WithTimeout(context.Background(), options.DialTimeout)
	defer cancel()
	// A host name also stays an endpoint itself, for when all its IP addresses have changed.
	endpoints := rpc.ExpandEndpoints(ctx, options.Endpoints...)
	for _, endpoint := range options.Endpoints {
		if !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	options.Endpoints = endpoints
	client := &Client{options: options, pin: rpc.NewClusterPin(options.ClusterID)}
	client.AdminClient, client.origin = pb.NewAdminClient(client), client
	for _, address := range options.Endpoints {
		channel, err := rpc.Dial(address, options.TLS)
		if err != nil {
			return nil, errors.Join(err, client.Close())
		}
		client.endpoints = append(client.endpoints, &endpoint{ClientConn: channel})
	}
	return client, nil
}

// DialNode returns a Client of the one node at address, which must belong to c's
// cluster and, unless nodeID is zero, have that ID. The caller closes it before c.
func (c *Client) DialNode(address string, nodeID ids.NodeID) (*Client, error) {
	options := c.options
	options.Endpoints = []string{address}
	node, err := New(options)
	if err == nil {
		node.pin, node.origin, node.nodeID = c.pin, c.origin, nodeID
	}
	return node, err
}

// Close closes the connections.
func (c *Client) Close() error {
	var err error
	for _, endpoint := range c.endpoints {
		err = errors.Join(err, endpoint.Close())
	}
	return err
}

// Invoke implements grpc.ClientConnInterface.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	index, err := c.selectEndpoint(ctx)
	if err != nil {
		return err
	}
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.options.CallTimeout)
		defer cancel()
	}
	err = c.endpoints[index].Invoke(rpc.WithExpectedIdentity(ctx, c.getExpectedIdentity()), method, request, response, options...)
	// A node that answers from its cache may be the only one that is cut off.
	if cluster, ok := response.(*pb.GetClusterResponse); IsTransient(err) || err == nil && ok && cluster.SystemLeaderNodeId == 0 {
		c.endpoints[index].isIdentified.Store(false)
		c.current.Store(int64(index + 1))
	}
	return err
}

// ListShards joins the pages of a listing.
func (c *Client) ListShards(ctx context.Context, request *pb.ListShardsRequest, options ...grpc.CallOption) (*pb.ListShardsResponse, error) {
	request = request.CloneVT()
	request.AllowPartial = true
	listing := &pb.ListShardsResponse{}
	for {
		page, err := c.AdminClient.ListShards(ctx, request, options...)
		if err != nil {
			return nil, err
		}
		listing.Shards = append(listing.Shards, page.Shards...)
		if request.Start = page.NextStart; len(request.Start) == 0 {
			return listing, nil
		}
	}
}

// ListLiveMembers returns the advertised address of each member of the cluster that answers at an endpoint, by node ID.
func (c *Client) ListLiveMembers(ctx context.Context) (map[uint64]string, error) {
	if _, err := c.selectEndpoint(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.DialTimeout)
	defer cancel()
	answers := make([]*pb.GetNodeResponse, len(c.endpoints))
	var group sync.WaitGroup
	for index, endpoint := range c.endpoints {
		group.Go(func() { answers[index], _ = getNode(ctx, endpoint) }) // An endpoint that fails is no live member.
	}
	group.Wait()
	addresses := map[uint64]string{}
	for _, answer := range answers {
		if node := answer.GetNode(); node.GetId() != 0 && answer.ClusterId == c.pin.GetClusterID() {
			addresses[node.Id] = node.Address
		}
	}
	return addresses, nil
}

// NewStream implements grpc.ClientConnInterface.
func (c *Client) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	index, err := c.selectEndpoint(ctx)
	if err != nil {
		return nil, err
	}
	return c.endpoints[index].NewStream(rpc.WithExpectedIdentity(ctx, c.getExpectedIdentity()), description, method, options...)
}

func (c *Client) getExpectedIdentity() rpc.Identity {
	return rpc.Identity{ClusterID: c.pin.GetClusterID(), NodeID: c.nodeID}
}

// selectEndpoint returns the index of the first endpoint that connects to the expected node.
// One that is cut off from the system shard, or in no cluster, is used only if no other is known to reach it.
func (c *Client) selectEndpoint(ctx context.Context) (int, error) {
	if origin := c.origin; c.pin.GetClusterID() == "" {
		if err := c.pin.Discover(ctx, origin.options.Endpoints, origin.identifyEndpoint); err != nil {
			return 0, newUnreachableError(ctx, err)
		}
	}
	var failures []error
	first := int(c.current.Load())
	for offset := range c.endpoints {
		index := (first + offset) % len(c.endpoints)
		isCutOff, err := c.connect(ctx, index)
		if err == nil {
			if isCutOff {
				index = c.findConnectedEndpoint(ctx, index)
			}
			c.current.Store(int64(index))
			return index, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", c.options.Endpoints[index], err))
	}
	return 0, newUnreachableError(ctx, errors.Join(failures...))
}

// findConnectedEndpoint returns the first endpoint to answer that it is not cut off.
// Otherwise it returns fallbackIndex, unless that node is in no cluster and another is a member.
func (c *Client) findConnectedEndpoint(ctx context.Context, fallbackIndex int) int {
	ctx, cancel := context.WithTimeout(ctx, c.options.DialTimeout/2)
	defer cancel()
	type result struct {
		index              int
		isMember, isCutOff bool
	}
	results := make(chan result, len(c.endpoints))
	for index := range c.endpoints {
		go func() {
			node, err := getNode(ctx, c.endpoints[index])
			isMember := err == nil && node.GetClusterId() != "" && getIdentity(node).CheckExpected(c.getExpectedIdentity()) == nil
			results <- result{index, isMember, node.GetCutOff()}
		}()
	}
	var cutOffIndexes []int
	for range c.endpoints {
		if next := <-results; next.isMember {
			if !next.isCutOff {
				return next.index
			}
			cutOffIndexes = append(cutOffIndexes, next.index)
		}
	}
	if len(cutOffIndexes) == 0 || slices.Contains(cutOffIndexes, fallbackIndex) {
		return fallbackIndex
	}
	return cutOffIndexes[0]
}

func newUnreachableError(ctx context.Context, failures error) error {
	if cause := status.FromContextError(ctx.Err()); cause.Code() == codes.Canceled {
		return cause.Err() // The failures say nothing of the endpoints.
	}
	if refusal, isRefused := errors.AsType[*rpc.UnsupportedReleaseError](failures); isRefused {
		return refusal
	}
	return status.Errorf(codes.Unavailable, "no endpoint is reachable: %s", strings.ReplaceAll(failures.Error(), "\n", "; "))
}

// connect checks the release and the identity of the node behind a new connection.
func (c *Client) connect(ctx context.Context, index int) (isCutOff bool, err error) {
	endpoint := c.endpoints[index]
	if endpoint.GetState() == connectivity.Ready && endpoint.isIdentified.Load() {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.DialTimeout)
	defer cancel()
	node, err := getNode(ctx, endpoint)
	err = cmp.Or(err, getIdentity(node).CheckExpected(c.getExpectedIdentity()))
	isInNoCluster := node != nil && node.ClusterId == ""
	endpoint.isIdentified.Store(err == nil && !isInNoCluster)
	return node.GetCutOff() || isInNoCluster, err
}

func (c *Client) identifyEndpoint(ctx context.Context, index int) (rpc.Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.DialTimeout)
	defer cancel()
	node, err := getNode(ctx, c.endpoints[index])
	return getIdentity(node), err
}

// getNode returns nil and no error if the caller's role may not ask.
func getNode(ctx context.Context, channel grpc.ClientConnInterface) (*pb.GetNodeResponse, error) {
	node, err := pb.NewAdminClient(channel).GetNode(ctx, &pb.GetNodeRequest{})
	if IsTransient(err) || status.Code(err) == codes.Canceled {
		return nil, errors.New(status.Convert(err).Message())
	}
	if err != nil {
		return nil, nil
	}
	return node, rpc.CheckNodeRelease(node.Node)
}

func getIdentity(node *pb.GetNodeResponse) rpc.Identity {
	return rpc.Identity{ClusterID: node.GetClusterId(), NodeID: ids.NodeID(node.GetNode().GetId())}
}

// IsTransient reports whether the same call may succeed later or on another node.
func IsTransient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded
}
