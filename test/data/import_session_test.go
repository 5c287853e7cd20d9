package data_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/test/harness"
)

// killedImportStore lets its import write only the records before end, and reports no outcome for them.
// It cancels the import once the loads of both sides are pending, so that no other error can come first.
type killedImportStore struct {
	*client.Client
	end              string
	applied, dropped chan struct{}
	cancel           context.CancelFunc
}

func (s killedImportStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	records := request.Load.ListRecords()
	if len(records) == 0 {
		s.Client.Submit(request, timeout, done)
		return
	}
	if string(records[0].Key) < s.end {
		s.Client.Submit(request, timeout, func(*pb.Response) { close(s.applied) })
	} else {
		close(s.dropped)
	}
	<-s.applied
	<-s.dropped
	s.cancel()
	done(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN})
}

func formatLines(value string, keys ...string) string {
	var lines strings.Builder
	for _, key := range keys {
		fmt.Fprintf(&lines, `{"key":%q,"value":%q}`+"\n", key, value)
	}
	return lines.String()
}

// The deleted key "h" lies in the right child of the shard that holds its mark.
func TestResumedImportWritesExactlyUnwrittenLinesAfterSplitsAndAnotherImport(t *testing.T) {
	for cut, checkpoint := range map[string]string{"link": filepath.Join(t.TempDir(), "checkpoint"), "copy": ""} {
		cluster := startCluster(t, 3, "m")
		store, input := connect(t, cluster.Endpoints()...), formatLines("held", "a", "c", "g", "h", "n", "t")
		ctx, cancel := context.WithCancel(t.Context())
		_, err := backup.Import(ctx, killedImportStore{store, "m", make(chan struct{}), make(chan struct{}), cancel}, strings.NewReader(input),
			backup.ImportOptions{CheckpointPath: checkpoint}, new(backup.Progress))
		require.ErrorAs(t, err, new(*client.UnknownError))
		harness.RunOn(t, cluster, "shard", "split", "2", "--at", "f", "--cut", cut).RequireSuccess(t)
		splitAt(t, cluster, "s")
		harness.RunOn(t, cluster, "import", writeFile(t, formatLines("paid", "b", "i", "o", "u"))).RequireSuccess(t)
		require.NoError(t, store.Delete(t.Context(), "h", client.IfPresent()))
		harness.RunOn(t, cluster, "delete", "--start", "c", "--end", "h").RequireSuccess(t)

		if resumed := harness.RunOn(t, cluster, "import", writeFile(t, input), "--checkpoint", checkpoint); checkpoint != "" {
			resumed.RequireSuccess(t)
		} else {
			resumed.RequireFailure(t, exitConflict, "did not write 3 records")
		}
		var keys []string
		for _, record := range scanAll(t, store) {
			keys = append(keys, record.Key)
		}
		require.Equal(t, []string{"a", "b", "i", "n", "o", "t", "u"}, keys)
		harness.RunOn(t, cluster, "import", writeFile(t, input), "--restart").RequireSuccess(t)
		require.Len(t, scanAll(t, store), 10)
	}
}

func TestLoadSessionLeavesReceiptsUntilTheyAreDeleted(t *testing.T) {
	store, session := connect(t, startCluster(t, 1, "m").Endpoints()...), &client.LoadSession{ID: "session"}
	_, err := store.LoadInSession(t.Context(), session, 1, []client.Record{{Key: "a"}, {Key: "n"}}, nil)
	require.NoError(t, err)
	for _, expectedCount := range []int{2, 0} {
		receipts, err := store.FenceLoads(t.Context(), session)
		require.NoError(t, err)
		require.Len(t, receipts, expectedCount)
		require.NoError(t, store.DeleteLoadReceipts(t.Context(), session))
	}
}

func TestImportFencesDelayedLoadOfEarlierImport(t *testing.T) {
	cluster := startCluster(t, 1)
	store := connect(t, cluster.Endpoints()...)
	sendLoad := func(key string, shardVersion uint64) *pb.Response {
		responses := make(chan *pb.Response, 1)
		store.Submit(&pb.Request{Load: &pb.LoadRequest{
			ConditionalRecords: []*pb.Record{{Key: []byte(key)}}, ExpectedVersions: []uint64{0, shardVersion}, Session: &pb.LoadSession{Id: []byte("killed")},
		}}, time.Minute, func(response *pb.Response) { responses <- response })
		return <-responses
	}
	first := sendLoad("first", sendLoad("first", 0).Version)
	require.EqualValues(t, 1, first.LoadedCount)
	harness.RunOn(t, cluster, "import", writeFile(t, formatLines("free", "seat"))).RequireSuccess(t)
	require.NoError(t, store.Delete(t.Context(), "seat", client.IfPresent()))
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, sendLoad("seat", first.Version).Outcome)
	_, err := store.Get(t.Context(), "seat")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestImportRepeatedWithoutCheckpointWritesLastLine(t *testing.T) {
	cluster, held, sold := startCluster(t, 1), formatLines("held", "seat"), formatLines("sold", "seat")
	harness.RunOn(t, cluster, "import", writeFile(t, held+"{\n"+sold)).RequireFailure(t, exitUsage, "line 2")
	harness.RunOn(t, cluster, "import", writeFile(t, held+sold)).RequireSuccess(t)
	require.Equal(t, "sold\n", harness.RunOn(t, cluster, "get", "seat").RequireSuccess(t))
}
