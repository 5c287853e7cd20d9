package operations_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestEventsNameActorReasonAndOutcomeAcrossRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	index, err := cluster.AddNode(harness.NewContext(t))
	require.NoError(t, err)
	follower := cluster.listShards("1")[0].Route.LeaderNodeId%3 + 1
	cluster.mustRun("node", "drain", formatID(follower))
	cluster.mustRun("shard", "split", "2", "--at", "m")
	cluster.run("shard", "split", "3", "--at", "z").RequireFailure(t, exitUsage, "not strictly inside")
	requireEvents := func() {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			listing := regexp.MustCompile(" +").ReplaceAllString(cluster.run("cluster", "events").Stdout, " ")
			for _, expected := range []string{
				fmt.Sprintf("operator anonymous - make node %d draining - accepted", follower),
				fmt.Sprintf("placement 2 move a replica from node %d to node %d drain done", follower, cluster.NodeID(index)),
				"shard 2 split into 2 - done: split 1 made shards 3 to 4",
				"operator anonymous 3 split into 2 - failed: split key",
			} {
				assert.Contains(t, listing, expected)
			}
		}, harness.Timeout, 100*time.Millisecond)
	}
	requireEvents()
	cluster.mustRun("cluster", "freeze") // It returns once every earlier record is durable.
	for index := range cluster.Endpoints() {
		require.NoError(t, cluster.Kill(index))
	}
	for index := range cluster.Endpoints() {
		require.NoError(t, cluster.Restart(harness.NewContext(t), index))
	}
	requireEvents()
}

func TestShardListNamesTheHottestKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	store, err := client.New(t.Context(), client.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	defer store.Close()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		for index := range 100 {
			_, err := store.Put(t.Context(), fmt.Sprint("section#", index%2*index), nil)
			require.NoError(collector, err)
		}
		assert.Regexp(collector, `100% +partition +"section#"\n[3-6]\d% +key +"section#0"`, cluster.run("shard", "list", "2").Stdout)
	}, harness.Timeout, time.Millisecond)
}
