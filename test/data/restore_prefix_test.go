package data_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

func readValues(t *testing.T, store *client.Client) map[string]string {
	values := map[string]string{}
	for _, record := range scanAll(t, store) {
		values[record.Key] = string(record.Value)
	}
	return values
}

func requireRestoring(t *testing.T, err error) {
	var rejected *client.RejectedError
	require.ErrorAs(t, err, &rejected)
	require.Equal(t, client.ReasonRestoring, rejected.Reason, "%v", err)
}

func putTogether(t *testing.T, store *client.Client, first, second string) error {
	_, err := store.Txn(t.Context(), []client.Op{client.OpPut(first, []byte("sold")), client.OpPut(second, []byte("sold"))})
	return err
}

func TestPrefixRestoreRefusesBeforeItChangesAnything(t *testing.T) {
	cluster := startCluster(t, 1, "p", "seat/e1/b")
	store := connect(t, cluster.Endpoints()...)
	loadKeys(t, store, "free", "seat/e1/a#1", "seat/e1/b#1", "seat/e2/a#1", "count/e1/a")
	require.NoError(t, putTogether(t, store, "order/0", "seat/e1/a#0"))
	expected := readValues(t, store)
	directory := createBackup(t, cluster)
	restore := func(arguments ...string) harness.Result {
		return harness.RunOn(t, cluster, append([]string{"restore", directory, "--replace", "--prefix"}, arguments...)...)
	}

	loadKeys(t, store, "bad", "seat/e1/a#1", "seat/e1/c#1", "seat/e2/a#1")
	require.NoError(t, store.Delete(t.Context(), "seat/e1/b#1"))
	require.NoError(t, putTogether(t, store, "seat/e1/a#1", "count/e1/a"))
	require.Error(t, func() error { // An aborted transaction wrote nothing.
		_, err := store.Txn(t.Context(), []client.Op{client.OpPut("order/0", nil, client.IfAbsent()), client.OpPut("seat/e1/b#1", nil)})
		return err
	}())
	overwritten, err := store.Get(t.Context(), "seat/e1/a#1")
	require.NoError(t, err)
	restore("seat/e1/").RequireFailure(t, exitConflict, `"count/e1/a"`)
	restore("count/e1/").RequireFailure(t, exitConflict, `"seat/e1/a#"`)
	restore("seat/e2/a#1").RequireFailure(t, exitConflict, `the rest of partition "seat/e2/a#"`)
	restore("").RequireFailure(t, exitUsage, "--prefix is empty")
	restore("seat/e1/", "--resume").RequireFailure(t, exitConflict, "is unfinished")
	harness.RunOn(t, cluster, "restore", directory, "--prefix", "seat/").RequireFailure(t, exitUsage, "needs --replace")
	require.Contains(t, restore("seat/e1/", "--prefix", "count/e1/").RequireSuccess(t), "restored 4 records")
	expected["seat/e2/a#1"] = "bad"
	require.Equal(t, expected, readValues(t, store))
	restored, err := store.Get(t.Context(), "seat/e1/a#1")
	require.NoError(t, err)
	require.Greater(t, restored.Version, overwritten.Version)

	require.NoError(t, putTogether(t, store, "order/1", "seat/e1/b#1"))
	forced := restore("seat/e1/", "--force")
	forced.RequireSuccess(t)
	require.Contains(t, forced.Stderr, `"order/1"`)
	expected["order/1"] = "sold"

	other := startCluster(t, 1)
	harness.RunOn(t, other, "restore", directory, "--replace", "--prefix", "seat/").RequireFailure(t, exitConflict, "the backup is of cluster")
	harness.RunOn(t, other, "restore", directory, "--replace", "--prefix", "seat/", "--force").RequireSuccess(t)
	require.Greater(t, scanAll(t, connect(t, other.Endpoints()...))[0].Version, restored.Version)

	pieces, err := filepath.Glob(filepath.Join(directory, "*.piece"))
	require.NoError(t, err)
	for _, path := range pieces {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte("free"), []byte("flee"), 1), 0o600))
		restore("seat/", "--prefix", "count/", "--force").RequireFailure(t, exitViolation, filepath.Base(path))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.Equal(t, expected, readValues(t, store))
}

// hookedStore calls beforeStep before it sends each step of a restore.
type hookedStore struct {
	*client.Client
	beforeStep func(*pb.RestoreStep)
}

func (s hookedStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if request.RestoreStep != nil {
		s.beforeStep(request.RestoreStep)
	}
	s.Client.Submit(request, timeout, done)
}

