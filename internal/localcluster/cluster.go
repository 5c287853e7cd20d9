// Package localcluster runs a cluster on one machine, with a process for each
// node, and injects faults into it.
//
// The nodes are ordinary `splitkv node start` processes on loopback ports, so
// the demo, the benchmark and the tests exercise what an operator deploys.
// Nodes are addressed by index, from 0; node i keeps its data in node<i> and
// its log in node<i>.log under the data directory.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/adminclient"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/security"
)

const (
	defaultNodeCount = 3
	// maxJoinAddresses bounds each node's --join list in a large cluster.
	maxJoinAddresses = 8
	// InitTimeout bounds the creation of the founding shards' stores.
	InitTimeout = 30 * time.Minute
)

// Options configures Start. Every field is optional.
type Options struct {
	// Binary is the splitkv executable; the default is the running one.
	Binary string
	// NodeCount defaults to 3. All nodes found in DataDirectory start, even if they are more.
	NodeCount int
	// DataDirectory defaults to a temporary directory, which Close deletes.
	DataDirectory string
	// BasePort is node 0's port, and node i serves on BasePort+i. Zero selects free ports.
	BasePort int
	// HTTPBasePort is the same for the HTTP endpoints.
	HTTPBasePort int
	// SplitKeys pre-splits a new cluster. An existing cluster keeps its shards.
	SplitKeys [][]byte
	// NodeArguments are added to every `node start` command.
	NodeArguments []string
	// CoresPerNode, if not zero, pins node i to the allowed cores from i*CoresPerNode on.
	CoresPerNode int
	// CertsDirectory turns on TLS. Its node certificate must be valid for 127.0.0.1.
	CertsDirectory string
	// Output receives a copy of the nodes' logs.
	Output io.Writer
	// OnExit is called when a node's process ends without Kill, Stop or Close.
	OnExit func(index int, err error)
}

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	options     Options
	isTemporary bool
	lock        io.Closer
	admin       *adminclient.Client
	adminConfig adminclient.Options
	outputMu    sync.Mutex
	closeOnce   sync.Once

	mu      sync.Mutex
	members []*member
}

// member is what stays the same across the restarts of one node, and its current process.
type member struct {
	address string
	process *process
	info    *pb.GetNodeResponse
}

// Start starts the nodes, founds the cluster unless DataDirectory holds one,
// and returns once every shard serves. ctx bounds only the start. The nodes
// run until Close, and on Linux no longer than the calling process.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	cluster := &Cluster{options: options, isTemporary: options.DataDirectory == ""}
	defer func() {
		if err != nil {
			err = errors.Join(err, cluster.release(cluster.Kill, cluster.isTemporary))
		}
	}()
	if err := cluster.prepare(); err != nil {
		return nil, err
	}
	for index := range cluster.members {
		if err := cluster.launch(index); err != nil {
			return nil, err
		}
	}
	if err := cluster.initializeCluster(ctx); err != nil {
		return nil, err
	}
	for index := range cluster.members {
		if _, err := cluster.waitForNode(ctx, index, true); err != nil {
			return nil, err
		}
	}
	if err := cluster.WaitUntilServing(ctx); err != nil {
		return nil, err
	}
	return cluster, nil
}

// prepare locks the data directory and reserves the nodes' addresses.
func (c *Cluster) prepare() (err error) {
	options := &c.options
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.isTemporary {
		options.DataDirectory, err = os.MkdirTemp("", "splitkv-")
	} else {
		err = os.MkdirAll(options.DataDirectory, 0o700)
	}
	if err != nil {
		return err
	}
	if c.lock, err = vfs.Default.Lock(filepath.Join(options.DataDirectory, "cluster.lock")); err != nil {
		return fmt.Errorf("data directory %s is in use by another local cluster: %w", options.DataDirectory, err)
	}
	nodeCount := cmp.Or(options.NodeCount, defaultNodeCount)
	for pathExists(c.NodeDirectory(nodeCount)) {
		nodeCount++
	}
	for range nodeCount {
		if _, err := c.addMember(); err != nil {
			return err
		}
	}
	c.adminConfig.Endpoints = c.Endpoints()
	if directory := options.CertsDirectory; directory != "" {
		c.adminConfig.TLS, err = security.LoadClientTLS(filepath.Join(directory, security.CACertFile),
			filepath.Join(directory, security.NodeCertFile), filepath.Join(directory, security.NodeKeyFile))
		if err != nil {
			return err
		}
	}
	c.admin, err = adminclient.New(c.adminConfig)
	return err
}

func pathExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (c *Cluster) addMember() (index int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index = len(c.members)
	if coreCount := c.options.CoresPerNode; (index+1)*coreCount > len(allowedCores) {
		return 0, fmt.Errorf("%d nodes of %d cores need more than the %d cores that can be pinned",
			index+1, coreCount, len(allowedCores))
	}
	address, err := reserveAddress(c.options.BasePort, index)
	if err != nil {
		return 0, fmt.Errorf("node %d: %w", index, err)
	}
	c.members = append(c.members, &member{address: address})
	return index, nil
}

