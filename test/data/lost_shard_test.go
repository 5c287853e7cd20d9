package data_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/test/harness"
)

// runLostShardProcedure runs the commands of the manual's section, with variables in their environment.
func runLostShardProcedure(t *testing.T, heading string, variables ...string) string {
	manual, err := os.ReadFile("../../docs/recovery.md")
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)## " + heading + ".*?```sh(.*?)```").FindSubmatch(manual)
	require.NotNil(t, match)
	shell := exec.CommandContext(harness.NewContext(t), "sh", "-euc", `splitkv() { "$BINARY" "$@"; }`+string(match[1]))
	shell.Dir, shell.Env = t.TempDir(), slices.Concat(os.Environ(), variables, []string{"BINARY=" + harness.GetBinary(t)})
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// startLockingTransactions makes each writer repeat the transactions of newOps, and returns once some have applied.
func startLockingTransactions(t *testing.T, store *client.Client, writerCount int, newOps func(writer int) []client.Op) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var appliedCount atomic.Int64
	for writer := range writerCount {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := store.Txn(ctx, newOps(writer)); err == nil {
					appliedCount.Add(1)
				}
			}
		})
	}
	require.Eventually(t, func() bool { return appliedCount.Load() > 4*int64(writerCount) }, harness.Timeout, time.Millisecond)
	return func() {
		cancel()
		writers.Wait()
	}
}

