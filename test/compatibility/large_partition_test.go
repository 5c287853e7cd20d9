package compatibility_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestReadsReportPartitionThatEarlierReleaseDivides(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1, Binary: harness.BuildRelease(t, "7744f2b")})
	store, err := client.New(t.Context(), client.Config{Endpoints: cluster.Endpoints(), Timeout: harness.Timeout})
	require.NoError(t, err)
	defer store.Close()
	for _, key := range []string{"p#a", "p#b", "p#c"} {
		_, err := store.Put(t.Context(), key, bytes.Repeat([]byte("v"), pb.MaxValueBytes))
		require.NoError(t, err)
	}
	records, err := store.BatchGet(t.Context(), "p#c", "p#b", "p#a")
	require.NoError(t, err)
	for record, err := range store.Scan(t.Context(), "", "") {
		require.NoError(t, err)
		records = append(records, record)
	}
	require.Len(t, records, 6)
	for _, record := range records {
		require.Equal(t, record.Key == "p#b", record.DividesPartition, record.Key)
	}
	for _, command := range [][]string{{"scan"}, {"export"}, {"get", "p#a", "p#b", "p#c"}} {
		result := harness.RunOn(t, cluster, command...)
		result.RequireSuccess(t)
		require.Contains(t, result.Stderr, `ends after key "p#b"`)
	}
}
