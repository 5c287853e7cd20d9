package operations_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/finchline/splitkv/test/harness"
)

func TestMovedNodesFindJoinAddressesThatStartLater(t *testing.T) {
	t.Parallel()
	const nodeCount, seedCount = 5, 3
	parent, addresses, nodes := t.TempDir(), make([]string, nodeCount), make([]*exec.Cmd, nodeCount)
	moveNodes := func() {
		for index := range addresses {
			addresses[index] = findFreeAddress(t)
		}
	}
	startNodes := func(first, end int) {
		for index := first; index < end; index++ {
			name := fmt.Sprint("node", index)
			nodes[index], _ = startBackground(t, "node", "start", "--data-dir", newNodeDirectory(t, parent, name), "--machine", name,
				"--listen", addresses[index], "--http-listen", "", "--join", strings.Join(addresses[:seedCount], ","),
				"--dead-node-timeout", "1h")
		}
	}
	moveNodes()
	startNodes(0, nodeCount)
	waitUntil(t, "the first node listens", func() bool { return harness.Run(t, "node", "status", "--endpoints", addresses[0]).ExitCode == 0 })
	harness.Run(t, "cluster", "init", "--shards", "6", "--endpoints", strings.Join(addresses, ",")).RequireSuccess(t)
	for _, node := range nodes {
		_ = node.Process.Kill() // It runs until the test ends.
		_ = node.Wait()
	}

	moveNodes()
	startNodes(seedCount, nodeCount)
	time.Sleep(3 * time.Second) // Their first look-up of the join addresses fails.
	startNodes(0, seedCount)
	harness.Run(t, "cluster", "status", "--wait", "--endpoints", addresses[0]).RequireSuccess(t)
}
