package data_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/protocol/rpc"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/harness"
)

func loadKeys(t *testing.T, store *client.Client, value string, keys ...string) {
	for _, key := range keys {
		_, err := store.Put(t.Context(), key, []byte(value))
		require.NoError(t, err)
	}
}

func listKeys(t *testing.T, store *client.Client) (keys []string) {
	for _, record := range scanAll(t, store) {
		keys = append(keys, record.Key)
	}
	return keys
}

func TestRangeDeleteThroughEachInterface(t *testing.T) {
	cluster := startCluster(t, 1, "seat/e1/b", "seat/e1/c")
	store := connect(t, cluster.Endpoints()...)
	channel, err := rpc.Dial(cluster.Endpoints()[0], nil)
	require.NoError(t, err)
	defer channel.Close()
	stub := pb.NewKVClient(channel)
	unary := &pb.DeleteRangeRequest{
		Start: []byte("seat/e1/"), End: []byte("seat/e10"),
		WriteId: &pb.WriteID{ClientLow: 1, Sequence: 1, DeadlineMicros: time.Now().Add(pb.MaxWriteDeadline).UnixMicro()},
	}
	outside, inside := []string{"seat/e1", "seat/e10"}, []string{"seat/e1/", "seat/e1/b#1", "seat/e1/\xff"}
	for name, deleteEvent := range map[string]func() (isReplayed bool){
		"Go": func() bool {
			result, err := store.DeleteRange(t.Context(), "seat/e1/", client.PrefixEnd("seat/e1/"), client.WithIdempotencyKey("go"))
			require.NoError(t, err)
			return result.Replayed
		},
		"gRPC": func() bool {
			response, err := stub.DeleteRange(t.Context(), unary)
			require.NoError(t, err)
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
			return response.Replayed
		},
		"command": func() bool {
			output := harness.RunOn(t, cluster, "delete", "--prefix", "seat/e1/", "--idempotency-key", "command", "--output", "json")
			return decodeObject(t, output.RequireSuccess(t))["replayed"] == true
		},
	} {
		loadKeys(t, store, "old", slices.Concat(inside, outside)...)
		require.False(t, deleteEvent(), name)
		require.Equal(t, outside, listKeys(t, store), name)
		loadKeys(t, store, "new", inside...)
		require.Equal(t, name != "gRPC", deleteEvent(), "%s: a retry with a write ID returns the first result", name)
		require.Len(t, listKeys(t, store), 5, name)
	}

	for message, arguments := range map[string][]string{
		"add --all":           {"--prefix", ""},
		`["seat", max)`:       {"--start", "seat"},
		`["", "t")`:           {"--start", "", "--end", "t"},
		"give either KEY":     {"seat", "--prefix", "seat"},
		"needs a range":       {"seat/e1", "--dry-run"},
		"a condition needs":   {"--prefix", "seat", "--if-present"},
		"no key with prefix":  {"--start", "b", "--end", "a"},
		"a different request": {"--start", "seat/e1/", "--end", "t", "--idempotency-key", "command"},
		"the limit is":        {"--prefix", strings.Repeat("s", pb.MaxKeyBytes+1)},
	} {
		harness.RunOn(t, cluster, append([]string{"delete"}, arguments...)...).RequireFailure(t, exitUsage, message)
	}
	_, err = store.DeleteRange(t.Context(), "", client.PrefixEnd(""))
	require.ErrorContains(t, err, "AllowUnbounded")
	_, err = stub.DeleteRange(t.Context(), &pb.DeleteRangeRequest{})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.Contains(t, harness.RunOn(t, cluster, "delete", "--prefix", "seat/e1/", "--dry-run").RequireSuccess(t), "would delete 3 records")

	_, readLine := startProgram(t, nil, harness.GetBinary(t), "watch", "seat/e1/b", "--include-existing", "--endpoints", cluster.Endpoints()[0])
	require.Contains(t, readLine(), "existing")
	require.Len(t, listKeys(t, store), 5)
	harness.RunOn(t, cluster, "delete", "--all").RequireSuccess(t)
	require.Empty(t, listKeys(t, store))
	require.Equal(t, "delete_range\t\"seat/e1/b\"\t\"seat/e1/c\"", readLine())
	// A backup carries the results, so the restored cluster replays them too.
	restored := restoreIntoNewCluster(t, createBackup(t, cluster))
	result, err := restored.DeleteRange(t.Context(), "seat/e1/", "seat/e10", client.WithIdempotencyKey("go"))
	require.NoError(t, err)
	require.True(t, result.Replayed)
}
