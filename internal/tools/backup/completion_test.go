package backup

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// killedStore applies only the first request of its command's first load of several records, and then cancels the command.
type killedStore struct {
	*fakeCluster
	cancel context.CancelFunc
	// The request ends before the record at which the sum of getByteCount exceeds maxByteCount.
	maxByteCount int
	getByteCount func(client.Record) int
}

func (s killedStore) LoadEach(ctx context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	if len(records) == 1 {
		return s.fakeCluster.LoadEach(ctx, records, expectedVersions)
	}
	return s.applyFirstRequest(s.applyLoad, records, expectedVersions)
}

func (s killedStore) LoadInSession(
	_ context.Context, session *client.LoadSession, versionTag uint16, records []client.Record, expectedVersions []uint64,
) ([]client.LoadResult, error) {
	return s.applyFirstRequest(s.newSessionApplier(session, versionTag), records, expectedVersions)
}

func (s killedStore) applyFirstRequest(applyLoad loadApplier, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	applyLoad(records[:countWithinLimit(records, s.maxByteCount, s.getByteCount)], expectedVersions)
	s.cancel()
	return slices.Repeat([]client.LoadResult{{Outcome: pb.Outcome_OUTCOME_UNKNOWN}}, len(records)), &client.UnknownError{}
}

func TestResumedOverwriteOfLargeRecordsCompletes(t *testing.T) {
	cluster, input, expectedValues := newFakeCluster(), "", map[string]string{}
	for index := range 2 * pb.MaxStoredOperandBytes / pb.MaxValueBytes {
		existingKey, newKey := fmt.Sprint(index), fmt.Sprint(index, "/summary")
		cluster.putValue(existingKey, strings.Repeat("x", pb.MaxValueBytes))
		input += formatLine(existingKey, "archived") + formatLine(newKey, "new")
		expectedValues[existingKey], expectedValues[newKey] = "archived", "new"
	}
	options := ImportOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint"), Overwrite: true}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	store := killedStore{cluster, cancel, pb.MaxStoredOperandBytes, func(record client.Record) int { return len(cluster.records[record.Key].Value) }}
	_, err := Import(ctx, store, strings.NewReader(input), options, new(Progress))
	require.Error(t, err)
	omissions, err := Import(t.Context(), cluster, strings.NewReader(input), options, new(Progress))
	require.NoError(t, err)
	require.Zero(t, omissions)
	require.Equal(t, expectedValues, cluster.getValues())
}

func TestResumedRestoreCompletesAfterConflictsTookVersions(t *testing.T) {
	source, target := newFakeCluster(), newFakeCluster()
	for _, key := range "abcdef" {
		source.putValue(string(key), strings.Repeat("x", 400<<10))
	}
	directory, _ := createBackup(t, source)
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.Error(t, verified.Restore(ctx, killedStore{target, cancel, 1 << 20, func(record client.Record) int { return len(record.Value) }}, new(Progress)))
	target.lastVersions[""] += 10_000_000
	require.NoError(t, verified.Resume(t.Context(), target, new(Progress)))
	require.Equal(t, source.getValues(), target.getValues())
}

// oldReleaseStore refuses conditional loads, as a node of cluster version 1 does.
type oldReleaseStore struct{ *fakeCluster }

func (s oldReleaseStore) LoadEach(ctx context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	if expectedVersions != nil {
		return nil, &client.RejectedError{Reason: client.ReasonInvalid, Message: "load has no record"}
	}
	return s.fakeCluster.LoadEach(ctx, records, nil)
}

func (s oldReleaseStore) LoadInSession(
	ctx context.Context, _ *client.LoadSession, _ uint16, records []client.Record, _ []uint64,
) ([]client.LoadResult, error) {
	return s.LoadEach(ctx, records, []uint64{})
}

// mixedReleaseStore has a leader of cluster version 1 for the key "z".
type mixedReleaseStore struct {
	*fakeCluster
	// isElectedLate means that this leader takes over after CheckConditionalLoads.
	isElectedLate bool
}

