package client

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

func TestWatchTriesConnectedNodesBeforeAndBetweenOthers(t *testing.T) {
	known := &nodeselect.Addresses{Connected: []string{"a", "b"}, Current: []string{"current"}, Others: []string{"former"}}
	var failures watchFailures
	for index, expected := range [][]string{{"a", "b"}, {"b"}, {"a"}, {"b"}, {"current"}, {"a"}, {"former"}, {"b"}, {"current"}, {"a"}} {
		now := time.Duration(index) * minWatchSilence / 4
		require.Equal(t, expected, failures.listCandidates(known, now), index)
		failures.recordFailure(expected[0], now)
	}
}

func TestIdleClientLearnsOfNewNodes(t *testing.T) {
	cluster := startMockNodes(t, 6, nil)
	c := cluster.connect(Config{})
	routes := routing.NewTable()
	routes.Update(cluster.newRoute(2, 9, "", "", 3))
	cluster.nodes[0].routes.Store(routes)
	clockOffset.Add(int64(time.Minute))
	c.handleTimer()
	require.Eventually(t, func() bool { return c.routes.Lookup([]byte("a")) != nil }, testTimeout, time.Millisecond)
	cluster.nodes[0].kill()
	require.Eventually(t, func() bool {
		addresses, err := c.listWatchAddresses()
		return err == nil && addresses != nil && len(addresses.Connected) > 0 && addresses.Connected[0] != c.config.Endpoints[0]
	}, testTimeout, time.Millisecond)
}

func TestWatchEndsOnceAnotherClusterHasItsAddresses(t *testing.T) {
	cluster := startMock(t, nil)
	c := cluster.connect(Config{})
	cluster.nodes[0].isForeign.Store(true)
	cluster.nodes[0].closeConnections()
	errs := make(chan error, 1)
	go func() {
		for _, err := range c.Watch(t.Context(), "a", "b", WatchOptions{}) {
			errs <- err
		}
	}()
	require.Eventually(t, func() bool {
		clockOffset.Add(int64(time.Second))
		return len(errs) > 0
	}, testTimeout, 10*time.Millisecond)
	require.ErrorContains(t, <-errs, `reached cluster "other"`)
}

func TestOutageIsNoLastingRefusal(t *testing.T) {
	var refusals dialRefusals
	foreign := rpc.Identity{ClusterID: "other"}.CheckExpected(rpc.Identity{ClusterID: "own"})
	for _, now := range []time.Duration{time.Hour, 2 * time.Hour} {
		refusals.recordFailure("reused", foreign, now)
		refusals.recordFailure("down", syscall.ECONNREFUSED, now)
	}
	require.NoError(t, refusals.findLasting(2))
	refusals.recordFailure("down", foreign, 3*time.Hour)
	require.Error(t, refusals.findLasting(2))
}
