package data_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// maxRestoreError is the promised distance between the time of a restore and the state that it gives.
const maxRestoreError = time.Second

func formatTime(at time.Time) string { return at.Format(time.RFC3339Nano) }

func getArchiveStatus(t testing.TB, cluster *localcluster.Cluster) *backup.ArchiveStatus {
	status, _ := backup.GetArchiveStatus(t.Context(), cluster.Admin()) // A failure leaves the status empty.
	return status
}

func waitUntilArchived(t testing.TB, cluster *localcluster.Cluster, at time.Time) {
	require.Eventually(t, func() bool {
		through := getArchiveStatus(t, cluster).RestorableThrough
		return through != nil && through.After(at)
	}, harness.Timeout, 100*time.Millisecond)
}

// writeChain is one client's writes, of which each follows the last one's response. They alternate between shards.
type writeChain struct {
	// times[i] is after the response to write i-1, and before write i.
	times     []time.Time
	writer    errgroup.Group
	isStopped atomic.Bool
}

func formatChainKey(index int) string { return fmt.Sprintf("%c/chain/%d", "adpx"[index%4], index) }

func startWriteChain(t *testing.T, store *client.Client) *writeChain {
	chain := &writeChain{times: []time.Time{time.Now()}}
	chain.writer.Go(func() (err error) {
		for ; err == nil && !chain.isStopped.Load(); chain.times = append(chain.times, time.Now()) {
			_, err = store.Put(t.Context(), formatChainKey(len(chain.times)-1), nil)
		}
		return err
	})
	return chain
}

// checkState requires keys to hold exactly the chain's writes up to about at.
func (c *writeChain) checkState(t *testing.T, keys []string, at time.Time) {
	var actual, expected []string
	for _, key := range keys {
		if strings.Contains(key, "/chain/") {
			actual, expected = append(actual, key), append(expected, formatChainKey(len(expected)))
		}
	}
	slices.Sort(expected)
	require.True(t, slices.Equal(expected, actual), "a restore to %v holds a write without an earlier one", at)
	minCount, _ := slices.BinarySearchFunc(c.times[1:], at.Add(-maxRestoreError), time.Time.Compare)
	maxCount, _ := slices.BinarySearchFunc(c.times, at.Add(maxRestoreError), time.Time.Compare)
	require.GreaterOrEqual(t, len(actual), minCount)
	require.LessOrEqual(t, len(actual), maxCount)
}

func TestRestoresMatchHistoryThroughSplitAndFailover(t *testing.T) {
	runOnEachLocation(t, func(t *testing.T, location string) {
		t.Parallel()
		cluster := startCluster(t, 3, "c", "m")
		require.Contains(t, harness.RunOn(t, cluster, "archive", "start", location).RequireSuccess(t), "3 of 3 shards")
		first := time.Now()
		bank, chain := harness.StartBank(t, connect(t, cluster.Endpoints()...)), startWriteChain(t, connect(t, cluster.Endpoints()...))
		bank.WaitForTransfers(100)
		splitAt(t, cluster, "t")
		bank.WaitForTransfers(100)
		require.NoError(t, cluster.Kill(cluster.FindIndex(ids.NodeID(waitForRoute(t, cluster, "x").LeaderNodeId))))
		bank.WaitForTransfers(100)
		chain.isStopped.Store(true)
		require.NoError(t, chain.writer.Wait())
		last := time.Now()
		bank.StopAndCheck()
		waitUntilArchived(t, cluster, time.Now().Add(maxRestoreError))
		drawTime := func() time.Time { return first.Add(rand.N(last.Sub(first))) }

		for range 8 {
			var keys []string
			at := drawTime()
			for line := range strings.Lines(harness.Run(t, "export", "--from-backup", location, "--as-of", formatTime(at)).RequireSuccess(t)) {
				keys = append(keys, decodeObject(t, line)["key"].(string))
			}
			chain.checkState(t, keys, at)
		}
		for range 2 {
			at, target := drawTime(), startCluster(t, 1, "k")
			harness.RunOn(t, target, "restore", location, "--as-of", formatTime(at)).RequireSuccess(t)
			restored := connect(t, target.Endpoints()...)
			chain.checkState(t, listKeys(t, restored), at)
			_, err := harness.ReadBankBalances(t.Context(), restored)
			require.NoError(t, err)
		}
		require.Equal(t, harness.RunOn(t, cluster, "export").RequireSuccess(t),
			harness.Run(t, "export", "--from-backup", location, "--as-of", "latest").RequireSuccess(t))
	})
}