func (s mixedReleaseStore) CheckConditionalLoads(ctx context.Context) error {
	if s.isElectedLate {
		return nil
	}
	_, err := oldReleaseStore{s.fakeCluster}.LoadEach(ctx, nil, []uint64{})
	return err
}

func (s mixedReleaseStore) LoadEach(ctx context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	if slices.ContainsFunc(records, func(record client.Record) bool { return record.Key == "z" }) {
		return oldReleaseStore{s.fakeCluster}.LoadEach(ctx, records, expectedVersions)
	}
	return s.fakeCluster.LoadEach(ctx, records, expectedVersions)
}

func (s mixedReleaseStore) LoadInSession(
	ctx context.Context, session *client.LoadSession, versionTag uint16, records []client.Record, expectedVersions []uint64,
) ([]client.LoadResult, error) {
	if records[len(records)-1].Key == "z" {
		return oldReleaseStore{s.fakeCluster}.LoadInSession(ctx, session, versionTag, records, expectedVersions)
	}
	return s.fakeCluster.LoadInSession(ctx, session, versionTag, records, expectedVersions)
}

func TestRefusalByOldReleaseReportsWhetherRecordsWereWritten(t *testing.T) {
	source := newFakeCluster()
	for _, key := range []string{"a", "z"} {
		source.putValue(key, strings.Repeat("x", pb.MaxValueBytes))
	}
	directory, _ := createBackup(t, source)
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	input := formatLine("a", "1") + chunkSeparator + formatLine("z", "1")
	for name, runTransfer := range map[string]func(LineStore) error{
		"restore": func(store LineStore) error { return verified.Restore(t.Context(), store, new(Progress)) },
		"import": func(store LineStore) error {
			_, err := Import(t.Context(), store, strings.NewReader(input), ImportOptions{}, new(Progress))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			target := newFakeCluster()
			err := runTransfer(mixedReleaseStore{target, false})
			require.ErrorIs(t, err, errOldRelease)
			require.Empty(t, target.getValues())
			require.NotErrorIs(t, err, ErrPartlyWritten)
			require.ErrorIs(t, runTransfer(mixedReleaseStore{target, true}), ErrPartlyWritten)
		})
	}
}

func TestResumedOverwriteOnOldReleaseWritesOnlyUnwrittenLines(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		cluster, input := newFakeCluster(), formatLine("hold", "1")+formatLine("seat", "1")
		cluster.lastVersions[""] = 4 * minImportOffset
		expectedValues, expected := map[string]string{"hold": "1", "seat": "1"}, Omissions{}
		if isApplied {
			cluster.split("seat\x00") // The probe of "seat" reads the counter of a shard that has no line.
			expectedValues, expected = map[string]string{"hold": "1"}, Omissions{MissingCount: 1}
		}
		options := ImportOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint"), Overwrite: true}
		_, err := Import(interruptAt(t, cluster, "1", isApplied), oldReleaseStore{cluster}, strings.NewReader(input), options, new(Progress))
		require.Error(t, err)
		cluster.deleteKey("seat")
		omissions, err := Import(t.Context(), oldReleaseStore{cluster}, strings.NewReader(input), options, new(Progress))
		require.NoError(t, err)
		require.Equal(t, expected, omissions)
		require.Equal(t, expectedValues, cluster.getValues())
	}
}

func TestImportWritesLineAfterExpiredLine(t *testing.T) {
	released := formatLine("seat", "free") + `{"key":"seat","value":"held","expires_at":"2000-01-01T00:00:00Z"}` + "\n"
	cluster := newFakeCluster()
	omissions, err := Import(t.Context(), cluster, strings.NewReader(released+chunkSeparator+formatLine("seat", "sold")), ImportOptions{}, new(Progress))
	require.NoError(t, err)
	require.Equal(t, Omissions{ExpiredCount: 1}, omissions)
	require.Equal(t, map[string]string{"seat": "sold"}, cluster.getValues())
}
