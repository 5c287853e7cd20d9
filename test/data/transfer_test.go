package data_test

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// writeImportFile writes records with random keys and 256-byte random values.
func writeImportFile(t testing.TB, recordCount int) (path string, byteCount int64) {
	path = writeFile(t, "")
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	output, random, value := bufio.NewWriter(file), rand.NewChaCha8([32]byte{}), make([]byte, 192)
	for range recordCount {
		_, _ = random.Read(value)
		written, _ := fmt.Fprintf(output, "{\"key\":\"order/%016x\",\"value\":\"%s\"}\n",
			random.Uint64(), base64.StdEncoding.EncodeToString(value))
		byteCount += int64(written)
	}
	require.NoError(t, output.Flush())
	return path, byteCount
}

func clearVersions(records []client.Record) []client.Record {
	for index := range records {
		records[index].Version = 0
	}
	return records
}

func TestImportAndExport(t *testing.T) {
	source, target := startCluster(t, 3, "order/4", "order/9"), startCluster(t, 1)
	path, _ := writeImportFile(t, 30_000)
	lines, err := os.ReadFile(path)
	require.NoError(t, err)
	const lastLine = `{"key_base64": "/wA=", "value": "last", "expires_at": "2100-01-02T03:04:05.000006Z"}`
	input := `{"key_base64": "/wA=", "value": "first"}` + "\n" + string(lines)

	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	harness.RunOn(t, source, "import", writeFile(t, input+"{\n"), "--checkpoint",
		checkpoint).RequireFailure(t, exitUsage, "line 30002: expected a whole JSON object")
	resumed := harness.RunOn(t, source, "import", writeFile(t, input+lastLine), "--checkpoint", checkpoint, "-o", "json")
	require.Equal(t, 30_002.0, decodeObject(t, resumed.RequireSuccess(t))["record_count"])

	exported := harness.RunOn(t, source, "export").RequireSuccess(t)
	require.Equal(t, 30_001, strings.Count(exported, "\n"))
	require.Regexp(t, `"value":"last","version":\d+,"expires_at":"2100-01-02T03:04:05.000006Z"}\n$`, exported[len(exported)-200:])

	torn := writeFile(t, exported[:len(exported)/2])
	harness.RunOn(t, source, "export", torn).RequireFailure(t, exitConflict, "exists")
	harness.RunOn(t, source, "export", torn, "--resume").RequireSuccess(t)
	harness.RunOn(t, target, "import", torn).RequireSuccess(t)
	require.Equal(t, clearVersions(scanAll(t, connect(t, source.Endpoints()...))),
		clearVersions(scanAll(t, connect(t, target.Endpoints()...))))
}

func TestRestoreIntoClusterOfAnotherSize(t *testing.T) {
	source := startCluster(t, 3, "order/8")
	path, _ := writeImportFile(t, 10_000)
	harness.RunOn(t, source, "import", path).RequireSuccess(t)
	store := connect(t, source.Endpoints()...)
	_, err := store.Put(t.Context(), "hold", []byte("cart"), client.WithTTL(time.Hour))
	require.NoError(t, err)
	const deletedVersion = 1 << 40
	require.NoError(t, store.Load(t.Context(), []client.Record{{Key: "z/deleted", Version: deletedVersion}}))
	require.NoError(t, store.Delete(t.Context(), "z/deleted"))

	directory := filepath.Join(t.TempDir(), "backup")
	harness.RunOn(t, source, "backup", directory).RequireSuccess(t)
	harness.RunOn(t, source, "backup", directory).RequireFailure(t, exitConflict, "not empty")
	harness.RunOn(t, source, "restore", directory).RequireFailure(t, exitConflict, "the cluster is not empty")
	harness.Run(t, "restore", directory, "--verify-only").RequireSuccess(t)

	target := startCluster(t, 4, "b", "order/3", "order/c", "z")
	restored := connect(t, target.Endpoints()...)
	damaged := filepath.Join(t.TempDir(), "damaged")
	require.NoError(t, os.CopyFS(damaged, os.DirFS(directory)))
	pieces, err := filepath.Glob(filepath.Join(damaged, "*.piece"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(pieces[0], 1000))
	harness.RunOn(t, target, "restore", damaged).RequireFailure(t, exitViolation, filepath.Base(pieces[0]))
	require.Empty(t, scanAll(t, restored))

	harness.RunOn(t, target, "restore", directory).RequireSuccess(t)
	require.Equal(t, clearVersions(scanAll(t, store)), clearVersions(scanAll(t, restored)))
	version, err := restored.Put(t.Context(), "z/deleted", nil, client.IfAbsent())
	require.NoError(t, err)
	require.Greater(t, version, uint64(deletedVersion+2))
}

// gatedSource stops a backup before its first ReadShard, and again at the first message.
type gatedSource struct {
	*backup.ClusterSource
	listed, mayRead, reading, mayFinish chan struct{}
	signalListed, signalReading         func()
}

func (s *gatedSource) ReadShard(
	ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error,
) error {
	s.signalListed()
	<-s.mayRead
	return s.ClusterSource.ReadShard(ctx, node, request, func(message *pb.ReadShardResponse) error {
		s.signalReading()
		<-s.mayFinish
		return visit(message)
	})
}

func newGatedSource(cluster *localcluster.Cluster) *gatedSource {
	s := &gatedSource{
		listed: make(chan struct{}), mayRead: make(chan struct{}), reading: make(chan struct{}),
		mayFinish: make(chan struct{}),
	}
	s.signalListed, s.signalReading = sync.OnceFunc(func() { close(s.listed) }), sync.OnceFunc(func() { close(s.reading) })
	s.ClusterSource = &backup.ClusterSource{Admin: cluster.Admin()}
	return s
}

func TestBackupIsConsistentWhileShardsSplitAndLeadersFail(t *testing.T) {
	cluster := startCluster(t, 3)
	path, _ := writeImportFile(t, 100_000) // more than a stream's window holds
	harness.RunOn(t, cluster, "import", path).RequireSuccess(t)
	load := startCounterLoad(t, connect(t, cluster.Endpoints()...), 16)
	load.waitForWrites(10)

	source, directory := newGatedSource(cluster), t.TempDir()
	group, ctx := errgroup.WithContext(harness.NewContext(t))
	group.Go(func() error {
		_, err := backup.Create(ctx, source, directory, backup.CreateOptions{}, new(backup.Progress))
		return err
	})
	waitForSignal := func(signal chan struct{}) {
		select {
		case <-signal:
		case <-ctx.Done():
			require.FailNow(t, "the backup ended early", context.Cause(ctx))
		}
	}
	waitForSignal(source.listed)
	splitAt(t, cluster, "order/c")
	close(source.mayRead)
	waitForSignal(source.reading)
	leader := cluster.FindIndex(ids.NodeID(waitForRoute(t, cluster, "counter").LeaderNodeId))
	splitAt(t, cluster, getCounterKey(8, ""))
	require.NoError(t, cluster.Kill(leader))
	close(source.mayFinish)
	require.NoError(t, group.Wait())
	load.stop()

	target := startCluster(t, 1)
	harness.RunOn(t, target, "restore", directory).RequireSuccess(t)
	records := scanAll(t, connect(t, target.Endpoints()...))
	require.Len(t, records, 100_000+2*len(load.counts))
	for pair := range slices.Chunk(records[:2*len(load.counts)], 2) {
		require.Equal(t, pair[0].Value, pair[1].Value, "the backup tore a transaction")
		count, err := strconv.Atoi(string(pair[0].Value))
		require.NoError(t, err)
		require.GreaterOrEqual(t, count, 10, "the backup lacks an earlier write")
	}
	harness.RunOn(t, target, "delete", getCounterKey(3, "a")).RequireSuccess(t)
	harness.RunOn(t, target, "restore", directory, "--resume").RequireFailure(t, exitConflict, "no unfinished restore")
}

// failingStore fails every load after the first successCount that hold records of a backup.
type failingStore struct {
	*client.Client
	successCount atomic.Int64
}

func (s *failingStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if len(request.Load.GetConditionalRecords()) > 0 && s.successCount.Add(-1) < 0 {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Message: "injected failure"}})
		return
	}
	s.Client.Submit(request, timeout, done)
}