func TestDocumentedRecoveryRollsBackOnlyLostShards(t *testing.T) {
	t.Parallel()
	const prefixes = "abcdefghijkl"
	cluster, ctx := startCluster(t, 5, "c", "e", "g", "i", "k"), harness.NewContext(t)
	harness.RunOn(t, cluster, "cluster", "freeze").RequireSuccess(t)
	store := connect(t, cluster.Endpoints()...)
	executeTxn := func(target *client.Client, idempotencyKey string, ops ...client.Op) client.Result {
		result, err := target.Txn(ctx, ops, client.WithIdempotencyKey(idempotencyKey))
		require.NoError(t, err)
		return result
	}
	sellSeats := func(target *client.Client, prefix string) client.Result {
		return executeTxn(target, "sale", client.OpPut(prefix+"#refunded", []byte("sold")), client.OpPut(prefix+"#resold", []byte("first")))
	}
	changeSeats := func(target *client.Client, prefix string) client.Result {
		return executeTxn(target, "change", client.OpDelete(prefix+"#refunded"), client.OpPut(prefix+"#resold", []byte("second")))
	}
	for prefix := range strings.SplitSeq(prefixes, "") {
		sellSeats(store, prefix)
	}
	lastBackup := filepath.Join(t.TempDir(), "last")
	harness.RunOn(t, cluster, "backup", lastBackup).RequireSuccess(t)
	for prefix := range strings.SplitSeq(prefixes, "") {
		changeSeats(store, prefix)
	}

	// The backup's first piece covers a lost shard and a surviving one.
	splitAt(t, cluster, "b")
	lostNodes := waitForRoute(t, cluster, "a").Shard.Replicas[:2]
	sibling, spareNode := waitForRoute(t, cluster, "b").Shard, ids.NodeID(1)
	for sibling.FindReplicaOnNode(spareNode) != nil {
		spareNode++
	}
	harness.RunOn(t, cluster, "shard", "move", fmt.Sprint(sibling.Id), "--from", fmt.Sprint(lostNodes[0].NodeId), "--to", fmt.Sprint(spareNode)).RequireSuccess(t)
	listing, err := cluster.Admin().ListShards(ctx, &pb.ListShardsRequest{})
	require.NoError(t, err)
	expected, lostIDs, isLost := map[string]string{}, map[string]bool{}, map[string]bool{}
	for prefix := range strings.SplitSeq(prefixes, "") {
		shard := listing.Shards[slices.IndexFunc(listing.Shards, func(status *pb.ShardStatus) bool {
			return status.Route.Shard.Range().Contains([]byte(prefix))
		})].Route.Shard
		expected[prefix+"#resold"] = "second"
		if shard.Id != sibling.Id && shard.FindReplicaOnNode(lostNodes[0].NodeID()) != nil && shard.FindReplicaOnNode(lostNodes[1].NodeID()) != nil {
			expected[prefix+"#resold"], expected[prefix+"#refunded"] = "first", "sold"
			lostIDs[fmt.Sprint(shard.Id)], isLost[prefix] = true, true
		}
	}
	require.True(t, isLost["a"])
	// Only the lost shard can decide these locks.
	stopTransactions := startLockingTransactions(t, store, 32, func(writer int) []client.Op {
		return []client.Op{client.OpDelete(fmt.Sprint("a", writer)), client.OpDelete(fmt.Sprint("b", writer))}
	})
	for _, member := range lostNodes {
		require.NoError(t, cluster.Kill(cluster.FindIndex(member.NodeID())))
	}
	stopTransactions()

	lostList := strings.Join(slices.Sorted(maps.Keys(lostIDs)), ",")
	runBackup := func(shardIDs, earlierBackup string, flags ...string) harness.Result {
		return harness.RunOn(t, cluster, append([]string{"backup", t.TempDir(), "--lost-shards", shardIDs, "--fill-from", earlierBackup}, flags...)...)
	}
	replacement := startCluster(t, 1)
	output := runLostShardProcedure(t, "No replica of a shard survives",
		"OLD_CLUSTER="+strings.Join(cluster.Endpoints(), ","), "NEW_CLUSTER="+replacement.Endpoints()[0],
		"LOST_SHARD_IDS="+lostList, "LAST_BACKUP="+lastBackup)
	require.Equal(t, len(lostIDs), strings.Count(output, "lose the writes and deletions since"), output)
	restored, actual := connect(t, replacement.Endpoints()...), map[string]string{}
	for _, record := range scanAll(t, restored) {
		actual[record.Key] = string(record.Value)
	}
	require.Equal(t, expected, actual)
	for prefix := range strings.SplitSeq(prefixes, "") {
		require.True(t, sellSeats(restored, prefix).Replayed, prefix)
		if !isLost[prefix] {
			require.True(t, changeSeats(restored, prefix).Replayed, prefix)
			continue
		}
		err := restored.Delete(ctx, prefix+"#refunded", client.WithIdempotencyKey("change"))
		require.ErrorContains(t, err, "lacks its idempotency keys", "the result of %s was lost, and its write may have changed another shard", prefix)
	}

	runBackup(fmt.Sprint(lostList, ",", sibling.Id), lastBackup).RequireFailure(t, exitConflict, fmt.Sprintf("shard %d is not lost", sibling.Id))
	runBackup("999", lastBackup).RequireFailure(t, exitNotFound, "shard 999 owns no keys")
	otherBackup := filepath.Join(t.TempDir(), "other")
	harness.RunOn(t, replacement, "backup", otherBackup).RequireSuccess(t)
	runBackup(lostList, otherBackup).RequireFailure(t, exitConflict, "add --fill-cluster-id "+replacement.GetID())
	runBackup(lostList, otherBackup, "--fill-cluster-id", replacement.GetID()).RequireSuccess(t)
	pieces, err := filepath.Glob(filepath.Join(lastBackup, "*.piece"))
	require.NoError(t, err)
	for _, piece := range pieces {
		require.NoError(t, os.Truncate(piece, 0))
	}
	runBackup(lostList, lastBackup).RequireFailure(t, exitViolation, "checksum mismatch")
}

