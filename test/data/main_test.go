// Package data_test drives real clusters through the data commands, the Go
// client, and clients generated from the .proto file alone.
package data_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// The documented exit codes.
const (
	exitFailure     = 1
	exitUsage       = 3
	exitUnavailable = 4
	exitConflict    = 5
	exitNotFound    = 6
	exitUnknown     = 7
	exitViolation   = 9
)

func TestMain(m *testing.M) { harness.Main(m) }

func startCluster(t testing.TB, nodeCount int, splitKeys ...string) *localcluster.Cluster {
	options := localcluster.Options{NodeCount: nodeCount}
	for _, key := range splitKeys {
		options.SplitKeys = append(options.SplitKeys, []byte(key))
	}
	return harness.StartCluster(t, options)
}

func connect(t testing.TB, endpoints ...string) *client.Client {
	store, err := client.New(t.Context(), client.Config{Endpoints: endpoints, Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func writeFile(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func decodeObject(t testing.TB, text string) map[string]any {
	var object map[string]any
	require.NoError(t, json.Unmarshal([]byte(text), &object), text)
	return object
}

// waitForRoute returns the route of key's shard once that has a leader.
func waitForRoute(t testing.TB, cluster *localcluster.Cluster, key string) (route *pb.Route) {
	require.Eventually(t, func() bool {
		listing, err := cluster.Admin().ListShards(t.Context(),
			&pb.ListShardsRequest{Start: []byte(key), End: keys.Successor([]byte(key))})
		if err != nil || len(listing.Shards) != 1 || listing.Shards[0].UnavailableReason != "" {
			return false
		}
		route = listing.Shards[0].Route
		return route.LeaderNodeId != 0
	}, harness.Timeout, 20*time.Millisecond)
	return route
}

// splitAt splits the shard that owns key, at key.
func splitAt(t testing.TB, cluster *localcluster.Cluster, key string) {
	ctx := harness.NewContext(t)
	begun, err := cluster.Admin().SplitShard(ctx, &pb.SplitShardRequest{
		ShardId: waitForRoute(t, cluster, key).Shard.Id, Key: []byte(key),
	})
	require.NoError(t, err)
	ended, err := cluster.Admin().WaitForSplit(ctx, begun.Split.Id, func(*pb.GetSplitResponse) {})
	require.NoError(t, err)
	require.True(t, ended.ChildrenServing, ended.Split.AbortReason)
}

func scanAll(t testing.TB, store *client.Client) []client.Record {
	var records []client.Record
	for record, err := range store.Scan(t.Context(), "", "") {
		require.NoError(t, err)
		records = append(records, record)
	}
	return records
}
