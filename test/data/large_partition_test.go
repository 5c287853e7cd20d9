package data_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugScanOfLargePartitionSeesHalfOfTransaction(t *testing.T) {
	t.Parallel()
	store, ctx := connect(t, startCluster(t, 1).Endpoints()...), t.Context()
	for _, key := range []string{"p#a", "p#b", "p#c"} {
		_, err := store.Put(ctx, key, make([]byte, pb.MaxValueBytes))
		require.NoError(t, err)
	}
	versions := map[string]uint64{}
	for record, err := range store.Scan(ctx, "", "") {
		require.NoError(t, err)
		if versions[record.Key] = record.Version; record.Key == "p#a" {
			_, err = store.Txn(ctx, []client.Op{client.OpDelete("p#a"), client.OpDelete("p#c")})
			require.NoError(t, err)
		}
	}
	knownbugs.ExpectFailure(t, "LIMIT-2", versions["p#c"] == 0,
		fmt.Sprint("one transaction deleted p#a and p#c, and a scan returned ", versions))
}