func TestWritesContinueWhileArchiveIsUnavailable(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, 1), filepath.Join(t.TempDir(), "archive")
	store := connect(t, cluster.Endpoints()...)
	loadKeys(t, store, "in the base", "a")
	harness.RunOn(t, cluster, "archive", "start", directory, "--retention", "720h").RequireSuccess(t)
	require.Contains(t, harness.RunOn(t, cluster, "archive", "start", directory+"/").RequireSuccess(t), "720h")
	harness.RunOn(t, cluster, "archive", "start", t.TempDir()).RequireFailure(t, exitConflict, "stop it first")

	// The directory stands for a volume that is not mounted.
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	require.Eventually(t, func() bool { return len(getArchiveStatus(t, cluster).Errors) > 0 }, harness.Timeout, 100*time.Millisecond)
	_, err := store.Increment(t.Context(), "b", 1, client.WithIdempotencyKey("once"))
	require.NoError(t, err)
	at := time.Now().Add(maxRestoreError)
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	waitUntilArchived(t, cluster, at)
	harness.RunOn(t, cluster, "archive", "stop").RequireSuccess(t)
	require.Contains(t, harness.RunOn(t, cluster, "archive", "status").RequireSuccess(t), "No archive is running")

	target := startCluster(t, 1)
	restoreAt := func(text string) harness.Result {
		return harness.RunOn(t, target, "restore", directory, "--as-of", text)
	}
	harness.RunOn(t, target, "archive", "start", directory).RequireFailure(t, exitConflict, "holds the archive of cluster")
	harness.RunOn(t, target, "restore", directory).RequireFailure(t, exitUsage, "needs --as-of")
	for _, text := range []string{"", "14:03", "2030-01-02T14:03:00", "0001-01-01T00:00:00Z", "12", "1234"} {
		restoreAt(text).RequireFailure(t, exitUsage, "expected a time with its zone")
	}
	restoreAt(formatTime(at.Add(-time.Hour))).RequireFailure(t, exitConflict, "can be restored only from")
	restoreAt(formatTime(at.Add(time.Hour))).RequireFailure(t, exitConflict, "ends at")
	require.NoError(t, os.Rename(filepath.Join(directory, "pieces"), directory+".pieces"))
	restoreAt(formatTime(at)).RequireFailure(t, exitViolation, ".piece")
	restored := connect(t, target.Endpoints()...)
	require.Empty(t, listKeys(t, restored))

	require.NoError(t, os.Rename(directory+".pieces", filepath.Join(directory, "pieces")))
	runScript(t, cluster, fmt.Sprintf("set -e; ARCHIVE=%s TIME=%s NEW_CLUSTER=%s\n%s",
		directory, formatTime(at), target.Endpoints()[0], findCodeBlock(t, "docs/recovery.md", `"$TIME" --endpoints`)))
	_, err = restored.Increment(t.Context(), "b", 1, client.WithIdempotencyKey("once"))
	require.NoError(t, err)
	require.Equal(t, clearVersions(scanAll(t, store)), clearVersions(scanAll(t, restored)))
}

