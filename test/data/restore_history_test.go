package data_test

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestSecondPrefixRestoreTearsNoTransactionThatTheFirstHasUndone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, "p")
	store, archive := connect(t, cluster.Endpoints()...), filepath.Join(t.TempDir(), "archive")
	harness.RunOn(t, cluster, "archive", "start", archive).RequireSuccess(t)
	beforeCheckout := createBackup(t, cluster)
	require.NoError(t, putTogether(t, store, "order/1", "seat/1"))
	afterCheckout := createBackup(t, cluster)
	asOf := time.Now().Add(time.Second)
	time.Sleep(time.Until(asOf) + time.Second)
	restore := func(source []string, prefixes ...string) harness.Result {
		arguments := append([]string{"restore", "--replace"}, source...)
		for _, prefix := range prefixes {
			arguments = append(arguments, "--prefix", prefix)
		}
		return harness.RunOn(t, cluster, arguments...)
	}
	for _, source := range [][]string{{afterCheckout}, {archive, "--as-of", asOf.Format(time.RFC3339Nano)}} {
		restore([]string{beforeCheckout}, "order/", "seat/").RequireSuccess(t)
		require.Eventually(t, func() bool {
			return harness.Run(t, append([]string{"restore", "--verify-only"}, source...)...).ExitCode == 0
		}, time.Minute, 100*time.Millisecond)
		restore(source, "seat/").RequireFailure(t, exitConflict, `"order/1"`)
		restore(source, "order/").RequireFailure(t, exitConflict, `"seat/1"`)
		require.Empty(t, readValues(t, store))
		restore(source, "order/", "seat/").RequireSuccess(t)
		require.Len(t, readValues(t, store), 2)
	}
}

func TestRetryOfWriteThatPrefixRestoreHasUndoneIsRejected(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, "seat/b")
	store := connect(t, cluster.Endpoints()...)
	hold := func(key string) error {
		_, err := store.Put(t.Context(), key, []byte("held"), client.IfAbsent(), client.WithIdempotencyKey("cart"))
		return err
	}
	require.NoError(t, hold("seat/c-kept"))
	directory := createBackup(t, cluster)
	for _, key := range []string{"seat/a-undone", "seat/c-undone", "table/1"} {
		require.NoError(t, hold(key))
	}
	require.NoError(t, replaceSeats(t, hookedStore{store, func(*pb.RestoreStep) {}}, directory, false))
	require.NoError(t, hold("seat/c-later"))
	require.NoError(t, cluster.Restart(harness.NewContext(t), 0))

	for _, key := range []string{"seat/c-kept", "seat/c-later", "table/1"} {
		require.NoError(t, hold(key), key)
	}
	for _, key := range []string{"seat/a-undone", "seat/c-undone"} {
		var rejected *client.RejectedError
		require.ErrorAs(t, hold(key), &rejected)
		require.Equal(t, client.ReasonResultsMissing, rejected.Reason)
	}
	require.Equal(t, []string{"seat/c-kept", "seat/c-later", "table/1"}, listKeys(t, store))
}

func TestRetryOfRangeDeleteThatPrefixRestoreHasPartlyUndoneIsRejected(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	store, directory := connect(t, cluster.Endpoints()...), createBackup(t, cluster)
	deleteFromOrders := func(end string) error {
		_, err := store.DeleteRange(t.Context(), "order/", end, client.WithIdempotencyKey(end))
		return err
	}
	require.NoError(t, deleteFromOrders("seat/"))
	require.NoError(t, deleteFromOrders("table/"))
	require.NoError(t, replaceSeats(t, store, directory, false))
	require.NoError(t, deleteFromOrders("seat/"))
	var rejected *client.RejectedError
	require.ErrorAs(t, deleteFromOrders("table/"), &rejected)
	require.Equal(t, client.ReasonResultsMissing, rejected.Reason)
}