func replaceSeats(t *testing.T, store backup.LineStore, directory string, resume bool) error {
	replacement, err := backup.NewReplacement(t.Context(), store, backup.ReplaceOptions{
		Ranges: keys.RangeSet{{Start: []byte("seat/"), End: []byte("seat0")}}, Resume: resume, Notify: func(string) {},
	})
	if err != nil {
		return err
	}
	defer replacement.Close()
	source, err := backup.Open(t.Context(), directory, backup.ReadOptions{}, replacement.Ranges, new(backup.Progress))
	require.NoError(t, err)
	require.NoError(t, replacement.ReadBackup(t.Context(), source, store.ClusterID(), new(backup.Progress)))
	return replacement.Run(t.Context(), new(backup.Progress))
}

// The first command is suspended before each of its steps in turn, and continues after the second has finished.
func TestSuspendedPrefixRestoreResumesAndUndoesNoLaterWrite(t *testing.T) {
	cluster := startCluster(t, 1, "seat/b")
	store, seats := connect(t, cluster.Endpoints()...), []string{"seat/a", "seat/b"}
	loadKeys(t, store, "free", seats...)
	directory := createBackup(t, cluster)
	// Each of the eight actions goes to two shards. The fifth step sets the first fence.
	for suspendedStep := 6; suspendedStep <= 16; suspendedStep++ {
		loadKeys(t, store, "bad", seats...)
		stepCount, isSuspended, mayContinue, result := new(atomic.Int64), make(chan struct{}), make(chan struct{}), make(chan error)
		go func() {
			result <- replaceSeats(t, hookedStore{store, func(*pb.RestoreStep) {
				if int(stepCount.Add(1)) == suspendedStep {
					close(isSuspended)
					<-mayContinue
				}
			}}, directory, false)
		}()
		<-isSuspended
		expected := map[string]string{"seat/a": "free", "seat/b": "free"}
		if _, err := store.Put(t.Context(), "seat/a", []byte("held")); suspendedStep < 16 {
			requireRestoring(t, err)
		} else {
			require.NoError(t, err)
			expected["seat/a"] = "held"
		}
		second := hookedStore{store, func(*pb.RestoreStep) {}}
		require.ErrorIs(t, replaceSeats(t, second, directory, false), backup.ErrInUse)
		require.NoError(t, replaceSeats(t, second, directory, true))
		require.Equal(t, expected, readValues(t, store), "step %d", suspendedStep)
		loadKeys(t, store, "sold", seats...)
		close(mayContinue)
		if err := <-result; suspendedStep < 15 {
			require.ErrorIs(t, err, backup.ErrInUse)
		}
		require.Equal(t, map[string]string{"seat/a": "sold", "seat/b": "sold"}, readValues(t, store), "step %d", suspendedStep)
	}
}

// The second command has found no fence, and verifies its backup while the first starts to load.
func TestRefusedPrefixRestoreLeavesRunningOneAlone(t *testing.T) {
	cluster := startCluster(t, 1)
	store := connect(t, cluster.Endpoints()...)
	loadKeys(t, store, "first", "seat/a")
	firstDirectory := createBackup(t, cluster)
	loadKeys(t, store, "second", "seat/a")
	secondDirectory := createBackup(t, cluster)
	for range 8 { // Run IDs are random, and only the higher could take over.
		isLoading, mayLoad, result, stepCount := make(chan struct{}), make(chan struct{}), make(chan error), 0
		secondErr := replaceSeats(t, hookedStore{store, func(*pb.RestoreStep) {
			if stepCount++; stepCount == 2 {
				go func() {
					result <- replaceSeats(t, hookedStore{store, func(step *pb.RestoreStep) {
						if step.Action == pb.RestoreStep_ACTION_LOAD {
							close(isLoading)
							<-mayLoad
						}
					}}, firstDirectory, false)
				}()
				<-isLoading
			}
		}}, secondDirectory, false)
		resumeErr := replaceSeats(t, store, secondDirectory, true)
		close(mayLoad)
		require.NoError(t, <-result)
		require.ErrorIs(t, secondErr, backup.ErrInUse)
		require.ErrorIs(t, resumeErr, backup.ErrResumeMismatch)
		require.Equal(t, map[string]string{"seat/a": "first"}, readValues(t, store))
	}
}

func TestPrefixRestoreFindsATransactionThatCommitsWhileItFences(t *testing.T) {
	cluster := startCluster(t, 1, "seat/b")
	store := connect(t, cluster.Endpoints()...)
	err := replaceSeats(t, hookedStore{store, func(step *pb.RestoreStep) {
		if step.Action == pb.RestoreStep_ACTION_FENCE && string(step.Fence.Start) == "seat/b" {
			require.NoError(t, putTogether(t, store, "order/1", "seat/b"))
		}
	}}, createBackup(t, cluster), false)
	require.ErrorIs(t, err, backup.ErrNeedsForce)
	require.Equal(t, map[string]string{"order/1": "sold", "seat/b": "sold"}, readValues(t, store))
}

