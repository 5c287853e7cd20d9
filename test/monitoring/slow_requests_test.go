package monitoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestSlowRequestsExplainAnOutage(t *testing.T) {
	const exitUsage, exitUnavailable = 3, 4
	cluster := harness.StartCluster(t, localcluster.Options{})
	harness.RunOn(t, cluster, "put", "seat", "held").RequireSuccess(t)
	harness.RunOn(t, cluster, "node", "slow-requests", "--since", "1h").RequireFailure(t, exitUsage, "at most 15m")
	harness.RunOn(t, cluster, "node", "slow-requests", "--operation", "put").RequireFailure(t, exitUsage, "expected one of [txn get")
	require.NoError(t, cluster.Kill(2))
	harness.RunOn(t, cluster, "node", "slow-requests", "3").RequireFailure(t, exitUnavailable, "node 3 did not answer")
	harness.RunOn(t, cluster, "node", "slow-requests", "2").RequireSuccess(t)

	require.NoError(t, cluster.Kill(1))
	waitForText(t, func() string {
		harness.RunOn(t, cluster, "put", "delayed\n", "held", "--command-timeout", "1s")
		result := harness.RunOn(t, cluster, "node", "slow-requests", "--operation", "txn")
		return result.RequireSuccess(t) + result.Stderr
	}, "REPLICATION", `"delayed\n"`, "failed: ", "nodes [2 3] did not answer")
}
