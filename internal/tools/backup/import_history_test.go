package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

var (
	heldSeat, soldSeat = formatLine("seat", "held"), formatLine("seat", "sold")
	seatConflict       = Omissions{ConflictCount: 1, ConflictingKey: []byte("seat")}
)

func importWithHistory(t *testing.T, store LineStore, directory, input string) Omissions {
	t.Helper()
	omissions, err := Import(t.Context(), store, strings.NewReader(input), ImportOptions{HistoryDirectory: directory}, new(Progress))
	require.NoError(t, err)
	return omissions
}

func stopAtBadLine(t *testing.T, store LineStore, directory, prefix string) {
	t.Helper()
	_, err := Import(t.Context(), store, strings.NewReader(prefix+"{\n"), ImportOptions{HistoryDirectory: directory}, new(Progress))
	require.ErrorAs(t, err, new(*LineError))
}

func TestImportRepeatedAfterBadLinesReplacesOnlyRecordsOfItsRuns(t *testing.T) {
	const releasedLine = `{"key":"released","value":"held","expires_at":"2000-01-01T00:00:00Z"}` + "\n"
	prefix := heldSeat + formatLine("released", "held") + formatLine("rewritten", "held")
	cluster, directory := newFakeCluster(), t.TempDir()
	stopAtBadLine(t, cluster, directory, prefix)
	cluster.putValue("rewritten", "held")
	stopAtBadLine(t, cluster, directory, prefix+formatLine("seat", "paid"))
	omissions := importWithHistory(t, cluster, directory, prefix+formatLine("seat", "paid")+soldSeat+releasedLine+formatLine("rewritten", "sold"))
	require.Equal(t, Omissions{ExpiredCount: 1, ConflictCount: 1, ConflictingKey: []byte("rewritten")}, omissions)
	require.Equal(t, map[string]string{"rewritten": "held", "seat": "sold"}, cluster.getValues())
	require.NoError(t, os.Remove(directory), "a file remains")
}

func TestResumedImportKeepsNextWriteOfEqualValueOnEarlierRelease(t *testing.T) {
	// A load keeps the distance of the counter from the next tagged version.
	for distance := range uint64(4) {
		cluster, options := newFakeCluster(), ImportOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint")}
		cluster.assignsEveryVersion, cluster.lastVersions[""] = true, pb.GetNextTaggedVersion(1<<61, 1)-distance
		input := heldSeat + chunkSeparator + soldSeat
		_, err := Import(interruptAt(t, cluster, "held", true), sessionlessStore{cluster}, strings.NewReader(input), options, new(Progress))
		require.Error(t, err)
		cluster.putValue("seat", "held")
		omissions, err := Import(t.Context(), sessionlessStore{cluster}, strings.NewReader(input), options, new(Progress))
		require.NoError(t, err)
		require.Equal(t, seatConflict, omissions)
	}
}

func TestImportRepeatedAfterUnknownOutcomeWritesLastLine(t *testing.T) {
	input := heldSeat + formatLine("order", "open") + chunkSeparator + formatLine("seat", "paid") + chunkSeparator + soldSeat
	for _, isApplied := range []bool{false, true} {
		cluster, directory := newFakeCluster(), t.TempDir()
		_, err := Import(interruptAt(t, cluster, "paid", isApplied), cluster, strings.NewReader(input), ImportOptions{HistoryDirectory: directory}, new(Progress))
		require.Error(t, err)
		order := cluster.records["order"]
		require.Zero(t, importWithHistory(t, cluster, directory, input))
		require.Equal(t, "sold", cluster.getValues()["seat"])
		require.Equal(t, order, cluster.records["order"], "a line was written twice")
	}
}

func TestImportOwnsNoRecordOfFinishedImport(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		for _, inputs := range [][]string{{heldSeat}, {heldSeat + "{\n", heldSeat}} {
			cluster, options := newFakeCluster(), ImportOptions{HistoryDirectory: t.TempDir()}
			if hasCheckpoint {
				options.CheckpointPath = filepath.Join(t.TempDir(), "checkpoint")
			}
			for _, input := range inputs {
				_, err := Import(t.Context(), cluster, strings.NewReader(input), options, new(Progress))
				require.Equal(t, input == heldSeat, err == nil, err)
			}
			require.Equal(t, seatConflict, importWithHistory(t, cluster, options.HistoryDirectory, heldSeat+soldSeat))
		}
	}
}

