package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// startLocal starts a cluster with a shard for each of sales. It calls abort
// if a node exits by itself.
func (c *cluster) startLocal(ctx context.Context, sales []*workload.Sale, abort func(error)) error {
	local := &c.options.Local
	directory, err := os.MkdirTemp(local.ParentDirectory, "splitkv-bench-")
	if err != nil {
		return err
	}
	if local.KeepData {
		c.options.reportEvent("Keeping data and node logs in %s", directory)
	} else {
		c.cleanUps = append(c.cleanUps, func() error { return os.RemoveAll(directory) })
	}
	options := localcluster.Options{
		Binary:        local.Binary,
		NodeCount:     local.NodeCount,
		DataDirectory: directory,
		SplitKeys:     listSplitKeys(sales, local.ShardCount),
		NodeArguments: slices.Clone(local.NodeArguments),
		CoresPerNode:  local.CoresPerNode,
		OnExit:        func(index int, err error) { abort(fmt.Errorf("node %d exited during the run: %w", index, err)) },
	}
	if local.DiskBytesPerSecond > 0 {
		options.NodeArguments = append(options.NodeArguments, "--disk-throttle", strconv.FormatInt(local.DiskBytesPerSecond, 10))
	}
	if local.PacketsPerSecond > 0 {
		options.NodeArguments = append(options.NodeArguments, "--packet-rate", fmt.Sprint(local.PacketsPerSecond))
	}
	if c.tls = nil; local.TLS {
		options.CertsDirectory = filepath.Join(directory, "certs")
		if err := c.createCertificates(options.CertsDirectory); err != nil {
			return err
		}
	}
	if local.SharePreload {
		c.options.reportEvent("Writing the preload once; all replicas share its files by hard link")
		seedDirectory := filepath.Join(directory, "seed")
		if err := writeSeedTables(ctx, sales[0], seedDirectory); err != nil {
			return fmt.Errorf("write the shared preload: %w", err)
		}
		options.NodeArguments = append(options.NodeArguments, "--seed-dir", seedDirectory)
	}
	c.options.reportEvent("Starting %d nodes", local.NodeCount)
	if c.local, err = localcluster.Start(ctx, options); err != nil {
		return err
	}
	if local.KeepData {
		c.cleanUps = append(c.cleanUps, c.local.Close)
	} else {
		c.cleanUps = append(c.cleanUps, c.local.Destroy)
	}
	c.endpoints = c.local.Endpoints()
	if local.CoresPerNode > 0 {
		if err := PinProcess(c.local.ListSpareCores()); err != nil {
			return fmt.Errorf("pin the driver to the cores that --cores-per-node leaves: %w", err)
		}
	}
	// The preload saturates the shard, which would split before the run.
	return c.setAutomationFrozen(ctx, true)
}

func (c *cluster) setAutomationFrozen(ctx context.Context, isFrozen bool) error {
	return adminclient.Poll(ctx, func() (bool, error) {
		_, err := c.local.Admin().SetAutomation(ctx, &pb.SetAutomationRequest{Frozen: isFrozen})
		return true, err
	})
}

// listSplitKeys separates sales, which are in key order, and adds empty shards
// after the last one until there are shardCount.
func listSplitKeys(sales []*workload.Sale, shardCount int) [][]byte {
	var splitKeys [][]byte
	for _, sale := range sales[1:] {
		splitKeys = append(splitKeys, sale.GetRange().Start)
	}
	end := sales[len(sales)-1].GetRange().End
	for len(splitKeys)+1 < shardCount {
		splitKeys = append(splitKeys, fmt.Appendf(bytes.Clone(end), "idle/%08d", len(splitKeys)))
	}
	return splitKeys
}

func (c *cluster) createCertificates(directory string) error {
	options := security.IssueOptions{Directory: directory}
	ca, err := security.CreateCA(options)
	if err != nil {
		return err
	}
	if _, err := security.CreateNodeCert(options, []string{"127.0.0.1"}); err != nil {
		return err
	}
	files, err := security.CreateClientCert(options, security.Identity{Name: "bench", Role: security.RoleAdmin})
	if err != nil {
		return err
	}
	c.options.TLSFiles = TLSFiles{ca.CertFile, files.CertFile, files.KeyFile}
	c.tls, err = security.LoadClientTLS(ca.CertFile, files.CertFile, files.KeyFile)
	return err
}
