package operations_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

func TestSplitAtSeveralKeysUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	seats := cluster.loadSeats(2000)
	load := cluster.startLoad()
	arguments := []string{"shard", "split", firstShard, "--at", "seat/e42/sec010#", "--at", "a,b", "--at", "m", "--cut", "copy", "--verify"}
	require.Regexp(t, `at 3 keys from "a,b" to .*\nIt should take about \d`, cluster.mustRun(append(arguments, "--dry-run")...))
	cluster.mustRun(append(arguments, "--copy-rate", "1B", "--detach")...)
	waitUntil(t, "the copy waits for its rate", func() bool {
		return strings.Contains(cluster.mustRun("split", "status", "1"), "the copy rate")
	})
	cluster.mustRun("split", "update", "1", "--copy-rate", "64MiB")
	response := decode(t, &pb.GetSplitResponse{}, cluster.run("split", "status", "1", "--wait", "-o", "json"))
	load.stop()
	require.Len(t, response.Split.Children, 4)
	require.Equal(t, []string{"", "a,b", "m", "seat/e42/sec010#"}, cluster.listBoundaries())
	require.EqualValues(t, len(seats)+len(counterKeys), response.Verifications[0].RecordCount)
	cluster.requireSeats(seats)
	load.requireCounters()

	cluster.run("split", "update", "1", "--copy-rate", "1MiB").RequireFailure(t, exitConflict, "not running a copy")
	cluster.run("shard", "split", "3", "--parts", "65").RequireFailure(t, exitUsage, "expected 2 to 64")
	cluster.run("shard", "split", "3", "--parts", "3", "--at", "a").RequireFailure(t, exitUsage, "parts")
	require.JSONEq(t, `{"error": "shard 2 has split or merged", "exit_code": 6}`, cluster.run("shard", "split", firstShard, "-o", "json").Stdout)
}

func TestVerifyCountsTheRecordsThatAScanFinds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	cluster.mustRun("put", "hold", "v", "--ttl", "1ms")
	cluster.mustRun("put", "order", "v", "--idempotency-key", "once")
	waitUntil(t, "the hold expires", func() bool { return cluster.run("get", "hold").ExitCode == exitNotFound })
	verification := decode(t, &pb.VerifyShardResponse{}, cluster.run("shard", "verify", firstShard, "-o", "json")).Verifications[0]
	require.EqualValues(t, 1, verification.RecordCount)
	require.GreaterOrEqual(t, verification.RowCount, uint64(2))
}
