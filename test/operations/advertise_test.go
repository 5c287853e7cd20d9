package operations_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
)

func TestRepairAvoidsANodeThatCannotBeDialed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 3, NodeArguments: []string{"--dead-node-timeout", "5s"}})
	joinNode := func(name, listenAddress, advertisedAddress string) {
		startBackground(t, "node", "start", "--data-dir", newNodeDirectory(t, t.TempDir(), name), "--machine", name,
			"--listen", listenAddress, "--advertise", advertisedAddress, "--join", cluster.Endpoints()[0])
	}
	joinNode("unreachable", findFreeAddress(t), findFreeAddress(t))
	waitUntil(t, "the status names the cause", func() bool {
		return strings.Contains(cluster.mustRun("cluster", "status"), "cannot dial its --advertise address")
	})
	address := findFreeAddress(t)
	joinNode("reachable", address, address)

	require.NoError(t, cluster.Kill(2))
	var events string
	waitUntil(t, "both shards are repaired", func() bool {
		events = cluster.run("cluster", "events").Stdout
		return strings.Count(events, "from node 3 to node 5") >= 2
	})
	require.NotContains(t, events, "to node 4")
}
