package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// pollTimeout bounds a status call, which a paused node never answers.
const pollTimeout = 500 * time.Millisecond

// Target is a store under test.
type Target struct {
	// ConnectLoad opens a connection for the measured requests, and ConnectBulk
	// one for the preload and the final scan.
	ConnectLoad, ConnectBulk Connect
	// SampleNodes returns the resource use of each server process, always in
	// the same order, with nil for one that did not answer.
	SampleNodes func(context.Context) []*pb.GetNodeResponse
	// WatcherCommand is the command line of a process that runs watchcheck.Serve.
	WatcherCommand []string
	// DriverCores, if set, are those to which this process is pinned. Watchers get half of them.
	DriverCores []int
}

// cluster is a splitkv cluster under test.
type cluster struct {
	options   *Options
	id        string
	endpoints []string
	tls       *tls.Config
	admin     *adminclient.Client
	// nodes has a client of each endpoint alone.
	nodes []*adminclient.Client
	// local is nil for a remote cluster.
	local *localcluster.Cluster
	// cleanUps run in reverse order.
	cleanUps []func() error
}

// dialAdmins connects to the cluster, and sets id.
func (c *cluster) dialAdmins(ctx context.Context) (err error) {
	options := adminclient.Options{Endpoints: c.endpoints, TLS: c.tls}
	if c.local == nil {
		options.ClusterID = c.options.ClusterID
	}
	if c.admin, err = adminclient.New(options); err != nil {
		return err
	}
	c.cleanUps = append(c.cleanUps, c.admin.Close)
	for _, endpoint := range c.endpoints {
		node, err := c.admin.DialNode(endpoint, 0)
		if err != nil {
			return err
		}
		c.nodes, c.cleanUps = append(c.nodes, node), append(c.cleanUps, node.Close)
	}
	node, err := c.admin.GetNode(ctx, &pb.GetNodeRequest{})
	c.id = node.GetClusterId()
	return err
}

// connectClient returns a client with a user's default settings, which finds its cluster by itself.
func (c *cluster) connectClient(ctx context.Context, isNaive bool) (Connection, error) {
	config := client.Config{Endpoints: c.endpoints, TLS: c.tls, NaiveRetries: isNaive}
	store, err := client.New(ctx, config)
	if err == nil && store.ClusterID() != "" && store.ClusterID() != c.id {
		store.Close()
		config.ClusterID = c.id
		return client.New(ctx, config)
	}
	return store, err
}

func (c *cluster) releaseResources() (err error) {
	for _, cleanUp := range slices.Backward(c.cleanUps) {
		err = errors.Join(err, cleanUp())
	}
	return err
}

func (c *cluster) getTarget() (Target, error) {
	connectStream := func(isNaive bool) Connect {
		return func(ctx context.Context, _ int) (Connection, error) {
			return c.connectClient(ctx, isNaive)
		}
	}
	target := Target{
		ConnectLoad: connectStream(c.options.NaiveClients), ConnectBulk: connectStream(false),
		SampleNodes: c.sampleNodes,
	}
	executable, err := os.Executable()
	files := c.options.TLSFiles
	target.WatcherCommand = []string{
		cmp.Or(c.options.Local.Binary, executable), "bench", "watchers", "--endpoints", strings.Join(c.endpoints, ","), "--cluster-id", c.id,
	}
	if c.tls != nil {
		target.WatcherCommand = append(target.WatcherCommand, "--cacert", files.CA, "--cert", files.Cert, "--key", files.Key)
	}
	if c.options.Local.CoresPerNode > 0 {
		target.DriverCores = c.local.ListSpareCores()
	}
	switch c.options.Interface {
	case interfaceFrames:
		target.ConnectLoad = func(ctx context.Context, index int) (Connection, error) {
			return dialFrames(ctx, c.endpoints[index%len(c.endpoints)], c.tls, c.id)
		}
	case interfaceUnary:
		target.ConnectLoad = func(_ context.Context, index int) (Connection, error) {
			channel, err := rpc.Dial(c.endpoints[index%len(c.endpoints)], c.tls)
			return newStubConnection(channel, rpc.Identity{ClusterID: c.id}), err
		}
	}
	return target, err
}

func (c *cluster) sampleNodes(ctx context.Context) []*pb.GetNodeResponse {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	responses := make([]*pb.GetNodeResponse, len(c.nodes))
	var group sync.WaitGroup
	for index, node := range c.nodes {
		group.Go(func() { responses[index], _ = node.GetNode(ctx, &pb.GetNodeRequest{}) }) // nil on failure
	}
	group.Wait()
	return responses
}
