package backup

import (
	"context"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestRestartAbandonsImportOfCheckpoint(t *testing.T) {
	cluster, options := newFakeCluster(), newCheckpointOptions(t)
	_, err := importText(interruptAt(t, cluster, "1", true), cluster, firstLine, options)
	require.Error(t, err)
	cluster.deleteKey("a")
	options.Restart = true
	_, err = importText(t.Context(), cluster, firstLine, options)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "1"}, cluster.getValues())
	require.Empty(t, cluster.marks)
	require.NoFileExists(t, options.CheckpointPath)
}

// cancelingStore cancels at the first deletion of a mark, and then fails each request for routes.
type cancelingStore struct {
	*fakeCluster
	cancel                   context.CancelFunc
	isCanceled               *atomic.Bool
	losesResponseToDeletions bool
}

func (s cancelingStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if request.GetRoutes != nil && s.isCanceled.Load() {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: client.ReasonUnavailable}})
		return
	}
	s.fakeCluster.Submit(request, timeout, func(response *pb.Response) {
		if request.Load.GetMark().GetAction() == pb.LoadMarkRequest_ACTION_DELETE {
			s.isCanceled.Store(true)
			if s.cancel(); s.losesResponseToDeletions {
				response = &pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN}
			}
		}
		done(response)
	})
}

func TestImportSucceedsOnceItsRootMayBeDeleted(t *testing.T) {
	for _, losesResponse := range []bool{false, true} {
		cluster := newFakeCluster("b")
		ctx, cancel := context.WithCancel(t.Context())
		_, err := importText(ctx, cancelingStore{cluster, cancel, new(atomic.Bool), losesResponse}, firstLine+secondLine, ImportOptions{})
		require.NoError(t, err)
		require.Error(t, ctx.Err())
		require.Len(t, cluster.records, 2)
		require.Equal(t, losesResponse, len(cluster.marks) > 0, "descendants must outlast a root that may remain")
	}
}

// recoverableStore has routes with ends, and knows the shard of each mark.
type recoverableStore struct {
	*fakeCluster
	epochs     map[string]uint64
	markStarts map[string]string
}

func newRecoverableStore(splitKeys ...string) recoverableStore {
	return recoverableStore{newFakeCluster(splitKeys...), map[string]uint64{}, map[string]string{}}
}

func (s recoverableStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	s.fakeCluster.Submit(request, timeout, func(response *pb.Response) {
		if mark := request.Load.GetMark(); mark != nil {
			s.markStarts[getMarkRowKey(mark)] = string(mark.Start)
		}
		for _, route := range response.Routes {
			start, end := s.findShard(string(route.Shard.Start))
			route.Shard.End, route.Shard.Generation = []byte(end), s.epochs[start]*ids.RecoveryEpochStride
		}
		done(response)
	})
}

// recoverEmpty recreates the shard of key without records or marks.
func (s recoverableStore) recoverEmpty(key string) {
	start, _ := s.findShard(key)
	isLost := func(key string) bool {
		owner, _ := s.findShard(key)
		return owner == start
	}
	maps.DeleteFunc(s.marks, func(row string, _ *pb.LoadMark) bool { return isLost(s.markStarts[row]) })
	maps.DeleteFunc(s.records, func(key string, _ client.Record) bool { return isLost(key) })
	s.epochs[start] = 1 + slices.Max(append(slices.Collect(maps.Values(s.epochs)), 0))
}

func TestRepeatedImportUndoesNoWriteAfterRecovery(t *testing.T) {
	input := formatLine("a", "free") + formatLine("n", "free") + formatLine("z", "free")
	for _, lostKeys := range [][]string{{"a"}, {"z"}, {"a", "z"}} {
		store, options := newRecoverableStore("m", "t"), ImportOptions{Overwrite: true}
		store.recoverEmpty("a") // An earlier recovery concerns no import.
		_, err := importText(t.Context(), rejectingStore{store, pb.LoadMarkRequest_ACTION_DELETE}, input, options)
		require.Error(t, err)
		require.Len(t, store.records, 3)
		store.putValue("n", "sold")
		for _, key := range lostKeys {
			store.recoverEmpty(key)
		}
		for range 2 {
			_, err = importText(t.Context(), store, input, options)
			require.ErrorIs(t, err, ErrShardRecovered)
			require.Equal(t, "sold", store.getValues()["n"])
		}
		for _, options.Restart = range []bool{true, false} {
			store.putValue("n", "sold")
			_, err = importText(t.Context(), store, input, options)
			require.NoError(t, err)
			require.Equal(t, map[string]string{"a": "free", "n": "free", "z": "free"}, store.getValues())
		}
	}
}

// rejectingStore rejects one action on marks.
type rejectingStore struct {
	LineStore
	action pb.LoadMarkRequest_Action
}

func (s rejectingStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if request.Load.GetMark().GetAction() == s.action {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: client.ReasonUnavailable}})
		return
	}
	s.LineStore.Submit(request, timeout, done)
}

func TestImportKeepsMarksOnlyAtKeysOfItsInput(t *testing.T) {
	var splitKeys []string
	var input strings.Builder
	for index := range 4 * pb.MaxLoadMarkChildren {
		if splitKeys = append(splitKeys, fmt.Sprintf("%03d", index)); index%3 == 0 {
			input.WriteString(formatLine(splitKeys[index]+"/seat", "free"))
		}
	}
	cluster := newFakeCluster(splitKeys...)
	_, err := importText(t.Context(), interceptedStore{cluster, func(load *pb.LoadRequest) bool {
		return assert.Contains(t, input.String(), fmt.Sprintf("%q", load.Mark.Start))
	}}, input.String(), ImportOptions{})
	require.NoError(t, err)
	require.Len(t, cluster.records, strings.Count(input.String(), "\n"))
}