// The idempotency row is in the shard of the range's first key, which knows of no restore.
func TestRetryOfPartlyUndoneRangeDeleteIsRejectedAfterSplit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	store := connect(t, cluster.Endpoints()...)
	deleteRange := func(idempotencyKey string) error {
		_, err := store.DeleteRange(t.Context(), "order/", "table/", client.WithIdempotencyKey(idempotencyKey))
		return err
	}
	require.NoError(t, deleteRange("kept"))
	loadKeys(t, store, "held", "seat/1")
	directory := createBackup(t, cluster)
	require.NoError(t, deleteRange("undone"))
	harness.RunOn(t, cluster, "shard", "split", "2", "--at", "p").RequireSuccess(t)
	require.NoError(t, replaceSeats(t, store, directory, false))
	require.Equal(t, []string{"seat/1"}, listKeys(t, store))
	requireResultsMissing(t, deleteRange("undone"))
	require.NoError(t, deleteRange("kept"))
	require.Equal(t, []string{"seat/1"}, listKeys(t, store))
}

func requireResultsMissing(t *testing.T, err error) {
	t.Helper()
	var rejected *client.RejectedError
	require.ErrorAs(t, err, &rejected)
	require.Equal(t, client.ReasonResultsMissing, rejected.Reason)
}

// The idempotency row is in the transaction's home, which the restore does not cover.
func TestRetryOfTransactionThatForcedRestoreHasTornIsRejected(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, "p")
	store := connect(t, cluster.Endpoints()...)
	checkOut := func(order, seat string) error {
		operations := []client.Op{client.OpPut(order, []byte("paid")), client.OpPut(seat, []byte("sold"), client.IfAbsent())}
		_, err := store.Txn(t.Context(), operations, client.WithIdempotencyKey("cart"))
		return err
	}
	require.NoError(t, checkOut("order/kept", "seat/kept"))
	directory := createBackup(t, cluster)
	require.NoError(t, checkOut("order/torn", "seat/torn"))
	require.NoError(t, checkOut("order/elsewhere", "table/1"))
	harness.RunOn(t, cluster, "restore", directory, "--replace", "--prefix", "seat/", "--force").RequireSuccess(t)
	require.NoError(t, checkOut("order/later", "seat/later"))

	requireResultsMissing(t, checkOut("order/torn", "seat/torn"))
	require.NoError(t, checkOut("order/kept", "seat/kept"))
	require.NoError(t, checkOut("order/elsewhere", "table/1"))
	require.NoError(t, checkOut("order/later", "seat/later"))
	require.Equal(t, []string{"order/elsewhere", "order/kept", "order/later", "order/torn", "seat/kept", "seat/later", "table/1"}, listKeys(t, store))
}

// advanceHookStore calls beforeAdvance before it sends records with a mark.
type advanceHookStore struct {
	*client.Client
	beforeAdvance func()
}

func (s advanceHookStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if request.Load.GetMark().GetAction() == pb.LoadMarkRequest_ACTION_ADVANCE {
		s.beforeAdvance()
	}
	s.Client.Submit(request, timeout, done)
}

func TestRestoreRecreatesNoKeyThatWasDeletedBeforeItsLoad(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	loadKeys(t, connect(t, source.Endpoints()...), "held", "a", "b", "n1", "p", "x", "z")
	directory := createBackup(t, source)
	verified, err := backup.Verify(t.Context(), directory, new(backup.Progress))
	require.NoError(t, err)
	defer verified.Close()
	cluster := startCluster(t, 1)
	store := connect(t, cluster.Endpoints()...)
	err = verified.Restore(t.Context(), advanceHookStore{store, sync.OnceFunc(func() {
		loadKeys(t, store, "sold", "b")
		assert.NoError(t, store.Delete(t.Context(), "b"))
		_, err := store.DeleteRange(t.Context(), "n", "o")
		assert.NoError(t, err)
		_, err = store.Txn(t.Context(), []client.Op{client.OpDelete("c"), client.OpDelete("x")})
		assert.NoError(t, err)
		assert.Zero(t, harness.RunOn(t, cluster, "shard", "split", "2", "--at", "m").ExitCode)
		assert.NoError(t, cluster.Restart(harness.NewContext(t), 0))
	})}, new(backup.Progress))
	require.ErrorIs(t, err, backup.ErrNotEmpty)
	for range 2 {
		require.Equal(t, exitConflict, harness.RunOn(t, cluster, "restore", directory, "--resume").ExitCode)
	}
	require.Equal(t, []string{"a", "p", "z"}, listKeys(t, store))

	harness.RunOn(t, cluster, "delete", "--all").RequireSuccess(t)
	harness.RunOn(t, cluster, "restore", directory).RequireSuccess(t)
	require.Len(t, listKeys(t, store), 6)
}

