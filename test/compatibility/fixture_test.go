// Package compatibility_test checks that this release reads what earlier ones stored.
//
// Each archive in testdata was written by the release that it names, and never
// changes. A release that changes a stored format adds one:
//
//	go test ./test/compatibility -run Generate -generate COMMIT -binary RELEASED_BINARY
package compatibility_test

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var generatedRelease = flag.String("generate", "", "write a new archive to testdata, named after this release")

// An archive holds these files beside the node's data directory.
const (
	backupName   = "backup"
	expectedName = "expected.json"
)

const (
	// holdKey expires minutes after its archive was written.
	holdKey    = "seat/e1/sec1#hold"
	deletedKey = "seat/e1/sec1#r000"
)

// expectation is what the node had acknowledged when it was killed.
type expectation struct {
	KilledAt       time.Time
	Records        []client.Record
	Repeats        []repeat
	RunningSplitID uint64
}

// repeat is a write that must return its first result when it is sent again.
type repeat struct {
	Request  *pb.Request
	Version  uint64
	Counters []int64
}

func TestMain(m *testing.M) { harness.Main(m) }

// forEachArchive runs test on a private copy of each archive's content.
func forEachArchive(t *testing.T, test func(t *testing.T, directory string, expected expectation)) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, archive))
			content, err := os.ReadFile(filepath.Join(directory, expectedName))
			require.NoError(t, err)
			var expected expectation
			require.NoError(t, json.Unmarshal(content, &expected))
			test(t, directory, expected)
		})
	}
}

func connect(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	store, err := client.New(harness.NewContext(t), client.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func scanRecords(t *testing.T, store *client.Client) (records []client.Record) {
	for record, err := range store.Scan(harness.NewContext(t), "", "") {
		require.NoError(t, err)
		record.ExpiresAt = record.ExpiresAt.UTC()
		records = append(records, record)
	}
	return records
}

// TestGenerateArchive kills a node that has finished one split and is in the
// middle of another. Every kind of write is both in its stores and, unflushed,
// in its log.
func TestGenerateArchive(t *testing.T) {
	if *generatedRelease == "" {
		t.Skip("runs only with -generate")
	}
	ctx, directory := harness.NewContext(t), t.TempDir()
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1, DataDirectory: directory})
	store := connect(t, cluster)
	var expected expectation

	writeRecords(t, store, 0)
	expected.Repeats = writeRepeats(t, cluster, 0)
	finished, err := cluster.Admin().SplitShard(ctx, &pb.SplitShardRequest{ShardId: 2, Key: []byte("order/")})
	require.NoError(t, err)
	_, err = cluster.Admin().WaitForSplit(ctx, finished.Split.Id, func(*pb.GetSplitResponse) {})
	require.NoError(t, err)

	running, err := cluster.Admin().SplitShard(ctx, &pb.SplitShardRequest{
		ShardId: finished.Split.RightId, Key: []byte("seat/e1/sec2#"), Cut: pb.Cut_CUT_COPY, CopyBytesPerSecond: 1 << 10,
	})
	require.NoError(t, err)
	expected.RunningSplitID = running.Split.Id
	stagingManifest := filepath.Join(cluster.NodeDirectory(0), "splits", fmt.Sprint(running.Split.Id), "manifest")
	require.NoError(t, adminclient.Poll(ctx, func() (bool, error) {
		_, err := os.Stat(stagingManifest)
		return err == nil, nil
	}))

	writeRecords(t, store, 1)
	expected.Repeats = append(expected.Repeats, writeRepeats(t, cluster, 1)...)
	require.NoError(t, store.Delete(ctx, deletedKey))
	_, err = store.Put(ctx, holdKey, []byte("cart-9"), client.WithTTL(5*time.Minute))
	require.NoError(t, err)
	harness.RunOn(t, cluster, "backup", filepath.Join(directory, backupName)).RequireSuccess(t)
	expected.Records = scanRecords(t, store)
	require.NoError(t, cluster.Kill(0))
	expected.KilledAt = time.Now().UTC()
	require.FileExists(t, stagingManifest, "the split must still be running")

	content, err := json.Marshal(expected)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, expectedName), content, 0o600))
	require.NoError(t, os.Remove(cluster.LogPath(0)))
	writeArchive(t, filepath.Join("testdata", *generatedRelease+".zip"), directory)
}

// writeRecords writes on both sides of both split keys. A later round overwrites half of an earlier one.
func writeRecords(t *testing.T, store *client.Client, round int) {
	for _, partition := range []string{"cart/1#", "seat/e1/sec1#", "seat/e1/sec2#"} {
		operations := []client.Op{client.OpPut(fmt.Sprintf("%sempty%d", partition, round), nil)}
		for index := 20 * round; index < 20*round+40; index++ {
			var options []client.Option
			if index%4 == 1 {
				options = append(options, client.WithTTL(pb.MaxTTL))
			}
			value := fmt.Appendf(nil, "\x00\xff round %d, row %d", round, index)
			operations = append(operations, client.OpPut(fmt.Sprintf("%sr%03d", partition, index), value, options...))
		}
		_, err := store.Txn(harness.NewContext(t), operations)
		require.NoError(t, err)
	}
}

// writeRepeats increments a counter once with an idempotency key, and once with a WriteID.
func writeRepeats(t *testing.T, cluster *localcluster.Cluster, round int) (repeats []repeat) {
	connection, err := rpc.Dial(cluster.Endpoints()[0], nil)
	require.NoError(t, err)
	defer connection.Close()
	increment := []*pb.Mutation{{Kind: pb.Mutation_KIND_INCREMENT, Key: []byte("seat/e1/sec2#sold"), Delta: 1}}
	writeID := &pb.WriteID{
		ClientLow: uint64(round + 1), Sequence: 1, DeadlineMicros: time.Now().Add(pb.MaxWriteDeadline).UnixMicro(),
	}
	for _, txn := range []*pb.TxnRequest{
		{Mutations: increment, IdempotencyKey: fmt.Appendf(nil, "payment-%d", round)},
		{Mutations: increment, WriteId: writeID},
	} {
		response, err := pb.NewKVClient(connection).Txn(harness.NewContext(t), txn)
		require.NoError(t, err)
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome)
		repeats = append(repeats, repeat{&pb.Request{Txn: txn}, response.Version, response.Counters})
	}
	return repeats
}

func writeArchive(t *testing.T, path, directory string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}
