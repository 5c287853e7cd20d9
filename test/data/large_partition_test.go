package data_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

// startWithLargePartition returns a cluster whose partition p# fills a response after p#b.
func startWithLargePartition(t *testing.T) (*localcluster.Cluster, *client.Client) {
	cluster := startCluster(t, 1)
	store := connect(t, cluster.Endpoints()...)
	for _, key := range []string{"o#a", "p#a", "p#b", "p#c"} {
		_, err := store.Put(t.Context(), key, bytes.Repeat([]byte("v"), pb.MaxValueBytes))
		require.NoError(t, err)
	}
	return cluster, store
}

func TestReadsReportDividedPartition(t *testing.T) {
	t.Parallel()
	cluster, store := startWithLargePartition(t)
	batch, err := store.BatchGet(t.Context(), "p#c", "p#b", "p#a", "o#a")
	require.NoError(t, err)
	records := append(batch, scanAll(t, store)...)
	require.Len(t, records, 8)
	for _, record := range records {
		require.Equal(t, record.Key == "p#b", record.DividesPartition, record.Key)
	}
	for _, command := range [][]string{{"scan"}, {"export"}, {"get", "p#a", "p#b", "p#c"}} {
		result := harness.RunOn(t, cluster, command...)
		result.RequireSuccess(t)
		require.Contains(t, result.Stderr, `ends after key "p#b"`)
	}
}

func TestKnownBugScanOfLargePartitionSeesHalfOfTransaction(t *testing.T) {
	t.Parallel()
	_, store := startWithLargePartition(t)
	ctx, versions := t.Context(), map[string]uint64{}
	for record, err := range store.Scan(ctx, "p#", "") {
		require.NoError(t, err)
		if versions[record.Key] = record.Version; record.Key == "p#a" {
			_, err = store.Txn(ctx, []client.Op{client.OpDelete("p#a"), client.OpDelete("p#c")})
			require.NoError(t, err)
		}
	}
	knownbugs.ExpectFailure(t, "LIMIT-2", versions["p#c"] == 0,
		fmt.Sprint("one transaction deleted p#a and p#c, and a scan returned ", versions))
}