func TestBackupWithoutClusterIDKeepsCheckOfTransactions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	store, directory := connect(t, cluster.Endpoints()...), createBackup(t, cluster)
	require.NoError(t, putTogether(t, store, "order/1", "seat/1"))
	replace := func(backupClusterID string) error {
		options := backup.ReplaceOptions{
			Ranges: keys.RangeSet{{Start: []byte("seat/"), End: []byte("seat0")}}, BackupClusterID: backupClusterID, Notify: func(string) {},
		}
		replacement, err := backup.NewReplacement(t.Context(), store, options)
		require.NoError(t, err)
		defer replacement.Close()
		source, err := backup.Open(t.Context(), directory, backup.ReadOptions{}, options.Ranges, new(backup.Progress))
		require.NoError(t, err)
		source.Manifest.ClusterID = ""
		if err := replacement.ReadBackup(t.Context(), source, store.ClusterID(), new(backup.Progress)); err != nil {
			return err
		}
		return replacement.Run(t.Context(), new(backup.Progress))
	}
	require.ErrorIs(t, replace(""), backup.ErrUnnamedCluster)
	require.ErrorContains(t, replace(store.ClusterID()), `"order/1"`)
}

// lockedShardStore refuses to fence the shard of "seat/b", as a lock whose home is down does.
type lockedShardStore struct{ *client.Client }

func (s lockedShardStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if step := request.RestoreStep; step.GetAction() == pb.RestoreStep_ACTION_FENCE && string(step.Fence.Start) == "seat/b" {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: client.ReasonOverloaded, LockedPartition: []byte("seat/b")}})
		return
	}
	s.Client.Submit(request, timeout, done)
}

func TestStuckLockLeavesNoFenceOfPrefixRestore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, "seat/b")
	store := connect(t, cluster.Endpoints()...)
	var rejected *client.RejectedError
	require.ErrorAs(t, replaceSeats(t, lockedShardStore{store}, createBackup(t, cluster), false), &rejected)
	require.Equal(t, "seat/b", rejected.LockedPartition)
	loadKeys(t, store, "held", "seat/a")
}

func TestSupersededPrefixRestoreFailsWhileItsKeysStayFenced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	store, second, directory := connect(t, cluster.Endpoints()...), connect(t, cluster.Endpoints()...), createBackup(t, cluster)
	err := replaceSeats(t, hookedStore{store, func(step *pb.RestoreStep) {
		if step.Action == pb.RestoreStep_ACTION_RELEASE {
			require.Error(t, replaceSeats(t, hookedStore{second, func(step *pb.RestoreStep) {
				if step.Action == pb.RestoreStep_ACTION_CLEAR {
					second.Close()
				}
			}}, directory, true))
		}
	}}, directory, false)
	require.ErrorIs(t, err, backup.ErrInUse)
}

func TestWatchListsNoHalfRestoredPrefix(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	store, second := connect(t, cluster.Endpoints()...), connect(t, cluster.Endpoints()...)
	loadKeys(t, store, "sold", "seat/a", "seat/b")
	directory := createBackup(t, cluster)
	require.Error(t, replaceSeats(t, hookedStore{second, func(step *pb.RestoreStep) {
		if step.Action == pb.RestoreStep_ACTION_LOAD {
			second.Close()
		}
	}}, directory, false))
	listExisting := func(ctx context.Context, prefix string) (existingKeys []string, isEstablished bool) {
		for changes, err := range store.Watch(ctx, prefix, client.PrefixEnd(prefix), client.WatchOptions{IncludeExisting: true}) {
			for _, event := range changes.Events {
				assert.Equal(t, client.EventExisting, event.Kind)
				existingKeys = append(existingKeys, event.Key)
			}
			if err != nil || changes.Established {
				return existingKeys, err == nil
			}
		}
		return existingKeys, false
	}
	ctx, listed := harness.NewContext(t), make(chan []string, 1)
	go func() {
		existingKeys, _ := listExisting(ctx, "seat/")
		listed <- existingKeys
	}()
	_, isEstablished := listExisting(ctx, "order/")
	require.True(t, isEstablished, "other keys of the shard keep serving")
	require.Never(t, func() bool { return len(listed) > 0 }, time.Second, 10*time.Millisecond)
	require.NoError(t, replaceSeats(t, store, directory, true))
	require.Equal(t, []string{"seat/a", "seat/b"}, <-listed)
}

