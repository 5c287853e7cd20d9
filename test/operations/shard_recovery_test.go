package operations_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestRecoverClusterFromItsLastNode(t *testing.T) {
	t.Parallel()
	ctx, lostIndexes := harness.NewContext(t), []int{1, 2}
	cluster := startCluster(t, localcluster.Options{SplitKeys: [][]byte{[]byte("m")}, OnExit: func(index int, err error) {
		if index == 0 {
			t.Errorf("the survivor exited: %v", err)
		}
	}})
	seats, load := cluster.loadSeats(500), cluster.startLoad()
	cluster.run("shard", "recover", "2").RequireFailure(t, 3, "--accept-data-loss")
	cluster.run("shard", "recover", "2", "--all", "--dry-run").RequireFailure(t, 3, "either shard IDs or --all")
	require.NoError(t, cluster.Kill(1))
	load.waitForProgress() // The survivor now has every acknowledged write.
	cluster.run("shard", "recover", "2", "--accept-data-loss").RequireFailure(t, 5, "shard 2 is not lost")
	cluster.pauseAndWait(2)
	cluster.runOnNode(0, "shard", "recover", "2", "--accept-data-loss").RequireFailure(t, 5, "may be paused")
	require.NoError(t, cluster.Kill(2))

	plan := cluster.mustRun("shard", "recover", "2", "--dry-run")
	require.Regexp(t, fmt.Sprintf(`2 +- +\["", "m"\) +node %d at index \d+ +writes after \d{4}-`, cluster.NodeID(0)), plan)
	require.Contains(t, plan, "Other shards without a majority, which --all includes: 3.")
	lostIDs := fmt.Sprint(cluster.NodeID(1), ",", cluster.NodeID(2))
	require.Contains(t, plan, "--lost-nodes "+lostIDs)
	cluster.run("shard", "recover", "2", "--accept-data-loss").RequireFailure(t, 5, "--lost-nodes "+lostIDs)
	require.Contains(t, cluster.mustRun("shard", "recover", "2", "--accept-data-loss", "--lost-nodes", lostIDs), "Recovered shards: 2.")
	require.Contains(t, cluster.mustRun("shard", "recover", "2", "--accept-data-loss", "--lost-nodes", lostIDs), "nothing to recover")
	require.Contains(t, cluster.mustRun("shard", "recover", "3", "--accept-data-loss"), "Recovered shards: 1.")
	load.waitForProgress()

	for _, index := range lostIndexes {
		_ = cluster.Restart(ctx, index) // The process may exit before it answers.
		waitUntil(t, "the retired node exits", func() bool {
			log, err := os.ReadFile(cluster.LogPath(index))
			return err == nil && strings.Contains(string(log), "has retired this node")
		})
		require.NoError(t, cluster.Wipe(index))
		require.NoError(t, cluster.Restart(ctx, index))
	}
	cluster.waitForReplication()
	load.stop()
	cluster.requireSeats(seats)
}

func TestRetiredMajorityServesNothingWhileNoLiveNodeAnswers(t *testing.T) {
	t.Parallel()
	ctx, cluster := harness.NewContext(t), startCluster(t, localcluster.Options{})
	require.NoError(t, errors.Join(cluster.Kill(1), cluster.Kill(2)))
	cluster.mustRun("shard", "recover", "--all", "--accept-data-loss", "--lost-nodes", fmt.Sprint(cluster.NodeID(1), ",", cluster.NodeID(2)))
	require.NoError(t, errors.Join(cluster.RemoveRollbackDetector(1), cluster.RemoveRollbackDetector(2))) // As after a power-off.
	require.NoError(t, errors.Join(cluster.Kill(0), cluster.Restart(ctx, 1), cluster.Restart(ctx, 2)))
	require.NotZero(t, cluster.run("put", "seat", "sold").ExitCode, "the retired nodes acknowledged a put")
	status := cluster.runOnNode(1, "node", "status", fmt.Sprint(cluster.NodeID(1)))
	require.Contains(t, status.Stdout, "nodes ["+fmt.Sprint(cluster.NodeID(0))+"] have not answered")
}

// Nodes that were only killed serve again while they reach no other, so only the client's knowledge stops them.
func TestRetiredMajorityRefusesClientThatKnowsOfTheRecovery(t *testing.T) {
	t.Parallel()
	ctx, cluster := harness.NewContext(t), startCluster(t, localcluster.Options{SplitKeys: [][]byte{[]byte("m")}})
	store, err := client.New(ctx, client.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Put(ctx, "a", []byte("old"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(cluster.Kill(1), cluster.Kill(2)))
	cluster.mustRun("shard", "recover", "--all", "--accept-data-loss", "--lost-nodes", fmt.Sprint(cluster.NodeID(1), ",", cluster.NodeID(2)))
	_, err = store.Put(ctx, "a", []byte("new"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(cluster.Kill(0), cluster.Restart(ctx, 1), cluster.Restart(ctx, 2)))
	waitUntil(t, "the retired nodes serve a new client", func() bool { return cluster.run("get", "a").Stdout == "old\n" })

	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() {
		_, err := store.Get(ctx, "a")
		assert.Error(t, err, "get")
	})
	group.Go(func() {
		_, err := store.Txn(ctx, []client.Op{client.OpPut("z", nil), client.OpGet("a")})
		assert.Error(t, err, "transaction")
	})
	for _, err := range store.Watch(ctx, "a", "b", client.WatchOptions{IncludeExisting: true}) {
		assert.Error(t, err, "watch")
	}
	group.Wait()
}

func TestRecoverDozensOfShardsAtOnce(t *testing.T) {
	const shardCount = 200
	options := localcluster.Options{NodeCount: 5}
	for index := 1; index < shardCount; index++ {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "seat/e42/sec%03d#", index))
	}
	cluster := startCluster(t, options)
	cluster.mustRun("cluster", "freeze") // A slow load would otherwise leave time for a repair.
	members := cluster.listShards()[0].Route.Shard.Replicas
	require.NoError(t, cluster.Kill(cluster.FindIndex(members[0].NodeID())))
	seats := cluster.loadSeats(100 * shardCount)
	require.NoError(t, cluster.Kill(cluster.FindIndex(members[1].NodeID())))

	start := time.Now()
	report := decode(t, &pb.RecoverShardsResponse{}, cluster.run("shard", "recover", "--all", "--accept-data-loss", "-o", "json",
		"--lost-nodes", fmt.Sprint(members[0].NodeId, ",", members[1].NodeId)))
	cluster.requireSeats(seats)
	t.Logf("%d of %d shards were recovered, and all were read, in %v", len(report.Shards), shardCount, time.Since(start))
	require.GreaterOrEqual(t, len(report.Shards), 24)
	require.ElementsMatch(t, []uint64{members[0].NodeId, members[1].NodeId}, report.LostNodeIds)
	require.True(t, report.AutomationFrozen)
	cluster.mustRun("cluster", "unfreeze")
	cluster.waitForReplication()
	t.Logf("all had three replicas after %v", time.Since(start))
	cluster.requireSeats(seats)
}
