package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestNoCommandGivesOneMachineAMajorityByDefault(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{MachineCount: 3})
	cluster.mustRun("cluster", "freeze")
	index, err := cluster.AddNode(harness.NewContext(t))
	require.NoError(t, err)
	first, third, sibling := formatID(cluster.NodeID(0)), formatID(cluster.NodeID(2)), formatID(cluster.NodeID(index))

	cluster.run("shard", "move", "2", "--from", third, "--to", sibling).RequireFailure(t, exitConflict, `shares machine "local-0"`)
	cluster.run("node", "drain", third).RequireFailure(t, exitConflict, "would leave 2 machines")
	cluster.mustRun("shard", "move", "2", "--from", first, "--to", sibling)
	cluster.mustRun("shard", "move", "2", "--from", third, "--to", first, "--allow-shared-failure-domain")
}