// fullFirstShardStore rejects the loads without a mark in the shard that ends at "m".
type fullFirstShardStore struct{ recoverableStore }

func (s fullFirstShardStore) RaiseVersions(context.Context, uint64) error {
	return &client.RejectedError{Reason: client.ReasonDiskFull}
}

func (s fullFirstShardStore) Load(ctx context.Context, records []client.Record) error {
	_, err := s.LoadEach(ctx, records, nil)
	return err
}

func (s fullFirstShardStore) LoadEach(ctx context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	if records[0].Key < "m" {
		return nil, &client.RejectedError{Reason: client.ReasonDiskFull}
	}
	return s.fakeCluster.LoadEach(ctx, records, expectedVersions)
}

func TestResumedImportNeedsNoFullShardWithoutItsKeys(t *testing.T) {
	store := fullFirstShardStore{newRecoverableStore("m")}
	input := `{"key":"n","value":"held","expires_at":"2000-01-01T00:00:00Z"}` + "\n" + formatLine("z", "free")
	_, err := importText(t.Context(), rejectingStore{store, pb.LoadMarkRequest_ACTION_DELETE}, input, ImportOptions{})
	require.Error(t, err)
	omissions, err := importText(t.Context(), store, input, ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, Omissions{ExpiredCount: 1}, omissions)
	require.GreaterOrEqual(t, store.records["z"].Version, uint64(minImportOffset))

	_, err = importText(t.Context(), store, firstLine, ImportOptions{})
	require.ErrorContains(t, err, `the shard of keys`)
}

func TestRepeatOfImportKilledInItsCleanupUndoesNoDelete(t *testing.T) {
	input := formatLine("hold", "cart") + formatLine("seat", "free")
	for _, maxMarkCount := range []int{1, 2, math.MaxInt} {
		for _, isDeleted := range []bool{false, true} {
			cluster := newFakeCluster("m")
			ctx, cancel := context.WithCancel(t.Context())
			_, err := importText(ctx, &killedStore{fakeCluster: cluster, cancel: cancel, maxMarkCount: maxMarkCount}, input, ImportOptions{})
			require.Error(t, err)
			if isDeleted {
				cluster.deleteKey("hold")
			}
			omissions, err := importText(t.Context(), cluster, input, ImportOptions{})
			require.NoError(t, err)
			require.Equal(t, isDeleted, omissions.MissingCount == 1)
			require.Equal(t, isDeleted, cluster.getValues()["hold"] == "")

			cluster.deleteKey("hold")
			_, err = importText(t.Context(), cluster, input, ImportOptions{Restart: isDeleted})
			require.NoError(t, err)
			require.Len(t, cluster.records, 2)
		}
	}
}

// The shard that survives has split off since the import, so its first key has no mark.
func TestRepeatedImportUndoesNoWriteAfterSplitsAndRecoveryOfBothEnds(t *testing.T) {
	store, input := newRecoverableStore(), ""
	for index := range 1000 {
		input += formatLine(fmt.Sprintf("%03d", index), "free")
	}
	_, err := importText(t.Context(), rejectingStore{store, pb.LoadMarkRequest_ACTION_DELETE}, input, ImportOptions{})
	require.Error(t, err)
	store.split("400")
	store.split("500")
	store.listedStarts = []string{"", "400", "500"}
	store.deleteKey("450")
	store.recoverEmpty("000")
	store.recoverEmpty("999")
	_, err = importText(t.Context(), store, input, ImportOptions{})
	require.ErrorIs(t, err, ErrShardRecovered)
	require.NotContains(t, store.records, "450")
}

func TestRepeatOfImportKilledInItsCleanupLeavesNoEpochMark(t *testing.T) {
	store, input := newRecoverableStore("m"), formatLine("hold", "cart")+formatLine("seat", "free")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := importText(ctx, &killedStore{fakeCluster: store.fakeCluster, cancel: cancel, maxMarkCount: math.MaxInt}, input, ImportOptions{})
	require.Error(t, err)
	_, err = importText(t.Context(), store, input, ImportOptions{})
	require.NoError(t, err)

	store.recoverEmpty("seat")
	_, err = importText(t.Context(), store, input, ImportOptions{})
	require.NoError(t, err)
	require.Len(t, store.records, 2)
}

// cleanupOutageStore rejects the deletion of the marks at unservedStart and later keys.
type cleanupOutageStore struct {
	*fakeCluster
	unservedStart string
}

func (s cleanupOutageStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if mark := request.Load.GetMark(); mark.GetAction() == pb.LoadMarkRequest_ACTION_DELETE && string(mark.Start) >= s.unservedStart {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: client.ReasonUnavailable}})
		return
	}
	s.fakeCluster.Submit(request, timeout, done)
}

func TestImportIsUnfinishedUntilItsEpochMarksAreDeleted(t *testing.T) {
	for _, options := range []ImportOptions{{}, {CheckpointPath: filepath.Join(t.TempDir(), "checkpoint")}} {
		store, input := newRecoverableStore("m"), formatLine("hold", "cart")+formatLine("seat", "free")
		_, err := importText(t.Context(), cleanupOutageStore{store.fakeCluster, "m"}, input, options)
		require.ErrorContains(t, err, "unfinished")

		store.putValue("seat", "sold")
		omissions, err := importText(t.Context(), store, input, options)
		require.NoError(t, err)
		require.EqualValues(t, 1, omissions.ConflictCount)

		store.epochs[""]++
		store.deleteKey("hold")
		_, err = importText(t.Context(), store, input, options)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"hold": "cart", "seat": "sold"}, store.getValues())
	}
}
