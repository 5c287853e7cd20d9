package data_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/test/harness"
)

// killedImportStore writes only appliedKeys of its import's first load, and reports no outcome.
type killedImportStore struct {
	*client.Client
	appliedKeys []string
}

func (s killedImportStore) LoadInSession(
	ctx context.Context, session *client.LoadSession, versionTag uint16, records []client.Record, _ []uint64,
) ([]client.LoadResult, error) {
	applied := slices.DeleteFunc(slices.Clone(records), func(record client.Record) bool { return !slices.Contains(s.appliedKeys, record.Key) })
	if _, err := s.Client.LoadInSession(ctx, session, versionTag, applied, make([]uint64, len(applied))); err != nil {
		return nil, err
	}
	return slices.Repeat([]client.LoadResult{{Outcome: pb.Outcome_OUTCOME_UNKNOWN}}, len(records)), io.ErrUnexpectedEOF
}

func formatLines(value string, keys ...string) string {
	var lines strings.Builder
	for _, key := range keys {
		fmt.Fprintf(&lines, `{"key":%q,"value":%q}`+"\n", key, value)
	}
	return lines.String()
}

func TestResumedImportWritesExactlyUnwrittenLinesAfterSplitsAndAnotherImport(t *testing.T) {
	cluster, checkpoint := startCluster(t, 3, "m"), filepath.Join(t.TempDir(), "checkpoint")
	store, input := connect(t, cluster.Endpoints()...), formatLines("held", "a", "h", "n", "t")
	_, err := backup.Import(t.Context(), killedImportStore{store, []string{"a", "h"}}, strings.NewReader(input),
		backup.ImportOptions{CheckpointPath: checkpoint}, new(backup.Progress))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	splitAt(t, cluster, "f")
	splitAt(t, cluster, "s")
	harness.RunOn(t, cluster, "import", writeFile(t, formatLines("paid", "b", "i", "o", "u"))).RequireSuccess(t)
	require.NoError(t, store.Delete(t.Context(), "h", client.IfPresent()))

	harness.RunOn(t, cluster, "import", writeFile(t, input), "--checkpoint", checkpoint).RequireFailure(t, exitConflict, "did not write 1 records")
	var keys []string
	for _, record := range scanAll(t, store) {
		keys = append(keys, record.Key)
	}
	require.Equal(t, []string{"a", "b", "i", "n", "o", "t", "u"}, keys)
}

func TestImportFencesDelayedLoadOfEarlierImport(t *testing.T) {
	cluster := startCluster(t, 1)
	store := connect(t, cluster.Endpoints()...)
	sendLoad := func(key string, shardVersion uint64) *pb.Response {
		responses := make(chan *pb.Response, 1)
		store.Submit(&pb.Request{Load: &pb.LoadRequest{
			ConditionalRecords: []*pb.Record{{Key: []byte(key)}}, ExpectedVersions: []uint64{0, shardVersion}, Session: &pb.LoadSession{Id: []byte("killed")},
		}}, time.Minute, func(response *pb.Response) { responses <- response })
		return <-responses
	}
	first := sendLoad("first", sendLoad("first", 0).Version)
	require.EqualValues(t, 1, first.LoadedCount)
	harness.RunOn(t, cluster, "import", writeFile(t, formatLines("free", "seat"))).RequireSuccess(t)
	require.NoError(t, store.Delete(t.Context(), "seat", client.IfPresent()))
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, sendLoad("seat", first.Version).Outcome)
	_, err := store.Get(t.Context(), "seat")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestImportRepeatedWithoutCheckpointWritesLastLine(t *testing.T) {
	cluster, held, sold := startCluster(t, 1), formatLines("held", "seat"), formatLines("sold", "seat")
	harness.RunOn(t, cluster, "import", writeFile(t, held+"{\n"+sold)).RequireFailure(t, exitFailure, "line 2")
	harness.RunOn(t, cluster, "import", writeFile(t, held+sold)).RequireSuccess(t)
	require.Equal(t, "sold\n", harness.RunOn(t, cluster, "get", "seat").RequireSuccess(t))
}

// racingStore deletes the key of its import's first expired line just before the load, and reports no outcome.
type racingStore struct{ *client.Client }

func (s racingStore) LoadInSession(
	ctx context.Context, session *client.LoadSession, versionTag uint16, records []client.Record, expectedVersions []uint64,
) ([]client.LoadResult, error) {
	if records[0].ExpiresAt.IsZero() {
		return s.Client.LoadInSession(ctx, session, versionTag, records, expectedVersions)
	}
	if err := s.Delete(ctx, records[0].Key, client.IfPresent()); err != nil {
		return nil, err
	}
	_, err := s.Client.LoadInSession(ctx, session, versionTag, records, expectedVersions)
	return []client.LoadResult{{Outcome: pb.Outcome_OUTCOME_UNKNOWN}}, cmp.Or(err, io.ErrUnexpectedEOF)
}

func TestResumedImportDoesNotTakeClientsDeleteForItsOwn(t *testing.T) {
	cluster, checkpoint := startCluster(t, 1), filepath.Join(t.TempDir(), "checkpoint")
	store, chunkSeparator := connect(t, cluster.Endpoints()...), "\n"+strings.Repeat(" ", 1<<20)+"\n"
	input := strings.Join([]string{
		formatLines("free", "seat"), `{"key":"seat","value":"held","expires_at":"2020-01-01T00:00:00Z"}`, formatLines("sold", "seat"),
	}, chunkSeparator)
	_, err := backup.Import(t.Context(), racingStore{store}, strings.NewReader(input),
		backup.ImportOptions{CheckpointPath: checkpoint}, new(backup.Progress))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	harness.RunOn(t, cluster, "import", writeFile(t, input), "--checkpoint", checkpoint).RequireFailure(t, exitConflict, "did not write 1 records")
	require.Empty(t, scanAll(t, store))
}