func TestTransfersWorkAroundLostShardUntilItsDocumentedRecovery(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, 5, "g", "p"), t.TempDir()
	run := func(arguments ...string) harness.Result { return harness.RunOn(t, cluster, arguments...) }
	run("cluster", "freeze").RequireSuccess(t)
	lostNodes := waitForRoute(t, cluster, "h").Shard.Replicas[:2]
	for _, key := range []string{"a", "z"} {
		shard, spareNode := waitForRoute(t, cluster, key).Shard, ids.NodeID(1)
		for shard.FindReplicaOnNode(spareNode) != nil {
			spareNode++
		}
		if shard.FindReplicaOnNode(lostNodes[0].NodeID()) != nil && shard.FindReplicaOnNode(lostNodes[1].NodeID()) != nil {
			run("shard", "move", fmt.Sprint(shard.Id), "--from", fmt.Sprint(lostNodes[0].NodeId), "--to", fmt.Sprint(spareNode)).RequireSuccess(t)
		}
	}
	require.NoError(t, cluster.Kill(cluster.FindIndex(lostNodes[0].NodeID())))
	for _, key := range []string{"a", "h", "z"} {
		run("put", key, "1").RequireSuccess(t)
	}
	require.NoError(t, cluster.Kill(cluster.FindIndex(lostNodes[1].NodeID())))

	// Each command waits 10 s for the lost shard.
	partial, input := filepath.Join(directory, "partial"), filepath.Join(directory, "input")
	require.NoError(t, os.WriteFile(input, []byte(`{"key":"b","value":"2"}`+"\n"), 0o600))
	var backedUp, exported, imported harness.Result
	var commands sync.WaitGroup
	commands.Go(func() { backedUp = run("backup", partial, "--partial", "-o", "json") })
	commands.Go(func() { exported = run("export", "--partial") })
	commands.Go(func() { imported = run("import", input) })
	commands.Wait()
	require.Contains(t, backedUp.RequireSuccess(t), `"missing_ranges":[{"start_base64":"Zw==","end_base64":"cA=="}]`)
	require.Regexp(t, `(?s)"key":"a".*"key":"z"`, exported.RequireSuccess(t))
	require.Contains(t, exported.Stderr, `missing: keys ["g", "p")`)
	imported.RequireSuccess(t)
	store := connect(t, cluster.Endpoints()...)
	result, err := store.Txn(harness.NewContext(t), []client.Op{client.OpPut("y", []byte("3"))})
	require.NoError(t, err)
	require.Greater(t, result.Version, uint64(1<<36), "a shard that serves starts the import's epoch, even without a key of its input")

	manifest, err := os.ReadFile(filepath.Join(partial, "manifest.json"))
	require.NoError(t, err)
	require.Contains(t, string(manifest), `"format_version": 3`, "v0.4.0 would call the backup corrupt")
	const refusal = `the backup is partial: it lacks keys [["g", "p")]`
	replacement := startCluster(t, 1)
	harness.Run(t, "restore", partial, "--verify-only").RequireFailure(t, exitConflict, refusal)
	harness.Run(t, "export", "--from-backup", partial).RequireFailure(t, exitConflict, refusal)
	require.Contains(t, harness.Run(t, "export", "--from-backup", partial, "--prefix", "z").RequireSuccess(t), `"key":"z"`)
	harness.RunOn(t, replacement, "restore", partial).RequireFailure(t, exitConflict, refusal)
	require.Contains(t, harness.RunOn(t, replacement, "restore", partial, "--partial").RequireSuccess(t), `missing: keys ["g", "p")`)
	require.Equal(t, "1\n", harness.RunOn(t, replacement, "get", "z").RequireSuccess(t))

	runLostShardProcedure(t, "A shard has lost its majority", "SPLITKV_ENDPOINTS="+strings.Join(cluster.Endpoints(), ","),
		fmt.Sprintf("LOST_NODE_IDS=%d,%d", lostNodes[0].NodeId, lostNodes[1].NodeId))
	run("restore", partial, "--prefix", "h", "--replace").RequireFailure(t, exitConflict, refusal)
	actual := map[string]string{}
	for _, record := range scanAll(t, store) {
		actual[record.Key] = string(record.Value)
	}
	require.Equal(t, map[string]string{"a": "1", "b": "2", "h": "1", "y": "3", "z": "1"}, actual)
}