func TestFenceSurvivesSplitsAndRestartsAndStopsOnlyItsKeys(t *testing.T) {
	cluster := startCluster(t, 3)
	store, ctx := connect(t, cluster.Endpoints()...), harness.NewContext(t)
	loadKeys(t, store, "free", "order/1", "seat/a", "seat/b", "seat/c", "seat0")
	expected, directory := readValues(t, store), createBackup(t, cluster)
	doomed := connect(t, cluster.Endpoints()...)
	require.Error(t, replaceSeats(t, hookedStore{doomed, func(step *pb.RestoreStep) {
		if step.Action == pb.RestoreStep_ACTION_LOAD {
			doomed.Close()
		}
	}}, directory, false))
	splitAt(t, cluster, "seat/b")
	splitAt(t, cluster, "seat/c")
	for index := range 3 {
		require.NoError(t, cluster.Kill(index))
	}
	for index := range 3 {
		require.NoError(t, cluster.Restart(ctx, index))
	}

	_, err := store.BatchGet(ctx, "order/1", "seat0")
	require.NoError(t, err)
	for _, seat := range []string{"seat/a", "seat/b", "seat/c"} {
		_, err = store.Get(ctx, seat)
		requireRestoring(t, err)
	}
	page, err := store.ScanPage(ctx, "", "", 1)
	require.NoError(t, err)
	_, err = store.ScanPage(ctx, page.NextStart, "", 0)
	requireRestoring(t, err)
	_, err = store.DeleteRange(ctx, "seat/c", "t")
	requireRestoring(t, err)
	requireRestoring(t, store.Load(ctx, []client.Record{{Key: "seat/a"}}))
	requireRestoring(t, putTogether(t, store, "order/1", "seat/b"))
	requireRestoring(t, putTogether(t, store, "seat/b", "order/1"))
	harness.RunOn(t, cluster, "import", writeFile(t, formatLines("free", "order/1"))).RequireSuccess(t)
	harness.RunOn(t, cluster, "backup", t.TempDir()).RequireFailure(t, exitConflict, "are being restored")
	harness.RunOn(t, cluster, "restore", directory, "--prefix", "seat/a", "--replace", "--resume").RequireFailure(t, exitConflict, "the same prefixes")
	harness.RunOn(t, cluster, "restore", directory, "--prefix", "seat/", "--replace", "--resume").RequireSuccess(t)
	require.Equal(t, expected, readValues(t, store))
}

func TestBadDeployProcedureWorksAsWritten(t *testing.T) {
	t.Parallel()
	cluster, location := startCluster(t, 1, "p"), t.TempDir()
	store := connect(t, cluster.Endpoints()...)
	harness.RunOn(t, cluster, "archive", "start", location).RequireSuccess(t)
	takeTime := func() string {
		time.Sleep(maxRestoreError)
		defer time.Sleep(maxRestoreError)
		return formatTime(time.Now())
	}
	loadKeys(t, store, "1", "seat/e42/a#1", "standing/e42/floor")
	// The shard's links join these orders with the later ones.
	for index := range 20 {
		require.NoError(t, putTogether(t, store, fmt.Sprintf("order/%02d", 2*index), "seat/e42/b#1"))
	}
	expected, before := readValues(t, store), takeTime()
	splitAt(t, cluster, "seat/e42/b")
	loadKeys(t, store, "bad", "seat/e42/a#1", "seat/e42/b#2", "standing/e42/floor")
	waitUntilArchived(t, cluster, time.Now())
	runScript(t, cluster, fmt.Sprintf("set -e; ARCHIVE=%q TIME=%s\n%s\n%s", location, before,
		findCodeBlock(t, "docs/recovery.md", "seats-now"), findCodeBlock(t, "docs/recovery.md", "standing/e42/ --replace")))
	require.Equal(t, expected, readValues(t, store))

	require.NoError(t, putTogether(t, store, "order/11", "seat/e42/b#2"))
	require.NoError(t, putTogether(t, store, "seat/e42/a#1", "account/7#e42"))
	readValues(t, store) // waits for the releases
	harness.RunOn(t, cluster, "restore", location, "--as-of", before, "--prefix", "seat/", "--replace").
		RequireFailure(t, exitConflict, "wrote to:\n  \"account/7#\"\n  \"order/11\"\nnothing was changed")

	var during string
	require.NoError(t, replaceSeats(t, hookedStore{store, func(step *pb.RestoreStep) {
		if step.Action == pb.RestoreStep_ACTION_CLEAR && string(step.Fence.Start) == "seat/e42/b" {
			during = takeTime()
		}
	}}, createBackup(t, cluster), false))
	waitUntilArchived(t, cluster, time.Now())
	harness.Run(t, "export", "--from-backup", location, "--as-of", during).RequireFailure(t, exitConflict, "half restored")
}

