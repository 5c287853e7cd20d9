package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

func importText(ctx context.Context, store LineStore, input string, options ImportOptions) (Omissions, error) {
	return Import(ctx, store, strings.NewReader(input), options, new(Progress))
}

func newCheckpointOptions(t *testing.T) ImportOptions {
	return ImportOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint")}
}

func TestImportRepeatsOnlyUnwrittenLines(t *testing.T) {
	for _, fault := range []error{&client.RejectedError{Reason: client.ReasonOverloaded}, &client.UnknownError{}} {
		for _, overwrite := range []bool{false, true} {
			cluster, hasFailed := newFakeCluster("m"), false
			cluster.injectFault = func(part []client.Record) (bool, error) {
				if _, isHeld := cluster.records["hold"]; !hasValue(part, "paid") || hasFailed {
					return true, nil
				} else if isHeld {
					cluster.deleteKey("hold")
					hasFailed = true
				}
				return false, fault
			}
			input, expectedValues := formatLine("hold", "cart"), map[string]string{}
			for index := range 20 {
				key := fmt.Sprint("order", index)
				input, expectedValues[key] = input+formatLine(key, "paid"), "paid"
			}
			omissions, err := importText(t.Context(), cluster, input, ImportOptions{Overwrite: overwrite})
			require.NoError(t, err)
			require.Zero(t, omissions)
			require.Equal(t, expectedValues, cluster.getValues())
		}
	}
}

func TestRepeatedImportReportsLaterChangesUntilItIsRestarted(t *testing.T) {
	input := formatLine("kept", "superseded") + chunkSeparator + formatLine("changed", "1") + formatLine("deleted", "1") + formatLine("kept", "1")
	for _, options := range []ImportOptions{{}, {Overwrite: true}, newCheckpointOptions(t)} {
		cluster := newFakeCluster()
		_, err := importText(interruptAt(t, cluster, "1", true), cluster, input, ImportOptions{Overwrite: options.Overwrite})
		require.Error(t, err)
		cluster.split("d")
		cluster.deleteKey("deleted")
		cluster.putValue("changed", "sold")
		for range 2 {
			var notices string
			options.Notify = func(notice string) { notices += notice }
			omissions, err := importText(t.Context(), cluster, input, options)
			require.NoError(t, err)
			require.Equal(t, map[string]string{"changed": "sold", "kept": "1"}, cluster.getValues())
			require.Equal(t, Omissions{ConflictCount: 1, ConflictingKey: []byte("changed"), MissingCount: 1}, omissions)
			require.Contains(t, notices, `"deleted"`)
		}
		omissions, err := importText(t.Context(), cluster, input, ImportOptions{Overwrite: options.Overwrite, Restart: true})
		require.NoError(t, err)
		require.Equal(t, options.Overwrite, omissions.ConflictCount == 0)
		require.Contains(t, cluster.records, "deleted")
		require.Empty(t, cluster.marks)
	}
}

// A client deletes each record as soon as it appears, so a second write of any key is seen.
func TestImportWritesEachKeyOnceThroughKillsSplitsAndMerges(t *testing.T) {
	for seed := range uint64(40) {
		random, cluster, options := rand.New(rand.NewPCG(seed, 0)), newFakeCluster("2", "5", "7"), newCheckpointOptions(t)
		options.Overwrite = seed%2 == 0
		drawKey := func() string { return fmt.Sprintf("%02d", random.IntN(100)) }
		input, expectedValues, writtenValues := "", map[string]string{}, map[string]string{}
		for index := range 300 {
			key, value := drawKey(), fmt.Sprint(index)
			input, expectedValues[key] = input+formatLine(key, value), value
		}
		takeRecords := func() {
			for key, value := range cluster.getValues() {
				assert.NotContains(t, writtenValues, key)
				writtenValues[key] = value
				cluster.deleteKey(key)
			}
		}
		for isFinished := false; !isFinished; {
			ctx, cancel := context.WithCancel(t.Context())
			cluster.injectFault = func([]client.Record) (bool, error) {
				takeRecords()
				cluster.split(drawKey())
				cluster.mergeShards(drawKey())
				if random.IntN(4) == 0 {
					cancel()
				} else if random.IntN(2) == 0 {
					return true, nil
				}
				return random.IntN(2) == 0, &client.UnknownError{}
			}
			omissions, err := importText(ctx, cluster, input, options)
			require.True(t, err == nil || ctx.Err() != nil, err)
			require.Zero(t, omissions)
			isFinished = err == nil
			cancel()
		}
		takeRecords()
		require.Equal(t, expectedValues, writtenValues)
		require.Empty(t, cluster.marks)
	}
}

// interceptedStore passes each request with a mark to intercept first, and rejects it if that returns false.
type interceptedStore struct {
	*fakeCluster
	intercept func(*pb.LoadRequest) bool
}

