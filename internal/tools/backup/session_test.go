package backup

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// sessionlessStore refuses load sessions, as a node of 729ebc2 does.
type sessionlessStore struct{ LineStore }

var errSessionRefused = &client.RejectedError{Reason: client.ReasonInvalid, Message: "load has 2 expected_versions for 1 conditional_records"}

func (sessionlessStore) LoadInSession(context.Context, *client.LoadSession, uint16, []client.Record, []uint64) ([]client.LoadResult, error) {
	return nil, errSessionRefused
}

func (sessionlessStore) FenceLoads(context.Context, *client.LoadSession) ([]*pb.LoadReceipt, error) {
	return nil, errSessionRefused
}

func (sessionlessStore) MarkResultsMissing(context.Context, time.Duration) error {
	return errSessionRefused
}

// recordWaits returns the sum of the durations that commands wait for, until the test ends.
func recordWaits(t *testing.T) *time.Duration {
	original, total := waitUntil, new(time.Duration)
	t.Cleanup(func() { waitUntil = original })
	waitUntil = func(ctx context.Context, instant time.Time) error {
		*total += time.Until(instant)
		return ctx.Err()
	}
	return total
}

func TestDelayedLoadWithoutCheckpointRecreatesNoKey(t *testing.T) {
	store := &delayingStore{fakeCluster: newFakeCluster()}
	require.ErrorIs(t, runImport(t, store, strings.NewReader(exportedSeat), "", new(Progress)), errInterrupted)
	importSeat(t, store.fakeCluster, exportedSeat, false)
	store.deleteKey("seat")
	store.applyDelayedLoad()
	require.Empty(t, store.records)
}

func TestImportResumesWholeAndAtOnceAfterAnotherImport(t *testing.T) {
	cluster, options := newFakeCluster(), ImportOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint")}
	input, waitDuration := formatLine("order", "paid"), recordWaits(t)
	_, err := Import(interruptAt(t, cluster, "paid", false), cluster, strings.NewReader(input), options, new(Progress))
	require.Error(t, err)
	importSeat(t, cluster, exportedSeat, false)
	require.NoError(t, runImport(t, cluster, strings.NewReader(input), options.CheckpointPath, new(Progress)))
	require.Equal(t, map[string]string{"order": "paid", "seat": "free"}, cluster.getValues())
	require.Zero(t, *waitDuration)
	require.Empty(t, cluster.receipts)
}

func TestImportResumedAcrossUpgradeOrRollbackWaitsAndUsesCounter(t *testing.T) {
	input := formatLine("hold", "cart")
	for _, isUpgrade := range []bool{false, true} {
		for isApplied, expected := range map[bool]Omissions{false: {}, true: {MissingCount: 1}} {
			cluster, options := newFakeCluster(), ImportOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint")}
			var first, second LineStore = cluster, sessionlessStore{cluster}
			if isUpgrade {
				first, second = second, first
			}
			_, err := Import(interruptAt(t, cluster, "cart", isApplied), first, strings.NewReader(input), options, new(Progress))
			require.Error(t, err)
			cluster.deleteKey("hold")
			waitDuration := recordWaits(t)
			omissions, err := Import(t.Context(), second, strings.NewReader(input), options, new(Progress))
			require.NoError(t, err)
			require.Equal(t, expected, omissions)
			require.Equal(t, isApplied, len(cluster.records) == 0)
			require.Greater(t, *waitDuration, minImportLoadTimeout)
		}
	}
}

func TestImportKeepsRecordOfImportWithSamePrefix(t *testing.T) {
	prefix := formatLine("config", "1") + formatLine("seat", "sold")
	for _, separator := range []string{"", chunkSeparator} {
		cluster := newFakeCluster()
		importSeat(t, cluster, prefix, false)
		omissions, err := Import(t.Context(), cluster, strings.NewReader(prefix+separator+formatLine("seat", "free")), ImportOptions{}, new(Progress))
		require.NoError(t, err)
		require.Equal(t, map[string]string{"config": "1", "seat": "sold"}, cluster.getValues())
		require.Equal(t, Omissions{ConflictCount: 1, ConflictingKey: []byte("seat")}, omissions)
	}
}