// BenchmarkRestorePrefix restores one of ten events in a shard, while clients write and read the next.
func BenchmarkRestorePrefix(b *testing.B) {
	const eventCount, rowCount, clientCount = 10, 100_000, 32
	cluster := startCluster(b, 3)
	harness.RunOn(b, cluster, "cluster", "freeze").RequireSuccess(b)
	store := connect(b, cluster.Endpoints()...)
	for event := range eventCount {
		loadEvent(b, store, event, rowCount)
	}
	directory, archive := createBackup(b, cluster), b.TempDir()
	harness.RunOn(b, cluster, "archive", "start", archive).RequireSuccess(b)
	for event := range eventCount {
		loadEvent(b, store, event, rowCount)
	}
	at := time.Now()
	waitUntilArchived(b, cluster, at)
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	var latencies latencySamples
	for index := range clientCount {
		clients.Go(func() {
			for key := formatEventKey(2, index); !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
				start := time.Now()
				record, err := store.Get(b.Context(), key)
				_, putErr := store.Put(b.Context(), key, record.Value, client.IfVersion(record.Version))
				assert.NoError(b, cmp.Or(err, putErr))
				latencies.addSample(time.Since(start))
			}
		})
	}
	for name, source := range map[string][]string{"backup": {directory}, "archive": {archive, "--as-of", formatTime(at)}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.Log(harness.RunOn(b, cluster, append([]string{"restore", "--prefix", "seat/e1/", "--replace"}, source...)...).RequireSuccess(b))
			}
		})
	}
	isStopped.Store(true)
	clients.Wait()
	b.Run("clients", func(b *testing.B) { latencies.reportPercentiles(b, "get-and-put") })
}

func TestPrefixRestoreNamesOtherParticipantsOfOutsideHome(t *testing.T) {
	cluster := startCluster(t, 1, "order/", "seat/")
	store, directory := connect(t, cluster.Endpoints()...), createBackup(t, cluster)
	_, err := store.Txn(t.Context(), []client.Op{client.OpPut("cart/1", nil), client.OpPut("order/1", nil), client.OpPut("seat/1", nil)})
	require.NoError(t, err)
	err = replaceSeats(t, store, directory, false)
	require.ErrorIs(t, err, backup.ErrNeedsForce)
	require.ErrorContains(t, err, `"cart/1"`)
	require.ErrorContains(t, err, `"order/1"`)
}

// countRefusedSeatRestores restores seat/ from an archive and from a backup, after a transaction with ops that begins with account/1.
func countRefusedSeatRestores(t *testing.T, ops ...client.Op) (refusalCount int) {
	cluster, archive := startCluster(t, 1, "p"), filepath.Join(t.TempDir(), "archive")
	store := connect(t, cluster.Endpoints()...)
	harness.RunOn(t, cluster, "archive", "start", archive).RequireSuccess(t)
	directory := createBackup(t, cluster)
	asOf := time.Now().Add(time.Second)
	time.Sleep(time.Until(asOf) + time.Second)
	_, err := store.Txn(t.Context(), ops)
	require.NoError(t, err)
	source := []string{archive, "--as-of", asOf.Format(time.RFC3339Nano)}
	require.Eventually(t, func() bool {
		return harness.Run(t, append([]string{"restore", "--verify-only"}, source...)...).ExitCode == 0
	}, time.Minute, 100*time.Millisecond)
	for _, source := range [][]string{source, {directory}} {
		if result := harness.RunOn(t, cluster, append([]string{"restore", "--replace", "--prefix", "seat/"}, source...)...); result.ExitCode != 0 {
			result.RequireFailure(t, exitConflict, `"account/1"`)
			refusalCount++
		}
	}
	return refusalCount
}

func TestPrefixRestoreNeedsForceOnlyIfFirstPartitionOfCounterWasWritten(t *testing.T) {
	t.Parallel()
	for expectedCount, first := range map[int]client.Op{0: client.OpGet("account/1"), 2: client.OpPut("account/1", nil)} {
		t.Run(fmt.Sprint(expectedCount, " refusals"), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, expectedCount, countRefusedSeatRestores(t, first, client.OpIncrement("seat/sold", 1, client.WithMax(10))))
		})
	}
}

func TestKnownBugPrefixRestoreRefusesForFirstPartitionThatWasOnlyRead(t *testing.T) {
	t.Parallel()
	refusalCount := countRefusedSeatRestores(t, client.OpGet("account/1"), client.OpPut("seat/1", nil))
	knownbugs.ExpectFailure(t, "TOOL-48", refusalCount > 0, fmt.Sprintf("%d of 2 restores of the only written partition were refused", refusalCount))
}