func TestResumedRestoreWritesOnlyUnwrittenRecords(t *testing.T) {
	source := startCluster(t, 1)
	path, _ := writeImportFile(t, 12_000)
	harness.RunOn(t, source, "import", path).RequireSuccess(t)
	directory := createBackup(t, source)
	verified, err := backup.Verify(t.Context(), directory, new(backup.Progress))
	require.NoError(t, err)
	expected := clearVersions(scanAll(t, connect(t, source.Endpoints()...)))
	for _, hasDelete := range []bool{false, true} {
		t.Run(fmt.Sprint("hasDelete=", hasDelete), func(t *testing.T) {
			t.Parallel()
			target := startCluster(t, 1, "order/2", "order/c")
			store := &failingStore{Client: connect(t, target.Endpoints()...)}
			store.successCount.Store(1)
			require.ErrorContains(t, verified.Restore(t.Context(), store, new(backup.Progress)), "injected failure")
			splitAt(t, target, "order/8")
			if !hasDelete {
				harness.RunOn(t, target, "restore", directory, "--resume").RequireSuccess(t)
				require.Equal(t, expected, clearVersions(scanAll(t, store.Client)))
				return
			}
			require.NoError(t, store.Delete(t.Context(), expected[0].Key, client.IfPresent()))
			harness.RunOn(t, target, "restore", directory, "--resume").RequireFailure(t, exitConflict, expected[0].Key)
			require.Equal(t, expected[1:], clearVersions(scanAll(t, store.Client)))
		})
	}
}

// BenchmarkTransfer runs each command once on 510 MB. Use -benchtime 1x.
func BenchmarkTransfer(b *testing.B) {
	path, byteCount := writeImportFile(b, 1_700_000)
	for _, splitKeys := range [][]string{nil, {"order/2", "order/4", "order/6", "order/8", "order/a", "order/c", "order/e"}} {
		b.Run(fmt.Sprintf("shards=%d", len(splitKeys)+1), func(b *testing.B) {
			for b.Loop() {
				source, target, directory := startCluster(b, 3, splitKeys...), startCluster(b, 3, splitKeys...), b.TempDir()
				measure := func(cluster *localcluster.Cluster, command, path string) {
					startedAt := time.Now()
					harness.RunOn(b, cluster, command, path).RequireSuccess(b)
					b.ReportMetric(float64(byteCount)/1e6/time.Since(startedAt).Seconds(), command+"-MB/s")
				}
				measure(source, "import", path)
				measure(source, "export", filepath.Join(directory, "export"))
				measure(source, "backup", filepath.Join(directory, "backup"))
				measure(target, "restore", filepath.Join(directory, "backup"))
			}
		})
	}
}
