// Package localcluster runs a cluster on one machine, with a process for each
// node, and injects faults into it.
//
// The nodes are ordinary `splitkv node start` processes on loopback ports, so
// the demo, the benchmark and the tests exercise what an operator deploys.
// Nodes are addressed by index, from 0; node i keeps its data in node<i> and
// its log in node<i>.log under the data directory.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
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
	// MachineCount, if not zero, gives node i the machine label of node i%MachineCount.
	MachineCount int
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

// WaitUntilServing waits until every shard has a leader that answers.
func (c *Cluster) WaitUntilServing(ctx context.Context) error {
	return c.admin.WaitUntilServing(ctx, func(string) {})
}

// Admin returns a client of the nodes that Start started. Close closes it.
func (c *Cluster) Admin() *adminclient.Client { return c.admin }

// GetID returns the cluster ID.
func (c *Cluster) GetID() string { return c.getMember(0).info.GetClusterId() }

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

// GetProcessID returns that of the node's latest process.
func (c *Cluster) GetProcessID(index int) int { return c.getMember(index).process.getID() }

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