func TestRepeatedImportReplacesOnlyRecordsOfItsEarlierRun(t *testing.T) {
	const releasedLine = `{"key":"released","value":"held","expires_at":"2000-01-01T00:00:00Z"}` + "\n"
	prefix := formatLine("rewritten", "held") + formatLine("seat", "held") + formatLine("released", "held") + formatLine("reimported", "held")
	suffix := formatLine("rewritten", "sold") + formatLine("seat", "sold") + releasedLine + formatLine("reimported", "sold")
	for _, separator := range []string{"", chunkSeparator} {
		cluster, options := newFakeCluster(), ImportOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint")}
		require.ErrorContains(t, runImport(t, cluster, strings.NewReader(prefix+separator+"{\n"+suffix), options.CheckpointPath, new(Progress)), "line ")
		cluster.putValue("rewritten", "held")
		importSeat(t, cluster, formatLine("reimported", "held"), true)
		omissions, err := Import(t.Context(), cluster, strings.NewReader(prefix+separator+suffix), options, new(Progress))
		require.NoError(t, err)
		require.Equal(t, map[string]string{"reimported": "held", "rewritten": "held", "seat": "sold"}, cluster.getValues())
		require.Equal(t, Omissions{ExpiredCount: 1, ConflictCount: 2, ConflictingKey: []byte("reimported")}, omissions)
	}
}

func TestRepeatedImportDoesNotRevisitSupersededLines(t *testing.T) {
	input := strings.Join([]string{formatLine("seat", "sold"), formatLine("seat", "free"), formatLine("seat", "sold")}, chunkSeparator)
	cluster := newFakeCluster()
	version := importSeat(t, cluster, input, false)
	require.Equal(t, version, importSeat(t, cluster, input, false))
}

// This is the case of backup/import-overload-undoes-delete.sh.
func TestImportWaitsOutOverloadOfOneShardWithoutUndoingDeleteInAnother(t *testing.T) {
	input := formatLine("a/first", "1") + chunkSeparator + formatLine("hold/1", "cart-A") + formatLine("z/1", "delayed")
	for _, hasSessions := range []bool{false, true} {
		cluster, refusalCount := newFakeCluster("m"), 0
		cluster.injectFault = func(part []client.Record) (bool, error) {
			if !hasValue(part, "delayed") || refusalCount == 3 {
				return true, nil
			}
			if refusalCount++; refusalCount == 1 {
				require.Contains(t, cluster.records, "hold/1")
				cluster.deleteKey("hold/1")
			}
			return false, &client.RejectedError{Reason: client.ReasonOverloaded}
		}
		store := map[bool]LineStore{false: sessionlessStore{cluster}, true: cluster}[hasSessions]
		require.NoError(t, runImport(t, store, strings.NewReader(input), "", new(Progress)))
		require.Equal(t, map[string]string{"a/first": "1", "z/1": "delayed"}, cluster.getValues())
	}
}

func TestRestoreCoversTheRestOfTheWindowOfMissingResults(t *testing.T) {
	_, complete := createVerifiedBackup(t)
	require.Zero(t, complete.getMissingResultsDuration())
	complete.Manifest.FormatVersion, complete.Manifest.StartedAt = formatVersionWithoutResults, time.Now().Add(-time.Hour)
	require.NoError(t, writeManifest(complete.directory, complete.Manifest))
	for age, expected := range map[time.Duration]time.Duration{
		-time.Hour: pb.IdempotencyWindow, 4 * time.Minute: 6 * time.Minute, 11 * time.Minute: 0, 2 * time.Hour: pb.IdempotencyWindow,
	} {
		require.NoError(t, os.Chtimes(filepath.Join(complete.directory, manifestName), time.Time{}, time.Now().Add(-age)))
		verified, err := Verify(t.Context(), complete.directory, new(Progress))
		require.NoError(t, err)
		target, waitDuration := newFakeCluster(), recordWaits(t)
		require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
		require.InDelta(t, expected, target.missingResultsDuration, float64(time.Minute))
		require.Zero(t, *waitDuration)
		require.NoError(t, verified.Restore(t.Context(), sessionlessStore{newFakeCluster()}, new(Progress)))
		require.InDelta(t, expected, *waitDuration, float64(time.Minute))
	}
}
