package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

// stopTimeout is how long Stop waits for a graceful exit before it kills the node.
const stopTimeout = 30 * time.Second

// launch starts the node's process without waiting for it to answer.
func (c *Cluster) launch(index int) error {
	options, endpoints := c.options, c.Endpoints()
	httpPort := 0
	if options.HTTPBasePort != 0 {
		httpPort = options.HTTPBasePort + index
	}
	arguments := []string{
		"node", "start", "--fault-injection",
		"--data-dir", c.NodeDirectory(index),
		"--listen", endpoints[index],
		"--advertise", endpoints[index],
		"--http-listen", formatAddress(httpPort),
		"--join", strings.Join(endpoints[:min(len(endpoints), maxJoinAddresses)], ","),
		// Placement puts a shard's replicas on distinct machines.
		"--machine", fmt.Sprintf("local-%d", index%cmp.Or(options.MachineCount, index+1)),
		"--certs-dir", options.CertsDirectory,
		"--cluster-id", "", // SPLITKV_CLUSTER_ID names another cluster.
	}
	process := &process{
		command: exec.Command(options.Binary, append(arguments, options.NodeArguments...)...),
		logPath: c.LogPath(index),
		cores:   allowedCores[index*options.CoresPerNode:][:options.CoresPerNode],
	}
	if options.Output != nil {
		process.onLogLine = func(line string) {
			c.outputMu.Lock()
			defer c.outputMu.Unlock()
			fmt.Fprintf(options.Output, "node%d: %s\n", index, line)
		}
	}
	if options.OnExit != nil {
		process.onUnexpectedExit = func(err error) { options.OnExit(index, err) }
	}
	if err := process.start(); err != nil {
		return fmt.Errorf("start node %d: %w", index, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members[index].process = process
	return nil
}

// Restart starts the node again, after killing it if it still runs. It returns
// once the node has started as a member; its replicas may still be catching up.
func (c *Cluster) Restart(ctx context.Context, index int) error {
	if err := c.Kill(index); err != nil {
		return err
	}
	if err := c.launch(index); err != nil {
		return err
	}
	_, err := c.waitForNode(ctx, index, true)
	return err
}

// AddNode starts a node that joins the cluster, and returns its index.
func (c *Cluster) AddNode(ctx context.Context) (int, error) {
	index, err := c.addMember()
	if err != nil {
		return 0, err
	}
	return index, c.Restart(ctx, index)
}

// Kill ends the node with SIGKILL, if it runs, and waits for its exit.
func (c *Cluster) Kill(index int) error {
	process := c.getMember(index).process
	if process.hasExited() {
		return nil
	}
	if err := process.terminate(syscall.SIGKILL); err != nil {
		return err
	}
	<-process.exited
	return nil
}

// Stop ends the node with SIGTERM, if it runs, and waits for its exit. It
// returns an error unless that was graceful.
func (c *Cluster) Stop(index int) error {
	process := c.getMember(index).process
	if process.hasExited() {
		return nil
	}
	if err := errors.Join(process.terminate(syscall.SIGTERM), process.signal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-process.exited:
		if process.command.ProcessState.Success() {
			return nil
		}
		return fmt.Errorf("stop node %d: %w", index, process.describeExit())
	case <-time.After(stopTimeout):
		return errors.Join(fmt.Errorf("node %d did not stop within %v and was killed", index, stopTimeout), c.Kill(index))
	}
}

// Pause freezes the node with SIGSTOP.
func (c *Cluster) Pause(index int) error { return c.getMember(index).process.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (c *Cluster) Resume(index int) error { return c.getMember(index).process.signal(syscall.SIGCONT) }

// Wipe kills the node and deletes its data. After Restart it has a new ID.
func (c *Cluster) Wipe(index int) error {
	if err := c.Kill(index); err != nil {
		return err
	}
	return errors.Join(c.RemoveRollbackDetector(index), os.RemoveAll(c.NodeDirectory(index)))
}

// RemoveRollbackDetector makes a stopped node's next start look like one after a reboot.
func (c *Cluster) RemoveRollbackDetector(index int) error {
	if !c.getMember(index).process.hasExited() {
		return fmt.Errorf("node %d runs, and uses its rollback detector", index)
	}
	diskio.RemoveRollbackDetectors(c.NodeDirectory(index))
	return nil
}

// Isolate drops the messages that the node sends to other nodes and, unless
// oneWay, those that it receives, until Heal or a restart. Clients still reach it.
func (c *Cluster) Isolate(index int, oneWay bool) error {
	return c.getMember(index).process.setBlocked(!oneWay, true)
}

// Heal undoes every Isolate.
func (c *Cluster) Heal() error {
	var err error
	for index := range c.Endpoints() {
		err = errors.Join(err, c.getMember(index).process.setBlocked(false, false))
	}
	return err
}
