package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

type cluster struct {
	binary, directory string
	// endpoints are the addresses of the proxies, which the nodes advertise.
	endpoints []string
	proxies   []net.Listener
	nodes     []*exec.Cmd
}

func (c *cluster) startNodes() error {
	for index := range *nodeCount {
		if err := c.startNode(index); err != nil {
			return err
		}
	}
	var splitKeys []string
	for index := 1; index < *shardCount; index++ {
		splitKeys = append(splitKeys, formatSection(index*sectionCount / *shardCount))
	}
	time.Sleep(time.Second) // The nodes listen by then.
	for _, arguments := range [][]string{{"cluster", "init", "--split-keys", strings.Join(splitKeys, ",")}, {"cluster", "status", "--wait"}} {
		if output, err := c.newCommand(arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", arguments, err, output)
		}
	}
	return nil
}

func (c *cluster) startNode(index int) error {
	address, err := localcluster.FindFreeAddress()
	if err != nil {
		return err
	}
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	go serveProxy(proxy, address, *roundTrip/2)
	c.proxies, c.endpoints = append(c.proxies, proxy), append(c.endpoints, proxy.Addr().String())
	node := c.newProcess(index, "node", "start", "--data-dir", c.getDataDirectory(index), "--listen", address,
		"--advertise", c.endpoints[index], "--http-listen", "", "--machine", address, "--memory-limit", *memoryLimit)
	if err := node.Start(); err != nil {
		return err
	}
	c.nodes = append(c.nodes, node)
	return nil
}

func (c *cluster) getDataDirectory(index int) string {
	return filepath.Join(c.directory, fmt.Sprint("node", index))
}

func (c *cluster) stopNodes() {
	for index, node := range c.nodes {
		// The node may have exited already, with any code.
		_ = node.Process.Kill()
		_ = node.Wait()
		diskio.RemoveRollbackDetectors(c.getDataDirectory(index))
	}
	for _, proxy := range c.proxies {
		proxy.Close()
	}
	os.RemoveAll(c.directory)
}

func (c *cluster) newCommand(arguments ...string) *exec.Cmd {
	command := c.newProcess(*nodeCount, append(arguments, "--endpoints", strings.Join(c.endpoints, ","))...)
	command.Env = append(os.Environ(), "TMPDIR="+c.directory)
	return command
}

// newProcess runs the binary on the cores at listIndex in -cores, if there are any.
func (c *cluster) newProcess(listIndex int, arguments ...string) *exec.Cmd {
	if lists := strings.Split(*coreLists, "/"); listIndex < len(lists) && lists[listIndex] != "" {
		return exec.Command("taskset", append([]string{"-c", lists[listIndex], c.binary}, arguments...)...)
	}
	return exec.Command(c.binary, arguments...)
}

// readUsage sums over the nodes that still run.
func (c *cluster) readUsage() (cpuSeconds, writtenMiB float64) {
	for _, node := range c.nodes {
		if process, err := procfs.NewProc(node.Process.Pid); err == nil {
			stat, _ := process.Stat()
			io, _ := process.IO()
			cpuSeconds, writtenMiB = cpuSeconds+stat.CPUTime(), writtenMiB+float64(io.WriteBytes)/(1<<20)
		}
	}
	return cpuSeconds, writtenMiB
}