// The copies have other shards than their source, which divide the restored prefix.
func TestRestoredClusterRejectsRetryOfWriteThatPrefixRestoreHadUndone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, "p")
	store, archive := connect(t, cluster.Endpoints()...), filepath.Join(t.TempDir(), "archive")
	harness.RunOn(t, cluster, "archive", "start", archive).RequireSuccess(t)
	write := func(store *client.Client, writtenKeys ...string) error {
		var operations []client.Op
		for _, key := range writtenKeys {
			operations = append(operations, client.OpPut(key, []byte("held"), client.IfAbsent()))
		}
		_, err := store.Txn(t.Context(), operations, client.WithIdempotencyKey("cart"))
		return err
	}
	kept, undone := [][]string{{"seat/kept"}, {"table/1"}, {"seat/later"}}, [][]string{{"seat/a"}, {"seat/z"}, {"order/torn", "seat/torn"}}
	require.NoError(t, write(store, kept[0]...))
	directory := createBackup(t, cluster)
	for _, writtenKeys := range append(undone, kept[1]) {
		require.NoError(t, write(store, writtenKeys...))
	}
	harness.RunOn(t, cluster, "restore", directory, "--replace", "--prefix", "seat/", "--force").RequireSuccess(t)
	require.NoError(t, write(store, kept[2]...))
	asOf := time.Now().Add(time.Second).Format(time.RFC3339Nano)

	restoreCopy := func(source ...string) *localcluster.Cluster {
		target := startCluster(t, 1, "seat/b", "seat/x")
		harness.RunOn(t, target, append([]string{"restore"}, source...)...).RequireSuccess(t)
		restored := connect(t, target.Endpoints()...)
		for _, writtenKeys := range undone {
			requireResultsMissing(t, write(restored, writtenKeys...))
		}
		for _, writtenKeys := range kept {
			require.NoError(t, write(restored, writtenKeys...), source)
		}
		require.Equal(t, []string{"order/torn", "seat/kept", "seat/later", "table/1"}, listKeys(t, restored))
		for range 2 {
			require.NoError(t, write(restored, "seat/new"))
		}
		require.NoError(t, restored.Delete(t.Context(), "seat/new"))
		return target
	}
	restoreCopy(createBackup(t, restoreCopy(createBackup(t, cluster)), "--per-shard"))
	require.Eventually(t, func() bool {
		return harness.Run(t, "restore", "--verify-only", archive, "--as-of", asOf).ExitCode == 0
	}, time.Minute, 100*time.Millisecond)
	restoreCopy(archive, "--as-of", asOf)
}

// earlierVersionStore rejects the steps that need cluster version 4.
type earlierVersionStore struct{ *client.Client }

func (s earlierVersionStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if request.RestoreStep.GetAction() >= pb.RestoreStep_ACTION_RECORD_REPLACEMENT {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: client.ReasonInvalid}})
		return
	}
	s.Client.Submit(request, timeout, done)
}

func TestClusterThatCannotRecordUndoneWritesReplaysNoResultOfBackup(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	store, directory := connect(t, source.Endpoints()...), createBackup(t, source)
	hold := func(store *client.Client) error {
		_, err := store.Put(t.Context(), "seat/1", []byte("held"), client.IfAbsent(), client.WithIdempotencyKey("cart"))
		return err
	}
	require.NoError(t, hold(store))
	require.NoError(t, replaceSeats(t, store, directory, false))
	verified, err := backup.Verify(t.Context(), createBackup(t, source), new(backup.Progress))
	require.NoError(t, err)
	restored := connect(t, startCluster(t, 1).Endpoints()...)
	require.NoError(t, verified.Restore(t.Context(), earlierVersionStore{restored}, new(backup.Progress)))
	requireResultsMissing(t, hold(restored))
}
