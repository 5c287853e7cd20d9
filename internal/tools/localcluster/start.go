package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/security"
)

const (
	defaultNodeCount = 3
	// maxJoinAddresses bounds each node's --join list in a large cluster.
	maxJoinAddresses = 8
	// InitTimeout bounds the creation of the founding shards' stores.
	InitTimeout = 30 * time.Minute
)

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
	if c.lock, err = diskio.LockDataDirectory(vfs.Default, filepath.Join(options.DataDirectory, "cluster.lock"), "local cluster"); err != nil {
		return err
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
