package compatibility_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/test/harness"
)

func TestRetiredNodesOfPreviousReleaseFormNoMajority(t *testing.T) {
	previous := harness.BuildRelease(t, harness.PreviousRelease)
	t.Parallel()
	nodes, _ := harness.FoundCluster(t, previous, 3)
	survivor, retired := nodes[0], nodes[1:]
	survivor.Stop(syscall.SIGTERM)
	survivor.Start(harness.GetBinary(t))
	runOn := func(node *harness.Node, arguments ...string) harness.Result {
		return harness.Run(t, append(arguments, "--endpoints", node.Address)...)
	}
	runOn(survivor, "cluster", "status", "--wait").RequireSuccess(t)
	for _, node := range retired {
		node.Stop(os.Kill)
	}
	runOn(survivor, "shard", "recover", "--all", "--accept-data-loss", "--lost-nodes", "2,3").RequireSuccess(t)
	runOn(survivor, "put", "seat", "sold").RequireSuccess(t)
	survivor.WaitForLog("upgrading the cluster")

	for _, node := range retired {
		node.Start(previous)
	}
	// That release makes no check at its start. The survivor's notice makes one retired node refuse the other, which logs that.
	require.Eventually(t, func() bool {
		return strings.Contains(retired[0].ReadLog()+retired[1].ReadLog(), "a newer copy of this data directory")
	}, harness.Timeout, 20*time.Millisecond, "no retired node has a notice")
	survivor.Stop(os.Kill) // The command could otherwise find it, and rightly succeed.
	result := runOn(retired[0], "put", "seat", "sold twice", "--command-timeout", "4s")
	require.NotZero(t, result.ExitCode, "the retired nodes acknowledged a write")
	require.Regexp(t, "rejected|unknown", result.Stderr)
	survivor.Start(harness.GetBinary(t))
	runOn(survivor, "cluster", "status", "--wait").RequireSuccess(t)
	require.Equal(t, "sold\n", runOn(survivor, "get", "seat").RequireSuccess(t))
}

func TestRecoveryThroughNodeOfLatestReleaseRequiresLostNodes(t *testing.T) {
	latest := harness.BuildRelease(t, harness.LatestRelease)
	t.Parallel()
	nodes, _ := harness.FoundCluster(t, latest, 3)
	run := func(arguments ...string) harness.Result {
		return harness.Run(t, append(arguments, "--endpoints", nodes[0].Address)...)
	}
	run("cluster", "status", "--wait").RequireSuccess(t)
	for _, node := range nodes[1:] {
		node.Stop(os.Kill)
	}
	run("shard", "recover", "--all", "--accept-data-loss").RequireFailure(t, 5, "--lost-nodes 2,3")
	report := run("shard", "recover", "--all", "--accept-data-loss", "--lost-nodes", "2,3").RequireSuccess(t)
	require.Contains(t, report, "Newly retired nodes: 2,3.")
	require.Contains(t, report, "Archive: not reported. Automation: on. Replicas: not reported.")
}