// initializeCluster runs InitCluster, which also completes an interrupted one. If the
// cluster exists, its new nodes join by themselves.
func (c *Cluster) initializeCluster(ctx context.Context) error {
	for index := range c.members {
		if _, err := c.waitForNode(ctx, index, false); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, InitTimeout)
	defer cancel()
	_, err := c.admin.InitCluster(ctx, &pb.InitClusterRequest{Addresses: c.Endpoints(), SplitKeys: c.options.SplitKeys})
	switch {
	case err == nil || status.Code(err) == codes.AlreadyExists:
		return nil
	case adminclient.IsTransient(err):
		err = errors.Join(err, c.findFailedNode())
	}
	return fmt.Errorf("initialize the cluster: %w", err)
}

// findFailedNode kills the nodes, and describes the first that had exited by itself.
func (c *Cluster) findFailedNode() error {
	for index := range c.members {
		if process := c.getMember(index).process; c.Kill(index) == nil && process.command.ProcessState.Exited() {
			return fmt.Errorf("node %d: %w", index, process.describeExit())
		}
	}
	return nil
}

// waitForNode waits until the node answers and, if needsCluster, has started as a member.
func (c *Cluster) waitForNode(ctx context.Context, index int, needsCluster bool) (*pb.GetNodeResponse, error) {
	client, err := c.DialNode(index)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	process := c.getMember(index).process
	var info *pb.GetNodeResponse
	err = adminclient.Poll(ctx, func() (bool, error) {
		if process.hasExited() {
			return false, process.describeExit()
		}
		info, err = client.GetNode(ctx, &pb.GetNodeRequest{})
		if adminclient.IsTransient(err) {
			return false, nil // A node with many stores may take long to listen.
		}
		// Another program may have taken the port since it was reserved.
		return info.GetProcessId() == int64(process.getID()) && (info.ClusterId != "" || !needsCluster), err
	})
	if err != nil {
		return nil, fmt.Errorf("start node %d: %w", index, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members[index].info = info
	return info, nil
}

// WaitUntilServing waits until every shard has a leader that answers.
func (c *Cluster) WaitUntilServing(ctx context.Context) error {
	return c.admin.WaitUntilServing(ctx, func(string) {})
}

// Admin returns a client of the nodes that Start started. Close closes it.
func (c *Cluster) Admin() *adminclient.Client { return c.admin }

// DialNode returns a client of one node alone. The caller closes it.
func (c *Cluster) DialNode(index int) (*adminclient.Client, error) {
	config := c.adminConfig
	config.Endpoints = []string{c.getMember(index).address}
	return adminclient.New(config)
}

func (c *Cluster) getMember(index int) member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *c.members[index]
}

// Endpoints returns the address of each node, by index.
func (c *Cluster) Endpoints() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	endpoints := make([]string, len(c.members))
	for index, member := range c.members {
		endpoints[index] = member.address
	}
	return endpoints
}

// NodeID returns the node's ID as of its last start.
func (c *Cluster) NodeID(index int) ids.NodeID {
	return ids.NodeID(c.getMember(index).info.GetNode().GetId())
}

// FindIndex returns the index of the node with the given ID, or -1.
func (c *Cluster) FindIndex(id ids.NodeID) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.IndexFunc(c.members, func(m *member) bool { return m.info.GetNode().GetId() == uint64(id) })
}

// HTTPAddress returns the address of the node's HTTP endpoints as of its last start.
func (c *Cluster) HTTPAddress(index int) string { return c.getMember(index).info.GetHttpAddress() }

// ListAllowedCores returns the cores that this process had at its start, in the
// order in which nodes are pinned to them.
func ListAllowedCores() []int { return slices.Clone(allowedCores) }

// ListSpareCores returns the allowed cores to which no node is pinned.
func (c *Cluster) ListSpareCores() []int {
	return slices.Clone(allowedCores[len(c.Endpoints())*c.options.CoresPerNode:])
}

// NodeDirectory returns the node's data directory.
func (c *Cluster) NodeDirectory(index int) string {
	return filepath.Join(c.options.DataDirectory, fmt.Sprintf("node%d", index))
}

// LogPath returns the file to which the node's processes append their logs.
func (c *Cluster) LogPath(index int) string { return c.NodeDirectory(index) + ".log" }

// Close stops the nodes. It keeps the data unless the directory is temporary.
func (c *Cluster) Close() error {
	if c.isTemporary {
		return c.Destroy()
	}
	return c.release(c.Stop, false)
}

// Destroy kills the nodes and deletes the data directory.
func (c *Cluster) Destroy() error { return c.release(c.Kill, true) }

func (c *Cluster) release(endNode func(int) error, deleteData bool) (err error) {
	c.closeOnce.Do(func() {
		failures := make([]error, len(c.Endpoints()))
		var group sync.WaitGroup
		for index := range failures {
			group.Go(func() {
				if failures[index] = endNode(index); deleteData {
					failures[index] = errors.Join(failures[index], c.Wipe(index))
				}
			})
		}
		group.Wait()
		if c.admin != nil {
			failures = append(failures, c.admin.Close())
		}
		if c.lock != nil {
			failures = append(failures, c.lock.Close())
		}
		if deleteData {
			failures = append(failures, os.RemoveAll(c.options.DataDirectory))
		}
		err = errors.Join(failures...)
	})
	return err
}
