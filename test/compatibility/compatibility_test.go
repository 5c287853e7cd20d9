package compatibility_test

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/node/gateway"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// omitHold drops the one record whose presence depends on today's date.
func omitHold(records []client.Record) []client.Record {
	return slices.DeleteFunc(slices.Clone(records), func(record client.Record) bool { return record.Key == holdKey })
}

func requireSameRecords(t *testing.T, expected, actual []client.Record) {
	t.Helper()
	require.Len(t, actual, len(expected))
	for index, record := range expected {
		require.Equal(t, record.Key, actual[index].Key)
		require.Equal(t, string(record.Value), string(actual[index].Value), record.Key)
		require.Equal(t, record.Version, actual[index].Version, record.Key)
		require.WithinDuration(t, record.ExpiresAt, actual[index].ExpiresAt, 0, record.Key)
	}
}

func TestNodeServesOldDirectoryAndResumesItsSplit(t *testing.T) {
	forEachArchive(t, func(t *testing.T, directory string, expected expectation) {
		cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1, DataDirectory: directory})
		store := connect(t, cluster)
		requireSameRecords(t, omitHold(expected.Records), omitHold(scanRecords(t, store)))

		status, err := cluster.Admin().WaitForSplit(harness.NewContext(t), expected.RunningSplitID, func(*pb.GetSplitResponse) {})
		require.NoError(t, err)
		require.Equal(t, pb.Split_STATE_COMPLETED, status.Split.State)
		requireSameRecords(t, omitHold(expected.Records), omitHold(scanRecords(t, store)))

		log, err := diskio.ReadFile(vfs.Default, cluster.LogPath(0))
		require.NoError(t, err)
		require.NotContains(t, string(log), "cutting again")
	})
}

func TestOldBackupRestores(t *testing.T) {
	forEachArchive(t, func(t *testing.T, directory string, expected expectation) {
		cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1})
		harness.RunOn(t, cluster, "restore", filepath.Join(directory, backupName)).RequireSuccess(t)
		original, restored := omitHold(expected.Records), omitHold(scanRecords(t, connect(t, cluster)))
		require.Len(t, restored, len(original))
		for index := range original {
			require.Greater(t, restored[index].Version, original[index].Version)
			original[index].Version = restored[index].Version
		}
		requireSameRecords(t, original, restored)
	})
}

// Holds, idempotency keys and retry results last minutes, so this test sets the
// node's clock to the time at which the archive was written.
func TestOldHoldsAndResultsLastUntilTheyExpire(t *testing.T) {
	forEachArchive(t, func(t *testing.T, directory string, expected expectation) {
		started := startNodeAt(t, filepath.Join(directory, "node0"), expected.KilledAt)
		for _, write := range expected.Repeats {
			response := execute(t, started, write.Request)
			require.Equal(t, write.Version, response.Version, "%v", write.Request)
			require.Equal(t, write.Counters, response.Counters, "%v", write.Request)
		}
		for _, record := range expected.Records {
			response := execute(t, started, &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte(record.Key)}}})
			require.Equal(t, record.Version, response.Records[0].Version, record.Key)
		}
	})
}

// stoppedClock is a Runtime whose wall clock does not advance.
type stoppedClock struct {
	env.Runtime
	now ids.Timestamp
}

func (c stoppedClock) Now() ids.Timestamp { return c.now }

type noNetwork struct{}

func (noNetwork) Send(ids.NodeID, *peerpb.Message) bool { return false }

func (noNetwork) Contact(ids.NodeID)                                       {}
func (noNetwork) GetQueuedBytes(ids.NodeID) int                            { return 0 }
func (noNetwork) GetSegmentCounts(ids.NodeID) (sentCount, lostCount int64) { return 0, 0 }

func startNodeAt(t *testing.T, directory string, now time.Time) *node.Node {
	system := env.NewSystem()
	t.Cleanup(system.Close)
	opened, err := node.Open(node.Options{
		FS: vfs.Default, Directory: directory, Runtime: stoppedClock{system, ids.Timestamp(now.UnixMicro())},
		Logger: slog.New(slog.DiscardHandler), Network: noNetwork{},
		OpenRollbackDetector: func(uint64) (diskio.RollbackDetector, error) { return &diskio.MemoryRollbackDetector{}, nil },
		GetResourceSignals:   func() signals.Resources { return signals.Resources{} },
		OnFailure:            func(err error) { t.Errorf("node failed: %v", err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		closed := make(chan error, 1)
		opened.Close(func(err error) { closed <- err })
		require.NoError(t, <-closed)
	})
	require.NoError(t, opened.Start())
	return opened
}

// execute repeats request while its shard has no leader.
func execute(t *testing.T, target *node.Node, request *pb.Request) *pb.Response {
	responses := make(chan *pb.Response, 1)
	for deadline := time.Now().Add(harness.Timeout); ; {
		target.Execute([]*pb.Request{request.CloneVT()},
			gateway.ResponderFunc(func(response *pb.Response) { responses <- response }))
		response := <-responses
		if response.Failure.GetReason() != pb.Failure_REASON_UNAVAILABLE || time.Now().After(deadline) {
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response.Failure)
			return response
		}
	}
}