func TestImportKeepsDifferentRecordWithTagOfItsEarlierRun(t *testing.T) {
	cluster, directory := newFakeCluster(), t.TempDir()
	stopAtBadLine(t, cluster, directory, heldSeat)
	record, tag := cluster.records["seat"], openImportHistory(directory, cluster.ClusterID()).matchInput([]byte(heldSeat))[0]
	record.Value, record.Version = []byte("reimported"), pb.GetNextTaggedVersion(record.Version, tag)
	cluster.records["seat"] = record
	require.Equal(t, seatConflict, importWithHistory(t, cluster, directory, heldSeat+soldSeat))
}

func TestHistoryMatchesOnlyEndedRunWithSameClusterAndInput(t *testing.T) {
	const versionTag = 7
	directory, input := t.TempDir(), firstLine+heldSeat
	listTags := func(clusterID, input string) []uint16 {
		return openImportHistory(directory, clusterID).matchInput([]byte(input))
	}
	first := openImportHistory(directory, "cluster")
	first.matchInput([]byte(input))
	require.NoError(t, first.recordChunk(versionTag))
	_, err := first.file.WriteString("torn entry")
	require.NoError(t, err)
	require.Empty(t, listTags("cluster", input), "the run has not ended")
	first.close()

	unrelated := openImportHistory(directory, "cluster")
	require.Empty(t, unrelated.matchInput([]byte(firstLine+soldSeat+heldSeat)))
	require.NoError(t, unrelated.finishRuns())
	require.Empty(t, listTags("other", input))
	require.Empty(t, listTags("cluster", firstLine))
	require.Equal(t, []uint16{versionTag}, listTags("cluster", input+soldSeat))
}

func TestImportWithoutCheckpointOwnsRecordsOfRunThatResumedAfterBadLine(t *testing.T) {
	// The resumed run's chunks start at the bad line, so each spans two chunks of the last run.
	padding := strings.Repeat(" ", chunkBytes*2/5) + "\n"
	prefix, suffix, expected := padding, "", map[string]string{}
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		prefix += formatLine(key, "held") + formatLine("seat", key) + padding
		suffix += formatLine(key, "sold") + soldSeat
		expected[key], expected["seat"] = "sold", "sold"
	}
	cluster, options := newFakeCluster(), ImportOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint"), HistoryDirectory: t.TempDir()}
	for _, input := range []string{padding, prefix} {
		_, err := Import(t.Context(), cluster, strings.NewReader(input+"{\n"), options, new(Progress))
		require.ErrorAs(t, err, new(*LineError))
	}
	require.Zero(t, importWithHistory(t, cluster, options.HistoryDirectory, prefix+suffix))
	require.Equal(t, expected, cluster.getValues())
}

// repeatImportAcrossBadLine imports head and middle in a run that does not finish. It then imports head with a
// checkpoint, stops at a bad line, and resumes with head, middle and soldSeat. It returns the seat's value.
func repeatImportAcrossBadLine(t *testing.T, head, middle string) string {
	cluster, options := newFakeCluster(), ImportOptions{HistoryDirectory: t.TempDir()}
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	for _, input := range []string{head + middle, head} {
		_, err := Import(t.Context(), cluster, strings.NewReader(input+"{\n"), options, new(Progress))
		require.ErrorAs(t, err, new(*LineError))
		options.CheckpointPath = checkpointPath
	}
	_, err := Import(t.Context(), cluster, strings.NewReader(head+middle+soldSeat), options, new(Progress))
	require.NoError(t, err)
	return cluster.getValues()["seat"]
}

func TestImportThatResumedAfterBadLineOwnsRecordsOfEarlierRun(t *testing.T) {
	// The seat is in the first run's second chunk, but within chunkBytes of the bad line.
	padding := strings.Repeat(" ", chunkBytes*2/5) + "\n"
	require.Equal(t, "sold", repeatImportAcrossBadLine(t, padding, padding+padding+heldSeat+padding))
}