func (s interceptedStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if request.Load.GetMark() != nil && !s.intercept(request.Load) {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: client.ReasonUnavailable}})
		return
	}
	s.fakeCluster.Submit(request, timeout, done)
}

func TestDelayedRequestsOfKilledImportUndoNoDelete(t *testing.T) {
	for _, nextInput := range []string{exportedSeat, exportedSeat + "\n"} {
		cluster := newFakeCluster()
		var mutex sync.Mutex
		var delayedLoads []*pb.LoadRequest
		_, err := importText(t.Context(), interceptedStore{cluster, func(load *pb.LoadRequest) bool {
			mutex.Lock()
			defer mutex.Unlock()
			delayedLoads = append(delayedLoads, load.CloneVT())
			return len(load.Records) == 0
		}}, exportedSeat, ImportOptions{Overwrite: true})
		require.Error(t, err)
		require.NotZero(t, importSeat(t, cluster, nextInput, true))
		cluster.deleteKey("seat")
		for _, load := range delayedLoads {
			cluster.applyMarkedLoad(load)
		}
		require.Empty(t, cluster.records)
	}
}

func TestSuspendedImportWritesNothingAfterAnotherRunFinished(t *testing.T) {
	cluster, input := newFakeCluster("m"), formatLine("hold", "1")+formatLine("seat", "1")
	var seatRequestCount atomic.Int32
	finishImport := sync.OnceFunc(func() {
		_, err := importText(t.Context(), cluster, input, ImportOptions{})
		assert.NoError(t, err)
		assert.NoError(t, cluster.Load(t.Context(), []client.Record{{Key: "seat", ExpiresAt: pastExpiry}}))
	})
	omissions, err := importText(t.Context(), interceptedStore{cluster, func(load *pb.LoadRequest) bool {
		// The first request for that key creates its epoch mark, before the root is divided.
		if string(load.Mark.Start) == "seat" && seatRequestCount.Add(1) > 1 {
			finishImport()
		}
		return true
	}}, input, ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, Omissions{MissingCount: 1}, omissions)
	require.Equal(t, map[string]string{"hold": "1"}, cluster.getValues())
}

func TestImportContinuesAfterAnotherHasFencedIt(t *testing.T) {
	cluster := newFakeCluster()
	importOther := sync.OnceFunc(func() { assert.NoError(t, cluster.RaiseVersions(t.Context(), minImportOffset)) })
	require.NoError(t, runImport(t, interceptedStore{cluster, func(load *pb.LoadRequest) bool {
		if len(load.ConditionalRecords) > 0 {
			importOther()
		}
		return true
	}}, strings.NewReader(firstLine), "", new(Progress)))
	require.Equal(t, map[string]string{"a": "1"}, cluster.getValues())
}

func TestImportKeepsRecordOfImportWithSamePrefix(t *testing.T) {
	prefix := formatLine("config", "1") + formatLine("seat", "sold")
	for _, separator := range []string{"", chunkSeparator} {
		cluster := newFakeCluster()
		importSeat(t, cluster, prefix, false)
		omissions, err := importText(t.Context(), cluster, prefix+separator+formatLine("seat", "free"), ImportOptions{})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"config": "1", "seat": "sold"}, cluster.getValues())
		require.Equal(t, Omissions{ConflictCount: 1, ConflictingKey: []byte("seat")}, omissions)
	}
}

func TestOnlyLastLineOfKeyHasAnEffect(t *testing.T) {
	formatExpiredLine := func(key string) string {
		return fmt.Sprintf(`{"key":%q,"value":"held","expires_at":"2000-01-01T00:00:00Z"}`+"\n", key)
	}
	input := formatLine("released", "free") + formatLine("existing", "free") + formatExpiredLine("resold") + chunkSeparator +
		formatExpiredLine("released") + formatExpiredLine("existing") + formatLine("resold", "sold")
	for _, overwrite := range []bool{false, true} {
		cluster := newFakeCluster()
		cluster.putValue("existing", "sold")
		omissions, err := importText(t.Context(), cluster, input, ImportOptions{Overwrite: overwrite})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"existing": "sold", "resold": "sold"}, cluster.getValues())
		require.Equal(t, Omissions{ExpiredCount: 2}, omissions)
	}
}

func TestImportLoadsShardsInParallel(t *testing.T) {
	var arrivals sync.WaitGroup
	arrivals.Add(3)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	go func() {
		arrivals.Wait()
		cancel()
	}()
	require.NoError(t, runImport(t, interceptedStore{newFakeCluster("b", "c"), func(load *pb.LoadRequest) bool {
		if len(load.ConditionalRecords) > 0 {
			arrivals.Done()
			<-ctx.Done()
		}
		return true
	}}, strings.NewReader(firstLine+secondLine+formatLine("c", "3")), "", new(Progress)))
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}
