package compatibility_test

import (
	"context"
	"os"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/harness"
)

const exitUnavailable, exitPrecondition, exitNotFound = 4, 5, 6

func formatRefusal(node *harness.Node) string {
	return "the node at " + node.Address + " runs a release older than v0.4.0; first upgrade every node to v0.4.0, or stop all nodes"
}

func forEachUnsupportedRelease(t *testing.T, test func(t *testing.T, old, current string)) {
	t.Parallel()
	for _, commit := range []string{"7744f2b", "729ebc2"} {
		t.Run(commit, func(t *testing.T) { test(t, harness.BuildRelease(t, commit), harness.GetBinary(t)) })
	}
}

func TestClientsAndCommandsRefuseOldNode(t *testing.T) {
	forEachUnsupportedRelease(t, func(t *testing.T, old, _ string) {
		nodes, endpoint := harness.FoundCluster(t, old, 1)
		ctx := harness.NewContext(t)
		_, err := client.New(ctx, client.Config{Endpoints: []string{endpoint}})
		require.ErrorContains(t, err, formatRefusal(nodes[0]))
		require.NoError(t, ctx.Err(), "the refusal must not wait for the timeout")
		for _, command := range [][]string{{"put", "seat", "sold"}, {"export"}} {
			harness.Run(t, append(command, "--endpoints", endpoint)...).RequireFailure(t, exitUnavailable, formatRefusal(nodes[0]))
		}
		for _, command := range [][]string{
			{"cluster", "status", "--wait"}, {"shard", "split", "2", "--at", "m"},
			{"backup", t.TempDir()}, {"bench", "onsale", "--interface", "unary"},
		} {
			harness.Run(t, append(command, "--endpoints", endpoint)...).RequireFailure(t, exitPrecondition, formatRefusal(nodes[0]))
		}
	})
}

func TestClientDoesNotFollowAddressIntoOldCluster(t *testing.T) {
	forEachUnsupportedRelease(t, func(t *testing.T, old, current string) {
		nodes, endpoint := harness.FoundCluster(t, current, 1)
		store, err := client.New(harness.NewContext(t), client.Config{Endpoints: []string{endpoint}})
		require.NoError(t, err)
		defer store.Close()
		nodes[0].Stop(os.Kill)
		harness.StartNode(t, old, "--listen", endpoint, "--advertise", endpoint)
		harness.RunBinary(t, old, "--endpoints", endpoint, "cluster", "init").RequireSuccess(t)

		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err = store.Put(ctx, "seat", []byte("sold"))
		require.ErrorAs(t, err, new(*client.RejectedError))
		harness.RunBinary(t, old, "--endpoints", endpoint, "get", "seat").RequireFailure(t, exitNotFound, "")
	})
}

func TestJoinRefusesOldNodeAtEitherEnd(t *testing.T) {
	forEachUnsupportedRelease(t, func(t *testing.T, old, current string) {
		_, endpoint := harness.FoundCluster(t, current, 1)
		joiner := harness.StartNode(t, old, "--join", endpoint)
		joiner.WaitForLog(formatRefusal(joiner))
		require.NotContains(t, harness.Run(t, "--endpoints", endpoint, "cluster", "status").RequireSuccess(t), joiner.Address)

		nodes, endpoint := harness.FoundCluster(t, old, 1)
		joiner = harness.StartNode(t, current, "--join", endpoint)
		joiner.WaitForLog(formatRefusal(nodes[0]))
		require.NotContains(t, harness.RunBinary(t, old, "--endpoints", endpoint, "cluster", "status").RequireSuccess(t), joiner.Address)
	})
}

func TestInitRefusesFiveReplicasThroughNodeThatWouldIgnoreThem(t *testing.T) {
	node := harness.StartNode(t, harness.BuildRelease(t, harness.PreviousRelease))
	harness.Run(t, "--endpoints", node.Address, "cluster", "init", "--replicas", "5").RequireFailure(t, exitPrecondition, "needs release v0.5.0")
}

func TestInitRefusesOldFounderUntilItIsUpgraded(t *testing.T) {
	forEachUnsupportedRelease(t, func(t *testing.T, old, current string) {
		// Neither node has --join, because a refused join could end it before the command runs.
		oldNode, currentNode := harness.StartNode(t, old), harness.StartNode(t, current)
		endpoints, reversedEndpoints := currentNode.Address+","+oldNode.Address, oldNode.Address+","+currentNode.Address
		harness.Run(t, "--endpoints", endpoints, "cluster", "init").RequireFailure(t, exitPrecondition, formatRefusal(oldNode))
		harness.RunBinary(t, old, "--endpoints", reversedEndpoints, "cluster", "init").RequireFailure(t, exitPrecondition, formatRefusal(oldNode))

		oldNode.Stop(syscall.SIGTERM)
		oldNode.Start(current)
		harness.Run(t, "--endpoints", endpoints, "cluster", "init").RequireSuccess(t)
		harness.Run(t, "--endpoints", endpoints, "put", "seat", "sold").RequireSuccess(t)
	})
}

func TestNodeRefusesOldPeersAndCanReturnToThem(t *testing.T) {
	forEachUnsupportedRelease(t, func(t *testing.T, old, current string) {
		nodes, endpoints := harness.FoundCluster(t, old, 3)
		nodes[0].Stop(syscall.SIGTERM)
		nodes[0].Start(current)
		for _, peer := range nodes[1:] {
			nodes[0].WaitForLog(formatRefusal(peer))
			peer.WaitForLog(formatRefusal(peer))
		}
		harness.RunBinary(t, old, "--endpoints", nodes[1].Address, "put", "seat", "sold").RequireSuccess(t)
		harness.Run(t, "--endpoints", nodes[0].Address, "--command-timeout", "1s", "get", "seat").RequireFailure(t, exitUnavailable, "")
		status := harness.Run(t, "--endpoints", nodes[0].Address, "cluster", "status")
		require.Regexp(t, regexp.QuoteMeta(formatRefusal(nodes[1]))+"|"+regexp.QuoteMeta(formatRefusal(nodes[2])), status.Stdout)
		require.NotContains(t, status.Stdout, "confirm-disk")

		previous := harness.BuildRelease(t, harness.PreviousRelease)
		nodes[0].Stop(syscall.SIGTERM)
		nodes[0].Start(previous)
		harness.RunBinary(t, previous, "--endpoints", endpoints, "cluster", "status", "--wait").RequireSuccess(t)
		nodes[1].Stop(os.Kill)
		require.Equal(t, "sold\n", harness.RunBinary(t, previous, "--endpoints", endpoints, "get", "seat").RequireSuccess(t))
	})
}