func TestExportReadsRangeOfBackupWithoutCluster(t *testing.T) {
	cluster, output := startCluster(t, 1, "order/8"), filepath.Join(t.TempDir(), "export")
	path, _ := writeImportFile(t, 2000)
	harness.RunOn(t, cluster, "import", path).RequireSuccess(t)
	expected := harness.RunOn(t, cluster, "export", "--start", "order/4", "--end", "order/c").RequireSuccess(t)
	require.NotEmpty(t, expected)
	arguments := []string{"export", "--from-backup", createBackup(t, cluster), "--start", "order/4", "--end", "order/c", output}
	harness.Run(t, arguments...).RequireSuccess(t)
	harness.Run(t, arguments...).RequireFailure(t, exitConflict, "exists")
	actual, err := os.ReadFile(output)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
	harness.Run(t, "export", "--as-of", "latest").RequireFailure(t, exitUsage, "--from-backup")
}

func TestNodeAdoptsClientsHybridTimeWithinBound(t *testing.T) {
	cluster := startCluster(t, 1)
	stream, err := pb.NewKVClient(cluster.Admin()).Stream(t.Context())
	require.NoError(t, err)
	sentAt := time.Now()
	require.NoError(t, stream.Send(&pb.RequestBatch{
		HybridTimeMicros: sentAt.Add(time.Minute).UnixMicro(), Requests: []*pb.Request{{Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("a")}}}},
	}))
	var batch *pb.ResponseBatch
	for len(batch.GetResponses()) == 0 {
		batch, err = stream.Recv()
		require.NoError(t, err)
	}
	require.WithinRange(t, time.UnixMicro(batch.HybridTimeMicros), sentAt, time.Now().Add(maxRestoreError))
}

func TestStartInEmptiedLocationWritesNewBases(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, 1), filepath.Join(t.TempDir(), "archive")
	loadKeys(t, connect(t, cluster.Endpoints()...), "in the base", "a")
	harness.RunOn(t, cluster, "archive", "start", directory).RequireSuccess(t)
	require.NoError(t, os.Rename(directory, directory+".lost"))
	harness.RunOn(t, cluster, "archive", "start", directory).RequireSuccess(t)
	require.Contains(t, harness.Run(t, "export", "--from-backup", directory, "--as-of", "latest").RequireSuccess(t), "in the base")
}

// A directory in place of the token makes the command's write fail, as a full volume does.
func TestRetentionChangesWithoutWriteToArchive(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, 1), filepath.Join(t.TempDir(), "archive")
	harness.RunOn(t, cluster, "archive", "start", directory, "--detach").RequireSuccess(t)
	require.NoError(t, os.MkdirAll(filepath.Join(directory, pb.BackupTokenFile, "obstacle"), 0o700))
	harness.RunOn(t, cluster, "archive", "start", directory, "--retention", "1h", "--detach").RequireSuccess(t)
	require.EqualValues(t, 3600, getArchiveStatus(t, cluster).RetentionSeconds)
}

func TestStateOfArchiveLacksResultsThatWereMarkedMissingAfterItsBase(t *testing.T) {
	t.Parallel()
	cluster, location := startCluster(t, 1), t.TempDir()
	harness.RunOn(t, cluster, "archive", "start", location).RequireSuccess(t)
	beforeMark := *getArchiveStatus(t, cluster).RestorableThrough
	require.NoError(t, connect(t, cluster.Endpoints()...).MarkResultsMissing(t.Context(), time.Minute))
	afterMark := time.Now().Add(maxRestoreError)
	waitUntilArchived(t, cluster, afterMark)
	for at, expected := range map[time.Time]bool{beforeMark: false, afterMark: true} {
		target := startCluster(t, 1)
		harness.RunOn(t, target, "restore", location, "--as-of", formatTime(at)).RequireSuccess(t)
		_, err := connect(t, target.Endpoints()...).Put(t.Context(), "seat", nil, client.WithIdempotencyKey("checkout"))
		rejected, isRejected := errors.AsType[*client.RejectedError](err)
		require.Equal(t, expected, isRejected && rejected.Reason == client.ReasonResultsMissing, "%v", err)
	}
}
