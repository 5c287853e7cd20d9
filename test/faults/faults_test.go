package faults

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/test/harness"
)

// fault is one way for a node, given by index, to fail and to return.
type fault struct {
	name string
	// prepare, if set, runs one split before inject.
	prepare      func(a *audit, index int)
	inject, heal func(a *audit, index int)
	// losesData makes the audit repair the cluster before and after the fault,
	// because a shard tolerates the loss of only one disk at a time.
	losesData bool
	// evidence, if set, is a log message that shows that a node noticed the fault.
	evidence string
}

// singleFaults leave a majority running, so they may pause writes only briefly.
var singleFaults = []fault{
	{name: "kill", inject: (*audit).kill, heal: (*audit).restart},
	{
		name:   "pause",
		inject: func(a *audit, index int) { require.NoError(a.t, a.cluster.Pause(index)) },
		heal:   func(a *audit, index int) { require.NoError(a.t, a.cluster.Resume(index)) },
	},
	newPartitionFault("partition", false),
	newPartitionFault("one-way-partition", true),
	{
		name:   "inbound-partition",
		inject: func(a *audit, index int) { require.NoError(a.t, a.cluster.BlockInbound(index)) },
		heal:   (*audit).heal,
	},
}

// With -power-loss, these faults discard unsynced writes.
var (
	rebootOfOneNode  = fault{name: "reboot", inject: (*audit).kill, heal: (*audit).reboot, evidence: oldDiskMessage}
	rebootOfAllNodes = fault{name: "reboot-all", inject: (*audit).killAll, heal: func(a *audit, _ int) { a.restartAll(true) }, evidence: oldDiskMessage}
)

var allFaults = append([]fault{
	rebootOfOneNode,
	{name: "kill-all", inject: (*audit).killAll, heal: func(a *audit, _ int) { a.restartAll(false) }},
	rebootOfAllNodes,
	{name: "wipe", inject: (*audit).kill, heal: (*audit).replaceDisk, losesData: true},
	{name: "old-disk", prepare: (*audit).copyDisk, inject: (*audit).kill, heal: (*audit).restoreDisk,
		losesData: true, evidence: oldDiskMessage},
	{name: "corrupt-table", inject: (*audit).kill, heal: (*audit).corruptTable, losesData: true, evidence: corruptionMessage},
}, singleFaults...)

func newPartitionFault(name string, isOneWay bool) fault {
	return fault{
		name:   name,
		inject: func(a *audit, index int) { require.NoError(a.t, a.cluster.Isolate(index, isOneWay)) },
		heal:   (*audit).heal,
	}
}

func (a *audit) heal(int) { require.NoError(a.t, a.cluster.Heal()) }

func (a *audit) kill(index int) { require.NoError(a.t, a.cluster.Kill(index)) }

func (a *audit) restart(index int) {
	require.NoError(a.t, a.cluster.Restart(harness.NewContext(a.t), index))
}

// discardVolatileState makes the next start of a killed node that after a reboot.
func (a *audit) discardVolatileState(index int) error {
	return errors.Join(a.images.DiscardUnsyncedWrites(index), a.cluster.RemoveRollbackDetector(index))
}

func (a *audit) reboot(index int) {
	require.NoError(a.t, a.discardVolatileState(index))
	a.restart(index)
}

func (a *audit) forEachNode(action func(index int) error) {
	var group errgroup.Group
	for index := range nodeCount {
		group.Go(func() error { return action(index) })
	}
	require.NoError(a.t, group.Wait())
}

func (a *audit) killAll(int) { a.forEachNode(a.cluster.Kill) }

func (a *audit) restartAll(isReboot bool) {
	if isReboot {
		a.forEachNode(a.discardVolatileState)
	}
	a.forEachNode(func(index int) error { return a.cluster.Restart(harness.NewContext(a.t), index) })
}

// replaceDisk follows docs/recovery.md for a node whose disk is gone.
func (a *audit) replaceDisk(index int) {
	oldID := a.cluster.NodeID(index)
	require.NoError(a.t, a.cluster.Wipe(index))
	a.restart(index)
	require.NotEqual(a.t, oldID, a.cluster.NodeID(index), "node ID after a start with an empty disk")
	waitUntil(a.t, "the old node ID is removed", func() error {
		_, err := a.cluster.Admin().SetNodeState(a.t.Context(),
			&pb.SetNodeStateRequest{NodeId: uint64(oldID), State: pb.Node_STATE_REMOVED})
		return err
	})
}

func (a *audit) getDiskCopyPath(index int) string { return a.cluster.NodeDirectory(index) + ".copy" }

func (a *audit) copyDisk(index int) {
	a.kill(index)
	output, err := exec.Command("cp", "-a", a.cluster.NodeDirectory(index), a.getDiskCopyPath(index)).CombinedOutput()
	require.NoError(a.t, err, "%s", output)
	a.restart(index)
}

// restoreDisk starts the node on the copy, with a rollback detector that contradicts it or with none.
func (a *audit) restoreDisk(index int) {
	require.NoError(a.t, os.RemoveAll(a.cluster.NodeDirectory(index)))
	require.NoError(a.t, os.Rename(a.getDiskCopyPath(index), a.cluster.NodeDirectory(index)))
	chooseOne(a.restart, a.reboot)(index)
}

// corruptTable inverts one byte in the largest table of the shard that is being split.
func (a *audit) corruptTable(index int) {
	layout := catalog.Layout(a.cluster.NodeDirectory(index))
	paths, err := filepath.Glob(filepath.Join(layout.Store(strconv.FormatUint(a.split.ParentId, 10)+"-*"), "*.sst"))
	require.NoError(a.t, err)
	var largestPath string
	var content []byte
	for _, path := range paths {
		table, err := os.ReadFile(path)
		require.NoError(a.t, err)
		if len(table) > len(content) {
			largestPath, content = path, table
		}
	}
	if len(content) > 0 {
		content[rand.IntN(len(content))] ^= 0xff
		// This writes to the same inode, so every hard link to the table is corrupt too.
		require.NoError(a.t, os.WriteFile(largestPath, content, 0o600))
	}
	a.restart(index)
}
